package dev.baton.kafka.produce;

import dev.baton.core.model.BarrierRequest.ConfirmCopies;
import dev.baton.core.model.LentEpochs;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.ordering.ProducerTraffic;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.ForcedRefresh;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.transaction.Enrolments;
import dev.baton.kafka.transaction.TransactionGate;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.jspecify.annotations.Nullable;

/** Produce. Every batch waits for its quorum, whatever its {@code acks}, on whichever node. */
public final class ProduceApi {
  private static final long TURN_CHECK_MS = 2;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Redirects redirects;
  private final ProducerTraffic traffic;
  private final ForcedRefresh refresh;
  private final OwnedIds owned;
  private final DuplicateSearch firstOffsets;
  private final TopicRulesCache topicRules;
  private final StoredAppendTimes appendTimes;
  private final Enrolments enrolments;
  private final RequestCheck check;
  private final WriteOutcomes outcomes;

  public ProduceApi(
      Mirror mirror,
      MetadataCache metadataCache,
      Redirects redirects,
      ProducerTraffic traffic,
      ForcedRefresh refresh,
      Enrolments enrolments) {
    this.enrolments = enrolments;
    this.check = new RequestCheck(mirror, this::isToBeRecompressed);
    this.outcomes = new WriteOutcomes(mirror, redirects, refresh);
    this.refresh = refresh;
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.redirects = redirects;
    this.traffic = traffic;
    this.owned = new OwnedIds(mirror);
    this.firstOffsets = new DuplicateSearch(mirror);
    this.appendTimes = new StoredAppendTimes(mirror);
    this.topicRules = new TopicRulesCache(mirror);
  }

  /** Checks the batches, and gives the step that writes them. */
  public Runnable prepare(Exchange exchange, ProduceMessage message) {
    int owner = owned.ownerOf(exchange.client());
    return new Production(exchange, message, owner, check.tryOnLoop(exchange, message, owner));
  }

  private boolean isToBeRecompressed(PartitionWrite write) {
    Topic topic = metadataCache.topic(write.topicName, write.topicId);
    return topic != null && topicRules.of(topic).recompresses(write);
  }

  private static boolean opensTransaction(Records batch) {
    return batch.hasTransactional() && batch.getTransactional().getOpens();
  }

  /**
   * Before KIP-890, a client enrols a partition once, by a name that a new topic may have taken.
   */
  private static boolean mayEnrolAgain(PartitionWrite write) {
    Topic topic = write.topic();
    boolean mayBeRecreated = topic.getFirstEpoch() > 0 || topic.getFormerProducersCount() > 0;
    return !write.enrolled && (opensTransaction(write.records()) || mayBeRecreated);
  }

  /** One request, from its checked batches to its response. */
  private final class Production implements Api.TopicStep {
    final Exchange exchange;
    final ProduceMessage message;
    final int owner;
    boolean isChecked;

    /** The writes that await their outcome, and one more until all have started. */
    int unfinished = 1;

    /** The topics' rules have been applied, and must not be again. */
    boolean ruled;

    /** Null unless a batch opens its transaction by itself. */
    Enrolments.@Nullable Enrolment enrolment;

    /** Null unless a transaction's batch has been sent on. */
    @Nullable Vouching vouching;

    Production(Exchange exchange, ProduceMessage message, int owner, boolean isChecked) {
      this.owner = owner;
      this.isChecked = isChecked;
      this.exchange = exchange;
      this.message = message;
    }

    private SequenceGaps gaps() {
      return new SequenceGaps(mirror, redirects, exchange);
    }

    @Override
    public void run() {
      List<PartitionWrite> writes = message.writes;
      if (!isChecked) {
        isChecked = true;
        check.onWorker(exchange, message, owner);
        return;
      }
      if (awaitTransactionGate() || (ruled ? awaitCatalogToRefuse() : awaitRules())) {
        return;
      }
      traffic.received(exchange.client());
      for (int i = 0; i < writes.size(); i++) {
        if (!writes.get(i).hasFailed()) {
          start(writes.get(i));
        }
      }
      if (enrolment != null) {
        enrolment.send();
      }
      partDone();
    }

