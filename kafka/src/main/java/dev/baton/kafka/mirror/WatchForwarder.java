package dev.baton.kafka.mirror;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Stability;
import dev.baton.core.proto.Batch;

/** Passes a partition's changes from the protocol loop to a client loop's watcher. */
final class WatchForwarder implements Broker.Watcher {
  private record BatchEvent(Broker.Watcher watcher, Batch batch) implements Runnable {
    @Override
    public void run() {
      watcher.onBatch(batch);
    }
  }

  private final Publisher.Subscriber subscriber;
  private final Broker.Watcher watcher;
  private Broker.Watch watch = () -> {};

  // What the watcher will know once it has heard all that was posted.
  private long startOffset = Long.MIN_VALUE;
  private long endOffset;

  WatchForwarder(Publisher.Subscriber subscriber, Broker.Watcher watcher) {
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
  public void onBatch(Batch batch) {
    // One that is left out shows in the bounds that follow, and is read from the store.
    if (subscriber.takesBatch(batch.getPayload().size())) {
      endOffset = batch.getBaseOffset() + batch.getCount();
      subscriber.post(new BatchEvent(watcher, batch));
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
