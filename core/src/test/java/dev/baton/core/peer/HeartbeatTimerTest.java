package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Envelope;
import org.junit.jupiter.api.Test;

class HeartbeatTimerTest {
  private static final int REST = 40;

  private final HeartbeatTimer heartbeatTimer = new HeartbeatTimer();

  @Test
  void aLinkThatNobodyWatchesRestsForAsLongAsItHasSaid() {
    assertThat(send().getRestBeats()).isEqualTo(REST);
    assertThat(beatsUntilDue()).isEqualTo(REST + 1);
  }

  @Test
  void beatsThatASlowNodeMissesDoNotStretchItsRest() {
    send();
    heartbeatTimer.skip(30);
    assertThat(beatsUntilDue()).isEqualTo(REST + 1 - 30);
  }

  @Test
  void aWatchedEndDoesNotRest() {
    heartbeatTimer.received(Envelope.newBuilder().setWatching(true).build());
    assertThat(send().getRestBeats()).isZero();
    assertThat(beatsUntilDue()).isOne();
  }

  @Test
  void aLinkIsWatchedForAWhileAfterItsUse() {
    heartbeatTimer.use();
    assertThat(send().getWatching()).isTrue();
    for (int beat = 0; beat < 20; beat++) {
      heartbeatTimer.beat(false);
    }
    assertThat(send().getWatching()).isFalse();
  }

  @Test
  void aPeersRestIsNotSilence() {
    heartbeatTimer.received(Envelope.newBuilder().setRestBeats(REST).build());
    assertThat(beatsUntilDown(false)).isEqualTo(REST + 5);
  }

  @Test
  void aPeerThatIsNeededLosesItsRest() {
    heartbeatTimer.received(Envelope.newBuilder().setRestBeats(REST).build());
    assertThat(beatsUntilDown(true)).isEqualTo(5);
  }

  private Envelope send() {
    Envelope.Builder envelope = Envelope.newBuilder();
    heartbeatTimer.sending(envelope, REST);
    return envelope.build();
  }

  private int beatsUntilDue() {
    int beats = 1;
    while (!heartbeatTimer.beat(false)) {
      beats++;
    }
    return beats;
  }

  private int beatsUntilDown(boolean needed) {
    int beats = 0;
    for (; heartbeatTimer.isHeard(); beats++) {
      heartbeatTimer.beat(needed);
    }
    return beats;
  }
}
