package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.codec.Payloads;
import dev.baton.core.codec.Stamp;
import dev.baton.core.history.Reader;
import dev.baton.core.leg.FullDisks;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.AppendTimes;
import dev.baton.core.model.BarrierRequest.ConfirmCopies;
import dev.baton.core.model.BarrierRequest.ExpectRetry;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Hot;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.ProducerTable;
import dev.baton.core.state.StampedAhead;
import java.util.function.Consumer;

/** Appends producers' batches to a user's partition, each at most once, or refuses them. */
final class BatchService {
  static final Reply CANNOT_KEEP_UP =
      Replies.of(Status.OVERLOADED, "the partition's members cannot keep up");
  private static final Reply NOT_STORED = Replies.refused("the batch is not stored");

  /** Takes the outcome of a batch's entry. */
  private final class ProposedBatch implements Consumer<Reply> {
    private final Records sent;
    private final Records records;
    private final Consumer<Reply> done;

    // The batch has left the processor's cache by the time of its outcome.
    private final int bytes;
    private final boolean isTransactional;
    private final boolean hasScheduled;

    ProposedBatch(Records sent, Records records, Consumer<Reply> done) {
      this.sent = sent;
      this.records = records;
      this.done = done;
      bytes = records.getSerializedSize();
      isTransactional = records.hasTransactional();
      hasScheduled = records.getScheduledCount() > 0;
    }

    @Override
    public void accept(Reply reply) {
      writes.giveBack(bytes);
      if (reply.getStatus() == Status.AWAITS_MARKER) {
        host.stripes().onLoop(() -> appendUnparked(sent, done));
        return;
      }
      if (isTransactional) {
        host.stripes().onLoop(transactions::onOpened);
      }
      outOfOrder.answerOrPark(sent, withEvidence(records, reply), done);
      retention.onAppended();
      if (hasScheduled) {
        scheduledDelivery.onScheduled(records);
      }
    }
  }

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  @Hot private final MemberClocks clocks;
  @Hot private final Retention retention;
  @Hot private final OutOfOrderBatches outOfOrder;
  @Hot private final CrossedBatches crossed;
  private final ScheduledDelivery scheduledDelivery;
  @Hot private final LoadMeter loadMeter;
  @Hot private final WriteBudget.Account writes;
  private final ScheduleBudget scheduleBudget;
  @Hot private final ProducerAdmission admission;
  private final BatchRefusals refusals;
  @Hot private final MinInSync minInSync;
  @Hot private final UnnotedRests unnoted;
  private final TransactionService transactions;

  private long maxMessageBytes = Long.MAX_VALUE;

  private long lastUnparkedIndex;

  BatchService(
      Host host,
      Calls calls,
      Reader reader,
      LedPartition led,
      WriteBudget.Account writes,
      Budgets budgets) {
    this.host = host;
    this.writes = writes;
    replica = led.replica();
    term = led.term();
    clocks = led.clocks();
    retention = led.retention();
    scheduledDelivery = led.scheduledDelivery();
    scheduleBudget = budgets.schedules();
    admission = new ProducerAdmission(host, replica, term, budgets.producers());
    refusals = new BatchRefusals(term, admission);
    unnoted = new UnnotedRests(host, replica, term, reader);
    transactions =
        new TransactionService(
            host,
            replica,
            term,
            led.openTransactions(),
            budgets.producers().transactions(),
            clocks,
            retention,
            scheduledDelivery);
    minInSync = new MinInSync(host, calls, replica, term, reader.copies());
    loadMeter = new LoadMeter(host, replica, term);
    outOfOrder =
        new OutOfOrderBatches(
            host,
            replica.id(),
            budgets.producers().gaps(),
            this::appendUnparked,
            this::refuseForGap);
    crossed = new CrossedBatches(host.scheduler());
    term.whenEnded(crossed::releaseAll);
    term.whenEnded(outOfOrder::unparkAll);
  }

  TransactionService transactions() {
    return transactions;
  }

  void configure(Topic topic) {
    minInSync.configure(TopicSetting.minInSyncReplicas(topic));
    maxMessageBytes = TopicSetting.MAX_MESSAGE_BYTES.of(topic);
  }

  void onProduce(Request request, Consumer<Reply> done) {
    if (crossed.isEmpty()) {
      produce(request.getWrite().getRecords(), done);
    } else {
      crossed.admit(request, () -> produceIfLeading(request.getWrite().getRecords(), done));
    }
  }

