package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.adopt.importer.KafkaSource.Bound;
import dev.baton.adopt.importer.KafkaSource.Fetched;
import dev.baton.adopt.importer.KafkaSource.Refusal;
import dev.baton.adopt.importer.KafkaSource.Role;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.KafkaWriter;
import dev.baton.core.model.Gather;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Reply;
import dev.baton.groups.adopted.PageWriter;
import dev.baton.groups.proto.ImportPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes the groups of one partition of {@code __consumer_offsets}. It remembers nothing that its
 * successor needs, as Kafka's brokers keep their logs until every shard has its groups.
 *
 * <pre>
 * Kafka's leader  Kafka may elect  step
 * a Kafka broker  its brokers      read its log, reserve room, and follow as the envoy's new replica
 * a Baton node    its brokers      have all of them prove that they follow, read the rest, and lock
 * a Baton node    only Baton's     the same with most of them, and then send the shards their pages
 * </pre>
 *
 * A cut that cannot get to the lock is just left, and the envoy cancels it.
 */
final class GroupCut {
  /** Kafka's commits wait for a follower's next fetch, and groups are closed during a retry. */
  private static final long PAUSE_MS = 5;

  private static final long MAX_PAUSE_MS = 500;
  private static final long WARN_AFTER_MS = 5_000;
  private static final Logger LOG = LoggerFactory.getLogger(GroupCut.class);

  /** Where the groups go. */
  interface Target {
    /** Kafka's latest metadata. */
    @Nullable KafkaPartition partition();

    /** See {@link ImportPages#of}. */
    List<List<ImportPage>> sort(OffsetsLog log);

    /** See {@link KafkaView#hasOldCoordinator}. */
    boolean hasOldCoordinator();

    /** See {@link PageWriter#reserve}. */
    void reserve(ImportPage page, Consumer<Reply> done);

    void store(int shard, ImportPage page, Consumer<Reply> done);

    /** Lets Kafka delete its copies. */
    void finish(Consumer<Reply> done);
  }

  private final Scheduler scheduler;
  private final KafkaSource kafka;
  private final IsrRules rules;
  private final Target target;
  private final RebalanceHold rebalances;
  private OffsetsLog log = new OffsetsLog(0);
  private boolean hasRoom;
  private boolean ready;
  private boolean stopped;
  private int failures;
  private String obstacle = "";
  private long obstacleSinceMs;
  private boolean warned;

  GroupCut(Scheduler scheduler, KafkaSource kafka, IsrRules rules, Target target) {
    this.scheduler = scheduler;
    this.kafka = kafka;
    this.rules = rules;
    this.target = target;
    rebalances = new RebalanceHold(scheduler);
    scheduler.soon(this::step);
  }

  /** Whether the log has been read to its end, and its groups could then have been imported. */
  boolean isReady() {
    return ready;
  }

  boolean allowsElection() {
    return rebalances.isQuiet();
  }

  /** The cause of its latest failures, if that has lasted. */
  Optional<String> obstacle() {
    return Optional.of("the groups of " + target + " cannot be taken: " + obstacle)
        .filter(_ -> warned && failures > 0);
  }

  void stop() {
    stopped = true;
  }

  private void step() {
    KafkaPartition seen = target.partition();
    if (stopped) {
      return;
    }
    if (seen != null && rules.isKafkas(seen.leader())) {
      copy(seen);
    } else if (seen != null && seen.leaderEpoch() > 0 && kafka.isBaton(seen.leader())) {
      prove(seen);
    } else {
      // In epoch 0, Kafka has created it on Baton's nodes, and the envoy may yet give it back.
      retry("no broker of Kafka leads it", this::step);
    }
  }

