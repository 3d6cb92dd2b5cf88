package dev.baton.sim.check;

import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Status;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.Witness;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** All the invariants of one run. It hands each event to those that it bears on. */
public final class Checks {
  public final EndNeverFalls ends = new EndNeverFalls();
  public final EpochsNeverFall epochs = new EpochsNeverFall();
  public final ErrorsAreTrue errors = new ErrorsAreTrue();
  public final DeletedStaysDeleted deletions = new DeletedStaysDeleted();
  public final CommitsAreLinearizable commits = new CommitsAreLinearizable();
  public final LateCommitsDoNotRewind lateCommits = new LateCommitsDoNotRewind();
  public final ProducerIdsNeverRepeat producerIds = new ProducerIdsNeverRepeat();
  public final AnsweredOnce answers = new AnsweredOnce();
  public final AcknowledgedAppears schedule = new AcknowledgedAppears();
  public final AuditIsKept audit = new AuditIsKept();
  public final RevocationsHold revocations = new RevocationsHold();
  public final WrongClocks clocks = new WrongClocks();
  public final RetentionIsKept retention;
  public final SwapsAreSafe swaps;

  private final OneDenseOrder order = new OneDenseOrder();
  public final LatestSurvives compaction = new LatestSurvives(order);
  private final SequenceOrder sequences = new SequenceOrder();
  private final RefusedMeansAbsent refusals = new RefusedMeansAbsent();
  private final LookupsFindTheFirst lookups = new LookupsFindTheFirst(order, compaction);
  private final NeverEarly timers = new NeverEarly(clocks);
  private final List<Witness> ofLogs =
      List.of(
          new OneEntryAtEachIndex(),
          new OneLeaderForEachTerm(),
          new NothingAfterTheSeal(),
          new NoneIsSuperseded(),
          new SyncedBeforeCounted(),
          errors);
  private final List<Witness> ofRecords;

  public Checks(LongSupplier nowMs) {
    retention = new RetentionIsKept(order, compaction, clocks, nowMs);
    swaps = new SwapsAreSafe(compaction, retention, clocks, nowMs);
    ofRecords = List.of(new ReleasedHistoryIsRight(), new Stores(), swaps, timers, clocks);
  }

  /** The checks that listen to nodes, where the others listen to clients. */
  public List<Witness> witnesses() {
    return Stream.concat(ofLogs.stream(), ofRecords.stream()).toList();
  }

  /** Those of them that do not hold once a cluster has been abandoned with its records. */
  public List<Witness> witnessesOfRecords() {
    return ofRecords;
  }

  public void sent(Sent batch) {
    order.sent(batch);
    deletions.sent(batch);
    retention.sent(batch);
  }

  /** Somebody has asked to set configs of compaction. Gives what to run if that is acknowledged. */
  public Runnable configAsked(int topic, Map<String, String> configs) {
    return compaction.configAsked(topic, configs);
  }

  public void scheduled(Timed message) {
    timers.scheduled(message);
  }

  public void acknowledged(Sent batch, List<Timed> scheduled, long offset) {
    if (scheduled.isEmpty()) {
      placed(batch, offset);
    } else {
      schedule.acknowledged(batch, scheduled, offset);
    }
  }

  /** A batch was acknowledged, or read, at an offset. */
  public void placed(Sent batch, long offset) {
    inLog(batch, offset);
    timers.read(batch);
    ends.shown(batch.partition(), offset + batch.count());
  }

  /** The only attempt at a batch was said to have had no effect. */
  public void refused(Sent batch) {
    refusals.refused(batch);
  }

  public void read(PartitionId partition, long offset, Reading reading) {
    switch (reading.status()) {
      case OK -> {
        if (!compaction.mayBeCompacted(partition)) {
          order.dense(partition, offset, reading.batches());
        }
        reading.batches().forEach(batch -> shown(partition, batch));
        if (compaction.mayBeCompacted(partition)) {
          compaction.read(partition, offset, reading.startOffset(), reading.batches());
        }
        bounds(partition, reading.startOffset(), reading.endOffset());
      }
      // Readers never ask beyond an end that they were shown, so only a trim can make this true.
      case OFFSET_OUT_OF_RANGE -> startsAt(partition, offset + 1);
      default -> errors.refused(partition, reading.status(), "a read from " + offset);
    }
  }

  /** An abandon has listed the partition, so a read may cross a gap that never held a batch. */
  public void allowLeap(PartitionId partition) {
    order.allowLeap(partition);
  }

  /** A consumer was given a batch. */
  public void shown(PartitionId partition, Batch batch) {
    order.intact(partition, batch);
    if (KeyedPayload.isCompacted(batch)) {
      compaction.shown(partition, batch);
      shown(partition, order.beforeCompaction(batch));
      return;
    }
    placed(order.identify(partition, batch), batch.getBaseOffset());
    epochs.read(partition, batch);
  }

  /** A consumer was told where a partition starts and ends. */
  public void bounds(PartitionId partition, long startOffset, long endOffset) {
    startsAt(partition, startOffset);
    ends.shown(partition, endOffset);
  }

  public void lookedUp(PartitionId partition, long timestamp, long endWhenAsked, Reading reading) {
    List<Batch> found = reading.batches();
    read(partition, found.isEmpty() ? 0 : found.getFirst().getBaseOffset(), reading);
    if (reading.status() == Status.OK && !errors.isDoomed(partition)) {
      lookups.answered(partition, timestamp, endWhenAsked, reading);
    }
  }

  public void startsAt(PartitionId partition, long startOffset) {
    if (!errors.isDoomed(partition)) {
      retention.startsAt(partition, startOffset);
    }
  }

  private void inLog(Sent batch, long offset) {
    order.placed(batch, offset);
    compaction.placed(batch, offset);
    sequences.placed(batch, offset);
    refusals.placed(batch);
    deletions.placed(batch);
  }

  /** Only facts reach a store, so it shows the log whether or not a client reads it in time. */
  private final class Stores implements Witness {
    @Override
    public void stored(Member by, PartitionId key, Batch batch, boolean isNew) {
      if (key.isManifests()) {
        return;
      }
      Sent original =
          order.identify(key.owner(), key.isCleaned() ? order.beforeCompaction(batch) : batch);
      if (key.equals(key.owner())) {
        inLog(original, batch.getBaseOffset());
        schedule.stored(original);
      }
    }
  }
}