    /** Refuses a transaction's batches while Baton takes none. On true this step will run again. */
    private boolean awaitTransactionGate() {
      if (message.transactionalId() == null || TransactionGate.takesBatches(mirror)) {
        return false;
      }
      if (exchange.awaitCatalog()) {
        return true;
      }
      for (PartitionWrite write : message.writes) {
        PartitionId partition = MetadataCache.partition(topicOf(write), write.index);
        if (!write.hasFailed()) {
          refuseUnsent(write, TransactionGate.refusalOfBatch(mirror, exchange, partition));
        }
      }
      return false;
    }

    private void refuseUnsent(PartitionWrite write, ApiError refusal) {
      write.fail(refusal.error(), refusal.message());
      if (refusal.error().exception() instanceof RetriableException) {
        exchange.client().refusedBatches().onRefusedUnnoted();
      }
    }

    /** A batch may have outgrown its limit when it was recompressed. */
    private boolean awaitCatalogToRefuse() {
      return message.writes.stream().anyMatch(it -> it.againstRules != null)
          && exchange.awaitCatalog();
    }

    /** Applies each topic's rules. On true this step will run again. */
    private boolean awaitRules() {
      Recompression recompression = null;
      for (int i = 0; i < message.writes.size(); i++) {
        PartitionWrite write = message.writes.get(i);
        if (write.hasFailed()) {
          continue;
        }
        Topic topic = topicOf(write);
        TopicRules rules =
            topic != null && MetadataCache.has(topic, write.index) ? topicRules.of(topic) : null;
        write.againstRules = rules == null ? null : rules.objectionTo(write, mirror.scheduler());
        if (rules == null || write.againstRules != null) {
          if (exchange.awaitCatalog()) {
            return true;
          }
        } else if (write.overLimit == null && rules.recompresses(write)) {
          recompression = recompression == null ? new Recompression() : recompression;
          recompression.add(write, rules);
        }
        write.rules = rules;
      }
      ruled = true;
      if (recompression != null) {
        recompression.start(mirror, exchange);
      }
      return recompression != null;
    }

    @Override
    public boolean allTopicsPass(Api.TopicCheck check) {
      for (PartitionWrite write : message.writes) {
        if (check.of(write.topicName, write.topicId) != Errors.NONE) {
          return false;
        }
      }
      return true;
    }

    @Override
    public void refuseTopics(Api.TopicCheck check) {
      for (PartitionWrite write : message.writes) {
        Errors error = check.of(write.topicName, write.topicId);
        if (error != Errors.NONE) {
          refuseUnsent(write, new ApiError(error, null));
        }
      }
    }

    private @Nullable Topic topicOf(PartitionWrite write) {
      return metadataCache.topic(write.topicName, write.topicId);
    }

    private void start(PartitionWrite write) {
      TopicRules rules = write.rules;
      if (rules == null) {
        boolean confirmed = exchange.isCatalogConfirmed();
        write.fail(MetadataCache.missing(confirmed, topicOf(write), write.topicId), null);
        if (!confirmed) {
          exchange.client().refusedBatches().onRefusedUnnoted();
        }
        return;
      }
      Topic topic = rules.topic;
      var partition = new PartitionId(topic.getNumber(), write.index);
      if (exchange.hasCrossedClose()) {
        traffic.noteCrossed(exchange.client(), partition, write.records());
        write.fail(Errors.NETWORK_EXCEPTION, null);
        return;
      }
      if (rules.hasAppendTimes) {
        Records.Builder batch = write.records().toBuilder().setSentTimestamp(write.maxTimestamp);
        write.request = Requests.write(Entry.newBuilder().setRecords(batch));
      }
      ClientProfile profile = exchange.client().profile();
      profile.produced(partition, exchange.version(), write.records().hasProducerId());
      profile.recognize(write.records().getPayload(), !message.isSentOnce());
      profile.usage().wrote(partition.topic(), write.records().getCount(), profile.servedAtMs());
      if (write.overLimit != null) {
        ApiException cause = write.overLimit;
        refuseUnlessStored(write, partition, Errors.forException(cause), cause.getMessage());
      } else if (write.againstRules != null) {
        refuseByConfig(write, partition, write.againstRules);
      } else if (refresh.refusesBatch(exchange.client())) {
        exchange.client().refusedBatches().onRefused(partition, write.records());
        write.fail(Errors.NOT_LEADER_OR_FOLLOWER, null);
      } else if (!write.records().hasProducerId()) {
        unfinished++;
        traffic.admit(exchange, partition, () -> startInTurn(write, partition));
      } else if (!shed(write, partition)) {
        unfinished++;
        noteEarlierRefusal(write, partition);
        Request request = write.after(gaps().onSent(topic, partition, write.records()));
        if (needsEnrolment(write, partition)) {
          enrol(write, partition, () -> call(write, partition, request));
        } else {
          call(write, partition, request);
        }
      }
    }

