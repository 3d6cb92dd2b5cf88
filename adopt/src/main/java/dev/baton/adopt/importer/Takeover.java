package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.importer.KafkaSource.Fetched;
import dev.baton.adopt.importer.KafkaSource.Refusal;
import dev.baton.adopt.importer.KafkaSource.Role;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one partition's next step, as its route and Kafka's metadata call for it. One step is under
 * way at a time, and each ends in the log or in Kafka, so a new leader goes on from any of them.
 *
 * <pre>
 * phase      Kafka's leader  step
 * any        a Kafka broker  note its epoch, and copy from it
 * SHADOWING  a Baton node    have the old leader prove that it has stepped down, and log its tail
 * PROVED     a Baton node    lock Kafka's brokers out of the ISR, and log Adopt
 * ADOPTED    a Baton node    if it is to go back and Kafka's brokers are near, log Return
 * RETURNED   a Baton node    put those that have reached the end in the ISR
 * </pre>
 *
 * A cut that cannot go on is just left. The envoy then cancels it, and a Kafka broker leads again.
 * If none is left in the ISR for that, this logs Undo and puts the one with the best log back.
 */
final class Takeover {
  /** Writes are closed during a cut, and the old leader hears of it a moment after this node. */
  private static final long CUT_RETRY_MS = 5;

  private static final long RETRY_MS = 500;

  /** A cut that can still go on ends well within this. */
  private static final long UNDO_AFTER_MS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  /** The partition's part in the next fetch from its leader. */
  record Read(Wanted wanted, Consumer<Fetched> done) {}

  /** Which fetches the partition takes part in. */
  record Source(int broker, Role role) {}

  private final Context context;
  private final KafkaSource kafka;
  private final IsrRules rules;
  private final PartitionId id;
  private final Consumer<Takeover> onAdvanced;
  private final CutReadiness readiness;
  private final WriteLease lease;
  private @Nullable Copy copy;
  private @Nullable Source source;
  private @Nullable Refusal refusal;

  /** Where the old leader's log ended once it had stepped down, or -1. It goes with the copy. */
  private long provedEnd = -1;

  private long returnedAtMs = -1;
  private long shutOutAtMs = -1;
  private int failures;
  private boolean busy;
  private boolean stopped;

  Takeover(Context context, PartitionId id, Consumer<Takeover> onAdvanced) {
    this.context = context;
    this.kafka = context.kafka;
    this.rules = new IsrRules(context, id);
    this.id = id;
    this.onAdvanced = onAdvanced;
    readiness = new CutReadiness(context, id, this::advance);
    lease = new WriteLease(context, rules, id);
  }

  void advance() {
    Route route = context.logs.route(id);
    KafkaPartition seen = kafka.partition(id);
    if (!stopped && route != null) {
      lease.review(route);
    }
    if (!busy && !stopped && route != null && seen != null) {
      step(route, seen);
    }
    onAdvanced.accept(this);
  }

  void stop() {
    stopped = true;
    readiness.stop();
    dropCopy();
  }

  @Nullable Source source() {
    return source;
  }

  /** Null while it has no use for more batches. */
  @Nullable Read nextRead() {
    Copy into = copy;
    KafkaPartition seen = kafka.partition(id);
    if (into == null
        || seen == null
        || seen.leaderEpoch() != into.epoch()
        || refusal != null
        || !into.hasRoom()
        || !readiness.admitsRead(seen)) {
      return null;
    }
    Wanted wanted = into.next(seen);
    return new Read(
        wanted,
        fetched -> {
          take(into, wanted, fetched);
          advance();
        });
  }

