package dev.baton.core.leg;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import java.util.List;
import java.util.stream.Stream;

/**
 * Those who watch one partition, a few client loops at most. While there are any, they stand
 * between its fold and the store.
 */
record Watchers(PartitionId partition, BatchSink store, List<Broker.Watcher> all)
    implements BatchSink {
  /** A larger batch is worth a read of its own, which uses no fresh memory. */
  private static final int MAX_SHOWN_BYTES = 16 << 10;

  Watchers with(Broker.Watcher watcher) {
    return new Watchers(partition, store, Stream.concat(all.stream(), Stream.of(watcher)).toList());
  }

  Watchers without(Broker.Watcher watcher) {
    return new Watchers(partition, store, all.stream().filter(it -> !it.equals(watcher)).toList());
  }

  void onBounds(long startOffset, long endOffset) {
    for (int i = 0; i < all.size(); i++) {
      all.get(i).onBounds(startOffset, endOffset);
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
    return new Appender(){ public long touch(int d){return stored.touch(d);} public void add(long offset,int count,int leaderEpoch,long maxTimestamp,int checksum,byte[] bytes,int from,int length){
      stored.add(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
      if (length <= MAX_SHOWN_BYTES) {
        show(
            BatchSink.batch(
                offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length));
      } }};
  }

  private void show(Batch batch) {
    for (int i = 0; i < all.size(); i++) {
      all.get(i).onBatch(batch);
    }
  }
}
