package dev.baton.sim.check.transaction;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * One partition, as nodes have stored it. They agree on one batch at each offset, with no gap, and
 * on one offset for each record. A marker ends all of its producer's open records, as it does for a
 * consumer.
 */
final class OneKafkaLog {
  /** Hears what the log shows of a transaction's outcome. */
  interface Verdicts {
    void ended(SentTransaction transaction, Outcome outcome, String evidence);
  }

  final TopicPartition partition;
  final NavigableMap<Long, SentRecord> records = new TreeMap<>();
  private final IntFunction<SentRecord> sent;
  private final Verdicts verdicts;
  private final @Nullable OneKafkaLog deleted;
  private final OrderAndTimesAreKept order;
  private final Set<Integer> acknowledged = new HashSet<>();
  private final Map<Long, ByteString> payloads = new HashMap<>();
  private final Map<Integer, Long> offsets = new HashMap<>();

  /** The producer id of each record that awaits its marker. */
  private final NavigableMap<Long, Long> open = new TreeMap<>();

  private long end;

  /**
   * @param deleted the log of an earlier topic of this name, if there was one
   */
  OneKafkaLog(
      TopicPartition partition,
      @Nullable OneKafkaLog deleted,
      IntFunction<SentRecord> sent,
      Verdicts verdicts,
      OrderAndTimesAreKept order) {
    this.deleted = deleted;
    this.order = order;
    this.partition = partition;
    this.sent = sent;
    this.verdicts = verdicts;
  }

  long end() {
    return end;
  }

  long stableOffset() {
    return open.isEmpty() ? end : open.firstKey();
  }

  boolean has(SentRecord record) {
    return offsets.containsKey(record.number());
  }

  void acknowledged(SentRecord record) {
    acknowledged.add(record.number());
  }

  /** False for a record that a deleted topic of this name has taken. */
  boolean isHomeOf(SentRecord record) {
    return deleted == null
        ? record.partition().equals(partition)
        : deleted.isHomeOf(record) && !deleted.acknowledged.contains(record.number());
  }

  boolean mayBeCleaned(long offset, SentRecord record) {
    return record.tombstone()
        || records.tailMap(offset, false).values().stream()
            .anyMatch(later -> later.key().equals(record.key()) && later.isCommitted());
  }

  void stored(Batch stored) {
    long base = stored.getBaseOffset();
    ByteString payload = ungarbled(stored);
    ByteString known = payloads.putIfAbsent(base, payload);
    if (known != null) {
      demand(known.equals(payload), () -> "has two batches at " + base);
      return;
    }
    demand(base == end, () -> "goes on at " + base + ", though it ended at " + end);
    RecordBatch batch = parse(payload);
    for (Record record : batch) {
      if (batch.isControlBatch()) {
        boolean commits = ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT;
        marked(batch.producerId(), commits ? Outcome.COMMIT : Outcome.ABORT);
      } else {
        appended(sent.apply(SentRecord.numberOf(record)), batch);
      }
      end++;
    }
  }

  /** A client was told that the record is at this offset. */
  void placed(SentRecord record, long offset) {
    demand(
        record.equals(records.get(offset)),
        () -> "showed %s at %d, where it has %s".formatted(record, offset, records.get(offset)));
  }

  private void appended(SentRecord record, RecordBatch batch) {
    Long earlier = offsets.put(record.number(), end);
    demand(
        earlier == null && record.partition().equals(partition),
        () -> "has %s at both %d and %d".formatted(record, earlier, end));
    records.put(end, record);
    order.appended(this, record);
    if (batch.isTransactional()) {
      open.put(end, batch.producerId());
    } else if (record.transaction() != null) {
      verdicts.ended(record.transaction(), Outcome.COMMIT, "the delivery at " + place());
    }
  }

  private void marked(long producerId, Outcome outcome) {
    open.forEach(
        (offset, producer) -> {
          if (producer == producerId) {
            SentRecord record = Objects.requireNonNull(records.get(offset));
            verdicts.ended(
                Objects.requireNonNull(record.transaction()), outcome, "the marker at " + place());
          }
        });
    open.values().removeIf(producer -> producer == producerId);
  }

  private String place() {
    return partition + "@" + end;
  }

  /** Garbling replaces the last byte, and the batch's own CRC tells what that was. */
  private ByteString ungarbled(Batch stored) {
    byte[] bytes = stored.getPayload().toByteArray();
    for (int tries = Garbling.isGarbled(stored) ? 256 : 1; tries > 0; tries--) {
      if (parse(ByteString.copyFrom(bytes)).isValid()) {
        return ByteString.copyFrom(bytes);
      }
      bytes[bytes.length - 1]++;
    }
    throw new Violation("OneKafkaLog", partition + " has a bad CRC at " + stored.getBaseOffset());
  }

  private static RecordBatch parse(ByteString payload) {
    return MemoryRecords.readableRecords(payload.asReadOnlyByteBuffer().slice()).firstBatch();
  }

  private void demand(boolean holds, Supplier<String> otherwise) {
    Violation.unless(holds, this, () -> partition + " " + otherwise.get());
  }
}