  private void copy(KafkaPartition seen) {
    Role role =
        ready && kafka.isBaton(seen.replicas().getFirst()) ? Role.FIRST_REPLICA : Role.CONSUMER;
    read(
        seen,
        seen.leader(),
        role,
        got -> {
          if (log.nextOffset() < got.highWatermark() || (ready && !got.batches().isEmpty())) {
            step();
          } else if (ready) {
            scheduler.after(PAUSE_MS, this::step);
          } else {
            sort().ifPresent(this::getReady);
          }
        });
  }

  /** After the lock nothing may refuse an offset, so groups stay on Kafka until there is room. */
  private void getReady(List<List<ImportPage>> pages) {
    if (hasRoom) {
      ready = true;
      step();
      return;
    }
    var refusals = new TreeSet<String>();
    var gather = new Gather();
    pages.forEach(
        ofShard ->
            reserve(
                ofShard, gather.part(Replies.then(_ -> {}, it -> refusals.add(it.getReason())))));
    gather.then(
        () -> {
          hasRoom = refusals.isEmpty();
          if (hasRoom) {
            step();
          } else {
            retry(refusals.getFirst(), this::step);
          }
        });
  }

  private void reserve(List<ImportPage> pages, Consumer<Reply> done) {
    if (pages.isEmpty() || stopped) {
      done.accept(Replies.OK);
    } else {
      target.reserve(
          pages.getFirst(), Replies.then(_ -> reserve(pages.subList(1, pages.size()), done), done));
    }
  }

  /**
   * A broker gives its log's end under the new epoch only once that is final. Its coordinator
   * resigns some time later, and until then would answer OffsetFetch below what Baton acknowledges.
   * All are asked, so nobody has to remember which of them led, or were in sync.
   *
   * <p>The lock shows that all had resigned and were in sync, so then most of them will do.
   */
  private void prove(KafkaPartition seen) {
    List<Integer> brokers = rules.kafkasReplicas(seen);
    int needed = isLocked(seen) ? Math.min(brokers.size(), brokers.size() / 2 + 1) : brokers.size();
    var best = new ArrayList<LogEnd>();
    var resigned = new ArrayList<Boolean>();
    var gather = new Gather();
    brokers.forEach(it -> kafka.hasResigned(it, seen, gather.part(resigned::add)));
    LogEnd.ofBest(kafka, seen, brokers, needed, gather.part(end -> end.ifPresent(best::add)));
    gather.then(
        () -> {
          if (best.isEmpty() || Collections.frequency(resigned, true) < needed) {
            retry(
                "not all of Kafka's brokers "
                    + brokers
                    + " have resigned, and given their logs' ends",
                this::step);
          } else {
            readTail(seen, best.getFirst());
          }
        });
  }

  /** Only one node fetches, so nothing but the lock puts a second in the ISR. */
  private boolean isLocked(KafkaPartition seen) {
    return rules.electable(seen).noneMatch(rules::isKafkas) && rules.electable(seen).count() > 1;
  }

  /** It reads even at the end, to hear whether an earlier leader gave it more than this log has. */
  private void readTail(KafkaPartition seen, LogEnd best) {
    read(
        seen,
        best.broker(),
        Role.LOCAL_COPY,
        got -> {
          if (log.nextOffset() < best.offset() && got.batches().isEmpty()) {
            retry("the end of Kafka's log cannot be read", this::step);
          } else if (log.nextOffset() < best.offset()) {
            readTail(seen, best);
          } else {
            sort().ifPresent(pages -> lock(seen, pages));
          }
        });
  }

  private void lock(KafkaPartition seen, List<List<ImportPage>> pages) {
    List<Integer> isr = rules.lockedIsr(seen);
    Runnable refused = () -> retry("Kafka's brokers cannot be taken out of its ISR", this::step);
    if (rules.electable(seen).noneMatch(rules::isKafkas)) {
      store(pages);
    } else if (isr.isEmpty() || hasLostReplica(seen)) {
      refused.run();
    } else {
      kafka.setIsr(
          seen,
          isr,
          locked -> {
            if (locked) {
              store(pages);
            } else {
              refused.run();
            }
          });
    }
  }

