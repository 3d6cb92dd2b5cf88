package dev.baton.core.model;

/**
 * Which of a partition's batches a {@code read_committed} consumer may be given.
 *
 * @param openFrom the first offset of the oldest open transaction, or {@code Long.MAX_VALUE}
 * @param abortedBefore no batch from this offset on belongs to an aborted transaction
 */
public record Stability(long openFrom, long abortedBefore) {
  /** Of a partition that has had no transaction. */
  public static final Stability PLAIN = new Stability(Long.MAX_VALUE, 0);

  /** Kafka's last stable offset. DeleteRecords can take the start past an open transaction's. */
  public long stableOffset(long startOffset, long endOffset) {
    return Math.min(Math.max(openFrom, startOffset), endOffset);
  }
}