  void expectRetry(ExpectRetry notice, Consumer<Reply> done) {
    crossed.expect(notice.writer(), notice.checksum());
    done.accept(Replies.OK);
  }

  boolean takesForked(Request request) {
    Records records = request.getWrite().getRecords();
    return Requests.isProduce(request)
        && records.getSerializedSize() + Stamp.MAX_BYTES <= EntryPool.MAX_SMALL_BYTES
        && records.getScheduledCount() == 0
        && !records.hasTooFar()
        && crossed.isEmpty()
        && !records.hasTransactional()
        && !unnoted.holds(records);
  }

  void confirmCopies(ConfirmCopies asked, Consumer<Reply> done) {
    Reply confirmed = Reply.newBuilder().setCopiesConfirmed(true).setOffset(asked.offset()).build();
    term.barrier(
        Replies.then(
            _ -> minInSync.confirmEarlier(Records.getDefaultInstance(), confirmed, done), done));
  }

  private void produceIfLeading(Records records, Consumer<Reply> done) {
    if (term.takesWrites()) {
      produce(records, done);
    } else {
      done.accept(Replies.of(Status.NO_LEADER));
    }
  }

  private void produce(Records whole, Consumer<Reply> done) {
    if (unnoted.holds(whole)) {
      unnoted.await(whole, done, this::produce);
      return;
    }
    if (unnoted.isAllOf(whole)) {
      done.accept(
          Reply.newBuilder()
              .setOffset(-1)
              .setStartOffset(replica.state().data().startOffset())
              .build());
      return;
    }
    ProducerTable producers = replica.state().data().producers();
    Records sent = SplitBatches.withoutKeptRest(whole, unnoted, producers::wasSkippedByRecovery);
    Records records =
        sent.getPredecessor() == Records.Predecessor.LOST && hasLostNothingBefore(sent)
            ? sent.toBuilder().clearPredecessor().build()
            : sent;
    loadMeter.onRequest(records.getPayload().size());
    if (records.hasTransactional()
        ? acknowledgeRetryIfLeading(records, done)
        : acknowledgeRetry(records, done)) {
      return;
    }
    // Only one of its two forms is appended.
    int bytes = records.getSerializedSize() - records.getPast().getPayload().size();
    long largest =
        bytes > BatchLimit.MIN_BYTES
            ? Shares.leastOfAll(host, replica.route(), NodeState::getLargestBatch)
            : Long.MAX_VALUE;
    if (bytes > largest) {
      Reply tooLarge = Replies.refused(BatchLimit.refusal(bytes, largest));
      findRetry(Requests.headerOf(records), tooLarge.toBuilder().setTooLarge(true).build(), done);
    } else if (writes.isQueueFull()) {
      done.accept(CANNOT_KEEP_UP);
    } else {
      long absentAtIndex = replica.state().index();
      WriteBudget.Wait forClocks = scheduledDelivery.waitForClocks(records);
      if (writes.hasRoomFor(records.getSerializedSize(), forClocks)) {
        appendOrRefuse(records, absentAtIndex, done);
      } else {
        writes.whenRoomFor(
            records.getSerializedSize(),
            forClocks,
            () -> appendOrRefuse(records, absentAtIndex, done),
            () -> done.accept(Replies.of(Status.NO_LEADER)));
      }
    }
  }

  private boolean hasLostNothingBefore(Records batch) {
    DataContent data = replica.state().data();
    return data.hasWrittenSinceLoss(batch.getProducerId())
        && !SplitBatches.followsOnlyCompleted(batch, data.producers()::nextSequence);
  }

  void refuseForGap(Records records, Consumer<Reply> done) {
    ProducerTable producers = replica.state().data().producers();
    int expected = producers.nextSequence(records.getProducerId(), records.getProducerEpoch());
    String reason = "expected sequence " + expected + ", not " + records.getFirstSequence();
    refuse(records, Replies.of(Status.OUT_OF_SEQUENCE, reason), done);
  }

  /** An earlier copy may be stored before the refusal is, and is then acknowledged. */
  private void refuse(Records records, Reply verdict, Consumer<Reply> done) {
    boolean needsMore = needsMoreCopies(records);
    refusals.refuse(
        records,
        verdict,
        Replies.then(
            needsMore ? stored -> minInSync.confirmEarlier(records, stored, done) : done,
            refusal -> done.accept(withEvidence(records, refusal))));
  }

  void findRetry(Records records, Consumer<Reply> done) {
    findRetry(records, NOT_STORED, done);
  }

