package dev.baton.storage.host;

/** How far the journal or the store is behind with what it has been given. */
public enum Backlog {
  WITHIN_LIMIT,
  /** The journal holds back its answers, which slows whoever waits for them. */
  OVER_LIMIT,
  /** That has not been enough, and the node takes no more records. */
  OVERRUN;

  public static Backlog of(long bytes, long limitBytes, long overrunBytes) {
    return bytes <= limitBytes ? WITHIN_LIMIT : bytes <= overrunBytes ? OVER_LIMIT : OVERRUN;
  }
}
