package dev.baton.kafka.cleaner;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.port.Cleaner.Rewritten;
import dev.baton.core.port.Cleaner.Tally;
import dev.baton.core.proto.Batch;
import dev.baton.kafka.wire.OutgoingRecords;
import dev.baton.kafka.wire.StoredRecords;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** One pass's selection of records, on one thread. {@code Cleaner.KeyMap} has its rules. */
final class BatchCleaner implements AutoCloseable {
  /** Records outside the range go, and so do tombstones below the last offset. */
  private record Bounds(long from, long to, long tombstonesBefore) {
    Bounds(long tombstonesBefore) {
      this(0, Long.MAX_VALUE, tombstonesBefore);
    }
  }

  private final LatestOffsets latest;
  private final BufferSupplier codecBuffers = BufferSupplier.create();
  private final byte[] expanded = new byte[32 << 10];
  private final CRC32C crc = new CRC32C();
  private final KeptRecords kept = new KeptRecords();

  /** The present batch, as a consumer would get it. */
  private ByteBuffer bytes = ByteBuffer.allocate(0);

  BatchCleaner(KeyHash hash) {
    latest = new LatestOffsets(hash);
  }

  int note(List<Batch> batches) {
    for (int i = 0; i < batches.size(); i++) {
      RecordBatch batch = load(batches.get(i));
      if (!latest.hasRoomFor(batch.countOrNull())) {
        return i;
      }
      try (var record = new StoredRecords(batch, codecBuffers, expanded)) {
        while (record.next()) {
          if (record.keyBytes() >= 0) {
            latest.put(record.array(), record.keyAt(), record.keyBytes(), record.offset());
          }
        }
      }
    }
    return batches.size();
  }

  Tally tally(List<Batch> batches, long tombstonesBefore) throws IOException {
    Tally sum = Tally.NONE;
    for (Batch batch : batches) {
      sum = sum.plus(select(load(batch), new Bounds(tombstonesBefore), null));
    }
    return sum;
  }

  Rewritten rewrite(List<Batch> batches, long tombstonesBefore) throws IOException {
    return rewrite(batches, new Bounds(tombstonesBefore));
  }

  Rewritten slice(List<Batch> batches, long from, long to) throws IOException {
    return rewrite(batches, new Bounds(from, to, 0));
  }

  private Rewritten rewrite(List<Batch> batches, Bounds bounds) throws IOException {
    var left = new ArrayList<Batch>();
    Tally sum = Tally.NONE;
    for (Batch old : batches) {
      try {
        sum = sum.plus(rewrite(old, bounds, /* triesHard= */ false, left));
      } catch (KeptRecords.Overgrown atTheDefaultLevel) {
        sum = sum.plus(rewrite(old, bounds, /* triesHard= */ true, left));
      }
    }
    return new Rewritten(left, sum);
  }

  private Tally rewrite(Batch old, Bounds bounds, boolean triesHard, List<Batch> into)
      throws IOException {
    RecordBatch batch = load(old);
    try (kept) {
      kept.start(batch, bytes, triesHard);
      Tally tally = select(batch, bounds, kept);
      if (tally.kept() > 0) {
        // Kafka's cleaner leaves a batch's end where it was, which may be past its last record.
        into.add(
            tally.dropped() == 0 && batch.nextOffset() <= bounds.to()
                ? inPlaceOf(old, bytes, batch.nextOffset())
                : inPlaceOf(old, kept.finish(), kept.endOffset()));
      }
      return tally;
    }
  }

  @Override
  public void close() {
    latest.close();
    codecBuffers.close();
  }

  private RecordBatch load(Batch batch) {
    if (batch.getPayload().size() > bytes.capacity()) {
      bytes = ByteBuffer.allocate(batch.getPayload().size());
    }
    OutgoingRecords.write(batch, bytes.clear());
    return MemoryRecords.readableRecords(bytes.flip()).firstBatch();
  }

  private Tally select(RecordBatch batch, Bounds bounds, @Nullable KeptRecords into)
      throws IOException {
    long count = 0;
    long fingerprint = 0;
    long firstTombstone = Long.MAX_VALUE;
    try (var record = new StoredRecords(batch, codecBuffers, expanded)) {
      while (record.next()) {
        long offset = record.offset();
        if (offset < bounds.from() || offset >= bounds.to()) {
          continue;
        }
        if (record.keyBytes() >= 0) {
          if ((!record.hasValue() && offset < bounds.tombstonesBefore())
              || latest.of(record.array(), record.keyAt(), record.keyBytes()) > offset) {
            continue;
          }
          firstTombstone = record.hasValue() ? firstTombstone : Math.min(firstTombstone, offset);
        }
        count++;
        fingerprint += fingerprint(record);
        if (into != null) {
          into.add(record);
        }
      }
    }
    return new Tally(count, batch.countOrNull() - count, fingerprint, firstTombstone);
  }

  /** A member of another build must find the same, so this must never change. */
  private long fingerprint(StoredRecords record) {
    crc.reset();
    int end = record.recordAt() + record.recordBytes();
    crc.update(record.array(), record.keyAt(), end - record.keyAt());
    return Digests.of(
        record.offset(), record.keyBytes(), 0, record.timestamp(), (int) crc.getValue());
  }

  private Batch inPlaceOf(Batch old, ByteBuffer rewritten, long endOffset) {
    ByteString payload = ByteString.copyFrom(rewritten);
    return Batch.newBuilder()
        .setBaseOffset(old.getBaseOffset())
        .setCount((int) (endOffset - old.getBaseOffset()))
        .setLeaderEpoch(old.getLeaderEpoch())
        .setMaxTimestamp(kept.maxTimestamp())
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload))
        .build();
  }
}
