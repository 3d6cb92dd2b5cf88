package dev.baton.groups.request;

/**
 * A coordinator's term on this process. Its tokens keep pace with the monotonic clock, so the node
 * can tell, even after the term, which of them were given before a connection opened. The clock
 * only orders events here: its rate does not matter.
 */
public record Term(int epoch, long openedAtMs) {
  private static final int COUNTS_PER_MS = 128;

  /** No token that is given at or after this time has a lower counter. */
  public long counterAt(long atMs) {
    return (atMs - openedAtMs) * COUNTS_PER_MS + 1;
  }
}