  private void step(Route route, KafkaPartition seen) {
    Upstream upstream = route.getUpstream();
    source = null;
    if (!route.hasUpstream()) {
      dropCopy();
    } else if (seen.leaderEpoch() < route.getLeaderEpoch()) {
      dropCopy(); // An earlier leader of Baton has read further in Kafka's metadata.
    } else if (isDueForUndo(route, seen)) {
      undo(seen);
    } else if (upstream.getPhase() == Upstream.Phase.BROKEN) {
      dropCopy();
    } else if (rules.isKafkas(seen.leader())) {
      shadow(route, seen);
    } else if (upstream.getPhase() == Upstream.Phase.SHADOWING) {
      prove(route, seen);
    } else if (upstream.getPhase() == Upstream.Phase.PROVED) {
      lock(route, seen);
    } else if (rules.isBreached(seen, upstream)) {
      diverge(
          route.getLeaderEpoch(),
          "Kafka elected one of its brokers before epoch %d while Baton took writes, up to offset %d"
              .formatted(seen.leaderEpoch(), context.logs.endOffset(id)));
    } else if (seen.leaderEpoch() > route.getLeaderEpoch()) {
      var epoch = UpstreamChange.Epoch.newBuilder().setEpoch(seen.leaderEpoch());
      write(change().setEpoch(epoch.setBatonLeader(seen.leader())));
    } else if (seen.leader() == context.self) {
      giveBack(upstream, seen);
    }
  }

  /**
   * A copy that has begun goes on, whatever the wish. If it paused, Kafka's cleaner could remove a
   * tombstone unread, and the whole topic would have to be copied afresh.
   */
  private void shadow(Route route, KafkaPartition seen) {
    Upstream upstream = route.getUpstream();
    if (upstream.getPhase() == Upstream.Phase.SHADOWING
        && !upstream.getWish().getOnBaton()
        && !upstream.hasKafkaLeader()
        && context.logs.endOffset(id) <= 0) {
      return;
    }
    boolean follows = seen.replicas().contains(context.self);
    Copy from = copy;
    if (from == null || from.epoch() != seen.leaderEpoch()) {
      startCopy(epochOf(seen, follows));
    } else if (follows && !upstream.getFollowersList().contains(context.self)) {
      write(change().setEpoch(epochOf(seen, true)));
    } else {
      copyOn(upstream, from, seen, follows);
    }
  }

  private void copyOn(Upstream upstream, Copy from, KafkaPartition seen, boolean follows) {
    if (from.isSurveyed()) {
      source = new Source(seen.leader(), follows ? Role.FOLLOWER : Role.CONSUMER);
    }
    UpstreamChange.Builder news = readiness.review(upstream, from, seen);
    if (news != null) {
      write(news);
    } else if (!from.isSurveyed()) {
      survey(from, seen, seen.leader());
    } else if (refusal != null) {
      meetRefusal(from, seen, seen.leader());
    } else {
      logCommitted(from, !follows && from.isBehind());
    }
  }

  private UpstreamChange.Epoch.Builder epochOf(KafkaPartition seen, boolean follows) {
    return UpstreamChange.Epoch.newBuilder()
        .setEpoch(seen.leaderEpoch())
        .setKafkaLeader(seen.leader())
        .addAllFollowers(rules.electable(seen).filter(kafka::isBaton).toList())
        .addAllFollowers(follows ? List.of(context.self) : List.of());
  }

  private void startCopy(UpstreamChange.Epoch.Builder epoch) {
    dropCopy();
    write(
        change().setEpoch(epoch),
        at -> copy = stopped ? null : new Copy(context, epoch.getEpoch(), at));
  }

  private void survey(Copy from, KafkaPartition seen, int broker) {
    if (context.surveys < Importer.MAX_SURVEYS) {
      context.surveys++;
      busy = true;
      ProducerSurvey.take(
          kafka,
          broker,
          seen,
          taken -> {
            context.surveys--;
            taken.ifPresent(from::setSurvey);
            endStep(taken.isPresent());
          });
    }
  }

  private void take(Copy into, Wanted wanted, Fetched fetched) {
    if (into.equals(copy) && wanted.offset() == into.fetchedTo()) {
      switch (fetched) {
        case Batches batches -> into.add(batches);
        case Refusal cause -> refusal = cause == Refusal.TRY_AGAIN ? null : cause;
      }
    }
  }

  private void meetRefusal(Copy from, KafkaPartition seen, int broker) {
    if (refusal == Refusal.OUT_OF_RANGE) {
      busy = true;
      kafka.offset(
          broker,
          seen,
          Bound.START,
          start -> {
            boolean hasExpired = start.orElse(0L) > from.fetchedTo();
            start.ifPresent(from::skipTo);
            refusal = null;
            endStep(hasExpired);
          });
    } else if (broker != seen.leader()) {
      busy = true; // Another of Kafka's brokers may have those records, so the cut is left.
      endStep(false);
    } else if (from.isEmpty()) {
      diverge(
          from.epoch(),
          "Kafka's broker %d, the leader in epoch %d, lacks records before offset %d that Kafka had committed"
              .formatted(broker, from.epoch(), from.fetchedTo()));
    } else {
      dropCopy(); // Only batches that were never logged may be at fault.
    }
  }