    private void startInTurn(PartitionWrite write, PartitionId partition) {
      if (shed(write, partition)) {
        partDone();
      } else {
        call(write, partition, ProducerTraffic.signed(exchange.client(), write.request()));
      }
    }

    /**
     * A producer that hears the error gives the records up, or sends them again in other batches.
     * So the topic's config must be the present one, and must not have let the batch in before.
     */
    private void refuseByConfig(PartitionWrite write, PartitionId partition, ApiException refusal) {
      Errors error = Errors.forException(refusal);
      String cause = refusal.getMessage();
      if (!exchange.isCatalogConfirmed() || !write.topic().equals(topicOf(write))) {
        exchange.client().refusedBatches().onRefused(partition, write.records());
        write.fail(Errors.NOT_LEADER_OR_FOLLOWER, cause + " as far as this node can tell");
      } else if (!write.records().hasProducerId()) {
        write.fail(error, cause);
      } else {
        refuseUnlessStored(write, partition, error, cause);
      }
    }

    private void refuseUnlessStored(
        PartitionWrite write, PartitionId partition, Errors error, @Nullable String cause) {
      // A producer that gives the batch up will not fill the gap behind it.
      if (!gaps().leavesGaps(write.records())) {
        exchange.client().refusedBatches().onRefused(partition, write.records());
      }
      unfinished++;
      if (needsEnrolment(write, partition)) {
        enrol(write, partition, () -> askLeaderToRefuse(write, partition, error, cause));
      } else {
        askLeaderToRefuse(write, partition, error, cause);
      }
    }

    private void askLeaderToRefuse(
        PartitionWrite write, PartitionId partition, Errors error, @Nullable String cause) {
      owned.findRetry(
          partition,
          Request.newBuilder().setFindRetry(Requests.headerOf(write.records())).build(),
          verdict ->
              searchIfTooOld(
                  write,
                  partition,
                  verdict,
                  reply -> {
                    WriteOutcomes.noteIfBarred(exchange, write, partition, reply);
                    if (reply.getStatus() == Status.REFUSED) {
                      write.fail(error, cause);
                      partDone();
                    } else if (write.overLimit == null) {
                      answer(write, partition, reply);
                    } else {
                      boolean once = exchange.client().profile().has(Trait.NUMBERS_RECORDS_ONCE);
                      answer(write, partition, OldRetries.ofUnread(reply, once));
                    }
                  }));
    }

    /** Lets a batch past the bar of its own refusal, if its producer has heard of that. */
    private void noteEarlierRefusal(PartitionWrite write, PartitionId partition) {
      long index = exchange.client().refusedBatches().sentAfterIndex(partition, write.records());
      if (index > 0) {
        Records.Builder batch = write.records().toBuilder().setSentAfterIndex(index);
        write.request = Requests.write(Entry.newBuilder().setRecords(batch));
      }
    }

    private boolean needsEnrolment(PartitionWrite write, PartitionId partition) {
      return opensTransaction(write.records()) && !enrolments.remembers(write.records(), partition);
    }

    private void enrol(PartitionWrite write, PartitionId partition, Runnable step) {
      enrolment = enrolment == null ? enrolments.begin(write.records()) : enrolment;
      enrolment.add(partition, error -> onEnrolled(write, partition, error, step));
    }

    private void onEnrolled(
        PartitionWrite write, PartitionId partition, Errors error, Runnable step) {
      if (error == Errors.NONE) {
        write.enrolled = true;
        step.run();
      } else {
        refuseUnenrolled(write, partition, error);
      }
    }

