package dev.baton.kafka.mirror;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Stability;
import java.util.function.Consumer;

/** Passes a partition's changes from the protocol loop to a client loop's watcher. */
final class WatchForwarder implements Broker.Watcher {
  private final Publisher.Subscriber subscriber;
  private final Broker.Watcher watcher;
  private final Consumer<CachedBatch> onBatch;
  private Broker.Watch watch = () -> {};

  // What the watcher will know once it has heard all that was posted.
  private long startOffset = Long.MIN_VALUE;
  private long endOffset;

  WatchForwarder(
      Publisher.Subscriber subscriber, Broker.Watcher watcher, Consumer<CachedBatch> onBatch) {
    this.onBatch = onBatch;
    this.subscriber = subscriber;
    this.watcher = watcher;
  }

  void start(Broker broker, PartitionId partition) {
    watch = broker.watch(partition, this);
    onStability(broker.stability(partition));
    onBounds(broker.startOffset(partition), broker.endOffset(partition));
  }

  void cancel() {
    watch.cancel();
  }

  @Override
  public void onBatch(
      long baseOffset,
      int count,
      int leaderEpoch,
      long maxTimestamp,
      int checksum,
      byte[] bytes,
      int from,
      int length) {
    // One that is left out shows in the bounds that follow, and is read from the store.
    if (subscriber.takesBatch(length)) {
      endOffset = baseOffset + count;
      subscriber.post(
          subscriber.chunks.copy(onBatch, baseOffset, count, leaderEpoch, bytes, from, length));
    }
  }

  @Override
  public void onStability(Stability stability) {
    subscriber.post(() -> watcher.onStability(stability));
  }

  @Override
  public void onCleaned(long cleanedTo) {
    subscriber.post(() -> watcher.onCleaned(cleanedTo));
  }

  @Override
  public void onBounds(long start, long end) {
    if (start != startOffset || end != endOffset) {
      startOffset = start;
      endOffset = end;
      subscriber.post(() -> watcher.onBounds(start, end));
    }
  }
}
