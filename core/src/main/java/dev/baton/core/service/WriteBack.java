package dev.baton.core.service;

import dev.baton.core.api.SourceKafka;
import dev.baton.core.api.SourceKafka.Batches;
import dev.baton.core.api.SourceKafka.Deleted;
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
 * ends the way back. After that, and after the release, it goes on looking for direct writes.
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
  private final KafkaEpochs epochs;
  private WrittenBack found;

  /** After a truncation: the batches of Kafka's leader epochs up to this one have been read. */
  private int checkedEpoch = -1;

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
    epochs = new KafkaEpochs(found.getOffset(), found.getLastEpoch());
    waits = new OffsetWaits(partition, () -> found.getOffset(), () -> found.getLastEpoch());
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
    waits.awaitReadable(done);
  }

  /** Gives what has kept it from reading Kafka's log to its very end, if anything has. */
  void readToEnd(Consumer<Optional<String>> done) {
    node.endOfEpoch(
        partition.id(),
        SourceKafka.PRESENT_EPOCH,
        measured -> {
          switch (measured) {
            case Deleted _ -> done.accept(Optional.empty());
            case Failed(String cause) -> done.accept(Optional.of(cause));
            case End(long end) ->
                waits.await(
                    end,
                    waits.confirmKept(
                        isRead -> done.accept(Optional.of(shortOf(end)).filter(_ -> !isRead))));
          }
        });
  }

  private String shortOf(long end) {
    return "it ends at offset %d, and was read to %d, as when a follower stalls"
        .formatted(end, found.getOffset());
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
            case Truncated theirs -> onTruncated(epochs.keptOf(theirs));
          }
        });
  }

  /** What Kafka has since cleaned, or let expire, cannot be checked. */
  private void check(Batches got) {
    failure.onPassed();
    long from = found.getOffset();
    List<KafkaBatch> theirs =
        got.batches().stream().filter(it -> Adoptions.endOf(it) > from).toList();
    epochs.onRead(theirs);
    WrittenBack next =
        theirs.isEmpty() && got.logStartOffset() > from
            ? found.toBuilder().setOffset(got.logStartOffset()).setLastEpoch(-1).build()
            : after(theirs);
    Optional<KafkaBatch> direct = theirs.stream().filter(this::isDirect).findFirst();
    Optional<KafkaBatch> stray = theirs.stream().filter(it -> !writer.isInPlace(it)).findFirst();
    WrittenBack same = after(theirs.stream().takeWhile(writer::isInPlace).toList());
    DataContent data = partition.data();
    if (direct.isPresent()) {
      diverge(
          ("Kafka took a direct write at its offset %d after the cut. Baton lacks it, and the"
                  + " partition cannot go back")
              .formatted(direct.get().getBaseOffset()),
          same,
          true);
    } else if (partition.upstream().getDiverged()) {
      advance(next);
    } else if (stray.isPresent() || next.getOffset() > data.records().nextOffset()) {
      endWayBack(
          "Kafka has another batch at offset %d, which reached it after the cut"
              .formatted(stray.map(KafkaBatch::getBaseOffset).orElse(from)),
          same);
    } else if (isWrittenBack()
        && (next.getOffset() < data.startOffset() || data.hasGapAt(next.getOffset()))) {
      endWayBack("Baton has lost offsets that Kafka lacks, from " + next.getOffset(), same);
    } else {
      advance(next);
    }
  }

  private WrittenBack after(List<KafkaBatch> read) {
    return read.isEmpty()
        ? found
        : found.toBuilder()
            .setOffset(Adoptions.endOf(read.getLast()))
            .setLastEpoch(read.getLast().getLeaderEpoch())
            .build();
  }

  private void advance(WrittenBack next) {
    found = next;
    waits.onAdvanced();
    review();
  }

  /** A direct write may have taken the place of what Kafka has lost, so that is read again. */
  private void onTruncated(Truncated kept) {
    WrittenBack same =
        found.toBuilder().setOffset(kept.endOffset()).setLastEpoch(kept.epoch()).build();
    if (partition.upstream().getDiverged()) {
      checkedEpoch = Math.max(checkedEpoch, found.getLastEpoch());
      advance(same);
    } else {
      endWayBack("Kafka has lost records before offset " + found.getOffset(), same);
    }
  }

  private void endWayBack(String cause, WrittenBack same) {
    diverge(cause + ", so the partition cannot go back", same, false);
  }

  /** Below feature level 14, the logged position's epoch shows whether Kafka later loses more. */
  private void diverge(String fault, WrittenBack same, boolean isDirect) {
    writer.stop();
    logPosition(same);
    partition.diverge(fault, same.getOffset(), same.getLastEpoch(), isDirect, this::review);
  }

  private boolean isWrittenBack() {
    return Adoptions.isWrittenBack(partition.replica().route());
  }

  /**
   * A marker has no user's record. A producer can take its id from Baton to Kafka, and looks like a
   * late forwarded batch unless those are logged, which rules them out.
   */
  private boolean isDirect(KafkaBatch batch) {
    ForwardedIds ids = partition.ids();
    boolean mayBeOwn =
        writer.isOfThisHold(batch)
            || (checkedEpoch >= 0 && batch.getLeaderEpoch() <= checkedEpoch)
            || (ids.isCurrent(batch) && !node.logsForwards())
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
    if (!stopped && nowMs - loggedAtMs >= LOG_EVERY_MS) {
      logPosition(found);
    }
    if (stopped || !isWrittenBack()) {
      goOn();
      return;
    }
    writer.sendNext();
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

  private void logPosition(WrittenBack position) {
    loggedAtMs = node.nowMs();
    if (!partition.upstream().getDiverged()
        && position.getOffset() > partition.data().imports().getWrittenBack().getOffset()) {
      partition.log(FrontChange.newBuilder().setWrittenBack(position), () -> {});
    }
  }

  private long lagMs() {
    return found.getOffset() >= lapEnd ? lastLapMs : Math.max(lastLapMs, node.nowMs() - lapSinceMs);
  }
}
