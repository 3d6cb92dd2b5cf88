package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.call.Service;
import dev.baton.core.codec.EntryPool;
import dev.baton.core.codec.Payloads;
import dev.baton.core.codec.Stamp;
import dev.baton.core.history.Reader;
import dev.baton.core.leg.FullDisks;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.AppendTimes;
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
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.EpochStart;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.CommitTable;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.ProducerTable;
import dev.baton.core.state.StampedAhead;
import java.util.function.Consumer;

/** Serves a user's partition: records, offsets and groups' commits. */
final class DataService implements Service {
  /** Of commits, which are too small and too urgent to wait behind records. */
  private static final long MAX_UNCOMMITTED_BYTES = 64 << 20;

  private static final Reply CANNOT_KEEP_UP =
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
  private final LogService log;
  @Hot private final MemberClocks clocks;
  @Hot private final Retention retention;
  @Hot private final OutOfOrderBatches outOfOrder;
  @Hot private final CrossedBatches crossed;
  private final ScheduledDelivery scheduledDelivery;
  @Hot private final LoadMeter loadMeter;
  @Hot private final WriteBudget.Account writes;
  private final ScheduleBudget scheduleBudget;
  private final GroupBudget groupBudget;
  @Hot private final ProducerAdmission admission;
  private final BatchRefusals refusals;
  @Hot private final MinInSync minInSync;
  @Hot private final UnnotedRests unnoted;
  private final TransactionService transactions;
  private final OtherReaders otherReaders;
  private final BoundLookups lookups;
  private final CommitEpochs epochs;

  private long maxMessageBytes = Long.MAX_VALUE;

  private long lastUnparkedIndex;

  DataService(
      Host host,
      Calls calls,
      Replica replica,
      Leadership term,
      Reader reader,
      OpenTransactions open,
      MemberClocks clocks,
      Retention retention,
      ScheduledDelivery scheduledDelivery,
      WriteBudget writes,
      ScheduleBudget scheduleBudget,
      ProducerBudget producerBudget,
      GroupBudget groupBudget,
      LookupBudget lookupBudget) {
    this.groupBudget = groupBudget;
    this.scheduledDelivery = scheduledDelivery;
    this.scheduleBudget = scheduleBudget;
    this.writes = writes.open(term);
    this.host = host;
    this.admission = new ProducerAdmission(host, replica, term, producerBudget);
    this.refusals = new BatchRefusals(host, term, admission);
    this.unnoted = new UnnotedRests(host, replica, term, reader);
    this.transactions =
        new TransactionService(
            host,
            replica,
            term,
            open,
            producerBudget.transactions(),
            clocks,
            retention,
            scheduledDelivery);
    this.minInSync = new MinInSync(host, calls, replica, term, reader.copies());
    this.replica = replica;
    this.term = term;
    this.clocks = clocks;
    this.retention = retention;
    this.otherReaders = new OtherReaders(host.scheduler());
    this.lookups = new BoundLookups(lookupBudget, host.scheduler().nowMs());
    this.epochs = new CommitEpochs(host, replica, clocks);
    this.log = new LogService(term);
    this.loadMeter = new LoadMeter(host, replica, term);
    this.outOfOrder =
        new OutOfOrderBatches(
            host, replica.id(), producerBudget.gaps(), this::appendUnparked, this::refuseForGap);
    this.crossed = new CrossedBatches(host.scheduler());
    term.whenEnded(lookups::forget);
    term.whenEnded(crossed::releaseAll);
    term.whenEnded(outOfOrder::unparkAll);
    term.whenEnded(() -> groupBudget.forgetPromises(replica.id()));
    term.prefetchWith(this);
  }

  void configure(Topic topic) {
    minInSync.configure(TopicSetting.minInSyncReplicas(topic));
    epochs.configure(topic);
    maxMessageBytes = TopicSetting.MAX_MESSAGE_BYTES.of(topic);
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (Requests.isProduce(request)) {
      replica.prefetch();
      if (crossed.isEmpty()) {
        produce(request.getWrite().getRecords(), done);
      } else {
        crossed.admit(request, () -> produceIfLeading(request.getWrite().getRecords(), done));
      }
    } else if (request.getWrite().hasCommit()) {
      replica.prefetch();
      commit(request, done);
    } else if (request.getWrite().hasMarker()) {
      transactions.mark(request.getWrite().getMarker(), done);
    } else if (request.getWrite().hasBegin()) {
      transactions.begin(request.getWrite().getBegin(), done);
    } else if (request.getWrite().getTrim().getBeforeOffset() > 0) {
      deleteRecords(request, done);
    } else if (request.getBarrier().hasPendingCommit()) {
      promise(request.getBarrier().getPendingCommit(), done);
    } else if (request.getBarrier().hasCrossedBatch()) {
      crossed.expect(request.getBarrier().getWriter(), request.getBarrier().getCrossedBatch());
      done.accept(Replies.OK);
    } else if (request.getBarrier().getConfirmsCopies()) {
      confirmCopies(request.getBarrier(), done);
    } else if (request.hasBarrier()) {
      if (request.getBarrier().getReadReplica() != 0) {
        term.noteReadReplica(request.getBarrier().getReadReplica());
        otherReaders.onLeaseAsked();
      }
      term.barrier(
          reply -> done.accept(Replies.isOk(reply) ? answer(request.getBarrier(), reply) : reply));
    } else if (request.getForGap()) {
      refuseForGap(request.getFindRetry(), done);
    } else if (request.hasFindRetry()) {
      findRetry(request.getFindRetry(), NOT_STORED, done);
    } else if (request.hasReadCommit()) {
      readCommit(request.getReadCommit(), done);
    } else if (request.hasListCommits()) {
      term.barrier(
          Replies.then(
              _ -> done.accept(replica.state().data().commits().list(request.getListCommits())),
              done));
    } else {
      log.handle(request, done);
    }
  }

