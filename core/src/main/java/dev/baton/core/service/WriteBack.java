package dev.baton.core.service;

import dev.baton.core.api.SourceKafka.Batches;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Truncated;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.WrittenBack;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Keeps Kafka's log a prefix of a held partition's. {@link BackWriter} sends the batches. This
 * reads Kafka, and only what it finds there counts as written back. Anything else that it finds
 * ends the way back, and it then goes on looking for direct writes.
 */
final class WriteBack {
  /** Retention and compaction wait for the logged position, and a new leader reads on from it. */
  private static final long LOG_EVERY_MS = 5_000;

  /** With a longer lag, a return would close writes only to give up. */
  private static final long MAX_LAG_FOR_RETURN_MS = 1_000;

  private final FrontedPartition partition;
  private final Fronts node;
  private final Runnable onRound;
  private final OffsetWaits waits;
  private final LastingFailure failure;
  private final BackWriter writer;
  private WrittenBack found;
  private long loggedAtMs;
  private boolean stopped;

  // The lag is the time in which Kafka reaches what was Baton's end.
  private long lapEnd;
  private long lapSinceMs;
  private long lastLapMs;

  /** {@code onRound} runs after each fetch. */
  WriteBack(FrontedPartition partition, Runnable onRound) {
    this.partition = partition;
    this.node = partition.node();
    this.onRound = onRound;
    found = partition.data().imports().getWrittenBack();
    waits = new OffsetWaits(partition, () -> found.getOffset());
    failure = new LastingFailure(partition.scheduler());
    writer = new BackWriter(partition, waits, () -> found);
    loggedAtMs = node.nowMs();
    lapEnd = partition.data().endOffset();
    lapSinceMs = node.nowMs();
    lastLapMs = partition.upstream().getCaughtUp() ? 0 : Fronts.LASTING_MS;
  }

  void start() {
    fetch();
    writer.start();
  }

  void stop() {
    stopped = true;
    writer.stop();
  }

  void onAppended() {
    writer.sendNext();
  }

  boolean isReadyForReturn() {
    return !partition.upstream().getWish().getOnBaton()
        && !partition.upstream().getDiverged()
        && !failure.isFailing()
        && lagMs() < MAX_LAG_FOR_RETURN_MS;
  }

  /** Gives the entry of the return once Kafka has all and no more, or else nothing. */
  void prepareReturn(Consumer<Optional<FrontChange.Builder>> done) {
    Consumer<Boolean> give =
        isLevel ->
            done.accept(
                Optional.of(FrontChange.Return.newBuilder().setWritten(found))
                    .filter(_ -> isLevel)
                    .map(FrontChange.newBuilder()::setReturn));
    waits.await(
        partition.data().records().nextOffset(),
        hasAll -> {
          if (hasAll) {
            waits.awaitEnd(give);
          } else {
            give.accept(false);
          }
        });
  }

  /** Says whether the records before the offset may go, once that is logged. */
  void release(long offset, Consumer<Boolean> done) {
    waits.await(
        offset,
        isWritten -> {
          if (isWritten) {
            logPosition(() -> done.accept(true));
          } else {
            done.accept(false);
          }
        });
  }

  private void fetch() {
    if (stopped || partition.upstream().getLacksDirectWrites()) {
      return;
    }
    node.fetch(
        partition.id(),
        found.getOffset(),
        found.getLastEpoch(),
        fetched -> {
          if (stopped) {
            return;
          }
          switch (fetched) {
            case Batches got -> check(got);
            case Failed failed -> {
              failure.onFailed(failed.cause());
              review();
            }
            case Truncated _ ->
                diverge(
                    "Kafka has lost records before offset " + found.getOffset(), this::skipToEnd);
          }
        });
  }

  private void check(Batches got) {
    failure.onPassed();
    long from = found.getOffset();
    List<KafkaBatch> theirs =
        got.batches().stream().filter(it -> Adoptions.endOf(it) > from).toList();
    if (partition.upstream().getDiverged()) {
      seekDirect(theirs, got.logStartOffset());
    } else if (from < partition.data().startOffset()) {
      diverge("Baton had to drop offset %d before Kafka had it".formatted(from), this::review);
    } else if (partition.data().hasGapAt(from)) {
      diverge("Baton's log has a gap at offset " + from, this::review);
    } else if (theirs.isEmpty() && got.logStartOffset() <= from) {
      review();
    } else if (from >= partition.data().endOffset()) {
      divergeAt(from);
    } else {
      writer.read(from, ours -> compare(ours, theirs, got.logStartOffset()));
    }
  }

