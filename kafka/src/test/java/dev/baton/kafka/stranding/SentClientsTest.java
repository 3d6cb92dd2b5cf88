package dev.baton.kafka.stranding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ClientRisk;
import dev.baton.core.proto.Detour.State;
import dev.baton.core.proto.Route;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.wire.Lookup;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client has been refused, and its new leader has not heard from it. */
class SentClientsTest {
  private static final Route ROUTE = Route.newBuilder().setLeader(2001).build();

  private final KnownClient client = KnownClient.of("scanner", "", "10.0.0.1", Listeners.DEFAULT);
  private final SentClients sent = new SentClients("old");

  @BeforeEach
  void goMissing() {
    sent.expect(client, ROUTE, true, SentClients.DIALLING_MS, 0);
    missAt(1_000);
  }

  @Test
  void oneThatHasYetToLookUpItsLeaderGetsNoDetourAndIsAwaitedOnlySoLong() {
    missAt(30_000);

    assertThat(state()).isEqualTo(State.MISSING);
    assertThat(sent.risks(true, 30_000)).containsValue(ClientRisk.NOT_ARRIVED);
    assertThat(sent.risks(true, 60_000)).isEmpty();
  }

  @Test
  void itIsStrandedOnlyFromItsFirstWorkUntilItExits() {
    takeDetour();
    assertThat(sent.summary().getCount()).isZero();

    assertThat(worksAt(4_000)).isTrue();
    missAt(4_000);
    sent.forgetOld(_ -> true, 10_000);
    assertThat(sent.summary().getNamesList()).containsExactly("\"scanner\" on 10.0.0.1");

    sent.forgetOld(_ -> false, 10_000);
    assertThat(sent.summary().getCount()).isZero();
  }

  @Test
  void itStaysStrandedWhileItDialsAgainAndUntilItArrives() {
    takeDetour();
    worksAt(4_000);
    missAt(4_000);

    assertThat(worksAt(14_000)).isFalse();
    sent.forgetOld(_ -> false, 24_000);
    assertThat(sent.summary().getCount()).isOne();

    sent.due(25_000).forEach(it -> sent.arrived(it, 25_000));
    assertThat(state()).isEqualTo(State.ENDED);
    assertThat(sent.summary().getCount()).isZero();
  }

  @Test
  void oneSlowDialFromAHostThatHasArrivedHoldsUpOnlyTheRelease() {
    workWhileItsHostHasArrived();

    assertThat(sent.summary().getCount()).isZero();
    assertThat(sent.risks(true, 5_000)).containsEntry(client.key(), ClientRisk.NOT_ARRIVED);
  }

  @Test
  void aSecondMissStrandsItThoughItsHostHasArrived() {
    workWhileItsHostHasArrived();

    assertThat(worksAt(14_000)).isFalse();
    sent.lookedUp(client.key(), Lookup.LEADERS, 14_100);
    missAt(24_100);
    assertThat(worksAt(25_000)).isTrue();

    assertThat(sent.summary().getCount()).isOne();
    assertThat(sent.risks(true, 25_000)).containsEntry(client.key(), ClientRisk.STRANDED);
  }

  @Test
  void aSecondTryThatIsOnlySlowStrandsNobody() {
    workWhileItsHostHasArrived();
    assertThat(worksAt(14_000)).isFalse();
    sent.lookedUp(client.key(), Lookup.LEADERS, 14_100);

    // Meanwhile its other partitions' writes go on through their stand-ins.
    Route other = Route.newBuilder().setLeader(2002).build();
    for (long nowMs = 15_000; nowMs < 22_000; nowMs += 1_000) {
      missAt(nowMs);
      sent.worksByDetour(client, sent.detourOf(client), other, true, false, nowMs);
      assertThat(sent.summary().getCount()).isZero();
    }
    sent.due(25_000).forEach(it -> sent.arrived(it, 25_000));

    assertThat(state()).isEqualTo(State.ENDED);
  }

  @Test
  void aConsumersProbeLastsUntilItsNextPoll() {
    takeDetour();
    fetchesAt(4_000);
    missAt(4_000);
    fetchesAt(9_000);

    assertThat(fetchesAt(14_000)).isFalse();
    sent.lookedUp(client.key(), Lookup.LEADERS, 14_700);

    missAt(19_100);
    assertThat(state()).isEqualTo(State.PROBING);
    missAt(22_000);
    assertThat(state()).isEqualTo(State.ON);
  }

  @ParameterizedTest
  @CsvSource({"old-1.example.com, OLD-1.EXAMPLE.COM", "10.0.0.19, 10.0.0.023", "fd00::a, fd00::0a"})
  void aStandInsHostHasAnotherSpelling(String host, String other) {
    assertThat(new Endpoint(1, host, 9092, null).respelt().host()).isEqualTo(other);
  }

  private void takeDetour() {
    sent.lookedUp(client.key(), Lookup.LEADERS, 1_000);
    missAt(3_000);
    assertThat(state()).isEqualTo(State.ON);
  }

  private void workWhileItsHostHasArrived() {
    takeDetour();
    worksAt(4_000);
    sent.due(4_000).stream()
        .filter(it -> it.verdict().getClient() == client.hostKey())
        .forEach(it -> sent.arrived(it, 4_000));
    assertThat(worksAt(4_500)).isTrue();
  }

  private void missAt(long nowMs) {
    sent.due(nowMs).forEach(it -> sent.missed(it, nowMs));
  }

  private boolean worksAt(long nowMs) {
    return sent.worksByDetour(client, sent.detourOf(client), ROUTE, true, false, nowMs);
  }

  private boolean fetchesAt(long nowMs) {
    return sent.worksByDetour(client, sent.detourOf(client), ROUTE, true, true, nowMs);
  }

  private State state() {
    return sent.detourOf(client).detour().getState();
  }
}
