package dev.baton.core.service;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.OutOfSequence;
import dev.baton.core.api.SourceKafka.Rejected;
import dev.baton.core.api.SourceKafka.Stored;
import dev.baton.core.call.Service;
import dev.baton.core.codec.Payloads;
import dev.baton.core.model.AppendTimes;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.ForwardedBatch;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Forwarded;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends a fronted partition's idempotent batches to Kafka, and answers each once its import has
 * committed. Kafka's own answer only lets the producer's next batch go: a leader that has been
 * deposed gets one too, for a batch that reached Kafka after its successor's cut.
 *
 * <p>Kafka takes any sequence from a producer that it does not know, so the copy's table of
 * producers judges each batch first.
 */
final class Forwarder {
  /** Longer than Kafka takes to replace a dead leader, and shorter than most clients wait. */
  static final long MAX_WAIT_MS = 25_000;

  /** Both Kafka and the copy remember the offsets of so many of a producer's batches. */
  private static final int MAX_AHEAD_OF_COPY = 5;

  /** Of one producer. Stock clients have five in flight on each connection. */
  private static final int MAX_LINE = 100;

  private static final long EXPIRY_CHECK_MS = 1_000;

  static final Reply DAMAGED =
      Replies.of(Status.OVERLOADED, "the batch was damaged on its way to the leader");
  static final Reply NOT_TAKEN =
      Replies.of(Status.OVERLOADED, "Kafka does not take the partition's writes");
  static final Reply MAY_BE_STORED =
      Replies.of(Status.OUTCOME_UNKNOWN, "Kafka may have stored the batch");

  private static final Reply UNDECIDED = Replies.of(Status.NOT_YET, "the batch may yet be stored");
  private static final Reply GAP =
      Replies.of(Status.SEQUENCE_GAP, "the batch before this one has not been stored");

  private enum State {
    WAITING,
    SENDING,
    STORED
  }

  private static final class Pending {
    final Records batch;
    final long sinceMs;
    final List<Consumer<Reply>> waiters = new ArrayList<>(1);
    State state = State.WAITING;

    /** Kafka's, once it is stored. */
    long offset;

    /** Or logged, in which case a later leader sends it. */
    boolean wasSent;

    /** By Kafka's last answer. */
    boolean isOutOfSequence;

    Pending(Records batch, long sinceMs) {
      this.batch = batch;
      this.sinceMs = sinceMs;
    }

    boolean isAt(int epoch, int firstSequence) {
      return batch.getProducerEpoch() == epoch && batch.getFirstSequence() == firstSequence;
    }

    /** A fingerprint of zero is unknown. */
    boolean has(int count, int fingerprint) {
      return batch.getCount() == count
          && (batch.getFingerprint() == fingerprint
              || batch.getFingerprint() == 0
              || fingerprint == 0);
    }

    KafkaBatch header() {
      return KafkaBatch.newBuilder()
          .setBaseOffset(offset)
          .setCount(batch.getCount())
          .setProducerId(batch.getProducerId())
          .setProducerEpoch(batch.getProducerEpoch())
          .setFirstSequence(batch.getFirstSequence())
          .setFingerprint(batch.getFingerprint())
          .build();
    }

    boolean isFollowedBy(Records next) {
      return next.getProducerEpoch() == batch.getProducerEpoch()
          ? next.getFirstSequence()
              == BatchHeaders.sequenceAfter(batch.getFirstSequence(), batch.getCount())
          : next.getProducerEpoch() > batch.getProducerEpoch() && next.getFirstSequence() == 0;
    }
  }

  private final FrontedPartition partition;
  private final Fronts node;
  private final Service data;
  private final OffsetWaits copy;
  private final OutOfOrderBatches outOfOrder;
  private final LastingFailure failure;
  private final ForwardLog logged;

  /** Each producer's batches that have no answer, with no gap between them. None is empty. */
  private final Map<Long, List<Pending>> lines = new LinkedHashMap<>();

  /** The producers for which a refusal is being logged. */
  private final Set<Long> refusing = new HashSet<>();

