package dev.baton.control.clients;

import static dev.baton.core.proto.ClientRisk.NO_IDEMPOTENCE;
import static dev.baton.core.proto.ClientRisk.REORDERS_AT_STOP;
import static dev.baton.core.proto.ClientRisk.SKIPS_AT_NEW_LEADER;
import static dev.baton.core.proto.ClientRisk.SKIPS_AT_REJOIN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.control.clients.RealmClient.Connection;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.ClientRisk;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HarmsTest {
  private static final int MOVING = 7;
  private static final int STAYING = 8;

  private final MoveClients wave = new MoveClients(false, Set.of(MOVING), List.of(1), List.of());

  @Test
  void aStopHarmsOnlyTheClientsOfItsNodes() {
    RealmClient sarama = client(on(1, record("a", MOVING, NO_IDEMPOTENCE, REORDERS_AT_STOP)));

    assertThat(sarama.harmsOfStopping(Set.of(1), Risks.OF_RESTART))
        .containsExactly(REORDERS_AT_STOP);
    assertThat(sarama.harmsOfStopping(Set.of(2), Risks.OF_RESTART)).isEmpty();
  }

  @Test
  void aFetcherIsHarmedOnlyIfItsMemberLacksCommits() {
    Connection fetcher = on(1, record("a", MOVING).setFragileFetch(true));
    Connection member = on(2, record("a", MOVING, SKIPS_AT_REJOIN));

    assertThat(client(fetcher, member).harmsOfStopping(Set.of(1), Risks.OF_RESTART))
        .containsExactly(SKIPS_AT_REJOIN);
    assertThat(client(fetcher, member).harmsOfStopping(Set.of(3), Risks.OF_RESTART)).isEmpty();
    assertThat(client(fetcher).harmsOfStopping(Set.of(1), Risks.OF_RESTART)).isEmpty();
  }

  @Test
  void aWaveWarnsOfEveryApplicationOfItsTopicsAndOfNoOther() {
    for (String id : List.of("tracking", "dispatch")) {
      wave.add(client(on(1, record(id, MOVING, NO_IDEMPOTENCE))));
    }
    wave.add(client(on(1, record("billing", STAYING, NO_IDEMPOTENCE))));

    assertThat(wave.kinds()).hasSize(1);
    assertThat(wave.kinds().getFirst().clientIds()).containsExactly("dispatch", "tracking");
    assertThat(wave.kinds().getFirst().moreClientIds()).isFalse();
    assertThat(wave.check(List.of()).result()).isEqualTo(Result.WARNING);
  }

  @Test
  void aWaveIsBlockedOnlyByAConsumerOfItsTopics() {
    Connection member = on(2, record("a", STAYING, SKIPS_AT_NEW_LEADER).clearTopics());
    wave.add(client(member, on(1, record("a", STAYING).setFragileFetch(true))));
    assertThat(wave.check(List.of()).result()).isEqualTo(Result.OK);

    wave.add(client(member, on(1, record("a", MOVING).setFragileFetch(true))));
    assertThat(wave.check(List.of()).result()).isEqualTo(Result.BLOCKED);
    assertThat(wave.check(List.of(Risk.CLIENTS)).result()).isEqualTo(Result.WARNING);
  }

  @Test
  void aListThatIsCutShortSaysSo() {
    var harmed = new Harmed();
    for (int i = 0; i <= MovePlan.Client.MAX_IDS; i++) {
      RealmClient client = client(on(1, record("a" + i, MOVING, REORDERS_AT_STOP)));
      wave.add(client);
      harmed.add(client, client.risks());
    }

    assertThat(wave.kinds().getFirst().moreClientIds()).isTrue();
    assertThat(harmed.refusal("drain")).contains("1001 clients", "and 801 more");
  }

  private static ClientRecord.Builder record(String id, int topic, ClientRisk... risks) {
    return ClientRecord.newBuilder().setClientId(id).addTopics(topic).addAllRisks(List.of(risks));
  }

  private static Connection on(int node, ClientRecord.Builder record) {
    return new Connection(node, record.build());
  }

  private static RealmClient client(Connection... connections) {
    return new RealmClient(List.of(connections));
  }
}