  /** The batch's first copy may still be waiting for room, so the question waits behind it. */
  private void findRetry(Records records, Reply ifAbsent, Consumer<Reply> done) {
    writes.whenRoomFor(
        0,
        () -> findRetry(records, term.lastIndex(), ifAbsent, done),
        () -> done.accept(Replies.of(Status.NO_LEADER)));
  }

  /** The batch may be among the entries that have yet to commit, up to that index. */
  private void findRetry(Records records, long lastIndex, Reply ifAbsent, Consumer<Reply> done) {
    Consumer<Reply> look =
        confirmed -> {
          if (confirmed.getIndex() < Math.max(lastIndex, lastUnparkedIndex)) {
            // Not at once: a lone member confirms a barrier in the same turn, and would never sync.
            host.scheduler().after(1, () -> findRetry(records, lastIndex, ifAbsent, done));
          } else if (!acknowledgeRetry(records, done)) {
            if (outOfOrder.holdsCopyOf(records)) {
              done.accept(Replies.of(Status.NOT_YET, "the batch may yet be stored"));
            } else {
              refuse(records, ifAbsent, done);
            }
          }
        };
    term.barrier(Replies.then(look, done));
  }

  /** Returns false, with no answer, unless the batch is known to be stored. */
  private boolean acknowledgeRetry(Records records, Consumer<Reply> done) {
    Reply stored = replica.state().data().acknowledgeRetry(records);
    if (stored != null && needsMoreCopies(records)) {
      minInSync.confirmEarlier(records, stored, done);
    } else if (stored != null) {
      done.accept(stored);
    }
    return stored != null;
  }

  /** The same. A deposed leader has not heard that the first copy's transaction was aborted. */
  private boolean acknowledgeRetryIfLeading(Records records, Consumer<Reply> done) {
    if (replica.state().data().acknowledgeRetry(records) == null) {
      return false;
    }
    Consumer<Reply> look =
        _ -> {
          if (!acknowledgeRetry(records, done)) {
            done.accept(Replies.of(Status.NOT_YET, "the batch's transaction has just ended"));
          }
        };
    term.barrier(Replies.then(look, done));
    return true;
  }

  private boolean needsMoreCopies(Records records) {
    return minInSync.exceedsMajority() && !records.getAnyQuorum();
  }

  private void appendOrRefuse(Records sent, long absentAtIndex, Consumer<Reply> done) {
    Records records = scheduledDelivery.settleTimes(sent);
    boolean needsMore = needsMoreCopies(records);
    Reply tooFew = needsMore ? minInSync.refusal() : null;
    int full = FullDisks.refusingMember(host.directory(), replica.leg(), host.node());
    if (!Payloads.areIntact(sent)) {
      host.observer().on(Observer.Event.DAMAGE_REFUSED, replica.id());
      done.accept(Replies.of(Status.OVERLOADED, "the batch was damaged on its way to the leader"));
    } else if (records.hasTooFar()) {
      refuse(records, Replies.refused(records.getTooFar().getRefusal()), done);
    } else if (sent.hasPast() && clocks.passedMs() == 0) {
      done.accept(Replies.of(Status.NOT_YET, "too few members are up to tell the time"));
    } else if (isOverTopicLimit(records)) {
      done.accept(Replies.of(Status.NOT_YET, "the batch is over its leader's max.message.bytes"));
    } else if (tooFew != null) {
      done.accept(tooFew);
    } else if (full != 0 || records.getSerializedSize() > writes.diskRoomBytes()) {
      host.observer().on(Observer.Event.REFUSED_FOR_DISK, replica.id());
      done.accept(
          Replies.of(
              Status.DISK_FULL,
              full != 0
                  ? "the disk of node " + full + " is full"
                  : "a batch may take only a sixteenth of what is free on each replica's disk"));
    } else if (host.journal().isOverrun()) {
      done.accept(CANNOT_KEEP_UP);
    } else if (records.getScheduledCount() > 0 && !scheduleBudget.admits(replica, records)) {
      done.accept(Replies.of(Status.OVERLOADED, "too many scheduled messages are pending"));
    } else {
      append(sent, needsMore ? reply -> minInSync.confirm(sent, absentAtIndex, reply, done) : done);
    }
  }

  /**
   * A port that was paused has judged the batch by an old limit, and another may have refused its
   * retry for good. Either copy of the catalog can be the older, so this refusal is not final. A
   * batch that the port has split no longer shows its size.
   */
  private boolean isOverTopicLimit(Records records) {
    return records.getPayload().size() > maxMessageBytes
        && records.hasProducerId()
        && records.getScheduledCount() == 0;
  }

