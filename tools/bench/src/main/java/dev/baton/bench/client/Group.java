package dev.baton.bench.client;

import dev.baton.bench.check.PartitionLedger;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.GroupProtocol;

/**
 * A consumer group, and how its members behave.
 *
 * @param lagging it is behind by the bench's own doing, so its deliveries are not timed
 */
public record Group(
    String name,
    List<Topic> topics,
    int members,
    GroupProtocol protocol,
    boolean commitsAsync,
    long commitIntervalNanos,
    boolean lagging) {

  public List<PartitionLedger> partitions() {
    return Topic.partitionsOf(topics);
  }

  /** Whether members that own so many partitions each have no further rebalance to come. */
  public boolean isBalanced(IntStream ownedByMember) {
    IntSummaryStatistics owned = ownedByMember.summaryStatistics();
    // The classic default assignor balances each topic apart, the newer one all of them together.
    int allowedSpread = protocol == GroupProtocol.CLASSIC ? topics.size() : 1;
    return owned.getSum() == partitions().size()
        && owned.getMax() - owned.getMin() <= allowedSpread;
  }

  public long lag() {
    return partitions().stream().mapToLong(partition -> partition.lag(name)).sum();
  }
}
