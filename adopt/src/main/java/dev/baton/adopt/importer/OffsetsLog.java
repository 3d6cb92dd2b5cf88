package dev.baton.adopt.importer;

import static org.apache.kafka.coordinator.group.generated.CoordinatorRecordType.GROUP_METADATA;
import static org.apache.kafka.coordinator.group.generated.CoordinatorRecordType.LEGACY_OFFSET_COMMIT;
import static org.apache.kafka.coordinator.group.generated.CoordinatorRecordType.OFFSET_COMMIT;

import com.google.protobuf.ByteString;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.proto.KafkaBatch;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** One partition of {@code __consumer_offsets} as far as it was read: each key's last value. */
public final class OffsetsLog {
  /** Of heap. That is about 250,000 offsets, and Kafka has 50 such partitions by default. */
  public static final long MAX_BYTES = 64 << 20;

  private static final int OVERHEAD_BYTES = 170;

  private record Value(ByteString bytes, long offset) {}

  /** In order of last write, in which Kafka's coordinator must load them. */
  private final Map<ByteString, Value> values = new LinkedHashMap<>();

  /** The offsets of open transactions, by producer id. */
  private final Map<Long, Map<ByteString, Value>> undecided = new HashMap<>();

  private long nextOffset;
  private int lastEpoch = -1;
  private long bytes;
  private long lastMarkerMs = Long.MIN_VALUE;

  OffsetsLog(long startOffset) {
    nextOffset = startOffset;
  }

  long nextOffset() {
    return nextOffset;
  }

  /** The epoch makes a broker refuse if its log lacks any of what has been read. */
  Wanted next(KafkaPartition partition) {
    return new Wanted(partition, nextOffset, lastEpoch, 0);
  }

  /** Throws a {@code KafkaException} past {@link #MAX_BYTES}, and then takes nothing more. */
  void add(KafkaBatch fetched) {
    if (bytes > MAX_BYTES) {
      throw new KafkaException("its groups take more than " + (MAX_BYTES >> 20) + " MiB");
    }
    for (RecordBatch batch : recordsOf(fetched).batches()) {
      for (Record record : batch) {
        if (record.offset() >= nextOffset) {
          add(batch, record);
        }
      }
    }
    nextOffset = fetched.getBaseOffset() + fetched.getCount();
    lastEpoch = fetched.getLeaderEpoch();
  }

  /** Whether a classic group's members may be told their partitions once the batch commits. */
  static boolean endsRebalance(KafkaBatch fetched) {
    for (Record record : recordsOf(fetched).records()) {
      if (record.key().getShort() == GROUP_METADATA.id()) {
        return true;
      }
    }
    return false;
  }

  private static MemoryRecords recordsOf(KafkaBatch fetched) {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(fetched.getPayload().toByteArray()));
  }

  /** Whether one is open, or has ended since then by Kafka's clock. */
  boolean hasTransactionSince(long timeMs) {
    return !undecided.isEmpty() || lastMarkerMs >= timeMs;
  }

  void forEach(BiConsumer<ByteString, ByteString> visitor) {
    values.forEach((key, value) -> visitor.accept(key, value.bytes()));
  }

  private void add(RecordBatch batch, Record record) {
    if (batch.isControlBatch()) {
      lastMarkerMs = batch.maxTimestamp();
      Map<ByteString, Value> decided = undecided.remove(batch.producerId());
      if (decided != null && ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT) {
        decided.forEach(this::put);
      }
      return;
    }
    ByteString key = keyOf(record);
    if (!record.hasValue()) {
      remove(key);
      undecided.values().forEach(offsets -> offsets.remove(key));
      return;
    }
    var value = new Value(ByteString.copyFrom(record.value()), record.offset());
    if (batch.isTransactional()) {
      undecided.computeIfAbsent(batch.producerId(), _ -> new HashMap<>()).put(key, value);
    } else {
      put(key, value);
    }
  }

  /** A transaction's offset counts from where it was written, and not from its marker. */
  private void put(ByteString key, Value value) {
    Value last = values.get(key);
    if (last == null || last.offset() < value.offset()) {
      remove(key);
      values.put(key, value);
      bytes += weigh(key, value);
    }
  }

  private void remove(ByteString key) {
    Value last = values.remove(key);
    bytes -= last == null ? 0 : weigh(key, last);
  }

  private static long weigh(ByteString key, Value value) {
    return (long) OVERHEAD_BYTES + key.size() + value.bytes().size();
  }

  /** An offset's key has two types with the same fields, and either replaces the other. */
  private static ByteString keyOf(Record record) {
    var key = ByteBuffer.wrap(Utils.toArray(record.key()));
    if (key.getShort(0) == LEGACY_OFFSET_COMMIT.id()) {
      key.putShort(0, OFFSET_COMMIT.id());
    }
    return ByteString.copyFrom(key);
  }
}
