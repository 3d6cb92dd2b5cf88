package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.testing.ManualScheduler;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerClockTest {
  private final ManualScheduler own = new ManualScheduler();
  private final PeerClock peer = new PeerClock();
  private long leadMs = 1_700_000_000_000L;

  @BeforeEach
  void meet() {
    hearFor(30_000);
  }

  @Test
  void aJumpAheadIsTimeThatThisMachineHasLost() {
    leadMs += 15_000;

    hearFor(30_000);

    assertThat(own.lostMs()).isEqualTo(15_000);
  }

  @Test
  void anEnvelopeThatComesLateIsNone() {
    long sentAtMs = own.nowMs() + leadMs;
    own.runFor(60_000);
    peer.onTold(sentAtMs, own);

    hearFor(1_000);

    assertThat(own.lostMs()).isZero();
  }

  @Test
  void aClockThatWasSetBackHidesNoLaterJump() {
    leadMs -= 3_600_000;
    hearFor(30_000);
    leadMs += 15_000;

    hearFor(1_000);

    assertThat(own.lostMs()).isEqualTo(15_000);
  }

  private void hearFor(long ms) {
    for (long endMs = own.nowMs() + ms; own.nowMs() < endMs; own.runFor(100)) {
      peer.onTold(own.nowMs() + leadMs, own);
    }
  }
}