  /** And can still be cancelled. A successor could not tell that replica's log from a whole one. */
  private boolean hasLostReplica(KafkaPartition seen) {
    return seen.isr().stream().anyMatch(rules::isKafkas)
        && !seen.isr().containsAll(rules.kafkasReplicas(seen));
  }

  private void store(List<List<ImportPage>> pages) {
    failures = 0;
    var gather = new Gather();
    for (int shard = 0; shard < pages.size(); shard++) {
      gather.partStarted();
      store(shard, pages.get(shard), gather::partDone);
    }
    gather.then(() -> persist(target::finish, () -> {}));
  }

  private void store(int shard, List<ImportPage> pages, Runnable done) {
    if (pages.isEmpty()) {
      done.run();
    } else {
      persist(
          answer -> target.store(shard, pages.getFirst(), answer),
          () -> store(shard, pages.subList(1, pages.size()), done));
    }
  }

  private void persist(Consumer<Consumer<Reply>> call, Runnable done) {
    if (!stopped) {
      call.accept(
          Replies.then(
              _ -> done.run(),
              it -> retry(it.getStatus() + " " + it.getReason(), () -> persist(call, done))));
    }
  }

  /** Each key's last value cannot be taken back, so after a truncation all is read again. */
  private void read(KafkaPartition seen, int broker, Role role, Consumer<Batches> then) {
    fetch(
        broker,
        role,
        log.next(seen),
        fetched -> {
          if (fetched instanceof Batches got) {
            add(got, role, then);
          } else if (fetched == Refusal.TRY_AGAIN) {
            retry("Kafka's broker " + broker + " does not give its log", this::step);
          } else {
            kafka.offset(
                broker,
                seen,
                Bound.START,
                start -> {
                  log = new OffsetsLog(start.orElse(0L));
                  ready = false;
                  retry("Kafka's log has been truncated", this::step);
                });
          }
        });
  }

  private void fetch(int broker, Role role, Wanted wanted, Consumer<Fetched> done) {
    kafka.fetch(broker, role, List.of(wanted), 0, all -> done.accept(all.getFirst()));
  }

  /** Kafka's classes throw all kinds of exceptions at bad records, which must not stop the node. */
  private void add(Batches fetched, Role role, Consumer<Batches> then) {
    Batches got;
    try {
      got =
          role != Role.LOCAL_COPY && target.hasOldCoordinator()
              ? rebalances.admit(fetched)
              : fetched;
      got.batches().forEach(log::add);
    } catch (RuntimeException e) {
      giveWay(String.valueOf(e.getMessage()));
      return;
    }
    failures = ready ? 0 : failures;
    then.accept(got);
  }

  /** Without pages, it has arranged the next step itself. */
  private Optional<List<List<ImportPage>>> sort() {
    // A cut between two transactions would lose nothing, but their producer could not go on.
    if (log.hasTransactionSince(scheduler.wallClockMs() - KafkaWriter.CUT_IDLE_MS)) {
      giveWay("a transactional producer commits their offsets, and `baton move plan` names it");
      return Optional.empty();
    }
    try {
      return Optional.of(target.sort(log));
    } catch (RuntimeException e) {
      giveWay(String.valueOf(e.getMessage()));
      return Optional.empty();
    }
  }

  private void giveWay(String cause) {
    ready = false;
    retry(cause, this::step);
  }

  /** Warns once of a cause that lasts. */
  private void retry(String cause, Runnable again) {
    if (!cause.equals(obstacle)) {
      obstacle = cause;
      obstacleSinceMs = scheduler.nowMs();
      warned = false;
    } else if (!warned && scheduler.nowMs() - obstacleSinceMs >= WARN_AFTER_MS) {
      warned = true;
      LOG.warn("Cannot take the groups of {}: {}", target, cause);
    }
    scheduler.after(Math.min(++failures * PAUSE_MS, MAX_PAUSE_MS), again);
  }
}
