package dev.baton.core.service;

import dev.baton.core.api.SourceKafka.Batches;
import dev.baton.core.api.SourceKafka.End;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Truncated;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.ForwardedIds;
import dev.baton.core.proto.FrontChange;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.WrittenBack;
import dev.baton.core.state.DataContent;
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
    writer = new BackWriter(partition, waits, () -> found.getOffset());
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

  /** Says whether all that Kafka has now has been read. */
  void confirm(Consumer<Boolean> done) {
    waits.awaitSameEnd(done);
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
            case Truncated(long keptTo) ->
                diverge(
                    "Kafka has lost records before offset " + found.getOffset(),
                    keptTo,
                    this::skipToEnd);
          }
        });
  }

  /** What Kafka has since cleaned, or let expire, cannot be checked. */
  private void check(Batches got) {
    failure.onPassed();
    long from = found.getOffset();
    List<KafkaBatch> theirs =
        got.batches().stream().filter(it -> Adoptions.endOf(it) > from).toList();
    WrittenBack.Builder next = found.toBuilder();
    if (!theirs.isEmpty()) {
      next.setOffset(Adoptions.endOf(theirs.getLast()));
      next.setLastEpoch(theirs.getLast().getLeaderEpoch());
    } else if (got.logStartOffset() > from) {
      next.setOffset(got.logStartOffset()).setLastEpoch(-1);
    }
    Optional<KafkaBatch> direct = theirs.stream().filter(this::isDirect).findFirst();
    Optional<KafkaBatch> stray = theirs.stream().filter(it -> !writer.isInPlace(it)).findFirst();
    long sameTo =
        theirs.stream().takeWhile(writer::isInPlace).mapToLong(Adoptions::endOf).max().orElse(from);
    DataContent data = partition.data();
    if (direct.isPresent()) {
      writer.stop();
      partition.diverge(
          ("Kafka took a direct write at its offset %d after the cut. Baton lacks it, and the"
                  + " partition cannot go back")
              .formatted(direct.get().getBaseOffset()),
          sameTo,
          true,
          this::review);
    } else if (partition.upstream().getDiverged()) {
      found = next.setLastEpoch(-1).build();
      review();
    } else if (stray.isPresent() || next.getOffset() > data.records().nextOffset()) {
      divergeAt(stray.map(KafkaBatch::getBaseOffset).orElse(from), sameTo);
    } else if (next.getOffset() < data.startOffset() || data.hasGapAt(next.getOffset())) {
      diverge(
          "Baton has lost offsets that Kafka lacks, from " + next.getOffset(),
          sameTo,
          this::review);
    } else {
      found = next.build();
      waits.onAdvanced();
      review();
    }
  }

  private void divergeAt(long offset, long sameTo) {
    diverge(
        "Kafka has another batch at offset %d, which reached it after the cut".formatted(offset),
        sameTo,
        this::review);
  }

  private void diverge(String cause, long sameTo, Runnable then) {
    if (partition.upstream().getDiverged()) {
      then.run();
    } else {
      writer.stop();
      partition.diverge(cause + ", so the partition cannot go back", sameTo, false, then);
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

  /** A marker has no user's record. A producer can take its id from Baton to Kafka. */
  private boolean isDirect(KafkaBatch batch) {
    ForwardedIds ids = partition.ids();
    boolean mayBeOwn =
        writer.isOfThisHold(batch)
            || ids.isCurrent(batch)
            || (ids.isOwn(batch)
                && new RepeatedBatches(partition.data()).isRepeat(ids.inBaton(batch)));
    return !mayBeOwn && !BatchHeaders.kindOf(batch.getPayload()).isMarker();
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
      logPosition();
    }
    boolean keepsUp = lagMs() < Fronts.LASTING_MS;
    String lag = keepsUp ? "" : "writing back is over 5 s behind";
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

  private void logPosition() {
    loggedAtMs = node.nowMs();
    if (found.getOffset() > partition.data().imports().getWrittenBack().getOffset()) {
      partition.log(FrontChange.newBuilder().setWrittenBack(found), () -> {});
    }
  }

  private long lagMs() {
    return found.getOffset() >= lapEnd ? lastLapMs : Math.max(lastLapMs, node.nowMs() - lapSinceMs);
  }
}
