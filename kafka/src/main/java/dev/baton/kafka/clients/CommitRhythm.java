package dev.baton.kafka.clients;

/** When a connection's offset commits arrive, and so when the next one is not expected. */
public final class CommitRhythm {
  /** The time from one commit to the next is assumed to be no longer than this. */
  private static final long LONGEST_GAP_MS = 6_000;

  /** A timer's commits wait for the application's next poll. */
  private static final long JITTER_MS = 150;

  private boolean hasCommitted;
  private boolean cameEarly;
  private long lastAtMs;
  private long lastGapMs = LONGEST_GAP_MS;
  private long shorterGapMs = LONGEST_GAP_MS;

  /** A client may have committed elsewhere until the moment that it connected. */
  public void connected(long nowMs) {
    lastAtMs = nowMs;
  }

  public void committed(long nowMs) {
    long gapMs = Math.min(nowMs - lastAtMs, LONGEST_GAP_MS);
    cameEarly = hasCommitted && gapMs < lastGapMs - JITTER_MS;
    hasCommitted = true;
    // A commit that was held up on its way makes one gap look long, but not two.
    shorterGapMs = Math.min(gapMs, lastGapMs);
    lastGapMs = gapMs;
    lastAtMs = nowMs;
  }

  boolean hasCommitted() {
    return hasCommitted;
  }

  /** Whether the last commit came before it was due, as that of a member which is closing does. */
  public boolean cameEarly() {
    return cameEarly;
  }

  public boolean hasStopped(long nowMs) {
    return nowMs - lastAtMs >= LONGEST_GAP_MS;
  }

  /** Whether its commits are far enough apart for such a moment to come, given prompt answers. */
  public boolean leavesRoomFor(long spanMs) {
    return shorterGapMs >= 2 * spanMs;
  }

  /** Whether the next commit is at least this far off, and further than the last one. */
  public boolean isClearFor(long spanMs, long nowMs) {
    long sinceMs = nowMs - lastAtMs;
    return shorterGapMs - sinceMs >= Math.max(spanMs, sinceMs);
  }
}
