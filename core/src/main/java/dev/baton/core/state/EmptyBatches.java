package dev.baton.core.state;

import dev.baton.core.proto.KafkaBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** See {@code Broker.emptyBatches}. */
public final class EmptyBatches {
  private EmptyBatches() {}

  public static List<KafkaBatch> of(DataContent data, long from, long to) {
    // Kafka refuses a batch that hides its part in a transaction, and a row does not show that.
    long plainFrom = Math.max(from, data.imports().getTransactionalTo());
    var batches = new ArrayList<>(data.producers().lastBatches(plainFrom, to));
    if (batches.stream().noneMatch(it -> it.getBaseOffset() + it.getCount() >= to)) {
      batches.add(KafkaBatch.newBuilder().setBaseOffset(to - 1).setCount(1));
    }
    return batches.stream()
        .map(it -> it.setLeaderEpoch(data.epochStarts().before(it.getBaseOffset() + 1)).build())
        .sorted(Comparator.comparingLong(KafkaBatch::getBaseOffset))
        .toList();
  }
}
