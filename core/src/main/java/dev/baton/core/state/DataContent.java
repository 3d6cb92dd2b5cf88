package dev.baton.core.state;

import dev.baton.core.codec.RecordsView;
import dev.baton.core.codec.Stamp;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Hot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Stability;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleanedState;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Deliver;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.TransactionsState;
import dev.baton.core.proto.Trim;
import dev.baton.core.proto.WriteOff;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of a user's partition: offsets, digests, producers, commits and the schedule. */
public final class DataContent implements Content {
  /** Acknowledges a batch that holds a scheduled record, or a retry whose offset is forgotten. */
  static final long NO_OFFSET = -1;

  @Hot private final History records;
  private final Schedule schedule;
  @Hot private final ProducerTable producers;
  private final StampedAhead stampedAhead;
  private final CommitTable commits;
  private final Crossings crossings;
  private final EpochStarts epochStarts;
  private CleanedChunks cleaned;

  /** Most partitions never need one. */
  private @Nullable TransactionTable transactions;

  private Stability stability = Stability.PLAIN;
  private ImportState imports;
  private long startOffset;
  private long appendTimesTo;

  DataContent(PartitionId partition, DataState state) {
    records =
        new History(partition, state.getChunksList(), state.getEndOffset(), state.getGapsList());
    schedule = new Schedule(partition, state.getLanesList(), state.getTransactions().getOpenList());
    producers =
        new ProducerTable(state, id -> transactions != null && transactions.openOf(id) != null);
    stampedAhead = new StampedAhead(state);
    commits = new CommitTable(state.getCommitsList(), state.getFencesList());
    crossings = new Crossings(state.getCrossingsList());
    epochStarts = new EpochStarts(state.getEpochStartsList());
    cleaned = CleanedChunks.of(partition, state.getCleaned());
    imports = state.getImports();
    startOffset = state.getStartOffset();
    appendTimesTo = state.getAppendTimesTo();
    if (state.hasTransactions()) {
      transactions = new TransactionTable(state.getTransactions());
      updateStability();
    }
  }

  @Override
  public void writeTo(Snapshot.Builder snapshot) {
    DataState.Builder state = withoutCommits();
    commits.writeTo(state);
    snapshot.setData(state);
  }

  @Override
  public void lendTo(Snapshot.Builder snapshot) {
    DataState.Builder state = withoutCommits();
    commits.lendTo(state);
    snapshot.setData(state);
  }

  private DataState.Builder withoutCommits() {
    var state = DataState.newBuilder().setStartOffset(startOffset).setEndOffset(endOffset());
    state
        .setAppendTimesTo(appendTimesTo)
        .addAllChunks(records.chunks())
        .addAllGaps(records.gaps())
        .addAllEpochStarts(epochStarts.all())
        .addAllCrossings(crossings.all());
    if (cleaned.exists()) {
      state.setCleaned(cleaned.state());
    }
    if (!imports.equals(ImportState.getDefaultInstance())) {
      state.setImports(imports);
    }
    if (hadTransactions()) {
      state.setTransactions(transactions().state());
    }
    schedule.writeTo(state);
    producers.writeTo(state);
    stampedAhead.writeTo(state);
    return state;
  }

  /** The soonest lanes of the schedule come first, and the records last. */
  @Override
  public List<History> histories() {
    if (!schedule.hasLanes() && cleaned.stored() == null) {
      return List.of(records);
    }
    return Stream.concat(
            schedule.histories(), Stream.of(cleaned.stored(), records).filter(Objects::nonNull))
        .toList();
  }

  /** The first offset that clients may read. */
  public long startOffset() {
    return startOffset;
  }

  public long endOffset() {
    return records.endOffset();
  }

  /** Those that follow the cleaned ones. */
  public History records() {
    return records;
  }

  public CleanedChunks cleaned() {
    return cleaned;
  }

  public ImportState imports() {
    return imports;
  }

  /** All of an adopted Kafka's log before this offset has been imported. */
  public long copiedTo() {
    return Math.max(imports.getCopiedTo(), records.nextOffset());
  }

  /** Whether a recovery has left no record there. */
  public boolean hasGapAt(long offset) {
    return records.skipGaps(offset) != offset;
  }

  void setImports(ImportState state) {
    imports = state;
    if (transactions != null) {
      updateStability();
    }
  }

  void setCleaned(CleanedState state) {
    cleaned = CleanedChunks.of(records.key(), state);
  }

