package dev.baton.core.service;

import com.google.protobuf.ByteString;
import dev.baton.core.api.SourceKafka.Appended;
import dev.baton.core.api.SourceKafka.Failed;
import dev.baton.core.api.SourceKafka.Rejected;
import dev.baton.core.api.SourceKafka.Stored;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.WrittenBack;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Sends a held partition's committed batches to Kafka, one at a time. The next goes only once Kafka
 * has given this one the offset that it has in Baton. With two in flight, the second could take the
 * offset of a first that failed.
 *
 * <p>After any other answer, and in a new term, it goes on from what {@link WriteBack} has found at
 * Kafka's end. A copy that is still on its way does no harm, as Kafka knows it by its sequence.
 */
final class BackWriter {
  private static final int READ_BYTES = 256 << 10;

  private final FrontedPartition partition;
  private final OffsetWaits waits;
  private final Supplier<WrittenBack> found;
  private final LastingFailure failure;
  private final Deque<Batch> unsent = new ArrayDeque<>(0);
  private WrittenBack next = WrittenBack.getDefaultInstance();
  private boolean busy = true;
  private boolean stopped;

  BackWriter(FrontedPartition partition, OffsetWaits waits, Supplier<WrittenBack> found) {
    this.partition = partition;
    this.waits = waits;
    this.found = found;
    failure = new LastingFailure(partition.scheduler());
  }

  /** Those that the batch has in Kafka, if it is the next after that position. */
  static BatchHeaders.Numbers numbersOf(Batch batch, WrittenBack position) {
    BatchHeaders.Numbers own = BatchHeaders.numbersOf(batch.getPayload());
    return own.producerId() >= 0
        ? own
        : new BatchHeaders.Numbers(position.getWriterId(), 0, position.getSequence());
  }

  static WrittenBack after(WrittenBack position, Batch batch) {
    int numbered = BatchHeaders.producerId(batch.getPayload()) >= 0 ? 0 : batch.getCount();
    return position.toBuilder()
        .setOffset(batch.getBaseOffset() + batch.getCount())
        .setSequence(BatchHeaders.sequenceAfter(position.getSequence(), numbered))
        .build();
  }

  void start() {
    if (isOver()) {
      return;
    }
    waits.awaitEnd(
        isLevel -> {
          if (isLevel) {
            next = found.get();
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
    if (!unsent.isEmpty()) {
      send(unsent.removeFirst());
    } else if (next.getOffset() < partition.data().endOffset()) {
      busy = true;
      read(next.getOffset(), this::onRead);
    } else {
      failure.onPassed();
    }
  }

  /** Gives none if the read fails. */
  void read(long offset, Consumer<List<Batch>> done) {
    partition
        .node()
        .reader
        .fetch(
            partition.replica(),
            partition.id(),
            offset,
            READ_BYTES,
            ReadMemory.unlimited(),
            batches -> partition.scheduler().soon(() -> done.accept(batches)));
  }

  private void onRead(List<Batch> batches) {
    if (batches.isEmpty()) {
      startAgain("Baton cannot read its offset " + next.getOffset());
    } else {
      unsent.addAll(batches);
      busy = false;
      sendNext();
    }
  }

  private void send(Batch batch) {
    busy = true;
    if (batch.getBaseOffset() != next.getOffset()) {
      startAgain("Baton has no batch at offset " + next.getOffset());
      return;
    }
    BatchHeaders.Numbers numbers = numbersOf(batch, next);
    ByteString payload =
        BatchHeaders.withProducer(
            batch.getPayload(), numbers.producerId(), numbers.epoch(), numbers.firstSequence());
    partition.node().append(partition.id(), payload, appended -> onAppended(batch, appended));
  }

  private void onAppended(Batch batch, Appended appended) {
    switch (appended) {
      case Stored(long offset) when offset == batch.getBaseOffset() -> {
        failure.onPassed();
        next = after(next, batch);
        busy = false;
        sendNext();
      }
      case Stored(long offset) ->
          startAgain("Kafka gave offset %d the offset %d".formatted(batch.getBaseOffset(), offset));
      case Rejected rejected -> startAgain(rejected.reason());
      case Failed failed -> startAgain(failed.cause());
    }
  }

  private void startAgain(String cause) {
    unsent.clear();
    failure.onFailed(cause);
    partition.scheduler().after(failure.pauseMs(), this::start);
  }

  private boolean isOver() {
    return stopped
        || !partition.term().takesWrites()
        || !Adoptions.isWrittenBack(partition.replica().route());
  }
}