  /** What Kafka has since cleaned, or let expire, cannot be compared. */
  private void compare(List<Batch> ours, List<KafkaBatch> theirs, long logStart) {
    if (ours.isEmpty()) {
      failure.onFailed("Baton cannot read its offset " + found.getOffset());
    }
    int next = 0;
    for (Batch own : ours) {
      KafkaBatch other = next < theirs.size() ? theirs.get(next) : null;
      boolean isGone =
          other == null
              ? own.getBaseOffset() < logStart
              : own.getBaseOffset() + own.getCount() <= other.getBaseOffset();
      if (own.getBaseOffset() != found.getOffset()) {
        break;
      } else if (isGone) {
        found = BackWriter.after(found, own).toBuilder().setLastEpoch(-1).build();
      } else if (other == null) {
        break;
      } else if (isSame(own, other)) {
        found =
            BackWriter.after(found, own).toBuilder().setLastEpoch(other.getLeaderEpoch()).build();
        next++;
      } else {
        divergeAt(own.getBaseOffset());
        return;
      }
    }
    waits.onAdvanced();
    review();
  }

  /** By their headers, as Kafka may have compressed the records or stamped them. */
  private boolean isSame(Batch own, KafkaBatch other) {
    BatchHeaders.Numbers sent = BackWriter.numbersOf(own, found);
    return other.getBaseOffset() == own.getBaseOffset()
        && other.getCount() == own.getCount()
        && other.hasProducerId()
        && other.getProducerId() == sent.producerId()
        && other.getProducerEpoch() == sent.epoch()
        && other.getFirstSequence() == sent.firstSequence();
  }

  private void divergeAt(long offset) {
    diverge(
        "Kafka has another batch at offset %d, which reached it after the cut".formatted(offset),
        this::review);
  }

  private void diverge(String cause, Runnable then) {
    if (partition.upstream().getDiverged()) {
      then.run();
    } else {
      writer.stop();
      partition.diverge(cause + ", so the partition cannot go back", false, then);
    }
  }

  private void skipToEnd() {
    node.end(
        partition.id(),
        measured -> {
          if (measured instanceof End end) {
            found = found.toBuilder().setOffset(end.offset()).setLastEpoch(-1).build();
          } else {
            failure.onFailed("Kafka's end is not known");
          }
          review();
        });
  }

  private void seekDirect(List<KafkaBatch> theirs, long logStart) {
    for (KafkaBatch batch : theirs) {
      if (isDirect(batch)) {
        partition.diverge(
            ("Kafka took a direct write at its offset %d after the cut. Baton lacks it, and the"
                    + " partition cannot go back")
                .formatted(batch.getBaseOffset()),
            true,
            this::review);
        return;
      }
    }
    long readTo = theirs.isEmpty() ? found.getOffset() : Adoptions.endOf(theirs.getLast());
    found = found.toBuilder().setOffset(Math.max(readTo, logStart)).setLastEpoch(-1).build();
    review();
  }

  /** A marker has no user's record. A producer may have brought its id from Kafka to Baton. */
  private boolean isDirect(KafkaBatch batch) {
    return !Adoptions.hasBatonsProducer(batch)
        && !BatchHeaders.kindOf(batch.getPayload()).isMarker()
        && !(batch.hasProducerId()
            && partition
                .data()
                .producers()
                .hasPassed(
                    batch.getProducerId(), batch.getProducerEpoch(), batch.getFirstSequence()));
  }

  private void review() {
    long nowMs = node.nowMs();
    if (found.getOffset() >= lapEnd) {
      lapEnd = partition.data().endOffset();
      lastLapMs = found.getOffset() >= lapEnd ? 0 : nowMs - lapSinceMs;
      lapSinceMs = nowMs;
    }
    onRound.run();
    if (stopped || partition.upstream().getDiverged()) {
      goOn();
      return;
    }
    writer.sendNext();
    if (nowMs - loggedAtMs >= LOG_EVERY_MS) {
      logPosition(() -> {});
    }
    boolean keepsUp = lagMs() < Fronts.LASTING_MS;
    String lag = keepsUp ? "" : "Kafka is over 5 s behind, as it takes one batch at a time";
    partition.note(
        FrontChange.Note.newBuilder()
            .setCaughtUp(keepsUp)
            .setObstacle(failure.cause().or(writer::obstacle).orElse(lag)),
        this::goOn);
  }

  private void goOn() {
    if (failure.isFailing()) {
      partition.scheduler().after(failure.pauseMs(), this::fetch);
    } else {
      fetch();
    }
  }

  private void logPosition(Runnable then) {
    loggedAtMs = node.nowMs();
    if (found.getOffset() > partition.data().imports().getWrittenBack().getOffset()) {
      partition.log(FrontChange.newBuilder().setWrittenBack(found), then);
    } else {
      then.run();
    }
  }

  private long lagMs() {
    return found.getOffset() >= lapEnd ? lastLapMs : Math.max(lastLapMs, node.nowMs() - lapSinceMs);
  }
}
