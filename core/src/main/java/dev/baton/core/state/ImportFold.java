package dev.baton.core.state;

import static dev.baton.core.model.Adoptions.endOf;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.Trim;
import java.util.HashSet;

/**
 * Adds batches of Apache Kafka's log to a partition, at their offsets and with their ages.
 *
 * <p>Kafka's cleaner leaves gaps between batches, far too many to list. So a stored batch also
 * spans the offsets that are missing before it, as one does that Baton has compacted. A batch with
 * no record left counts as such a gap, because some consumers never get past an empty batch.
 */
final class ImportFold {
  /** The most offsets in a chunk, so that compaction can rewrite it into one slot. */
  static final long MAX_CHUNK_SPAN = Slots.MAX_SPAN / 2;

  private final DataContent data;
  private final History records;
  private final BatchSink store;

  ImportFold(DataContent data, BatchSink store) {
    this.data = data;
    this.records = data.records();
    this.store = store;
  }

  /** The offset to fetch next, and the epoch before it, by which Kafka notices a diverged log. */
  Reply position() {
    return Reply.newBuilder()
        .setOffset(data.copiedTo())
        .setStartOffset(data.startOffset())
        .setEndedEpoch(data.epochStarts().before(data.copiedTo()))
        .setImports(data.imports())
        .build();
  }

  /** Whether the batches follow what has been copied, or all between has expired in Kafka. */
  boolean continuesWith(Import batches) {
    long from = batches.getFromOffset();
    if (from < data.copiedTo() || from > Math.max(data.copiedTo(), batches.getLogStartOffset())) {
      return false;
    }
    long end = records.nextOffset();
    for (KafkaBatch batch : batches.getBatchesList()) {
      if (batch.getBaseOffset() < end || batch.getCount() <= 0) {
        return false;
      }
      end = endOf(batch);
    }
    return true;
  }

  /**
   * Whether Kafka's cleaner may have removed a tombstone unread, for a key whose value was copied
   * earlier. That key would come back to life in Baton.
   */
  private boolean mayLackTombstones(Import batches) {
    long levelAtMs = data.imports().getLevelAtMs();
    if (levelAtMs == 0
        || batches.getAppendTimeMs() - levelAtMs <= batches.getTombstoneMs()
        || batches.getLogStartOffset() >= records.endOffset()) {
      return false;
    }
    long end = batches.getFromOffset();
    for (KafkaBatch batch : batches.getBatchesList()) {
      if (batch.getHasHoles() || batch.getBaseOffset() > end) {
        return true;
      }
      end = endOf(batch);
    }
    return false;
  }

  void append(Import batches) {
    long copiedTo = batches.getFromOffset();
    long logStart = batches.getLogStartOffset();
    boolean isInDoubt = mayLackTombstones(batches);
    ImportState.Builder next = data.imports().toBuilder();
    if (isExact(batches)) {
      next.setMisreadTo(Aborts.listedFrom(data.imports()));
    } else {
      next.clearMisreadTo();
    }
    trim(Adoptions.expiredBefore(batches));
    batches.getDeletedList().forEach(it -> noteDeleted(it, batches.getAppendTimeMs()));
    for (KafkaBatch batch : batches.getBatchesList()) {
      if (batch.getLeaderEpoch() > data.epochStarts().before(Long.MAX_VALUE)) {
        data.epochStarts().begin(batch.getLeaderEpoch(), batch.getBaseOffset());
      }
      noteProducer(batch, batches.getAppendTimeMs());
      if (!batch.getPayload().isEmpty()) {
        store(batch, batches);
      }
      copiedTo = endOf(batch);
      next.setChecksums(next.getChecksums() + batch.getChecksum());
      if (batch.getTransactional()) {
        next.setTransactionalTo(copiedTo);
      }
    }
    followProducers(batches);
    trim(Math.min(logStart, copiedTo));
    next.setCopiedTo(copiedTo);
    if (isInDoubt) {
      next.setDoubtedTo(copiedTo).setDoubtedChecksums(next.getChecksums());
    }
    if (batches.getReachesEnd() || next.getLevelAtMs() == 0) {
      next.setLevelAtMs(batches.getAppendTimeMs() - batches.getAgeMs());
    }
    data.setImports(next.build());
  }

  /**
   * Whether the copy, with this tail, holds nothing that must first be checked against Kafka. A
   * transactional producer would hang after the cut, as its coordinator sends markers to Baton.
   */
  boolean isCheckedWith(Import tail) {
    return isChecked()
        && !data.hasOpenTransactions()
        && !mayLackTombstones(tail)
        && tail.getBatchesList().stream().noneMatch(KafkaBatch::getTransactional);
  }

  boolean isChecked() {
    return data.imports().getCheckedTo() >= Adoptions.needsCheckTo(data.imports());
  }