  /** Those of all records, cleaned or not, oldest first. */
  public List<Chunk> chunks() {
    return Stream.concat(cleaned.chunks().stream(), records.chunks().stream()).toList();
  }

  /** Those that end after one offset, and no later than another. */
  public List<Chunk> chunksBetween(long from, long to) {
    return chunks().stream()
        .filter(it -> from < it.getEndOffset() && it.getEndOffset() <= to)
        .toList();
  }

  public @Nullable Chunk firstChunk() {
    return cleaned.chunks().isEmpty() ? records.first() : cleaned.chunks().getFirst();
  }

  /** Of all records, cleaned or not. */
  public long bytes() {
    return cleaned.bytes() + records.bytes();
  }

  /** Whether compaction has removed some of a chunk that one of the histories once had. */
  public boolean hasReplaced(PartitionId key, Chunk stored) {
    if (!key.isCleaned()) {
      return key.equals(records.key()) && stored.getFirstOffset() < cleaned.cleanedTo();
    }
    Chunk listed = cleaned.chunkAfter(stored.getOffsetAtAddress());
    return listed == null || Slots.slotOf(listed) != Slots.slotOf(stored);
  }

  public Schedule schedule() {
    return schedule;
  }

  public Crossings crossings() {
    return crossings;
  }

  public EpochStarts epochStarts() {
    return epochStarts;
  }

  public ProducerTable producers() {
    return producers;
  }

  /** See {@link ProducerTable#positions}. */
  public List<ProducerPosition> producerPositions() {
    return producers.positions().stream().map(transactions()::withTransaction).toList();
  }

  public TransactionTable transactions() {
    if (transactions == null) {
      transactions = new TransactionTable(TransactionsState.getDefaultInstance());
    }
    return transactions;
  }

  public boolean hasOpenTransactions() {
    return transactions != null && transactions.hasOpen();
  }

  public boolean hadTransactions() {
    return transactions != null && transactions.isUsed();
  }

  /** About how much heap the table of transactions takes. */
  public long transactionBytes() {
    return transactions == null ? 0 : transactions.heapBytes();
  }

  public Stability stability() {
    return stability;
  }

  /** Kafka's last stable offset: where the oldest open transaction begins, or else the end. */
  public long stableOffset() {
    return stability.stableOffset(startOffset, endOffset());
  }

  void updateStability() {
    stability = transactions().stability();
    if (stability.abortedBefore() < Aborts.listedFrom(imports)) {
      stability = new Stability(stability.openFrom(), Aborts.listedFrom(imports));
    }
  }

  /** To be called when records have expired, or have been cleaned. */
  void dropSpentAborts() {
    if (transactions != null) {
      transactions.aborts().dropBefore(records.retainedFrom());
      updateStability();
    }
  }

  public StampedAhead stampedAhead() {
    return stampedAhead;
  }

  public CommitTable commits() {
    return commits;
  }

  /**
   * The answer to a retry whose original has been folded in, or null. That a batch is stored stays
   * true, so even a deposed leader may say so, outside a transaction. Every other verdict can
   * change, and needs the log.
   */
  public @Nullable Reply acknowledgeRetry(Records sent) {
    Reply stored =
        sent.hasProducerId()
            ? producers.acknowledgement(
                sent.getProducerId(),
                sent.getOwner(),
                sent.getProducerEpoch(),
                sent.getFirstSequence(),
                sent.getCount(),
                sent.getFingerprint())
            : null;
    return stored == null
            || new LateBatches(this)
                .reusesSequence(
                    sent.getProducerId(), sent.getProducerEpoch(), sent.getFirstSequence())
        ? null
        : toRetry(stored);
  }

  /**
   * What a plain idempotent batch would be told in place of being stored now, or null. It changes
   * nothing, and is for a partition whose batches Apache Kafka stores.
   */
  public @Nullable Reply verdictOn(Records sent) {
    Reply verdict = producers.verdictOn(sent);
    return verdict == null ? barOf(sent) : Replies.isOk(verdict) ? toRetry(verdict) : verdict;
  }

  /** The answer for a batch that may be an old copy of a refused one, or null. */
  public @Nullable Reply barOf(Records sent) {
    return producers.bar(
        sent.getProducerId(),
        sent.getProducerEpoch(),
        sent.getFirstSequence(),
        sent.getFingerprint(),
        true,
        sent.getSentAfterIndex());
  }

