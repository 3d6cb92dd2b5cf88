package dev.baton.adopt.importer;

import dev.baton.adopt.link.KafkaPartition;
import dev.baton.adopt.link.KafkaWriter;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Inspection.Verdict;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a partition's copy is ready for its cut, and names what keeps it from that. It
 * must be near Kafka's end, and pass the checks that its batches call for.
 *
 * <ul>
 *   <li>If it has transactions, no transactional producer may have written since the move's plan.
 *       See {@link KafkaWriter}.
 *   <li>If it met a gap or a cleaned batch, it may have missed the tombstone or the marker of what
 *       it had read before. No time rules that out, as each broker cleans by itself, under configs
 *       that change. So it is compared with Kafka's log, and discarded if it means something else.
 * </ul>
 */
final class CutReadiness {
  private static final long MAX_BEHIND_MS = 5_000;
  private static final long RETRY_MS = 500;

  /** What waits for an operator is tried again so often. */
  private static final long OBSTACLE_RETRY_MS = 5_000;

  private static final String OVERTAKEN =
      ". Kafka's cleaner overtook the copy. If this recurs, raise the topic's"
          + " delete.retention.ms and min.compaction.lag.ms until its cut";

  private final Context context;
  private final PartitionId id;
  private final Runnable onNews;
  private boolean asking;
  private long askAtMs = Long.MIN_VALUE;
  private long readAtMs = Long.MIN_VALUE;
  private Optional<String> refusedImport = Optional.empty();
  private Optional<String> liveTransactions = Optional.empty();
  private long noTransactionsTo;
  private long comparedTo;

  /** The latest comparison, unless that passed. */
  private Optional<Compared> unequal = Optional.empty();

  private boolean stopped;

  CutReadiness(Context context, PartitionId id, Runnable onNews) {
    this.context = context;
    this.id = id;
    this.onNews = onNews;
  }

  /** Goes on with the checks, and gives the step by which the route must change, if any. */
  UpstreamChange.@Nullable Builder review(Upstream upstream, Copy copy, KafkaPartition seen) {
    ImportState logged = copy.logged();
    boolean mustAsk =
        logged.getTransactionalTo() > Math.max(logged.getCheckedTo(), noTransactionsTo);
    boolean mustCompare = logged.getDoubtedTo() > Math.max(logged.getCheckedTo(), comparedTo);
    // A transaction that has only just begun looks like one whose marker was missed.
    unequal = unequal.filter(_ -> mustCompare && !mustAsk);
    if (unequal.isPresent() && unequal.get().verdict() == Verdict.DAMAGED) {
      return UpstreamChange.newBuilder().setDiscard(unequal.get().flaw() + OVERTAKEN);
    }
    if (copy.isNearEnd() && !asking && context.scheduler.nowMs() >= askAtMs) {
      if (mustAsk) {
        askForTransactions(seen, logged.getTransactionalTo());
      } else if (mustCompare) {
        compare(logged.getDoubtedTo());
      }
    }
    Optional<String> obstacle =
        whyUnreadable(seen)
            .or(() -> liveTransactions.filter(_ -> mustAsk))
            .or(() -> unequal.map(Compared::flaw));
    boolean isNear = upstream.getCaughtUp() ? copy.behindForMs() < MAX_BEHIND_MS : copy.isNearEnd();
    boolean isReady = isNear && !mustCompare && !mustAsk && obstacle.isEmpty();
    if (isReady == upstream.getCaughtUp() && obstacle.orElse("").equals(upstream.getFault())) {
      return null;
    }
    return UpstreamChange.newBuilder()
        .setCaughtUp(
            UpstreamChange.CaughtUp.newBuilder()
                .setEpoch(copy.epoch())
                .setCaughtUp(isReady)
                .setObstacle(obstacle.orElse(""))
                .setCheckedTo(isReady ? Adoptions.needsCheckTo(logged) : 0));
  }

  void stop() {
    stopped = true;
  }

  void onImported(Reply reply) {
    refusedImport =
        Optional.of(reply.getReason())
            .filter(_ -> reply.getTooLarge() || reply.getStatus() == Status.DISK_FULL);
  }

  /** Keeps a batch that cannot be stored from being fetched again and again. */
  boolean admitsRead(KafkaPartition seen) {
    long nowMs = context.scheduler.nowMs();
    if (nowMs < readAtMs && whyUnreadable(seen).isPresent()) {
      return false;
    }
    readAtMs = nowMs + OBSTACLE_RETRY_MS;
    return true;
  }

  private Optional<String> whyUnreadable(KafkaPartition seen) {
    return context.kafka.complaint(seen).or(() -> refusedImport);
  }

  private void compare(long toOffset) {
    asking = true;
    context.logs.check(
        id,
        () -> !stopped,
        outcome -> {
          unequal = Optional.of(outcome).filter(it -> !it.equals(Compared.EQUAL));
          comparedTo = unequal.isEmpty() ? toOffset : comparedTo;
          endTurn(unequal.isEmpty() ? 0 : OBSTACLE_RETRY_MS);
        });
  }

  private void askForTransactions(KafkaPartition seen, long toOffset) {
    if (context.surveys >= Importer.MAX_SURVEYS) {
      return;
    }
    asking = true;
    context.surveys++;
    context.kafka.transactionalIds(
        seen,
        context.logs.plannedAtMs(id) - KafkaWriter.CUT_IDLE_MS,
        answer -> {
          context.surveys--;
          answer.ifPresent(ids -> noteTransactions(ids, toOffset));
          endTurn(liveTransactions.isPresent() ? OBSTACLE_RETRY_MS : RETRY_MS);
        });
  }

  private void noteTransactions(List<String> ids, long toOffset) {
    liveTransactions =
        ids.stream()
            .findFirst()
            .map(
                ("the transactional producer '%s' writes to it, and would fail after the cut. Stop"
                        + " it, cancel the move, and start that again a minute later")
                    ::formatted);
    if (ids.isEmpty()) {
      noTransactionsTo = toOffset;
    }
  }

  private void endTurn(long pauseMs) {
    asking = false;
    askAtMs = context.scheduler.nowMs() + pauseMs;
    onNews.run();
  }
}
