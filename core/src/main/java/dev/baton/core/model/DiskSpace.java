package dev.baton.core.model;

/**
 * The room on a node's disk, and the marks at which the node does less.
 *
 * <pre>
 * filling   status warns
 * low       no history is copied to the node, it is given no more partitions, and it hands over leads
 * full      it stores no more records, which leaves it the reserve
 * </pre>
 *
 * The reserve pays for what is already on its way, for the journal, for the replay at a start, and
 * for the merges that free space. Storage sizes all of those as shares of it.
 *
 * @param freeBytes less what the store has yet to write
 */
public record DiskSpace(long freeBytes, long totalBytes) {
  private static final long BASE_RESERVE_BYTES = 1L << 30;
  private static final long MAX_RESERVE_BYTES = 16L << 30;

  /** A fifth of a small disk, and otherwise 1 GiB and half a percent. */
  public long reserveBytes() {
    return Math.min(
        totalBytes / 5, Math.min(BASE_RESERVE_BYTES + totalBytes / 200, MAX_RESERVE_BYTES));
  }

  public boolean isFilling() {
    return freeBytes < Math.max(totalBytes / 100 * 15, 2 * reserveBytes());
  }

  /** Whether the merges of two stores at once could make it full. */
  public boolean isShortForMerges() {
    return freeBytes < 2 * reserveBytes();
  }

  /** What copies of history may take. The rest is left to live traffic. */
  public long bytesForCopies() {
    return freeBytes - reserveBytes() * 5 / 4;
  }

  public boolean isLow() {
    return bytesForCopies() < 0;
  }

  /** It must regain as much as a full one, so that leaders do not go back and forth. */
  public boolean isLow(boolean wasLow) {
    return bytesForCopies() < (wasLow ? reserveBytes() / 8 : 0);
  }

  /** A full disk must regain an eighth of its reserve, so that it does not flap. */
  public boolean isFull(boolean wasFull) {
    return freeBytes < reserveBytes() + (wasFull ? reserveBytes() / 8 : 0);
  }
}
