package dev.baton.control.node;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.port.BatchSink;
import dev.baton.core.state.DataContent;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Tells those who serve clients how partitions grow, and of changes that cannot wait. */
final class Watches {
  /** A larger batch is worth a read of its own, which uses no fresh memory. */
  private static final int MAX_SHOWN_BYTES = 16 << 10;

  /** Each has a watcher for a few client loops at most. */
  private final PartitionMap<Broker.Watcher[]> watched = new PartitionMap<>();

  private Runnable urgentListener = () -> {};

  void setUrgentListener(Runnable listener) {
    urgentListener = listener;
  }

  void onUrgentChange() {
    urgentListener.run();
  }

  Broker.Watch watch(PartitionId partition, Broker.Watcher watcher) {
    replace(partition, others -> Stream.concat(others, Stream.of(watcher)));
    return () -> replace(partition, all -> all.filter(other -> !other.equals(watcher)));
  }

  /** Shows the batches that a partition's replica stores to its watchers. */
  BatchSink.Appender tap(PartitionId partition, BatchSink.Appender store) {
    BatchSink show =
        (_, batch) -> {
          for (Broker.Watcher watcher : requireNonNull(watched.get(partition))) {
            watcher.onBatch(batch);
          }
        };
    BatchSink.Appender watchers = show.appender(partition);
    return (offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length) -> {
      store.add(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
      if (length <= MAX_SHOWN_BYTES && watched.containsKey(partition)) {
        watchers.add(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
      }
    };
  }

  void onAdvanced(Replica replica) {
    if (watched.get(replica.id()) instanceof Broker.Watcher[] watchers) {
      DataContent data = replica.state().data();
      for (Broker.Watcher watcher : watchers) {
        watcher.onBounds(data.startOffset(), data.endOffset());
      }
    }
  }

  void onDropped(PartitionId partition) {
    if (watched.get(partition) instanceof Broker.Watcher[] watchers) {
      for (Broker.Watcher watcher : watchers) {
        watcher.onBounds(-1, -1);
      }
    }
  }

  private void replace(PartitionId partition, UnaryOperator<Stream<Broker.Watcher>> change) {
    Stream<Broker.Watcher> before = Stream.ofNullable(watched.get(partition)).flatMap(Stream::of);
    Broker.Watcher[] after = change.apply(before).toArray(Broker.Watcher[]::new);
    if (after.length == 0) {
      watched.remove(partition);
    } else {
      watched.put(partition, after);
    }
  }
}
