package dev.baton.kafka.wire;

import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The open transactions of the partition that a connection last described. An operator's abort
 * names only an epoch, which before KIP-890 the producer's next transaction has too.
 *
 * @param firstOffsets by producer id
 */
public record ShownTransactions(PartitionId partition, Map<Long, Long> firstOffsets) {
  /** Operators abort those that hold consumers up, so the oldest are kept. */
  private static final int MAX_KEPT = 16;

  public static ShownTransactions of(PartitionId partition, List<ProducerPosition> producers) {
    return new ShownTransactions(
        partition,
        producers.stream()
            .filter(it -> it.transaction() != null)
            .sorted(Comparator.comparingLong(ProducerPosition::openFrom))
            .limit(MAX_KEPT)
            .collect(toUnmodifiableMap(ProducerPosition::id, ProducerPosition::openFrom)));
  }

  public boolean showedAnother(PartitionId asked, ProducerPosition now) {
    return partition.equals(asked)
        && firstOffsets.getOrDefault(now.id(), now.openFrom()) != now.openFrom();
  }
}
