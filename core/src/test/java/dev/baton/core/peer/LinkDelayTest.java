package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Envelope;
import org.junit.jupiter.api.Test;

class LinkDelayTest {
  private static final long HELD_MS = 30;

  private final LinkDelay delay = new LinkDelay();
  private long nowMs;
  private long sequence;
  private long peerAheadMs = 1_000_000;

  @Test
  void onlyAQueueOnTheWayFromThePeerCountsForACopy() {
    exchange(40, 40);
    assertThat(delay.roundTripMs()).isEqualTo(80);

    exchange(90, 40);
    assertThat(delay.percent()).isEqualTo(200);
    assertThat(delay.percentFromPeer()).isZero();

    exchange(40, 90);
    assertThat(delay.percentFromPeer()).isEqualTo(200);
  }

  @Test
  void aClockThatIsSetBackIsNoQueue() {
    exchange(40, 40);
    peerAheadMs -= 5_000;
    exchange(40, 40);

    assertThat(delay.percentFromPeer()).isZero();
  }

  private void exchange(long thereMs, long backMs) {
    for (int i = 0; i < 5; i++) {
      delay.onSending(++sequence, nowMs);
      nowMs += thereMs + HELD_MS;
      Envelope answer =
          Envelope.newBuilder()
              .setConfirmsSequence(sequence)
              .setConfirmDelayMs(HELD_MS)
              .setWallClockMs(nowMs + peerAheadMs)
              .build();
      nowMs += backMs;
      delay.onReceived(answer, true, nowMs);
    }
  }
}
