package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Standing;
import org.junit.jupiter.api.Test;

class PulseTest {
  private static final int REST = 40;

  private final Pulse pulse = new Pulse();

  @Test
  void aLinkThatNobodyWatchesRestsForAsLongAsItHasSaid() {
    assertThat(send().getRestBeats()).isEqualTo(REST);
    assertThat(beatsUntilDue()).isEqualTo(REST + 1);
  }

  @Test
  void beatsThatASlowNodeMissesDoNotStretchItsRest() {
    send();
    pulse.skip(30);
    assertThat(beatsUntilDue()).isEqualTo(REST + 1 - 30);
  }

  @Test
  void aWatchedEndDoesNotRest() {
    pulse.received(Envelope.newBuilder().setWatching(true).build());
    assertThat(send().getRestBeats()).isZero();
    assertThat(beatsUntilDue()).isOne();
  }

  @Test
  void aLinkIsWatchedForAWhileAfterItsUse() {
    pulse.use();
    assertThat(send().getWatching()).isTrue();
    for (int beat = 0; beat < 20; beat++) {
      pulse.beat(false);
    }
    assertThat(send().getWatching()).isFalse();
  }

  @Test
  void aPeersRestIsNotSilence() {
    pulse.received(Envelope.newBuilder().setRestBeats(REST).build());
    assertThat(beatsUntilDown(false)).isEqualTo(REST + 5);
  }

  @Test
  void aPeerThatIsNeededLosesItsRest() {
    pulse.received(Envelope.newBuilder().setRestBeats(REST).build());
    assertThat(beatsUntilDown(true)).isEqualTo(5);
  }

  @Test
  void aPeerThatIsShortOfCpuGetsLongerButNotForEver() {
    pulse.received(Envelope.newBuilder().setStanding(Standing.newBuilder().setLagMs(120)).build());
    assertThat(beatsUntilDown(true)).isEqualTo(15);
  }

  private Envelope send() {
    Envelope.Builder envelope = Envelope.newBuilder();
    pulse.sending(envelope, REST);
    return envelope.build();
  }

  private int beatsUntilDue() {
    int beats = 1;
    while (!pulse.beat(false)) {
      beats++;
    }
    return beats;
  }

  private int beatsUntilDown(boolean needed) {
    int beats = 0;
    for (; pulse.isHeard(); beats++) {
      pulse.beat(needed);
    }
    return beats;
  }
}
