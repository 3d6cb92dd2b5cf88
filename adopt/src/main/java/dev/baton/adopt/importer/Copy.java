package dev.baton.adopt.importer;

import dev.baton.adopt.importer.KafkaSource.Batches;
import dev.baton.adopt.importer.KafkaSource.Wanted;
import dev.baton.adopt.link.EndMarker;
import dev.baton.adopt.link.KafkaPartition;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.ImportState;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * What has been read from the leader of one of Kafka's epochs, and is not yet in Baton's log. The
 * next leader may lack all that is above the high watermark, so that stays here, in memory.
 */
final class Copy {
  /** The most in one entry, unless that is one batch. */
  static final int IMPORT_BYTES = 1 << 20;

  /** Likewise for the tail, which must be one entry. A cut with a longer one is given up. */
  static final int MAX_TAIL_BYTES = 4 << 20;

  private final Context context;
  private final int epoch;
  private final Deque<KafkaBatch> batches = new ArrayDeque<>();
  private @Nullable ProducerSurvey survey;
  private long bytes;

  /** Where the next entry begins, and the start of Kafka's log that the last one named. */
  private long takenTo;

  private long takenStart;

  private long fetchedTo;
  private int lastEpoch;
  private long logStart;
  private long highWatermark = -1;
  private long levelAtMs;
  private ImportState logged;

  /** {@code position} is the fold's reply to the note of this epoch. */
  Copy(Context context, int epoch, Reply position) {
    this.context = context;
    this.epoch = epoch;
    takenTo = position.getOffset();
    fetchedTo = takenTo;
    takenStart = position.getStartOffset();
    lastEpoch = position.getEndedEpoch();
    levelAtMs = context.scheduler.nowMs();
    logged = position.getImports();
  }

  /** As of the last entry that has committed. */
  ImportState logged() {
    return logged;
  }

  void onLogged(Reply position) {
    logged = position.getImports();
  }

  int epoch() {
    return epoch;
  }

  long fetchedTo() {
    return fetchedTo;
  }

  Wanted next(KafkaPartition seen) {
    return new Wanted(seen, fetchedTo, lastEpoch, logStart);
  }

  boolean isSurveyed() {
    return survey != null;
  }

  void setSurvey(ProducerSurvey taken) {
    survey = taken;
  }

  boolean hasRoom() {
    return bytes <= MAX_TAIL_BYTES || batches.size() == 1;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  void add(Batches fetched) {
    for (KafkaBatch batch : fetched.batches()) {
      if (endOf(batch) > fetchedTo) {
        passOver(batch.getBaseOffset());
        KafkaBatch kept = survey == null ? batch : survey.withoutForgottenProducer(batch);
        batches.add(kept);
        count(kept.getSerializedSize());
        fetchedTo = endOf(batch);
        lastEpoch = batch.getLeaderEpoch();
      }
    }
    logStart = Math.max(logStart, fetched.logStartOffset());
    highWatermark = Math.max(highWatermark, fetched.highWatermark());
    if (!isBehind()) {
      levelAtMs = context.scheduler.nowMs();
    }
  }

  /** Notes the start of Kafka's log, and goes on there if all before it has expired unread. */
  void skipTo(long start) {
    logStart = Math.max(logStart, start);
    if (start > fetchedTo) {
      passOver(start);
      discard();
      takenTo = start;
      fetchedTo = start;
      lastEpoch = -1;
      highWatermark = -1;
    }
  }

  /** Whether Kafka has committed records that have not been fetched, or has yet to say. */
  boolean isBehind() {
    return highWatermark < 0 || fetchedTo < highWatermark;
  }

  long behindForMs() {
    return isBehind() ? context.scheduler.nowMs() - levelAtMs : 0;
  }

  /** Whether one more entry would bring Baton's log level, producers and all. */
  boolean isNearEnd() {
    return !isBehind() && bytes <= IMPORT_BYTES && ProducerSurvey.NONE.equals(survey);
  }

  /** The next entry of what Kafka has committed, or null if there is no news. */
  Import.@Nullable Builder takeCommitted() {
    boolean hasBatch = !batches.isEmpty() && endOf(batches.getFirst()) <= highWatermark;
    // Kafka's log can start within a batch, so a new start waits for the batch that holds it.
    boolean hasStart = Math.min(logStart, takenTo) > takenStart;
    if (!hasBatch && !(takenTo == highWatermark && (hasStart || hasProducersToSeed()))) {
      return null;
    }
    return take(highWatermark, IMPORT_BYTES);
  }

  /** {@code storedTo} is the offset that Baton's next batch would get without the tail. */
  Import.Builder takeTail(long storedTo) {
    Import.Builder tail = take(Long.MAX_VALUE, Long.MAX_VALUE);
    if (fetchedTo <= Math.max(storedTo, logStart)) {
      return tail;
    }
    if (tail.getBatchesCount() == 0) {
      tail.addBatchesBuilder().setBaseOffset(fetchedTo - 1).setCount(1).setLeaderEpoch(lastEpoch);
    }
    int last = tail.getBatchesCount() - 1;
    return tail.getBatches(last).getPayload().isEmpty()
        ? tail.setBatches(last, EndMarker.fill(tail.getBatchesBuilder(last)))
        : tail;
  }

  void discard() {
    batches.clear();
    count(-bytes);
  }

  private Import.Builder take(long toOffset, long maxBytes) {
    Import.Builder entry =
        Import.newBuilder().setEpoch(epoch).setFromOffset(takenTo).setLogStartOffset(logStart);
    long taken = 0;
    while (!batches.isEmpty()
        && endOf(batches.getFirst()) <= toOffset
        && (taken == 0 || taken + batches.getFirst().getSerializedSize() <= maxBytes)) {
      KafkaBatch batch = batches.removeFirst();
      entry.addBatches(batch);
      taken += batch.getSerializedSize();
      takenTo = endOf(batch);
    }
    count(-taken);
    takenStart = Math.max(takenStart, Math.min(logStart, takenTo));
    if (survey != null && hasProducersToSeed()) {
      entry.addAllProducers(survey.producers()).setProducersAsOf(survey.endBefore());
      survey = ProducerSurvey.NONE;
    }
    return entry;
  }

  /** Batches that go unread may have taken their producers past what the survey says. */
  private void passOver(long toOffset) {
    if (survey != null && toOffset > Math.max(fetchedTo, survey.endBefore())) {
      survey = null;
    }
  }

  private boolean hasProducersToSeed() {
    return survey != null && !survey.equals(ProducerSurvey.NONE) && takenTo >= survey.endAfter();
  }

  private void count(long more) {
    bytes += more;
    context.bufferedBytes += more;
  }

  private static long endOf(KafkaBatch batch) {
    return batch.getBaseOffset() + batch.getCount();
  }
}