  @Override
  public boolean takesForked(Request request) {
    Records records = request.getWrite().getRecords();
    return Requests.isProduce(request)
        && records.getSerializedSize() + Stamp.MAX_BYTES <= EntryPool.MAX_SMALL_BYTES
        && records.getScheduledCount() == 0
        && !records.hasTooFar()
        && crossed.isEmpty()
        && !records.hasTransactional()
        && !unnoted.holds(records);
  }

  private Reply answer(Request.Barrier barrier, Reply passed) {
    return lookups.onAnswer(barrier, withBounds(passed, barrier), host.scheduler().nowMs());
  }

  private void confirmCopies(Request.Barrier asked, Consumer<Reply> done) {
    long offset = asked.hasCopiesOfOffset() ? asked.getCopiesOfOffset() : -1;
    Reply confirmed = Reply.newBuilder().setCopiesConfirmed(true).setOffset(offset).build();
    term.barrier(
        Replies.then(
            _ -> minInSync.confirmEarlier(Records.getDefaultInstance(), confirmed, done), done));
  }

  private void deleteRecords(Request request, Consumer<Reply> done) {
    Consumer<Reply> trimmed = reply -> otherReaders.outlast(() -> done.accept(reply));
    log.handle(request, Replies.then(trimmed, done));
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

  private void refuseForGap(Records records, Consumer<Reply> done) {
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
    } else if ((records.hasTransactional() || records.getProducerEpoch() > 0)
        && host.directory().nodeState().getFeatureLevel() >= FeatureLevel.OWNED_EPOCHS) {
      return FeatureLevel.OWNED_EPOCHS;
    } else if (records.hasTransactional()) {
      return FeatureLevel.TRANSACTIONS;
    }
    return records.hasProducerId() ? FeatureLevel.FENCES : 0;
  }

  private void commit(Request request, Consumer<Reply> done) {
    Commit commit = request.getWrite().getCommit();
    if (!commit.getDecided() && epochs.isOfDeletedTopic(commit)) {
      refuseAsOfDeletedTopic(done);
      return;
    }
    Reply refusal =
        term.uncommittedBytes() - writes.bytesHeld() > MAX_UNCOMMITTED_BYTES
            ? CANNOT_KEEP_UP
            : groupBudget.admit(replica, commit);
    if (refusal != null) {
      done.accept(refusal);
    } else if (epochs.isCopied(commit, request.getEpochIsUnread())) {
      Entry.Builder bare =
          request.getWrite().toBuilder().setCommit(commit.toBuilder().setLeaderEpoch(-1));
      log.handle(request.toBuilder().setWrite(bare).build(), done);
    } else {
      log.handle(request, done);
    }
  }

  /** A transaction's offset is judged now, as nothing may refuse it after the decision. */
  private void promise(Commit pending, Consumer<Reply> done) {
    if (epochs.isOfDeletedTopic(pending)) {
      refuseAsOfDeletedTopic(done);
    } else {
      done.accept(groupBudget.promise(replica, pending));
    }
  }

  /** Only a leader that has not been deposed knows the latest epoch. */
  private void refuseAsOfDeletedTopic(Consumer<Reply> done) {
    Reply refusal = Replies.refused("the offset was read from a deleted topic of this name");
    term.barrier(Replies.then(_ -> done.accept(refusal), done));
  }

  private Reply withBounds(Reply reply, Request.Barrier asked) {
    DataContent data = replica.state().data();
    long nextOffset = data.records().nextOffset();
    Reply.Builder bounds =
        reply.toBuilder()
            .setStartOffset(data.startOffset())
            .setOffset(data.endOffset())
            .setNextOffset(nextOffset);
    if (data.stableOffset() < data.endOffset()) {
      bounds.setStableOffset(data.stableOffset());
    }
    if (asked.hasEndOfEpoch()) {
      EpochStart next = data.epochStarts().after(asked.getEndOfEpoch());
      bounds
          .setEndedEpoch(data.epochStarts().floor(asked.getEndOfEpoch()))
          .setEpochEndOffset(
              next == null ? nextOffset : Math.max(next.getOffset(), data.startOffset()));
    }
    return bounds.build();
  }

  /** After this read, no earlier coordinator's commit can land and contradict it. */
  private void readCommit(Request.ReadCommit read, Consumer<Reply> done) {
    Fence fence = read.getFence();
    Consumer<Reply> answer =
        reply -> {
          CommitTable commits = replica.state().data().commits();
          Commit commit = commits.of(read.getGroup());
          if (!Replies.isOk(reply)) {
            done.accept(reply);
          } else if (commits.fence(fence.getShard()) > fence.getShardEpoch()) {
            done.accept(Replies.of(Status.FENCED));
          } else if (commit != null && epochs.misleads(commit)) {
            done.accept(
                Reply.newBuilder().setCommit(commit.toBuilder().setLeaderEpoch(-1)).build());
          } else {
            done.accept(commit == null ? Replies.OK : Reply.newBuilder().setCommit(commit).build());
          }
        };
    if (replica.state().data().commits().fence(fence.getShard()) < fence.getShardEpoch()) {
      term.propose(Entry.newBuilder().setFence(fence), answer);
    } else {
      term.barrier(answer);
    }
  }
}
