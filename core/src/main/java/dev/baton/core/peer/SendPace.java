package dev.baton.core.peer;

import dev.baton.core.proto.Envelope;

/**
 * Decides how soon after one envelope a link may send the next.
 *
 * <p>A virtual machine's network carries only so many packets a second, whatever their size, and
 * its queues lengthen well before that limit. So a link leaves a gap between envelopes, in which
 * messages gather. The gap is what the number of {@link BusyLinks} asks for, plus half of the time
 * that a round trip spends in queues: the socket's unsent bytes, the network's and the peer's. It
 * counts from the last envelope with messages, so a message on a quiet link never waits.
 */
final class SendPace {
  static final int MAX_GAP_MS = 16;

  /** A busy loop reads its sockets only once a millisecond, at each end, which is no queue. */
  private static final int READ_DELAY_MS = 2;

  /** A path that has become longer for good passes for a queue for up to twice this time. */
  private static final long LEAST_WINDOW_MS = 30_000;

  /** A follower answers only after its sync. */
  private static final int USUAL_UNCONFIRMED = 4;

  private static final int MS_PER_EXCESS_ENVELOPE = 4;

  private static final int SAMPLES_IN_MEAN = 4;
  private static final int SEND_TIMES_KEPT = 32;

  /** By sequence number, modulo the length. */
  private final long[] sendTimesMs = new long[SEND_TIMES_KEPT];

  private long sentSequence;
  private long confirmedSequence;
  private long turnAtMs = Integer.MIN_VALUE;

  /** When the first envelope came that this node has yet to confirm, or -1. */
  private long unconfirmedSinceMs = -1;

  // The quickest round trip in this window and in the last, which had no queue.
  private long leastMs = Long.MAX_VALUE;
  private long leastBeforeMs = Long.MAX_VALUE;
  private long windowEndMs;

  private double queuedMs;

  /** Whether waiting messages may leave now. If so, the next gap begins. */
  boolean takeTurn(long nowMs, BusyLinks busy, int messages) {
    if (nowMs - turnAtMs < Math.min(busy.gapMs() + queueMs() / 2, MAX_GAP_MS)) {
      return false;
    }
    busy.onEnvelope(nowMs, nowMs - turnAtMs, messages);
    turnAtMs = nowMs;
    return true;
  }

  /**
   * Tells the peer how long its envelopes have waited for this confirmation. Otherwise each end
   * would take the other's gap, or its silence, for a queue.
   */
  void onSending(Envelope.Builder envelope, long nowMs, BusyLinks busy) {
    sentSequence = envelope.getSequence();
    sendTimesMs[slot(sentSequence)] = nowMs;
    if (unconfirmedSinceMs >= 0) {
      envelope.setConfirmDelayMs(nowMs - unconfirmedSinceMs);
      unconfirmedSinceMs = -1;
    }
  }

  void onReceived(Envelope envelope, long nowMs) {
    if (unconfirmedSinceMs < 0) {
      unconfirmedSinceMs = nowMs;
    }
    long oldest = Math.max(confirmedSequence, sentSequence - SEND_TIMES_KEPT) + 1;
    if (envelope.hasConfirmDelayMs() && envelope.getConfirmsSequence() > confirmedSequence) {
      onRoundTrip(nowMs - sendTimesMs[slot(oldest)] - envelope.getConfirmDelayMs(), nowMs);
    }
    confirmedSequence = Math.max(confirmedSequence, envelope.getConfirmsSequence());
  }

  /** Whether the queue alone asks for the longest gap, so that no more packets can be saved. */
  boolean isAtItsSlowest() {
    return queuedMs >= 2 * MAX_GAP_MS;
  }

  /** What an earlier run of the peer has sent or been sent says nothing of the round trip. */
  void onPeerRestarted() {
    unconfirmedSinceMs = -1;
    confirmedSequence = sentSequence;
  }

  /**
   * Round trips tell of a queue's length only once they have passed it. Its growth shows sooner in
   * unconfirmed envelopes, beyond one for each millisecond of a clear round trip. Those alone prove
   * no queue, as the peer may have nothing to say.
   */
  private long queueMs() {
    if (queuedMs < READ_DELAY_MS) {
      return 0;
    }
    long excess =
        sentSequence - confirmedSequence - USUAL_UNCONFIRMED - Math.min(leastMs, leastBeforeMs);
    return Math.max((long) queuedMs, excess * MS_PER_EXCESS_ENVELOPE);
  }

  private void onRoundTrip(long tripMs, long nowMs) {
    if (nowMs >= windowEndMs) {
      windowEndMs = nowMs + LEAST_WINDOW_MS;
      leastBeforeMs = leastMs;
      leastMs = Long.MAX_VALUE;
    }
    // With more envelopes on their way than there are send times, the trip was longer than this.
    if (sentSequence - confirmedSequence <= SEND_TIMES_KEPT) {
      leastMs = Math.clamp(tripMs, 0, leastMs);
    }
    double inQueuesMs = (double) tripMs - Math.min(leastMs, leastBeforeMs) - READ_DELAY_MS;
    // One pause of a collector must not make the next messages wait, so a sample counts only so
    // far.
    double sampleMs = Math.clamp(inQueuesMs, 0, Math.min(2 * queuedMs + 8, 3 * MAX_GAP_MS));
    queuedMs += (sampleMs - queuedMs) / SAMPLES_IN_MEAN;
  }

  private static int slot(long sequence) {
    return (int) (sequence % SEND_TIMES_KEPT);
  }
}