  private void diverge(int epoch, String fault) {
    write(change().setDiverge(UpstreamChange.Diverge.newBuilder().setEpoch(epoch).setFault(fault)));
  }

  private void logCommitted(Copy from, boolean isHistory) {
    Import.Builder entry = from.takeCommitted();
    if (entry != null) {
      write(change().setImport(entry.setIsHistory(isHistory)), from::onLogged);
    }
  }

  /**
   * A leader that is cut off from Kafka's controllers goes on acknowledging {@code acks=1} writes.
   * It gives its log's end under the new epoch only once it has stopped that.
   */
  private void prove(Route route, KafkaPartition seen) {
    Upstream upstream = route.getUpstream();
    if (!upstream.getWish().getOnBaton()
        || !upstream.hasKafkaLeader()
        || seen.leaderEpoch() != route.getLeaderEpoch() + 1
        || rules.lockedIsr(seen).isEmpty()) {
      return;
    }
    int oldLeader = upstream.getKafkaLeader();
    Copy from = copy;
    if (from == null || from.epoch() != route.getLeaderEpoch()) {
      startCopy(
          UpstreamChange.Epoch.newBuilder()
              .setEpoch(route.getLeaderEpoch())
              .setKafkaLeader(oldLeader));
    } else if (provedEnd < 0) {
      askForBounds(from, seen, oldLeader);
    } else if (refusal != null) {
      meetRefusal(from, seen, oldLeader);
    } else if (!from.hasRoom()) {
      logCommitted(from, false);
    } else if (from.fetchedTo() < provedEnd) {
      readTail(from, seen, oldLeader);
    } else if (!from.isSurveyed()) {
      survey(from, seen, oldLeader);
    } else {
      var proof = UpstreamChange.Prove.newBuilder().setEpoch(seen.leaderEpoch());
      // An earlier cut may have left a gap at the end.
      proof.setTail(
          from.takeTail(Math.max(context.logs.endOffset(id), upstream.getAdoptedOffset())));
      write(change().setProve(proof), _ -> dropCopy());
    }
  }

  /** It may have deleted records since the last fetch. */
  private void askForBounds(Copy from, KafkaPartition seen, int oldLeader) {
    busy = true;
    kafka.offset(
        oldLeader,
        seen,
        Bound.START,
        start -> {
          if (start.isEmpty()) {
            endStep(false);
            return;
          }
          from.skipTo(start.get());
          kafka.offset(
              oldLeader,
              seen,
              Bound.END,
              end -> {
                provedEnd = end.orElse(-1L);
                endStep(end.isPresent());
              });
        });
  }

  private void readTail(Copy into, KafkaPartition seen, int oldLeader) {
    Wanted wanted = into.next(seen);
    busy = true;
    kafka.fetch(
        oldLeader,
        Role.LOCAL_COPY,
        List.of(wanted),
        0,
        fetched -> {
          take(into, wanted, fetched.getFirst());
          endStep(into.fetchedTo() > wanted.offset());
        });
  }

  private void lock(Route route, KafkaPartition seen) {
    int provedEpoch = route.getLeaderEpoch();
    UpstreamChange.Builder adopt =
        change()
            .setAdopt(
                UpstreamChange.Adopt.newBuilder()
                    .setProvedEpoch(provedEpoch)
                    .setBatonLeader(seen.leader())
                    .setEpoch(seen.leaderEpoch()));
    List<Integer> isr = rules.lockedIsr(seen);
    if (rules.isLocked(seen, route)) {
      write(adopt);
    } else if (seen.leaderEpoch() == provedEpoch
        && route.getUpstream().getWish().getOnBaton()
        && !isr.isEmpty()) {
      busy = true;
      kafka.setIsr(
          seen,
          isr,
          locked -> {
            if (locked) {
              write(adopt);
            } else {
              endStep(false);
            }
          });
    }
  }