    private void call(PartitionWrite write, PartitionId partition, Request unvouched) {
      Request request =
          write.records().hasTransactional()
              ? vouching().vouchFor(write.enrolled ? unvouched : Enrolments.onlyJoining(unvouched))
              : unvouched;
      var attempt = new Attempt(write, partition, unvouched, request);
      owned.call(
          partition,
          write.records().hasProducerId() && exchange.client().profile().isHarmedByUnknownOutcome()
              ? request.toBuilder().setRetryHarms(true).build()
              : request,
          attempt,
          attempt);
    }

    /** One call for a batch. */
    private final class Attempt implements OwnedIds.Search, Consumer<Reply> {
      final PartitionWrite write;
      final PartitionId partition;
      final Request unvouched;
      final Request sent;

      Attempt(PartitionWrite write, PartitionId partition, Request unvouched, Request sent) {
        this.write = write;
        this.partition = partition;
        this.unvouched = unvouched;
        this.sent = sent;
      }

      @Override
      public void find(Reply presumed, Consumer<Reply> done) {
        searchIfTooOld(write, partition, presumed, done);
      }

      @Override
      public void accept(Reply reply) {
        if (reply.getStatus() == Status.SEQUENCE_GAP) {
          onGap(write, partition, sent.getWrite().getRecords(), reply);
        } else if (reply.getStatus() == Status.NOT_IN_TRANSACTION && mayEnrolAgain(write)) {
          enrolments.renew(
              write.records(),
              partition,
              error -> onEnrolled(write, partition, error, this::repeat));
        } else if (reply.getDoubtedInSerial() > 0) {
          vouching()
              .onDoubt(write.records(), reply, this::repeat, () -> answer(write, partition, reply));
        } else {
          written(write, partition, reply);
        }
      }

      private void repeat() {
        call(write, partition, unvouched);
      }
    }

    private void onGap(PartitionWrite write, PartitionId partition, Records sent, Reply gap) {
      switch (gaps().remedyFor(write.topic(), partition, sent, gap)) {
        case RETRY -> written(write, partition, gap);
        case WAIT ->
            mirror.scheduler().after(TURN_CHECK_MS, () -> onGap(write, partition, sent, gap));
        case RESUME ->
            call(
                write,
                partition,
                write.after(gaps().reasonToResume(write.topic(), partition, sent)));
        case REFUSE -> refuseForGap(write, partition, sent);
      }
    }

    private Vouching vouching() {
      vouching = vouching == null ? new Vouching(exchange, mirror.scheduler()) : vouching;
      return vouching;
    }

    /** The producer will renumber the batch, so the leader must first bar its other copies. */
    private void refuseForGap(PartitionWrite write, PartitionId partition, Records sent) {
      if (!gaps().failsTransaction(sent)) {
        exchange.client().refusedBatches().onRefused(partition, write.records());
      }
      owned.findRetry(
          partition,
          Request.newBuilder().setFindRetry(Requests.headerOf(sent)).setForGap(true).build(),
          reply ->
              written(
                  write,
                  partition,
                  // A leader below feature level 6 may not know the reason.
                  reply.getStatus() == Status.REFUSED
                      ? Replies.of(Status.OUT_OF_SEQUENCE)
                      : reply));
    }

    /** Refuses the batch, if its producer is due to move and can be sent on in that way. */
    private boolean shed(PartitionWrite write, PartitionId partition) {
      Redirect redirect = redirects.of(exchange.client(), mirror.route(partition));
      if (redirect == null
          || redirects.keepsStranded(exchange.client(), mirror.route(partition))
          || !traffic.refuses(
              exchange.client(), partition, write.records(), !message.isSentOnce())) {
        return false;
      }
      write.fail(Errors.NOT_LEADER_OR_FOLLOWER, null);
      outcomes.hint(exchange, write, partition, redirect);
      return true;
    }

    private void written(PartitionWrite write, PartitionId partition, Reply reply) {
      if (OldRetries.needsSearch(reply)) {
        searchIfTooOld(write, partition, reply, better -> answer(write, partition, better));
      } else {
        answer(write, partition, reply);
      }
    }

