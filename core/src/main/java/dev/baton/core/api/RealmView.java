package dev.baton.core.api;

import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a node knows of the realm without asking anyone. It may lag. */
public interface RealmView {
  NodeInfo self();

  /** The id of this run of the node. */
  default long incarnation() {
    return 0;
  }

  Scheduler scheduler();

  Catalog catalog();

  /**
   * The nodes of all clusters that now serve clients and are not drained, as far as this node can
   * tell.
   */
  List<NodeInfo> brokers();

  /** That one of the {@link #brokers}, if it is one, at a cost that does not grow with them. */
  @Nullable NodeInfo broker(int id);

  /**
   * Drained nodes that lead nothing any more, but still serve the clients that have yet to leave.
   */
  List<NodeInfo> sheddingBrokers();

  /** Nodes that went down while they served, so lately that they may yet store what they hold. */
  default List<NodeInfo> stalledBrokers() {
    return List.of();
  }

  /** Any known node of a cluster that is not retired, alive or not. */
  @Nullable NodeInfo node(int id);

  /** Never null for a partition that the catalog shows. */
  @Nullable Route route(PartitionId partition);

  HistoryHolders holders();

  /**
   * Partitions whose routes name this node, though it has ceased to lead them and has not heard who
   * does. The set never changes: another takes its place.
   */
  default Set<PartitionId> lostLeads() {
    return Set.of();
  }

  /** Whether a move is taking everything away from this node's cluster, or has done so. */
  boolean isVacating();

  /** Whether this node alone is to lose its clients, so that it can stop. */
  boolean isDraining();

  /** Whether a drain or {@code retire} waits to end this node's connections. */
  default boolean isAboutToStop() {
    return isDraining() && !isSlow();
  }

  /** Whether it drains because its peers find it slow, so that every request here waits. */
  boolean isSlow();

  /** Whether this node's clients must leave it, and may stay with that one. */
  default boolean isSuccessor(int id) {
    if (!isVacating()) {
      return isDraining() && id != self().getId();
    }
    NodeInfo other = node(id);
    return other != null && !other.getCluster().equals(self().getCluster());
  }

  /** Whether this node reaches too few of its cluster's nodes, or too slowly, to know anything. */
  boolean isCutOff();

  /** Whether it is cut off by its links, and not only by a want of CPU. */
  default boolean isIsolated() {
    return isCutOff();
  }

  /**
   * Whether the node's heartbeats have stopped with its connection still open, or it is too starved
   * of CPU to answer. Asking makes this node watch it for a while, so that a resting link gives the
   * answer within 0.7 s too.
   */
  boolean isSilent(int node);

  /** Tells of every partition's changes of route. The listener may only read from the broker. */
  Broker.Watch watchRoutes(Consumer<PartitionId> listener);
}
