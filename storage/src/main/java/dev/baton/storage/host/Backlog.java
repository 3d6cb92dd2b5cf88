package dev.baton.storage.host;

/**
 * How far the journal or the store is behind with what it has been given.
 *
 * @param usualBytes what is normal work, and so counts as no backlog
 * @param limitBytes beyond this, acknowledgements of records wait
 * @param overrunBytes beyond this, the node takes no more records
 */
public record Backlog(long bytes, long usualBytes, long limitBytes, long overrunBytes) {
  public boolean isOverLimit() {
    return bytes > limitBytes;
  }

  public boolean isOverrun() {
    return bytes > overrunBytes;
  }

  /** Zero in normal work, and 1 at the limit. */
  public double share() {
    return Math.max(0, (double) (bytes - usualBytes) / (limitBytes - usualBytes));
  }
}
