package dev.baton.kafka.stranding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Listeners;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Detour.State;
import dev.baton.core.proto.Route;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.wire.Lookup;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member's group has moved, and its old coordinator still forwards its heartbeats. */
class ForwardedMemberTest {
  private static final PartitionId SHARD = PartitionId.shardOf("tracking");

  private final KnownClient client = KnownClient.of("tracker", "", "10.0.0.1", Listeners.DEFAULT);
  private final SentClients sent = new SentClients("old");

  @ParameterizedTest
  @CsvSource({"LEADERS, MISSING", "COORDINATOR, ON"})
  void itGetsADetourOnlyOnceItHasBeenToldItsCoordinator(Lookup lookup, State expected) {
    goMissing(SHARD, 2001);

    assertThat(stateAfter(lookup)).isEqualTo(expected);
  }

  @Test
  void itsGroupDoesNotHideThatItMissesALeader() {
    goMissing(new PartitionId(100, 0), 2002);
    goMissing(SHARD, 2001);

    assertThat(stateAfter(Lookup.LEADERS)).isEqualTo(State.ON);
  }

  private void goMissing(PartitionId partition, int node) {
    Route route = Route.newBuilder().setPartition(partition.packed()).setLeader(node).build();
    sent.expect(client, route, false, SentClients.DIALLING_MS, 0);
    sent.due(3_000).forEach(it -> sent.missed(it, 3_000));
  }

  private State stateAfter(Lookup lookup) {
    sent.lookedUp(client.key(), lookup, 4_000);
    sent.due(6_000).forEach(it -> sent.missed(it, 6_000));
    return sent.detourOf(client).detour().getState();
  }
}