  /**
   * Completes the verdict on what may be a retry. The topic's present config does not show whether
   * its first copy got its leader's time.
   */
  public Reply toRetry(Reply verdict) {
    return verdict.toBuilder().setStartOffset(startOffset).setAppendTimesTo(appendTimesTo).build();
  }

  /**
   * Deduplication happens here, not before the append. So every verdict on a sequence is a
   * committed fact, and a retry is never answered before its original has committed.
   */
  Reply append(
      RecordsView sent,
      int featureLevel,
      long index,
      int leaderEpoch,
      boolean answered,
      BatchSink store) {
    long offset = sent.scheduled.isEmpty() ? records.nextOffset() : NO_OFFSET;
    Records.Transactional transactional = sent.transactional;
    Reply outside =
        transactional == null
            ? null
            : new TransactionFold(this).answerIfOutside(sent, transactional);
    if (outside != null) {
      return review(sent, outside);
    }
    if (sent.hasProducerId) {
      if (featureLevel >= FeatureLevel.FENCES) {
        producers.leaveLegacyRules();
      }
      if (featureLevel >= FeatureLevel.IDLE_PRODUCERS) {
        producers.keepIdle();
      }
      long nowMs = producers.advance(sent.elapsedMs, sent.appendTimeMs);
      producers.recall(sent.producerId);
      RowOwners owners = producers.owners();
      Reply barred = owners.keepForOwner(sent, index);
      long id = owners.rowFor(sent);
      int predecessor =
          owners.mayResume(id, sent) ? sent.predecessor : Records.Predecessor.UNKNOWN_VALUE;
      boolean afterLoss = predecessor == Records.Predecessor.LOST_VALUE;
      boolean resumes = afterLoss || predecessor == Records.Predecessor.NONE_VALUE;
      if (barred == null) {
        barred =
            producers.bar(
                id,
                sent.producerEpoch,
                sent.firstSequence,
                sent.fingerprint,
                resumes,
                sent.sentAfterIndex);
      }
      if (barred == null && featureLevel >= FeatureLevel.OWNED_EPOCHS) {
        barred = producers.keepEpochForCoordinator(sent);
      }
      if (barred != null) {
        return Replies.isOk(barred) ? toRetry(barred) : barred;
      }
      if (afterLoss) {
        producers.dropIfOutrun(id, sent.producerEpoch, sent.firstSequence);
      }
      Reply verdict =
          transactional != null
              ? producers.admitInTransaction(sent, resumes, offset, nowMs)
              : producers.admit(
                  id,
                  sent.producerEpoch,
                  sent.firstSequence,
                  sent.count,
                  sent.fingerprint,
                  resumes,
                  sent.receivedBy,
                  offset,
                  nowMs);
      if (verdict != null) {
        return review(sent, Replies.isOk(verdict) ? toRetry(verdict) : verdict);
      }
      owners.claim(id, sent.owner);
      if (sent.hasSentTimestamp) {
        appendTimesTo = records.nextOffset() + 1;
      }
      long producersMs = sent.hasSentTimestamp ? sent.sentTimestamp : sent.maxTimestamp;
      stampedAhead.note(id, producersMs, sent.appendTimeMs);
      for (int i = 0; i < sent.scheduled.size(); i++) {
        stampedAhead.note(id, sent.scheduled.get(i).getTimestamp(), sent.appendTimeMs);
      }
    }
    if (sent.closesChunk != Stamp.ABSENT) {
      records.closeChunkAt(sent.closesChunk);
    }
    if (transactional != null) {
      new TransactionFold(this).add(sent, transactional, store);
    }
    int immediate = sent.count - sent.scheduled.size();
    if (immediate > 0) {
      records.append(
          immediate,
          leaderEpoch,
          sent.maxTimestamp,
          sent.checksum,
          sent.bytes(),
          sent.payloadOffset,
          sent.payloadLength,
          sent.appendTimeMs,
          store);
    }
    for (int i = 0; transactional == null && i < sent.scheduled.size(); i++) {
      schedule.add(sent.scheduled.get(i), sent.appendTimeMs, store);
    }
    if (!answered) {
      return Replies.OK;
    }
    Reply.Builder reply = sent.newReply().setOffset(offset).setStartOffset(startOffset);
    return (sent.hasSentTimestamp ? reply.setLogAppendTimeMs(sent.maxTimestamp) : reply).build();
  }

