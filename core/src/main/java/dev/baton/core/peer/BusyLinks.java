package dev.baton.core.peer;

/**
 * Holds a node with many busy peers to about 4,000 envelopes a second, by the gap that each link
 * leaves between its own. Each envelope costs both ends a system call and a packet, and TCP answers
 * it with another. See journal/peer-pacing.md.
 */
final class BusyLinks {
  private static final double ENVELOPES_PER_MS = 4;

  /** A busy loop takes one turn a millisecond anyway, so a shorter gap would save nothing. */
  private static final int MIN_GAP_MS = 2;

  /** Only a measured queue justifies more. */
  private static final int MAX_GAP_MS = 4;

  private static final long WINDOW_MS = 100;

  private long windowStartMs;
  private int envelopes;
  private int gapMs;

  int gapMs() {
    return gapMs;
  }

  /**
   * Counts a link at most once a millisecond, and not at all if no gap could spare its envelope.
   */
  void onEnvelope(long nowMs, long sinceLinksLastMs) {
    if (sinceLinksLastMs > 0 && sinceLinksLastMs <= SendPace.MAX_GAP_MS) {
      envelopes++;
    }
    if (nowMs - windowStartMs >= WINDOW_MS) {
      double busyLinks = (double) envelopes * Math.max(gapMs, 1) / (nowMs - windowStartMs);
      long wantedMs = Math.round(busyLinks / ENVELOPES_PER_MS);
      gapMs = wantedMs < MIN_GAP_MS ? 0 : (int) Math.min(wantedMs, MAX_GAP_MS);
      windowStartMs = nowMs;
      envelopes = 0;
    }
  }
}
