package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.flow.Credit;
import dev.baton.core.flow.Rank;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkCreditsTest {
  private static final int ALL = 64 << 20;

  private final TestRealm realm = new TestRealm();
  private final TestNode feeder = realm.start(1);

  @BeforeEach
  void startReceiver() {
    realm.start(2);
    realm.settle();
  }

  @Test
  void creditThatRunsLowComesBackAtOnce() {
    for (int i = 0; i < 10; i++) {
      feed(ALL);
      assertThat(credit().room(Rank.LIVE)).isZero();
      realm.scheduler.runFor(10);
      assertThat(credit().room(Rank.LIVE)).isPositive();
    }
  }

  @Test
  void otherCreditCostsNoEnvelope() {
    var answers = new AtomicInteger();
    realm.setWeather(
        (from, _) -> {
          answers.addAndGet(from == 2 ? 1 : 0);
          return List.of(1);
        });

    for (int i = 0; i < 100; i++) {
      feed(100);
      realm.scheduler.runFor(12);
    }

    assertThat(answers.get()).isLessThanOrEqualTo(11);
    assertThat(credit().returnedBytes()).isGreaterThan(8_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLostEnvelopeKeepsNoCredit(int loser) {
    realm.setWeather((from, _) -> from == loser ? List.of() : List.of(1));
    feed(ALL);
    realm.scheduler.runFor(10);
    assertThat(credit().room(Rank.LIVE)).isZero();

    realm.setWeather(TestRealm.Weather.FAIR);

    assertThatAWaiterIsServed();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norDoesAReceiverThatStops(boolean restarts) {
    realm.stop(2);
    feed(ALL);
    realm.scheduler.runFor(10);

    if (restarts) {
      realm.start(2);
    }

    assertThatAWaiterIsServed();
  }

  private void assertThatAWaiterIsServed() {
    var served = new AtomicInteger();
    credit().whenRoom(Rank.LIVE, served::incrementAndGet);
    realm.settle();
    assertThat(served).hasValue(1);
  }

  private void feed(int bytes) {
    credit().spend(Rank.LIVE, bytes);
    feeder.host.peers().send(2, PeerMessage.newBuilder().setPartition(1).build());
  }

  private Credit credit() {
    return feeder.host.peers().credit(2);
  }
}