  private void append(Records records, Consumer<Reply> done) {
    if (records.hasTransactional()
        && transactions.holds(records, () -> appendUnparked(records, done), done)) {
      return;
    }
    if (records.hasProducerId()) {
      if (hasUnrecordedLoss(records) && !records.hasTransactional()) {
        term.barrier(Replies.then(_ -> refuseIfStillLost(records, done), done));
        return;
      }
      Reply refusal = admission.refusal(records.getProducerId(), records.getProducerEpoch());
      if (refusal != null) {
        done.accept(refusal);
        return;
      }
    }
    propose(records, done);
  }

  /** A batch that waited for another may no longer pass it, so each try settles its times anew. */
  private void propose(Records sent, Consumer<Reply> done) {
    Records records = scheduledDelivery.settleTimes(sent);
    writes.take(records.getSerializedSize());
    term.propose(
        records.hasSentTimestamp() ? AppendTimes.stamp(records, clocks.timestampMs()) : records,
        stamp(records),
        new ProposedBatch(sent, records, done));
    scheduledDelivery.onProposed(records);
  }

  private void appendUnparked(Records records, Consumer<Reply> done) {
    append(records, done);
    lastUnparkedIndex = term.lastIndex();
  }

  private boolean hasUnrecordedLoss(Records records) {
    ProducerTable table = replica.state().data().producers();
    return table.hasUnrecordedLoss(records.getProducerId(), records.getProducerEpoch());
  }

  /** Only after a barrier: another leader, which did not see the producer go, may have taken it. */
  private void refuseIfStillLost(Records records, Consumer<Reply> done) {
    if (hasUnrecordedLoss(records)) {
      done.accept(withEvidence(records, ProducerTable.FORGOTTEN));
    } else {
      append(records, done);
    }
  }

  /**
   * The port searches the log for a forgotten producer's batch. It must know what it can miss, and
   * what the batch's timestamps prove. Of a gap, it must know whether the producer could resume.
   */
  private Reply withEvidence(Records records, Reply reply) {
    if (reply.getStatus() == Status.SEQUENCE_GAP) {
      return reply.toBuilder().setKnowsProducer(hasLostNothingBefore(records)).build();
    }
    if (reply.getStatus() != Status.PRODUCER_FORGOTTEN
        && !(reply.getStatus() == Status.REFUSED && isOfForgottenProducer(records))) {
      return reply;
    }
    DataContent data = replica.state().data();
    long aheadUntilMs = data.stampedAhead().untilMs(records.getProducerId());
    Chunk oldest = data.records().first();
    return data.toRetry(reply).toBuilder()
        .setSequencesDropped(
            data.producers().mayHaveDropped(records.getProducerId(), records.getProducerEpoch()))
        .setNewAfterMs(Math.max(aheadUntilMs, clocks.appendMs() - StampedAhead.SURELY_NEW_MS))
        .setRetainedSinceMs(oldest == null || aheadUntilMs > 0 ? 0 : oldest.getLastAppendMs())
        .build();
  }

  /** None is forgotten inside its transaction. */
  private boolean isOfForgottenProducer(Records records) {
    ProducerTable table = replica.state().data().producers();
    return records.hasProducerId()
        && !records.hasTransactional()
        && table.hasForgotten(records.getProducerId(), records.getProducerEpoch());
  }

  private Stamp stamp(Records records) {
    boolean ages = records.hasProducerId();
    long monotonicMs = host.scheduler().nowMs();
    long nowMs = scheduledDelivery.appendMsFor(records, clocks.appendMs(monotonicMs));
    return new Stamp(
        levelOf(records),
        nowMs,
        retention.chunkToClose(nowMs),
        records.getReceivedBy() == 0 ? host.node() : records.getReceivedBy(),
        ages ? admission.takeElapsedMs(monotonicMs) : Stamp.ABSENT);
  }

  /** The lowest whose fold has all the rules that apply to the batch. */
  private int levelOf(Records records) {
    if (records.getOwner() != ProducerOwners.NONE) {
      return FeatureLevel.OWNED_PRODUCERS;
    } else if (records.hasProducerId() && admission.keepsIdle()) {
      return FeatureLevel.IDLE_PRODUCERS;
    } else if (records.hasTransactional() || records.getProducerEpoch() > 0) {
      return FeatureLevel.OWNED_EPOCHS;
    }
    return records.hasProducerId() ? FeatureLevel.FENCES : 0;
  }
}