  void noteChecked(long offset) {
    if (offset > data.imports().getCheckedTo()) {
      data.setImports(data.imports().toBuilder().setCheckedTo(offset).build());
    }
  }

  /** No coordinator is left to end the transactions that the copy has open. */
  void abortTransactions(int leaderEpoch, long nowMs) {
    for (Transaction open : data.transactions().open()) {
      Marker abort = Marker.newBuilder().setTransaction(open).setAppendTimeMs(nowMs).build();
      new TransactionFold(data).mark(abort, leaderEpoch, store);
    }
  }

  void keepTail(Import tail) {
    data.setImports(data.imports().toBuilder().setTail(tail).build());
  }

  void dropTail() {
    data.setImports(data.imports().toBuilder().clearTail().build());
  }

  /** Baton's first record must get an offset that Kafka has not used, even for an empty batch. */
  void appendTail() {
    append(data.imports().getTail());
    dropTail();
    records.skipTo(data.copiedTo());
  }

  private static boolean isExact(Import batches) {
    return batches.getFeatureLevel() >= FeatureLevel.EXACT_IMPORTS;
  }

  /** One that Kafka has forgotten may have gone past its row, with batches that expired unread. */
  private void followProducers(Import batches) {
    var known = new HashSet<Long>();
    for (KafkaProducer producer : batches.getProducersList()) {
      data.producers().seed(producer.getId(), producer.getEpoch(), producer.getNextSequence());
      known.add(producer.getId());
    }
    if (isExact(batches) && batches.getProducersAsOf() > 0) {
      data.producers().dropOthers(known, batches.getProducersAsOf());
    }
  }

  /** Its retry gets its offset, and the next batch is no gap. No producer is set back by it. */
  private void noteDeleted(KafkaBatch batch, long nowMs) {
    Reply verdict =
        data.producers()
            .verdictOn(
                Records.newBuilder()
                    .setProducerId(batch.getProducerId())
                    .setProducerEpoch(batch.getProducerEpoch())
                    .setFirstSequence(batch.getFirstSequence())
                    .setCount(batch.getCount())
                    .build());
    if (verdict == null || verdict.getStatus() == Status.SEQUENCE_GAP) {
      noteProducer(batch, nowMs);
    }
  }

  private void noteProducer(KafkaBatch batch, long nowMs) {
    if (batch.hasProducerId() && batch.getFirstSequence() >= 0) {
      data.stampedAhead().note(batch.getProducerId(), batch.getMaxTimestamp(), nowMs);
      data.producers()
          .noteImported(
              batch.getProducerId(),
              batch.getProducerEpoch(),
              batch.getFirstSequence(),
              batch.getCount(),
              batch.getFingerprint(),
              batch.getBaseOffset());
    }
  }

  private void store(KafkaBatch batch, Import limits) {
    // Kafka has only timestamps to go by. KafkaSegments allows for those that mislead.
    long appendMs =
        batch.getMaxTimestamp() > 0
            ? Math.min(batch.getMaxTimestamp(), limits.getAppendTimeMs())
            : limits.getAppendTimeMs();
    if (endOf(batch) - records.nextOffset() > MAX_CHUNK_SPAN) {
      records.skipTo(batch.getBaseOffset());
    }
    Chunk open = records.open();
    if (records.openChunkIfPast(limits.getChunkBytes(), appendMs - limits.getChunkMs()) >= 0
        || (open != null && endOf(batch) - open.getFirstOffset() > MAX_CHUNK_SPAN)) {
      records.closeChunk();
    }
    // A transaction's records must never look stable, and its marker must be there when it ends.
    boolean isMarker = BatchHeaders.kindOf(batch.getPayload()).isMarker();
    long offset = records.nextOffset();
    if (!isMarker) {
      new TransactionFold(data).noteStored(batch.getPayload(), offset);
    }
    records.append(
        Batch.newBuilder()
            .setCount((int) (endOf(batch) - offset))
            .setLeaderEpoch(batch.getLeaderEpoch())
            .setMaxTimestamp(batch.getMaxTimestamp())
            .setChecksum(batch.getChecksum())
            .setPayload(batch.getPayload()),
        appendMs,
        store);
    if (isMarker) {
      ByteString marker =
          isExact(limits) ? batch.getPayload() : BatchHeaders.asReadAtLevel9(batch.getPayload());
      new TransactionFold(data).noteStored(marker, offset);
    }
  }

  private void trim(long beforeOffset) {
    if (beforeOffset > records.endOffset()) {
      // The markers of the open transactions may have expired unread, after all their records.
      data.transactions()
          .open()
          .forEach(it -> data.transactions().end(Marker.newBuilder().setTransaction(it).build()));
      records.dropBefore(beforeOffset);
    }
    if (beforeOffset > data.startOffset()) {
      data.trim(Trim.newBuilder().setBeforeOffset(beforeOffset).build());
    }
  }
}
