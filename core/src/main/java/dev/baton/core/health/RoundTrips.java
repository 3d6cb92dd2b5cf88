package dev.baton.core.health;

import dev.baton.core.proto.ProbeReply;

/** How long one peer takes to answer probes, and to sync its journal. */
final class RoundTrips {
  /** A peer's recent wait halves in about seven probes. */
  private static final double DECAY = 0.9;

  private long lastSentMs;
  private long awaitedSinceMs = Long.MAX_VALUE;
  private long longestMs;
  private long roundTripMs;
  private int diskMs;
  private double recentMs;
  private double recentRoundTripMs;

  void onSent(long nowMs) {
    lastSentMs = nowMs;
    awaitedSinceMs = Math.min(awaitedSinceMs, nowMs);
  }

  /** Replies keep their order, so one also stands for any earlier that a reset has lost. */
  void onReply(ProbeReply reply, long nowMs) {
    long sentMs = reply.getSentAtMs();
    awaitedSinceMs = sentMs == lastSentMs ? Long.MAX_VALUE : sentMs + PeerLatencyProbes.INTERVAL_MS;
    longestMs = Math.max(longestMs, nowMs - sentMs);
    diskMs = reply.getDiskMs();
  }

  /** No more replies are to be expected, and the last ones will be out of date. */
  void forget() {
    awaitedSinceMs = Long.MAX_VALUE;
    longestMs = 0;
    diskMs = 0;
    recentMs = 0;
    recentRoundTripMs = 0;
  }

  /** Ends an interval. A probe that is still out counts with its age, so a stall shows at once. */
  void sample(long nowMs) {
    roundTripMs = Math.max(longestMs, overdueMs(nowMs));
    longestMs = 0;
    recentMs = Math.max((double) waitMs(), recentMs * DECAY);
    recentRoundTripMs = Math.max((double) roundTripMs, recentRoundTripMs * DECAY);
  }

  /** The age of the oldest probe that is still out, or less than zero. */
  long overdueMs(long nowMs) {
    return nowMs - awaitedSinceMs;
  }

  /** The longest of the last interval. */
  long roundTripMs() {
    return roundTripMs;
  }

  int diskMs() {
    return diskMs;
  }

  /** The longer of the two, as a late loop adds to both. */
  long waitMs() {
    return Math.max(roundTripMs, diskMs);
  }

  /** The longest wait of the last second or so. */
  long recentMs() {
    return (long) recentMs;
  }

  /** The same without the peer's disk. */
  long recentRoundTripMs() {
    return (long) recentRoundTripMs;
  }
}
