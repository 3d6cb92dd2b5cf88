package dev.baton.core.service;

import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.OutOfSequence;
import dev.baton.core.api.SourceKafka.Rejected;
import dev.baton.core.api.SourceKafka.Stored;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.KafkaBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Sends a held partition's committed batches to Kafka. All that have come during one round trip go
 * as one batch, under the hold's own producer id. Its sequence is its distance from the cut, so
 * Kafka refuses it anywhere but behind the records before it, whichever leader sends it and when.
 *
 * <p>The next goes only once Kafka has given this one its offset, as Kafka takes any sequence from
 * a producer that it does not know. After any other answer, and in a new term, it goes on from what
 * {@link WriteBack} has found at Kafka's end.
 */
final class BackWriter {
  private final FrontedPartition partition;
  private final OffsetWaits waits;
  private final LongSupplier foundTo;
  private final LastingFailure failure;
  private final long writerId;
  private final long cutOffset;
  private long nextOffset;

  /** It is halved whenever Kafka finds a merged batch too large. */
  private int mergedBytes = Fronts.MAX_MERGED_BYTES;

  /** What it has taken of the node's memory. */
  private long heldBytes;

  private boolean busy = true;
  private boolean stopped;

  BackWriter(FrontedPartition partition, OffsetWaits waits, LongSupplier foundTo) {
    this.partition = partition;
    this.waits = waits;
    this.foundTo = foundTo;
    failure = new LastingFailure(partition.scheduler());
    writerId = partition.data().imports().getWrittenBack().getWriterId();
    cutOffset = partition.upstream().getAdoptedOffset();
  }

  boolean isOfThisHold(KafkaBatch batch) {
    return batch.hasProducerId() && batch.getProducerId() == writerId;
  }

  /** Whether a leader has written this batch back, and Kafka has given it Baton's offsets. */
  boolean isInPlace(KafkaBatch batch) {
    return isOfThisHold(batch) && batch.getFirstSequence() == sequenceAt(batch.getBaseOffset());
  }

  void start() {
    if (isOver()) {
      return;
    }
    waits.awaitEnd(
        isLevel -> {
          if (isLevel) {
            nextOffset = foundTo.getAsLong();
            busy = false;
            sendNext();
          } else {
            startAgain("Kafka's log has not been read to its end");
          }
        });
  }

  void stop() {
    stopped = true;
  }

  Optional<String> obstacle() {
    return failure.cause().map(cause -> "writing back fails: " + cause);
  }

  void sendNext() {
    if (busy || isOver()) {
      return;
    }
    if (nextOffset >= partition.data().endOffset()) {
      failure.onPassed();
      return;
    }
    // With no room, the next write or fetch tries again.
    if (!partition.node().returning.take(mergedBytes)) {
      return;
    }
    heldBytes = mergedBytes;
    busy = true;
    partition
        .node()
        .reader
        .fetch(
            partition.replica(),
            partition.id(),
            nextOffset,
            mergedBytes,
            ReadMemory.unlimited(),
            batches -> partition.scheduler().soon(() -> merge(dense(batches))));
  }

  /** The first batches, as far as they fit and leave no gap. */
  private List<Batch> dense(List<Batch> read) {
    var taken = new ArrayList<Batch>();
    long end = nextOffset;
    long bytes = 0;
    for (Batch batch : read) {
      bytes += batch.getPayload().size();
      if (batch.getBaseOffset() != end || (bytes > mergedBytes && !taken.isEmpty())) {
        break;
      }
      taken.add(batch);
      end += batch.getCount();
    }
    return taken;
  }

  private void merge(List<Batch> batches) {
    List<ByteString> payloads = batches.stream().map(Batch::getPayload).toList();
    hold(payloads.stream().mapToLong(ByteString::size).sum());
    if (batches.isEmpty()) {
      startAgain("Baton cannot read its offset " + nextOffset);
    } else {
      partition.node().merge(payloads, it -> send(it.batch(), batches.subList(0, it.batches())));
    }
  }

  private void hold(long bytes) {
    partition.node().returning.giveBack(heldBytes - bytes);
    heldBytes = bytes;
  }

  private void send(ByteString batch, List<Batch> parts) {
    if (isOver()) {
      hold(0);
      return;
    }
    long endOffset = parts.getLast().getBaseOffset() + parts.getLast().getCount();
    boolean isMerged = parts.size() > 1;
    ByteString numbered = BatchHeaders.withProducer(batch, writerId, 0, sequenceAt(nextOffset));
    partition.node().append(partition.id(), numbered, it -> onAppended(it, endOffset, isMerged));
  }

  private void onAppended(Appended appended, long endOffset, boolean isMerged) {
    hold(0);
    switch (appended) {
      case Stored(long offset) when offset == nextOffset -> {
        failure.onPassed();
        nextOffset = endOffset;
        busy = false;
        sendNext();
      }
      case Stored(long offset) ->
          startAgain("Kafka gave offset %d the offset %d".formatted(nextOffset, offset));
      case Rejected rejected -> {
        mergedBytes =
            isMerged && rejected.isTooLarge() ? Math.ceilDiv(mergedBytes, 2) : mergedBytes;
        startAgain(rejected.reason());
      }
      case OutOfSequence refused -> startAgain(refused.cause());
      case Failed failed -> startAgain(failed.cause());
    }
  }

  private int sequenceAt(long offset) {
    return (int) (offset - cutOffset) & Integer.MAX_VALUE;
  }

  private void startAgain(String cause) {
    failure.onFailed(cause);
    partition.scheduler().after(failure.pauseMs(), this::start);
  }

  private boolean isOver() {
    return stopped
        || !partition.term().takesWrites()
        || !Adoptions.isWrittenBack(partition.replica().route());
  }
}
