package dev.baton.core.leg;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Digests;
import dev.baton.core.model.Hot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.stripe.Stripes;
import java.util.List;
import java.util.stream.Stream;

/**
 * Those who watch one partition, a few client loops at most. While there are any, they stand
 * between its fold and the store.
 */
record Watchers(
    PartitionId partition, BatchSink store, Stripes stripes, @Hot List<Broker.Watcher> all)
    implements BatchSink {
  /** A larger batch is worth a read of its own, which uses no fresh memory. */
  private static final int MAX_SHOWN_BYTES = 16 << 10;

  Watchers with(Broker.Watcher watcher) {
    return new Watchers(
        partition, store, stripes, Stream.concat(all.stream(), Stream.of(watcher)).toList());
  }

  Watchers without(Broker.Watcher watcher) {
    return new Watchers(
        partition, store, stripes, all.stream().filter(it -> !it.equals(watcher)).toList());
  }

  void onBounds(long startOffset, long endOffset) {
    for (int i = 0; i < all.size(); i++) {
      Broker.Watcher watcher = all.get(i);
      stripes.onLoop(() -> watcher.onBounds(startOffset, endOffset));
    }
  }

  @Override
  public void add(PartitionId key, Batch batch) {
    store.add(key, batch);
  }

  @Override
  public Appender appender(PartitionId key) {
    Appender stored = store.appender(key);
    if (!key.equals(partition)) {
      return stored;
    }
    return (offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length) -> {
      stored.add(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
      if (length <= MAX_SHOWN_BYTES) {
        show(
            BatchSink.batch(
                offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length));
      }
    };
  }

  /** A damaged batch is left to a read, which gets it from another node. */
  private void show(Batch batch) {
    if (!Digests.isIntact(batch)) {
      return;
    }
    for (int i = 0; i < all.size(); i++) {
      Broker.Watcher watcher = all.get(i);
      stripes.onLoop(() -> watcher.onBatch(batch));
    }
  }
}
