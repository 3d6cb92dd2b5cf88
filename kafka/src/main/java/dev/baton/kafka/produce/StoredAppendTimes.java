package dev.baton.kafka.produce;

import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.AppendTimes;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.OutgoingRecords;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/** Reads the {@code LogAppendTime} of a retry's first copy, which no producer table keeps. */
final class StoredAppendTimes {
  /** So that a storm of retries cannot become one of reads. */
  private static final int MAX_RUNNING = 8;

  private static final int MAX_QUEUED = 1_000;

  private final Mirror mirror;
  private final Queue<Runnable> queued = new ArrayDeque<>();
  private int running;

  StoredAppendTimes(Mirror mirror) {
    this.mirror = mirror;
  }

  /** Gives {@link AppendTimes#NONE} if the batch is gone, or cannot be read now. */
  void find(PartitionId partition, long offset, LongConsumer done) {
    if (queued.size() == MAX_QUEUED) {
      done.accept(AppendTimes.NONE);
      return;
    }
    queued.add(
        () ->
            mirror.readHereOrAtLeader(
                partition,
                offset,
                /* maxBytes= */ 1,
                reading -> {
                  running--;
                  mirror.scheduler().soon(this::startNext);
                  done.accept(timeAt(offset, reading));
                }));
    startNext();
  }

  private void startNext() {
    if (running < MAX_RUNNING && !queued.isEmpty()) {
      running++;
      queued.remove().run();
    }
  }

  private static long timeAt(long offset, Reading reading) {
    Batch batch = reading.batches().isEmpty() ? null : reading.batches().getFirst();
    // A compacted batch also spans those that were removed before it, which had other times.
    return batch == null || OutgoingRecords.copyOf(batch).firstBatch().baseOffset() != offset
        ? AppendTimes.NONE
        : AppendTimes.of(batch.getPayload());
  }
}
