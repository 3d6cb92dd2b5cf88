package dev.baton.adopt.report;

import dev.baton.adopt.link.EndMarker;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.kafka.wire.StoredRecords;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Steps through one side's log up to an offset. It goes by batches, or by records where compaction
 * may have rewritten the batches differently on each side.
 */
final class LogCursor {
  /** What an item is to a consumer of committed records. */
  enum Kind {
    VALUE,
    TOMBSTONE,
    /** A whole batch, or a record with no key. */
    KEYLESS,
    /** The side has said that its transaction was aborted. */
    HIDDEN,
    COMMIT,
    ABORT
  }

  /**
   * A batch or a record, by its last offset.
   *
   * @param bytes the same on both sides
   * @param key a hash
   * @param transaction its producer's id, or -1 outside of one
   * @param followsGap whether the batch before it has gone, or has no record left
   */
  record Item(
      long offset, ByteBuffer bytes, Kind kind, long key, long transaction, boolean followsGap) {
    boolean isMarker() {
      return kind == Kind.COMMIT || kind == Kind.ABORT;
    }
  }

  /** It may block. */
  interface Source {
    /** Some batches from the one that holds the offset, or none if that lies outside the log. */
    Page read(long offset) throws InterruptedException;
  }

  /**
   * Retention has removed all before {@code startOffset}, and compaction nothing from {@code
   * cleanedTo}.
   */
  record Page(
      List<RecordBatch> batches,
      long startOffset,
      long endOffset,
      long cleanedTo,
      List<AbortedTransaction> aborted) {}

  private final Source source;
  private final boolean byRecords;
  private final Queue<RecordBatch> batches = new ArrayDeque<>();
  private final Queue<Item> items = new ArrayDeque<>();
  private final Queue<AbortedTransaction> aborted =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::getFirstOffset));
  private final Set<Long> hiddenProducers = new HashSet<>();
  private long endOffset;
  private long nextOffset;
  private long recordsEnd;
  private long startOffset;
  private long cleanedTo;

  LogCursor(Source source, long fromOffset, long endOffset, boolean byRecords) {
    this.source = source;
    this.nextOffset = fromOffset;
    this.endOffset = endOffset;
    this.byRecords = byRecords;
  }

  /** As of the latest page. */
  long startOffset() {
    return startOffset;
  }

  boolean mayHaveCleaned(long offset) {
    return byRecords && offset < cleanedTo;
  }

  @Nullable Item next() throws InterruptedException {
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

  /** Baton keeps no batch that compaction has emptied. */
  private void readPage() throws InterruptedException {
    long from = nextOffset;
    Page page = source.read(from);
    startOffset = Math.max(startOffset, page.startOffset());
    cleanedTo = Math.max(cleanedTo, page.cleanedTo());
    nextOffset = Math.max(nextOffset, startOffset);
    hiddenProducers.clear();
    aborted.clear();
    aborted.addAll(page.aborted());
    for (RecordBatch batch : page.batches()) {
      if (batch.nextOffset() > nextOffset && batch.countOrNull() > 0 && !EndMarker.is(batch)) {
        batches.add(batch);
      }
      nextOffset = Math.max(nextOffset, batch.nextOffset());
    }
    if (nextOffset == from || nextOffset >= page.endOffset()) {
      endOffset = Math.min(endOffset, nextOffset);
    }
  }

  private void split(RecordBatch batch) {
    Kind whole = kindOf(batch);
    long transaction = batch.isTransactional() ? batch.producerId() : -1;
    boolean followsGap = batch.baseOffset() > recordsEnd;
    recordsEnd = batch.nextOffset();
    if (!byRecords) {
      var bytes = ByteBuffer.allocate(batch.sizeInBytes());
      batch.writeTo(bytes);
      items.add(new Item(batch.lastOffset(), bytes.flip(), whole, 0, transaction, followsGap));
      return;
    }
    try (var record = new StoredRecords(batch)) {
      while (record.next()) {
        ByteBuffer key = whole == Kind.KEYLESS ? record.key() : null;
        Kind kind = key == null ? whole : record.hasValue() ? Kind.VALUE : Kind.TOMBSTONE;
        long hash = key == null ? 0 : hash(Utils.toArray(key));
        items.add(
            new Item(record.offset(), fingerprint(record), kind, hash, transaction, followsGap));
        followsGap = false;
      }
    }
  }

  /** A consumer drops a producer's batches from a listed transaction's start to an abort marker. */
  private Kind kindOf(RecordBatch batch) {
    while (!aborted.isEmpty() && aborted.element().getFirstOffset() <= batch.lastOffset()) {
      hiddenProducers.add(aborted.remove().getProducerId());
    }
    if (!batch.isControlBatch()) {
      boolean isHidden = batch.isTransactional() && hiddenProducers.contains(batch.producerId());
      return isHidden ? Kind.HIDDEN : Kind.KEYLESS;
    }
    if (ControlRecordType.parse(batch.iterator().next().key()) != ControlRecordType.ABORT) {
      return Kind.COMMIT;
    }
    hiddenProducers.remove(batch.producerId());
    return Kind.ABORT;
  }

  private static long hash(byte[] key) {
    var crc = new CRC32C();
    crc.update(key);
    return (long) Utils.murmur2(key) << Integer.SIZE | crc.getValue();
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