  private boolean expiryDue;
  private boolean stopped;

  Forwarder(FrontedPartition partition, Service data, OffsetWaits copy) {
    this.partition = partition;
    this.node = partition.node();
    this.data = data;
    this.copy = copy;
    failure = new LastingFailure(partition.scheduler());
    logged = new ForwardLog(partition);
    outOfOrder =
        new OutOfOrderBatches(
            node.host, partition.id(), node.gaps, this::forward, this::refuseForGap);
  }

  /** A batch that has overtaken its predecessor waits for that. */
  void forward(Records batch, Consumer<Reply> done) {
    enqueue(batch, reply -> outOfOrder.answerOrPark(batch, reply, done));
  }

  /** The same with no such wait. */
  void enqueue(Records batch, Consumer<Reply> done) {
    long id = batch.getProducerId();
    Pending same = find(id, batch.getProducerEpoch(), batch.getFirstSequence());
    if (same != null && same.has(batch.getCount(), batch.getFingerprint())) {
      same.waiters.add(done);
      return;
    }
    Reply refusal = same == null ? objection(batch) : GAP;
    if (refusal != null) {
      done.accept(refusal);
    } else if (lines.getOrDefault(id, List.of()).size() == MAX_LINE
        || !node.written.take(batch.getSerializedSize())) {
      done.accept(Fronts.NO_ROOM);
    } else {
      var pending = new Pending(batch, node.nowMs());
      pending.waiters.add(done);
      lines.computeIfAbsent(id, _ -> new ArrayList<>()).add(pending);
      expireLater();
      sendNext(id);
    }
  }

  /** Sends the logged batches for which no client waits, as the last leader's. */
  void resume() {
    for (Forwarded unsettled : logged.unsettled()) {
      long id = unsettled.getProducerId();
      if (!lines.containsKey(id)
          && !refusing.contains(id)
          && logged.oldestOf(id).filter(unsettled::equals).isPresent()) {
        Records batch = ForwardLog.recordsOf(unsettled);
        Reply verdict = objection(batch);
        if (verdict == null) {
          enqueue(batch, _ -> {});
          lines.getOrDefault(id, List.of()).forEach(it -> it.waiters.clear());
        } else if (!stopped) {
          logged.drop(ForwardedBatch.of(unsettled));
        }
      }
    }
  }

  /** Kafka may have a copy of the batch from an earlier leader, so the copy catches up first. */
  void findRetry(Request request, Consumer<Reply> done) {
    long id = request.getFindRetry().getProducerId();
    copy.awaitEnd(
        isLevel -> {
          if (isLevel && !lines.containsKey(id) && logged.oldestOf(id).isEmpty()) {
            refuse(request, done);
          } else {
            done.accept(UNDECIDED);
          }
        });
  }

  /** The refusal is logged, so that it bars the batch's other copies, after a cut too. */
  private void refuse(Request findRetry, Consumer<Reply> done) {
    long id = findRetry.getFindRetry().getProducerId();
    if (stopped || !refusing.add(id)) {
      done.accept(UNDECIDED);
      return;
    }
    data.handle(
        findRetry,
        reply -> {
          refusing.remove(id);
          done.accept(reply);
        });
  }

  /** Whether this batch of Kafka's is one that was forwarded. */
  boolean awaits(KafkaBatch batch) {
    return awaiting(batch) != null
        || (batch.hasProducerId() && logged.has(ForwardedBatch.of(batch)));
  }

  /** The headers of the unanswered batches that Kafka says it has stored before the offset. */
  List<KafkaBatch> storedBefore(long offset) {
    return lines.values().stream()
        .flatMap(List::stream)
        .filter(it -> it.state == State.STORED && it.offset < offset)
        .map(Pending::header)
        .toList();
  }

