package dev.baton.core.leg;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Digests;
import dev.baton.core.model.Hot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Stability;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import dev.baton.core.stripe.Stripes;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Those who watch one partition, a few client loops at most. While there are any, they stand
 * between its fold and the store.
 */
final class Watchers implements BatchSink {
  /** A larger batch is worth a read of its own, which uses no fresh memory. */
  private static final int MAX_SHOWN_BYTES = 16 << 10;

  private record Showing(@Hot Appender stored, @Hot Watchers watchers) implements Appender {
    @Override
    public void add(
        long offset,
        int count,
        int leaderEpoch,
        long maxTimestamp,
        int checksum,
        byte[] bytes,
        int from,
        int length) {
      stored.add(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
      // A damaged batch is left to a read, which gets it from another node.
      if (length <= MAX_SHOWN_BYTES && Digests.checksum(bytes, from, length) == checksum) {
        watchers.show(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
      }
    }
  }

  private final PartitionId partition;
  private final BatchSink store;
  private final Stripes stripes;
  @Hot private final List<Broker.Watcher> all;
  private @Nullable Replica replica;
  private @Nullable Stability shown;

  Watchers(PartitionId partition, BatchSink store, Stripes stripes, List<Broker.Watcher> all) {
    this.partition = partition;
    this.store = store;
    this.stripes = stripes;
    this.all = List.copyOf(all);
  }

  PartitionId partition() {
    return partition;
  }

  List<Broker.Watcher> all() {
    return all;
  }

  void follow(Replica watched) {
    replica = watched;
  }

  Watchers with(Broker.Watcher watcher) {
    return new Watchers(
        partition, store, stripes, Stream.concat(all.stream(), Stream.of(watcher)).toList());
  }

  Watchers without(Broker.Watcher watcher) {
    return new Watchers(
        partition, store, stripes, all.stream().filter(it -> !it.equals(watcher)).toList());
  }

  void onBounds(long startOffset, long endOffset) {
    showStability();
    for (int i = 0; i < all.size(); i++) {
      Broker.Watcher watcher = all.get(i);
      if (stripes.isForked()) {
        stripes.onLoop(() -> watcher.onBounds(startOffset, endOffset));
      } else {
        watcher.onBounds(startOffset, endOffset);
      }
    }
  }

  @Override
  public void add(PartitionId key, Batch batch) {
    store.add(key, batch);
  }

  @Override
  public Appender appender(PartitionId key) {
    Appender stored = store.appender(key);
    return key.equals(partition) ? new Showing(stored, this) : stored;
  }

  @SuppressWarnings("ReferenceEquality") // The state replaces it whenever it changes.
  private void showStability() {
    Stability latest = requireNonNull(replica).state().data().stability();
    if (latest != shown) {
      shown = latest;
      all.forEach(watcher -> stripes.onLoop(() -> watcher.onStability(latest)));
    }
  }

  private void show(
      long baseOffset,
      int count,
      int leaderEpoch,
      long maxTimestamp,
      int checksum,
      byte[] bytes,
      int from,
      int length) {
    showStability();
    if (stripes.isForked()) {
      // The entry's buffer may have been used again by the time that the loop goes on.
      byte[] kept = Arrays.copyOfRange(bytes, from, from + length);
      stripes.onLoop(
          () -> tell(baseOffset, count, leaderEpoch, maxTimestamp, checksum, kept, 0, length));
    } else {
      tell(baseOffset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
    }
  }

  private void tell(
      long baseOffset,
      int count,
      int leaderEpoch,
      long maxTimestamp,
      int checksum,
      byte[] bytes,
      int from,
      int length) {
    for (int i = 0; i < all.size(); i++) {
      all.get(i)
          .onBatch(baseOffset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
    }
  }
}
