package dev.baton.core.stripe;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Batch;
import java.util.ArrayList;
import java.util.List;

/** The store, for a fold that may be forked. What it cannot take then, it gets at the join. */
public final class StripedSink implements BatchSink {
  private record Late(PartitionId partition, Batch batch) {}

  private final Stripes stripes;
  private final BatchSink store;
  private final PerStripe<List<Late>> late;

  private StripedSink(Stripes stripes, BatchSink store) {
    this.stripes = stripes;
    this.store = store;
    stripes.afterEachJoin(store::endConcurrentAdds);
    late = new PerStripe<>(stripes, ArrayList::new, this::addLate);
  }

  public static BatchSink wrap(Stripes stripes, BatchSink store) {
    return stripes.count() == 0 ? store : new StripedSink(stripes, store);
  }

  @Override
  public void add(PartitionId partition, Batch batch) {
    if (stripes.isForked()) {
      late.get().add(new Late(partition, batch));
    } else {
      store.add(partition, batch);
    }
  }

  @Override
  public Appender appender(PartitionId partition) {
    Appender alone = store.appender(partition);
    Appender forked = store.concurrentAppender(partition, BatchSink.super.appender(partition));
    return (offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length) ->
        (stripes.isForked() ? forked : alone)
            .add(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length);
  }

  private void addLate(List<Late> batches) {
    if (!batches.isEmpty()) {
      batches.forEach(it -> store.add(it.partition(), it.batch()));
      batches.clear();
    }
  }
}