  private boolean isDueForUndo(Route route, KafkaPartition seen) {
    boolean isClosed =
        switch (route.getUpstream().getPhase()) {
          case SHADOWING, BROKEN -> true;
          case PROVED -> !rules.isLocked(seen, route);
          case ADOPTED, RETURNED, UNRECOGNIZED -> false;
        };
    if (!isClosed || rules.isKafkas(seen.leader()) || !rules.areAllShutOut(seen)) {
      shutOutAtMs = -1;
      return false;
    }
    long nowMs = context.scheduler.nowMs();
    shutOutAtMs = shutOutAtMs < 0 ? nowMs : shutOutAtMs;
    return nowMs - shutOutAtMs >= UNDO_AFTER_MS;
  }

  /** Nobody knows which broker led last, so all are asked. */
  private void undo(KafkaPartition seen) {
    dropCopy();
    shutOutAtMs = -1;
    busy = true;
    List<Integer> brokers = rules.kafkasReplicas(seen);
    LogEnd.ofBest(
        kafka,
        seen,
        brokers,
        brokers.size(),
        found -> found.ifPresentOrElse(best -> undo(seen, best), () -> endStep(false)));
  }

  private void undo(KafkaPartition seen, LogEnd best) {
    var undo =
        UpstreamChange.Undo.newBuilder()
            .setEpoch(seen.leaderEpoch())
            .setBatonLeader(seen.leader())
            .setKafkaLastEpoch(best.epoch())
            .setKafkaEndOffset(best.offset());
    write(
        change().setUndo(undo),
        _ -> {
          Route route = context.logs.route(id);
          if (route != null && route.getUpstream().getPhase() != Upstream.Phase.RETURNED) {
            kafka.setIsr(seen, List.of(seen.leader(), best.broker()), _ -> {});
          }
        });
  }

  private void giveBack(Upstream upstream, KafkaPartition seen) {
    long nowMs = context.scheduler.nowMs();
    if (upstream.getPhase() == Upstream.Phase.ADOPTED) {
      returnedAtMs = -1;
      if (!upstream.getWish().getOnBaton() && rules.standbysAreNear(seen)) {
        write(
            change()
                .setReturn(
                    UpstreamChange.Return.newBuilder()
                        .setAdoptedEpoch(upstream.getAdoptedEpoch())));
      }
    } else if (seen.isr().stream().noneMatch(rules::isKafkas)) {
      returnedAtMs = returnedAtMs < 0 ? nowMs : returnedAtMs;
      List<Integer> isr = rules.unlockedIsr(seen, upstream, nowMs - returnedAtMs);
      if (!isr.isEmpty()) {
        busy = true;
        // Even a success waits, as this node's view of Kafka does not show it yet.
        kafka.setIsr(seen, isr, _ -> endStep(false));
      }
    }
  }

  private void write(UpstreamChange.Builder change) {
    write(change, _ -> {});
  }

  /** After any failure the copy starts again, as only the log knows how far it has got. */
  private void write(UpstreamChange.Builder change, Consumer<Reply> committed) {
    int bytes = change.build().getSerializedSize();
    busy = true;
    context.bufferedBytes += bytes;
    context.logs.write(
        id,
        change,
        reply -> {
          context.bufferedBytes -= bytes;
          if (change.hasImport()) {
            readiness.onImported(reply);
          }
          if (Replies.isOk(reply)) {
            committed.accept(reply);
          } else {
            if (failures == 0) {
              LOG.info(
                  "Partition {} did not take the step {}: {} {}",
                  id,
                  change.getStepCase(),
                  reply.getStatus(),
                  reply.getReason());
            }
            dropCopy();
          }
          endStep(Replies.isOk(reply));
        });
  }

  private void endStep(boolean succeeded) {
    failures = succeeded ? 0 : failures + 1;
    if (succeeded) {
      resume();
    } else {
      KafkaPartition seen = kafka.partition(id);
      boolean writesWait = seen != null && kafka.isBaton(seen.leader());
      context.scheduler.after(
          writesWait ? Math.min(failures * CUT_RETRY_MS, RETRY_MS) : RETRY_MS, this::resume);
    }
  }

  private void resume() {
    busy = false;
    advance();
  }

  private void dropCopy() {
    if (copy != null) {
      copy.discard();
    }
    copy = null;
    source = null;
    refusal = null;
    provedEnd = -1;
  }

  private static UpstreamChange.Builder change() {
    return UpstreamChange.newBuilder();
  }
}
