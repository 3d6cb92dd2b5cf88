package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.service.StateSizes.Size;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the producers of all of a node's replicas together.
 *
 * <p>A follower must fold whatever its leaders append. So a node that is over its limit tells all
 * others each replica's share, and leaders hold their partitions to the least share of any member.
 * One crowded topic then shuts no other out, and a node stays within about twice its limit.
 */
final class ProducerBudget {
  private final Host host;
  private final StateSizes sizes;
  private final StateRoom room;
  private final ProducerLimits limits;
  private final OutOfOrderBatches.Room gaps;
  private final TransactionBudget transactions;
  private final Set<ProducerAdmission> led = new LinkedHashSet<>();

  /** Whether any leader here may have been given a share. Until then none needs a review. */
  private boolean isAnyNodeShort;

  ProducerBudget(Host host, StateSizes sizes, StateRoom room, ProducerLimits limits) {
    this.host = host;
    this.sizes = sizes;
    this.room = room;
    this.limits = limits;
    gaps = new OutOfOrderBatches.Room(host.stripes(), host.memory());
    transactions = new TransactionBudget(host, sizes, room);
    sizes.onRecount(this::onRecount);
  }

  ProducerLimits limits() {
    return limits;
  }

  OutOfOrderBatches.Room gaps() {
    return gaps;
  }

  TransactionBudget transactions() {
    return transactions;
  }

  void add(ProducerAdmission partition) {
    led.add(partition);
  }

  void remove(ProducerAdmission partition) {
    led.remove(partition);
  }

  /** The most producers that the nodes which keep a partition, or soon will, have room for. */
  int shareOf(Route route) {
    long share = Shares.least(host, route, NodeState::getProducerShare);
    isAnyNodeShort |= share != Long.MAX_VALUE;
    return (int) Math.min(Integer.MAX_VALUE, share);
  }

  private void onRecount() {
    long producers = sizes.total(Size.PRODUCERS);
    long tables = sizes.total(Size.DATA_PARTITIONS);
    long allowed = room.allowed(limits.perNode());
    int share = producers < allowed ? 0 : Math.clamp(allowed / tables, 1, limits.perPartition());
    NodeState nodeState = host.directory().nodeState();
    if (share != nodeState.getProducerShare()) {
      host.directory().setNodeState(nodeState.toBuilder().setProducerShare(share));
      if (nodeState.getProducerShare() == 0) {
        host.observer()
            .warn(
                "this node's heap has room for %d idempotent producers, so a partition with %d takes no new ones until others have been idle for an hour"
                    .formatted(allowed, share));
      }
    }
    boolean wasAnyNodeShort = isAnyNodeShort;
    isAnyNodeShort = Shares.isAnyNodeShort(host, NodeState::getProducerShare);
    if (wasAnyNodeShort || isAnyNodeShort) {
      List.copyOf(led).forEach(ProducerAdmission::review);
    }
  }
}
