package dev.baton.adopt.importer;

import static java.util.stream.Collectors.toSet;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.adopt.importer.KafkaSource.Fetched;
import dev.baton.adopt.importer.KafkaSource.Refusal;
import dev.baton.adopt.importer.KafkaSource.Role;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a partition's copy is ready for its cut, and names what keeps it from that. It
 * must be near Kafka's end, and pass the checks that its batches call for.
 *
 * <ul>
 *   <li>If it has transactions, none of the partition's producers may still have a transactional
 *       id. Kafka's coordinator would send its markers to Baton, and the producer would hang.
 *   <li>If it met a cleaned batch after it had been behind for {@code delete.retention.ms}, it may
 *       have missed a tombstone. Kafka removes a key's values before its tombstone. So all is well
 *       if a second reading finds every batch as it was, and otherwise the copy is discarded.
 * </ul>
 */
final class CutReadiness {
  private static final long MAX_BEHIND_MS = 5_000;
  private static final long RETRY_MS = 500;

  /** What waits for an operator is tried again so often. */
  private static final long OBSTACLE_RETRY_MS = 5_000;

  private static final String MAY_LACK_TOMBSTONES =
      "Kafka compacted the log while the copy was behind for longer than delete.retention.ms, so"
          + " the copy may keep deleted keys. If this recurs, raise that config until the release";

  private final Context context;
  private final Runnable onNews;
  private boolean asking;
  private long askAtMs = Long.MIN_VALUE;
  private long readAtMs = Long.MIN_VALUE;
  private Optional<String> refusedImport = Optional.empty();
  private Optional<String> liveTransactions = Optional.empty();
  private long noTransactionsTo;

  // The second reading.
  private long rereadTo;
  private long rereadChecksums;

  CutReadiness(Context context, Runnable onNews) {
    this.context = context;
    this.onNews = onNews;
  }

  /** Goes on with the checks, and gives the step by which the route must change, if any. */
  UpstreamChange.@Nullable Builder review(Upstream upstream, Copy copy, KafkaPartition seen) {
    ImportState logged = copy.logged();
    boolean isInDoubt = logged.getDoubtedTo() > logged.getCheckedTo();
    boolean mustReread = isInDoubt && rereadTo < logged.getDoubtedTo();
    if (isInDoubt && !mustReread && rereadChecksums != logged.getDoubtedChecksums()) {
      return UpstreamChange.newBuilder().setDiscard(MAY_LACK_TOMBSTONES);
    }
    boolean mustAsk =
        logged.getTransactionalTo() > Math.max(logged.getCheckedTo(), noTransactionsTo);
    if ((mustReread || mustAsk) && copy.isNearEnd() && takeTurn()) {
      if (mustReread) {
        reread(seen, copy.logStart(), logged.getDoubtedTo());
      } else {
        askForTransactions(seen, logged.getTransactionalTo());
      }
    }
    Optional<String> obstacle = whyUnreadable(seen).or(() -> liveTransactions.filter(_ -> mustAsk));
    boolean isNear = upstream.getCaughtUp() ? copy.behindForMs() < MAX_BEHIND_MS : copy.isNearEnd();
    boolean isReady = isNear && !mustReread && !mustAsk && obstacle.isEmpty();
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

  private void reread(KafkaPartition seen, long logStart, long toOffset) {
    var wanted = new Wanted(seen, Math.max(rereadTo, logStart), -1, 0);
    context.kafka.fetch(
        seen.leader(),
        Role.CONSUMER,
        List.of(wanted),
        0,
        answers -> {
          long before = rereadTo;
          takeReread(answers.getFirst(), wanted.offset(), toOffset);
          endTurn(rereadTo > before ? 0 : RETRY_MS);
        });
  }

  private void takeReread(Fetched fetched, long fromOffset, long toOffset) {
    if (fetched == Refusal.OUT_OF_RANGE || fromOffset >= toOffset) {
      rereadTo = toOffset;
    } else if (fetched instanceof Batches got) {
      for (KafkaBatch batch : got.batches()) {
        long end = batch.getBaseOffset() + batch.getCount();
        rereadChecksums += (rereadTo < end && end <= toOffset) ? batch.getChecksum() : 0;
        rereadTo = Math.clamp(end, rereadTo, toOffset);
      }
    }
  }

  private void askForTransactions(KafkaPartition seen, long toOffset) {
    Consumer<Optional<List<String>>> done =
        answer -> {
          answer.ifPresent(ids -> noteTransactions(ids, toOffset));
          endTurn(liveTransactions.isPresent() ? OBSTACLE_RETRY_MS : RETRY_MS);
        };
    context.kafka.producers(
        seen,
        listed -> {
          List<KafkaProducer> producers = listed.orElse(List.of());
          if (producers.isEmpty()) {
            done.accept(listed.map(_ -> List.of()));
          } else {
            context.kafka.transactionalIds(
                producers.stream().map(KafkaProducer::getId).collect(toSet()), done);
          }
        });
  }

  private void noteTransactions(List<String> ids, long toOffset) {
    liveTransactions =
        ids.stream()
            .findFirst()
            .map(
                ("the transactional producer '%s' writes to it, and would hang after the cut. Stop"
                        + " it, and wait for Kafka's producer.id.expiration.ms")
                    ::formatted);
    if (ids.isEmpty()) {
      noTransactionsTo = toOffset;
    }
  }

  private boolean takeTurn() {
    if (asking || context.scheduler.nowMs() < askAtMs || context.surveys >= Importer.MAX_SURVEYS) {
      return false;
    }
    asking = true;
    context.surveys++;
    return true;
  }

  private void endTurn(long pauseMs) {
    asking = false;
    context.surveys--;
    askAtMs = context.scheduler.nowMs() + pauseMs;
    onNews.run();
  }
}
