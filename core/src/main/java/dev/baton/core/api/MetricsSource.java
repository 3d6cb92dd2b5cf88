package dev.baton.core.api;

import dev.baton.core.proto.NodeStats;
import java.util.List;
import java.util.function.Consumer;

/** What monitoring can ask of any node. Each answer takes many short turns of the loop. */
public interface MetricsSource {
  /** This node's present view of every partition. It asks nobody. */
  void partitions(Consumer<PartitionSummary> done);

  void usage(Consumer<Usage> done);

  void ownStats(Consumer<NodeStats> done);

  /** Asks every node that is up, and leaves out those that take over a second. */
  void allStats(Consumer<List<NodeStats>> done);
}
