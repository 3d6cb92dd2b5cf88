package dev.baton.core.service;

import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.SourceKafka.Batches;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Truncated;
import dev.baton.core.call.Service;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.ForwardedIds;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.UpstreamChange;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Imports a fronted partition from Kafka, as a consumer. It fetches, logs what it got, notes in the
 * route how the copy stands, and fetches again.
 */
final class FrontCopy {
  /** Kafka's default producer.id.expiration.ms. Its log keeps far more producers than it knows. */
  private static final long PRODUCER_EXPIRY_MS = 24 * 3_600_000L;

  private static final String OVERTAKEN =
      ". Kafka's cleaner overtook the copy. If this recurs, raise the topic's"
          + " delete.retention.ms and min.compaction.lag.ms until its cut";

  private final FrontedPartition partition;
  private final Fronts node;
  private final Runnable onRound;
  private final OffsetWaits waits;
  private final LastingFailure failure;
  private final Forwarder forwarder;
  private final KafkaEpochs epochs;
  private final long startedMs;
  private boolean stopped;

  /** Past the copy's end if all between has expired in Kafka. */
  private long logStart;

  /** Whether the copy has been at Kafka's end, and has not been behind for long since. */
  private boolean isNear;

  /** The last fetch continued the copy, but could not be logged. */
  private boolean isStuck;

  private long behindSinceMs = Long.MAX_VALUE;
  private long reachedEndAtMs;

  /** A new leader cannot know, so it counts from its start. */
  private long directAtMs;

  private boolean comparing;
  private long compareAtMs;
  private long comparedTo;
  private Compared compared = Compared.EQUAL;

  /** {@code onRound} runs after each fetch, and after each entry that ends the phase. */
  FrontCopy(FrontedPartition partition, Service data, Runnable onRound) {
    this.partition = partition;
    this.node = partition.node();
    this.onRound = onRound;
    waits = new OffsetWaits(partition, () -> partition.data().copiedTo(), this::lastEpoch);
    failure = new LastingFailure(partition.scheduler());
    forwarder = new Forwarder(partition, data, waits);
    epochs = new KafkaEpochs(partition.data().copiedTo(), lastEpoch());
    isNear = partition.upstream().getCaughtUp();
    startedMs = node.nowMs();
    directAtMs = startedMs;
  }

  /** A partition with nothing to copy needs no turn among those that have. */
  void start() {
    forwarder.resume();
    if (isNear) {
      fetch();
      return;
    }
    node.end(
        partition.id(),
        measured -> {
          isNear = measured instanceof End end && end.offset() <= partition.data().copiedTo();
          fetch();
        });
  }

  void stop() {
    stopped = true;
    forwarder.stop();
  }

  Forwarder forwarder() {
    return forwarder;
  }

  boolean isReadyForCut() {
    return Adoptions.mayCut(partition.upstream(), partition.data().imports())
        && !failure.isFailing();
  }

  /** Whether it can be expected to reach Kafka's end soon, if Kafka answers. */
  boolean keepsUp() {
    return partition.upstream().getCaughtUp() && !isStuck;
  }

  /** Says whether the copy has come to have all that Kafka has now, and no more. */
  void confirm(Consumer<Boolean> done) {
    waits.awaitReadable(done);
  }

  /** Gives the entry of the cut once the copy is at Kafka's end, or else nothing. */
  void prepareCut(Consumer<Optional<FrontChange.Builder>> done) {
    waits.awaitEnd(
        isLevel -> {
          OptionalLong writer = isLevel ? node.nextProducerId() : OptionalLong.empty();
          var adopt = FrontChange.Adopt.newBuilder().setOffset(partition.data().copiedTo());
          done.accept(
              writer.stream()
                  .mapToObj(id -> FrontChange.newBuilder().setAdopt(adopt.setWriterId(id)))
                  .findAny());
        });
  }

  private int lastEpoch() {
    return Adoptions.lastEpoch(partition.data().imports());
  }

  private void fetch() {
    if (isNear) {
      fetch(false, () -> {});
    } else {
      node.inTurn(endTurn -> fetch(true, endTurn));
    }
  }

  private void fetch(boolean isHistory, Runnable endTurn) {
    if (stopped) {
      endTurn.run();
      return;
    }
    long copiedTo = partition.data().copiedTo();
    long from = Math.max(copiedTo, logStart);
    int lastEpoch = from > copiedTo ? -1 : lastEpoch();
    Runnable then =
        () -> {
          endTurn.run();
          review();
        };
    node.fetch(
        partition.id(),
        from,
        lastEpoch,
        fetched -> {
          if (stopped) {
            endTurn.run();
            return;
          }
          switch (fetched) {
            case Batches got -> log(from, got, isHistory, then);
            case Failed failed -> {
              isStuck = false;
              failure.onFailed(failed.cause());
              then.run();
            }
            case Truncated theirs -> {
              Truncated kept = epochs.keptOf(theirs);
              String fault = "Kafka has lost records that were copied, before offset " + from;
              partition.diverge(fault, kept.endOffset(), kept.epoch(), false, then);
            }
          }
        });
  }