  private Reply review(RecordsView sent, Reply verdict) {
    return new LateBatches(this)
        .review(sent.producerId, sent.producerEpoch, sent.firstSequence, verdict);
  }

  Reply refuse(Refuse batch, long index) {
    Reply reply = producers.refuse(batch, index);
    return Replies.isOk(reply)
        ? new LateBatches(this)
            .review(
                batch.getProducerId(),
                batch.getProducerEpoch(),
                batch.getFirstSequence(),
                toRetry(reply))
        : reply;
  }

  /** If so, none of its batches can be missing, and it has no reason to skip a sequence. */
  public boolean hasWrittenSinceLoss(long producerId) {
    long resumedAt =
        records.gaps().stream()
            .filter(gap -> gap.getLeg() > 0)
            .mapToLong(Gap::getTo)
            .max()
            .orElse(startOffset);
    return producers.hasBatchFrom(producerId, resumedAt);
  }

  /**
   * Makes a batch known to its retries, if a recovery keeps it though the log has no entry for it.
   */
  public void noteStored(Records sent, long offset) {
    producers.leaveLegacyRules();
    producers.recall(sent.getProducerId());
    producers.skipIfOutrun(sent.getProducerId(), sent.getProducerEpoch(), sent.getFirstSequence());
    producers.admit(
        sent.getProducerId(),
        sent.getProducerEpoch(),
        sent.getFirstSequence(),
        sent.getCount(),
        sent.getFingerprint(),
        true,
        sent.getReceivedBy(),
        offset,
        producers.advance(0, sent.getAppendTimeMs()));
    stampedAhead.note(sent.getProducerId(), sent.getMaxTimestamp(), sent.getAppendTimeMs());
    if (sent.hasSentTimestamp()) {
      appendTimesTo = offset + 1;
    }
  }

  /**
   * Puts the cleaned chunks that a recovery has found in a store in the place of the records here.
   * They must go further than those.
   */
  public void skipTo(CleanedState found) {
    new CompactionFold(this).skipTo(found);
  }

  /** One entry both gives a message its offset and ends its wait, so it appears exactly once. */
  Reply deliver(Deliver deliver, int leaderEpoch, BatchSink store) {
    if (deliver.hasClosesChunk()) {
      records.closeChunkAt(deliver.getClosesChunk());
    }
    for (Deliver.Message message : deliver.getMessagesList()) {
      if (schedule.remove(message.getLane(), message.getBatch().getBaseOffset())) {
        Batch.Builder batch = message.getBatch().toBuilder().setLeaderEpoch(leaderEpoch);
        records.append(batch, deliver.getAppendTimeMs(), store);
      }
    }
    schedule.dropDelivered();
    return Replies.OK;
  }

  Reply writeOff(WriteOff order) {
    var key = PartitionId.unpack(order.getKey());
    var compaction = new CompactionFold(this);
    compaction.endPass();
    if (key.isScheduleLane()) {
      crossings.loseScheduled(schedule.writeOff(key, order));
      return Replies.OK;
    }
    List<Chunk> before = chunks();
    List<Gap> lost = key.isCleaned() ? compaction.writeOff(order) : records.writeOff(order);
    if (cleaned.exists() && !lost.isEmpty()) {
      records.lose(key.isCleaned() ? lost : List.of(), cleaned.chunks());
    }
    crossings.lose(before, chunks());
    // All that is kept may lie before the start, and the end must not.
    crossings.drop(this, startOffset, false);
    compaction.dropBefore(startOffset);
    records.dropBefore(startOffset);
    return Replies.OK;
  }

  Reply trim(Trim trim) {
    long beforeOffset = trim.getBeforeOffset();
    if (beforeOffset < 0 || beforeOffset > endOffset()) {
      return Replies.of(Status.OFFSET_OUT_OF_RANGE, "the partition ends at offset " + endOffset());
    }
    startOffset = Math.max(startOffset, beforeOffset);
    crossings.drop(this, startOffset, trim.getLost());
    new CompactionFold(this).dropBefore(startOffset);
    trim.getLanesBeforeMap()
        .forEach(
            (key, offset) ->
                crossings.loseScheduled(schedule.giveUp(PartitionId.unpack(key), offset)));
    records.dropBefore(startOffset);
    dropSpentAborts();
    return Reply.newBuilder().setStartOffset(startOffset).build();
  }
}