  /** These have committed. */
  void onImported(List<KafkaBatch> batches) {
    var advanced = new LinkedHashSet<Long>();
    for (KafkaBatch batch : batches) {
      long id = batch.getProducerId();
      if (batch.hasProducerId() && lines.containsKey(id)) {
        advanced.add(id);
      }
      Pending pending = awaiting(batch);
      if (pending != null) {
        remove(id, List.of(pending));
        answer(pending, acknowledgement(batch));
      }
    }
    advanced.forEach(this::sendNext);
  }

  Optional<String> obstacle() {
    return lines.isEmpty()
        ? Optional.empty()
        : failure.cause().map(cause -> "Kafka takes no forwarded write: " + cause);
  }

  void stop() {
    stopped = true;
    List.copyOf(lines.keySet()).forEach(id -> giveUp(id, Replies.of(Status.NO_LEADER)));
    outOfOrder.unparkAll();
  }

  private @Nullable Reply objection(Records batch) {
    if (stopped) {
      return Replies.of(Status.NO_LEADER);
    } else if (!Payloads.areIntact(batch)) {
      return DAMAGED;
    } else if (refusing.contains(batch.getProducerId())) {
      return Replies.of(Status.NOT_YET, "a batch of this producer is being refused");
    }
    List<Pending> line = lines.get(batch.getProducerId());
    if (line != null && line.getLast().isFollowedBy(batch)) {
      return partition.data().barOf(batch);
    }
    Reply verdict = partition.data().verdictOn(batch);
    return verdict == null && line != null ? GAP : verdict;
  }

  private void sendNext(long id) {
    // Another copy, or other records under its sequence, may have been imported meanwhile.
    while (lines.containsKey(id) && partition.term().takesWrites()) {
      List<Pending> line = requireNonNull(lines.get(id));
      Pending first = line.getFirst();
      Reply verdict = partition.data().verdictOn(first.batch);
      if (verdict == null) {
        sendFirstUnstored(line);
        return;
      }
      remove(id, List.of(first));
      answer(first, verdict);
    }
  }

  private void sendFirstUnstored(List<Pending> line) {
    line.stream()
        .limit(MAX_AHEAD_OF_COPY)
        .filter(it -> it.state != State.STORED)
        .findFirst()
        .filter(it -> it.state == State.WAITING)
        .ifPresent(this::logAndSend);
  }

  private void logAndSend(Pending pending) {
    boolean wasSent = pending.wasSent;
    pending.state = State.SENDING;
    pending.wasSent = true;
    logged.add(
        pending.batch,
        reply -> {
          if (!Replies.isOk(reply)) {
            pending.wasSent = wasSent || reply.getStatus() == Status.OUTCOME_UNKNOWN;
            retryLater(pending);
          } else if (lines
              .getOrDefault(pending.batch.getProducerId(), List.of())
              .contains(pending)) {
            send(pending);
          }
        });
  }

  /** A port may have lent the batch an epoch, which Kafka must see too. */
  private void send(Pending pending) {
    Records batch = pending.batch;
    node.append(
        partition.id(),
        BatchHeaders.withProducer(
            batch.getPayload(),
            partition.ids().inKafka(batch.getProducerId()),
            batch.getProducerEpoch(),
            batch.getFirstSequence()),
        appended -> onAppended(pending, appended));
  }

  private void onAppended(Pending pending, Appended appended) {
    pending.isOutOfSequence = appended instanceof OutOfSequence;
    switch (appended) {
      case Stored(long offset) -> {
        failure.onPassed();
        pending.offset = offset;
        pending.state = State.STORED;
        sendNext(pending.batch.getProducerId());
      }
      case Failed failed -> onFailed(pending, failed.cause());
      case OutOfSequence refused -> onFailed(pending, refused.cause());
      // Kafka validates before it looks for a duplicate, and may have taken an earlier copy.
      case Rejected rejected ->
          copy.awaitEnd(
              isLevel -> {
                if (isLevel) {
                  reject(pending, rejected);
                } else {
                  retryLater(pending);
                }
              });
    }
  }

  private void onFailed(Pending pending, String cause) {
    failure.onFailed(cause);
    retryLater(pending);
  }

