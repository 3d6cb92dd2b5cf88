package dev.baton.storage.host;

/**
 * How far the journal or the store is behind with what it has been given. Every batch asks, so this
 * is a view that is always current, and no copy.
 */
public interface Backlog {
  long bytes();

  /** What is normal work, and so counts as no backlog. */
  long usualBytes();

  /** Beyond this, acknowledgements of records wait. */
  long limitBytes();

  /** Beyond this, the node takes no more records. */
  long overrunBytes();

  default boolean isOverLimit() {
    return bytes() > limitBytes();
  }

  default boolean isOverrun() {
    return bytes() > overrunBytes();
  }

  /** Zero in normal work, and 1 at the limit. */
  default double share() {
    long usualBytes = usualBytes();
    return Math.max(0, (double) (bytes() - usualBytes) / (limitBytes() - usualBytes));
  }
}
