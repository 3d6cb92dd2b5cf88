package dev.baton.core.peer;

import dev.baton.core.port.Scheduler;

/**
 * Says what gap each link of a busy node leaves between its envelopes. Each envelope costs both
 * ends a system call and a packet, and TCP answers it with another. See journal/peer-pacing.md.
 *
 * <p>The gap holds a node with many busy peers to about 4,000 envelopes a second. Under many
 * writers it is a millisecond longer, since their journals sync only every 2 ms anyway.
 */
final class BusyLinks {
  private static final double ENVELOPES_PER_MS = 4;

  /** A busy loop takes one turn a millisecond anyway, so a shorter gap would save nothing. */
  private static final int MIN_GAP_MS = 2;

  /** Only a measured queue justifies more. */
  private static final int MAX_GAP_MS = 4;

  private static final long WINDOW_MS = 100;

  /** Several times what a client can cause that waits for each answer. */
  private static final int MESSAGES_OF_MANY_WRITERS = 1_600;

  /** One request may name any number of partitions, and so proves no more than this. */
  private static final int MAX_MESSAGES_COUNTED = 16;

  private final Scheduler scheduler;
  private long windowStartMs;
  private int envelopes;
  private int messages;
  private int gapMs;

  BusyLinks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  int gapMs() {
    return gapMs;
  }

  /**
   * Counts a link at most once a millisecond, and not at all if no gap could spare its envelope.
   */
  void onEnvelope(long nowMs, long sinceLinksLastMs, int messagesInIt) {
    if (sinceLinksLastMs > 0 && sinceLinksLastMs <= SendPace.MAX_GAP_MS) {
      envelopes++;
    }
    messages += Math.min(messagesInIt, MAX_MESSAGES_COUNTED * Math.max(gapMs, 1));
    long spanMs = nowMs - windowStartMs;
    if (spanMs >= WINDOW_MS) {
      double busyLinks = (double) envelopes * Math.max(gapMs, 1) / spanMs;
      long wantedMs = Math.round(busyLinks / ENVELOPES_PER_MS);
      if (messages * WINDOW_MS / spanMs >= scheduler.scale().ofTraffic(MESSAGES_OF_MANY_WRITERS)) {
        wantedMs = Math.max(wantedMs + 1, MIN_GAP_MS);
        scheduler.keepBeat();
      }
      gapMs = wantedMs < MIN_GAP_MS ? 0 : (int) Math.min(wantedMs, MAX_GAP_MS);
      windowStartMs = nowMs;
      envelopes = 0;
      messages = 0;
    }
  }
}