    private void searchIfTooOld(
        PartitionWrite write, PartitionId partition, Reply verdict, Consumer<Reply> done) {
      if (OldRetries.needsSearch(verdict)) {
        firstOffsets.find(
            exchange.client(),
            partition,
            write.records(),
            verdict,
            found -> confirmCopies(write, partition, found, done));
      } else {
        done.accept(verdict);
      }
    }

    /** The leader could not count the copies of a batch whose offset it did not know. */
    private void confirmCopies(
        PartitionWrite write, PartitionId partition, Reply found, Consumer<Reply> done) {
      if (!Replies.isOk(found)
          || found.getOffset() < 0
          || write.records().getAnyQuorum()
          || TopicSetting.minInSyncReplicas(write.topic()) <= 2) {
        done.accept(found);
      } else {
        mirror.call(
            partition,
            new ConfirmCopies(found.getOffset()).toRequest(),
            counted -> done.accept(Replies.isOk(counted) ? found : counted));
      }
    }

    /**
     * kafkajs never starts a new epoch, so once it is forgotten, this node does that for it. Every
     * node tries the same epochs in the same order, so a retry meets its first copy. An epoch that
     * was never forgotten was ended by the producer itself, and stays so. No epoch is lent in a
     * transaction, as it would lift a zombie over its fence.
     */
    private boolean triesLaterEpoch(PartitionWrite write, PartitionId partition, Reply reply) {
      boolean forgotten = reply.getStatus() == Status.PRODUCER_FORGOTTEN;
      if (!(forgotten || reply.getWasForgotten())
          || !exchange.client().profile().has(Trait.RETRIES_PARTLY)
          || write.records().hasTransactional()
          || write.records().getProducerEpoch() != 0
          || write.lentEpoch == Short.MAX_VALUE) {
        return false;
      }
      write.lentEpoch = LentEpochs.after(write.lentEpoch);
      write.resumes |= forgotten;
      Records.Builder batch = write.records().toBuilder().setProducerEpoch(write.lentEpoch);
      if (write.resumes) {
        batch.setPredecessor(Predecessor.NONE);
      }
      call(write, partition, Requests.write(Entry.newBuilder().setRecords(batch)));
      return true;
    }

    private void answer(PartitionWrite write, PartitionId partition, Reply reply) {
      if (!triesLaterEpoch(write, partition, reply)) {
        settle(write, partition, reply);
      }
    }

    private void refuseUnenrolled(PartitionWrite write, PartitionId partition, Errors enrolled) {
      if (enrolled.exception() instanceof RetriableException) {
        settle(
            write,
            partition,
            Replies.of(Status.OUTCOME_UNKNOWN, "the transaction's coordinator is out of reach"));
      } else {
        write.fail(
            enrolled == Errors.PRODUCER_FENCED ? Errors.INVALID_PRODUCER_EPOCH : enrolled, null);
        partDone();
      }
    }

    private void settle(PartitionWrite write, PartitionId partition, Reply reply) {
      if (outcomes.settle(exchange, write, partition, reply)
          && (write.records().hasSentTimestamp() || reply.getOffset() < reply.getAppendTimesTo())) {
        tellAppendTime(write, partition, reply);
      }
      partDone();
    }

    /** A retry gets the time of its first copy, which only the log has. */
    private void tellAppendTime(PartitionWrite write, PartitionId partition, Reply reply) {
      if (reply.hasLogAppendTimeMs()) {
        write.logAppendTimeMs = reply.getLogAppendTimeMs();
        return;
      }
      unfinished++;
      appendTimes.find(
          partition,
          reply.getOffset(),
          timeMs -> {
            write.logAppendTimeMs = timeMs;
            partDone();
          });
    }

    private void partDone() {
      if (--unfinished == 0) {
        finish();
      }
    }

    private void finish() {
      if (!message.isSentOnce()) {
        message.throttleMs = traffic.throttleMs(exchange.client());
        exchange.answer(message);
        return;
      }
      if (message.writes.stream().anyMatch(PartitionWrite::hasFailed)) {
        traffic.failedUnanswered(exchange.client());
      }
      exchange.finish();
    }
  }
}
