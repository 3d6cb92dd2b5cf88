package dev.baton.adopt.report;

import dev.baton.kafka.wire.StoredRecords;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Steps through one side's log up to an offset. It goes by batches, or by records where compaction
 * may have rewritten the batches differently on each side.
 */
final class LogCursor {
  /** A batch or a record, by its last offset. The bytes are the same on both sides. */
  record Item(long offset, ByteBuffer bytes) {}

  /** It may block. */
  interface Source {
    /** Some batches from the one that holds the offset, or none if the log starts after it. */
    Page read(long offset) throws InterruptedException;
  }

  /**
   * Retention has removed all before {@code startOffset}, and compaction nothing from {@code
   * cleanedTo}.
   */
  record Page(List<RecordBatch> batches, long startOffset, long cleanedTo) {}

  private final Source source;
  private final long endOffset;
  private final boolean byRecords;
  private final Queue<RecordBatch> batches = new ArrayDeque<>();
  private final Queue<Item> items = new ArrayDeque<>();
  private long nextOffset;
  private long startOffset;
  private long cleanedTo;

  LogCursor(Source source, long startOffset, long endOffset, boolean byRecords) {
    this.source = source;
    this.startOffset = startOffset;
    this.nextOffset = startOffset;
    this.endOffset = endOffset;
    this.byRecords = byRecords;
  }

  /** The first place where the logs differ by more than retention and compaction explain. */
  static Optional<String> firstDifference(LogCursor kafka, LogCursor baton)
      throws InterruptedException {
    Item theirs = kafka.next();
    Item ours = baton.next();
    while (theirs != null || ours != null) {
      long offset = Math.min(offsetOf(theirs), offsetOf(ours));
      if (offsetOf(ours) > offset && !baton.mayHaveRemoved(offset)) {
        return Optional.of("Kafka has offset " + offset + ", and Baton does not");
      }
      if (offsetOf(theirs) > offset && !kafka.mayHaveRemoved(offset)) {
        return Optional.of("Baton has offset " + offset + ", and Kafka does not");
      }
      if (offsetOf(theirs) == offsetOf(ours) && !Objects.equals(theirs, ours)) {
        return Optional.of("Kafka and Baton differ at offset " + offset);
      }
      theirs = offsetOf(theirs) == offset ? kafka.next() : theirs;
      ours = offsetOf(ours) == offset ? baton.next() : ours;
    }
    return Optional.empty();
  }

  private static long offsetOf(@Nullable Item item) {
    return item == null ? Long.MAX_VALUE : item.offset();
  }

  private boolean mayHaveRemoved(long offset) {
    return offset < startOffset || (byRecords && offset < cleanedTo);
  }

  private @Nullable Item next() throws InterruptedException {
    while (items.isEmpty() && (nextOffset < endOffset || !batches.isEmpty())) {
      if (batches.isEmpty()) {
        readPage();
      } else {
        split(batches.remove());
      }
    }
    Item item = items.poll();
    return item == null || item.offset() >= endOffset ? null : item;
  }

  private void readPage() throws InterruptedException {
    Page page = source.read(nextOffset);
    startOffset = Math.max(startOffset, page.startOffset());
    cleanedTo = Math.max(cleanedTo, page.cleanedTo());
    nextOffset = Math.max(nextOffset, startOffset);
    for (RecordBatch batch : page.batches()) {
      if (batch.nextOffset() > nextOffset) {
        batches.add(batch);
        nextOffset = batch.nextOffset();
      }
    }
  }

  /** Baton keeps no batch that compaction has emptied. */
  private void split(RecordBatch batch) {
    if (byRecords) {
      try (var records = new StoredRecords(batch)) {
        while (records.next()) {
          items.add(new Item(records.offset(), fingerprint(records)));
        }
      }
    } else if (!Objects.equals(batch.countOrNull(), 0)) {
      var bytes = ByteBuffer.allocate(batch.sizeInBytes());
      batch.writeTo(bytes);
      items.add(new Item(batch.lastOffset(), bytes.flip()));
    }
  }

  /**
   * Its deltas change with its batch, so they are left out. The value and headers follow the key.
   */
  private static ByteBuffer fingerprint(StoredRecords record) {
    var crc = new CRC32C();
    crc.update(
        record.array(), record.keyAt(), record.recordAt() + record.recordBytes() - record.keyAt());
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(record.timestamp())
        .putLong(record.keyBytes())
        .putLong(crc.getValue())
        .flip();
  }
}