  private void log(long from, Batches got, boolean isHistory, Runnable then) {
    logStart = Math.max(logStart, got.logStartOffset());
    Import.Builder entry = entryOf(from, got, isHistory);
    // Kafka's log can start within a batch, so a new start waits for the batch that holds it.
    boolean hasStart = Math.min(logStart, from) > partition.data().startOffset();
    boolean hasDeletion = from == got.highWatermark() && (hasStart || entry.getDeletedCount() > 0);
    if (entry.getBatchesCount() == 0 && !hasDeletion) {
      onLevelWith(got);
      then.run();
      return;
    }
    long bytes = isHistory ? 0 : entry.build().getSerializedSize();
    if (!isHistory && !node.fetched.take(bytes)) {
      failure.onFailed("the node imports other partitions as fast as it can");
      then.run();
      return;
    }
    directAtMs = entry.getHasDirect() ? node.nowMs() : directAtMs;
    partition.log(
        UpstreamChange.newBuilder().setImport(entry),
        reply -> {
          node.fetched.giveBack(bytes);
          if (Replies.isOk(reply)) {
            epochs.onRead(entry.getBatchesList());
            forwarder.onImported(Adoptions.storedByKafka(entry));
            onLevelWith(got);
            waits.onAdvanced();
          } else {
            isStuck = true;
            failure.onFailed(reply.getReason());
          }
          then.run();
        });
  }

  private Import.Builder entryOf(long from, Batches got, boolean isHistory) {
    var entry =
        Import.newBuilder().setFromOffset(from).setLogStartOffset(logStart).setIsHistory(isHistory);
    long expiredMs = partition.scheduler().wallClockMs() - PRODUCER_EXPIRY_MS;
    ForwardedIds ids = partition.ids();
    var repeats = new RepeatedBatches(partition.data());
    // A producer can take its id from Baton to Kafka, but at first it looks like the last leader.
    boolean inheritsBatches = node.nowMs() - startedMs < Forwarder.MAX_WAIT_MS;
    for (KafkaBatch theirs : got.batches()) {
      if (Adoptions.endOf(theirs) <= from) {
        continue;
      }
      KafkaBatch batch = ids.inBaton(theirs);
      if (ids.returns() > 0 && ids.isOwn(theirs) && repeats.isRepeat(batch)) {
        entry.addBatches(batch.toBuilder().clearProducerId().clearPayload().clearChecksum());
        continue;
      }
      boolean isDirect = !(inheritsBatches && ids.isCurrent(theirs)) && !forwarder.awaits(batch);
      boolean isForgotten =
          !ids.isOwn(theirs)
              && isDirect
              && isHistory
              && !batch.getTransactional()
              && batch.getMaxTimestamp() < expiredMs;
      entry.addBatches(isForgotten ? batch.toBuilder().clearProducerId().build() : batch);
      entry.setHasDirect(entry.getHasDirect() || isDirect);
    }
    if (node.logsForwards()) {
      entry.addAllDeleted(forwarder.storedBefore(Adoptions.expiredBefore(entry)));
    }
    return entry;
  }

  private void onLevelWith(Batches got) {
    failure.onPassed();
    isStuck = false;
    long nowMs = node.nowMs();
    if (partition.data().copiedTo() >= got.highWatermark()) {
      isNear = true;
      reachedEndAtMs = nowMs;
      behindSinceMs = Long.MAX_VALUE;
    } else {
      behindSinceMs = Math.min(behindSinceMs, nowMs);
      isNear &= nowMs - behindSinceMs < Fronts.LASTING_MS;
    }
  }

  private void review() {
    onRound.run();
    if (stopped) {
      return;
    }
    forwarder.resume();
    ImportState logged = partition.data().imports();
    Upstream upstream = partition.upstream();
    boolean isInDoubt = logged.getDoubtedTo() > Math.max(logged.getCheckedTo(), comparedTo);
    if (isInDoubt && compared.verdict() == Inspection.Verdict.DAMAGED) {
      var discard = UpstreamChange.newBuilder().setDiscard(compared.flaw() + OVERTAKEN);
      partition.log(discard, _ -> goOn());
      return;
    }
    if (isInDoubt && isNear && !comparing && node.nowMs() >= compareAtMs) {
      compare(logged.getDoubtedTo());
    }
    boolean isOpen = partition.data().hasOpenTransactions();
    boolean isQuiet =
        upstream.getQuiet()
            || (reachedEndAtMs > directAtMs && reachedEndAtMs - directAtMs >= node.quietMs());
    String obstacle =
        failure.cause().or(forwarder::obstacle).orElse(isInDoubt ? compared.flaw() : "");
    partition.note(
        FrontChange.Note.newBuilder()
            // Clients are served only from a copy that has passed its first comparison.
            .setCaughtUp(isNear && (upstream.getCaughtUp() || !isInDoubt))
            .setQuiet(isQuiet && !isOpen)
            .setObstacle(obstacle)
            .setCheckedTo(comparedTo),
        this::goOn);
  }

  private void goOn() {
    onRound.run();
    if (failure.isFailing()) {
      partition.scheduler().after(failure.pauseMs(), this::fetch);
    } else {
      fetch();
    }
  }

  /** A copy that met a gap may have missed the tombstone of a key that it had read before. */
  private void compare(long toOffset) {
    comparing = true;
    Consumer<Compared> done =
        outcome -> {
          comparing = false;
          compared = outcome;
          if (outcome.equals(Compared.EQUAL)) {
            comparedTo = toOffset;
          } else {
            compareAtMs = node.nowMs() + Fronts.LASTING_MS;
          }
        };
    node.ask(kafka -> kafka.compare(partition.id(), () -> !stopped, done), _ -> comparing = false);
  }
}