  private void retryLater(Pending pending) {
    partition
        .scheduler()
        .after(
            Fronts.RETRY_MS,
            () -> {
              pending.state = State.WAITING;
              sendNext(pending.batch.getProducerId());
            });
  }

  private void reject(Pending pending, Rejected rejected) {
    long id = pending.batch.getProducerId();
    List<Pending> line = lines.getOrDefault(id, List.of());
    int index = line.indexOf(pending);
    if (index < 0) {
      return;
    }
    List<Pending> failed = List.copyOf(line.subList(index, line.size()));
    remove(id, failed);
    logged.drop(ForwardedBatch.of(pending.batch));
    Reply.Builder why = Reply.newBuilder().setReason("Kafka refused it: " + rejected.reason());
    Reply cause = why.setTooLarge(rejected.isTooLarge()).build();
    Consumer<Reply> tell =
        it ->
            answer(
                pending,
                it.getStatus() == Status.REFUSED ? it.toBuilder().mergeFrom(cause).build() : it);
    if (pending.waiters.isEmpty()) {
      // A logged refusal would bar the retry that is to hear of it.
      tell.accept(MAY_BE_STORED);
    } else {
      refuse(Request.newBuilder().setFindRetry(Requests.headerOf(pending.batch)).build(), tell);
    }
    failed.stream().skip(1).forEach(it -> answer(it, GAP));
  }

  private void giveUp(long id, Reply ifUnsent) {
    List<Pending> line = lines.remove(id);
    if (line != null) {
      line.forEach(it -> answer(it, it.wasSent ? MAY_BE_STORED : ifUnsent));
    }
  }

  private void expireLater() {
    if (!expiryDue && !lines.isEmpty()) {
      expiryDue = true;
      partition.scheduler().after(EXPIRY_CHECK_MS, this::expire);
    }
  }

  private void expire() {
    expiryDue = false;
    long sinceMs = node.nowMs() - MAX_WAIT_MS;
    for (long id : List.copyOf(lines.keySet())) {
      List<Pending> line = lines.get(id);
      if (line != null && line.getFirst().sinceMs <= sinceMs) {
        // Kafka would refuse a late copy too, so such a batch need not hold up the cut.
        line.stream()
            .filter(it -> it.isOutOfSequence)
            .forEach(it -> logged.drop(ForwardedBatch.of(it.batch)));
        giveUp(id, NOT_TAKEN);
      }
    }
    resume();
    expireLater();
  }

  private void refuseForGap(Records batch, Consumer<Reply> done) {
    findRetry(
        Request.newBuilder().setFindRetry(Requests.headerOf(batch)).setForGap(true).build(), done);
  }

  private Reply acknowledgement(KafkaBatch batch) {
    Reply.Builder reply =
        Reply.newBuilder()
            .setOffset(batch.getBaseOffset())
            .setStartOffset(partition.data().startOffset());
    long appendedMs = AppendTimes.of(batch.getPayload());
    return (appendedMs == AppendTimes.NONE ? reply : reply.setLogAppendTimeMs(appendedMs)).build();
  }

  private @Nullable Pending awaiting(KafkaBatch batch) {
    Pending pending =
        batch.hasProducerId()
            ? find(batch.getProducerId(), batch.getProducerEpoch(), batch.getFirstSequence())
            : null;
    return pending != null && pending.has(batch.getCount(), batch.getFingerprint())
        ? pending
        : null;
  }

  private @Nullable Pending find(long id, int epoch, int firstSequence) {
    for (Pending pending : lines.getOrDefault(id, List.of())) {
      if (pending.isAt(epoch, firstSequence)) {
        return pending;
      }
    }
    return null;
  }

  private void remove(long id, List<Pending> some) {
    List<Pending> line = requireNonNull(lines.get(id));
    line.removeAll(some);
    if (line.isEmpty()) {
      lines.remove(id);
    }
  }

  private void answer(Pending pending, Reply reply) {
    node.written.giveBack(pending.batch.getSerializedSize());
    pending.waiters.forEach(it -> it.accept(reply));
  }
}
