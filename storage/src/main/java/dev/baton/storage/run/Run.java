package dev.baton.storage.run;

import dev.baton.core.model.PartitionId;

/**
 * Consecutive blocks of one partition in one file, and the place of their index. This is all that
 * is kept in memory about them.
 */
public record Run(
    RunFile file,
    PartitionId partition,
    long firstOffset,
    long firstPosition,
    Mark end,
    long indexPosition,
    int indexEntries) {

  public static Run empty(RunFile file, PartitionId partition, long offset, long position) {
    return new Run(
        file, partition, offset, position, new Mark(offset, position, Long.MIN_VALUE), 0, 0);
  }

  public Mark start() {
    return new Mark(firstOffset, firstPosition, Long.MIN_VALUE);
  }

  public long endOffset() {
    return end.offset();
  }

  public long bytes() {
    return end.position() - firstPosition;
  }

  public long indexEndPosition() {
    return indexPosition + (long) indexEntries * Mark.BYTES;
  }

  public Run with(Mark newEnd, long newIndexPosition, int newIndexEntries) {
    return new Run(
        file, partition, firstOffset, firstPosition, newEnd, newIndexPosition, newIndexEntries);
  }

  /** An estimate that adds up exactly when a range is split. */
  public long bytesBetween(long from, long to) {
    return bytesBefore(to) - bytesBefore(from);
  }

  private long bytesBefore(long offset) {
    return (long) ((double) (offset - firstOffset) / (endOffset() - firstOffset) * bytes());
  }
}
