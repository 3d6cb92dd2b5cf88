package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
import dev.baton.core.proto.NodeState;
import dev.baton.core.service.StateSizes.Size;
import java.util.function.LongSupplier;

/**
 * Bounds all kinds of a node's state together, as their own limits add up to more than its heap.
 * While they fill the {@linkplain MemoryPlan#stateBytes plan's part}, each kind is held to a part
 * of its limit, and so are the realm's partitions. So the kinds that have filled the node stop
 * growing, and shut no other out. Nothing that is stored is dropped for this.
 */
final class StateRoom {
  private final Host host;
  private final StateSizes sizes;
  private LongSupplier coordinatorBytes = () -> 0;

  /** To be made before the budgets, so that they find it up to date after a recount. */
  StateRoom(Host host, StateSizes sizes) {
    this.host = host;
    this.sizes = sizes;
    sizes.onRecount(this::onRecount);
  }

  /** Coordinators are in no replica's state. */
  void countCoordinators(LongSupplier bytes) {
    coordinatorBytes = bytes;
  }

  /** What now applies of one kind's limit on this node. */
  long allowed(long limit) {
    return host.directory().nodeState().getStateIsFull()
        ? MemoryPlan.whileStateIsFull(limit)
        : limit;
  }

  private long usedBytes() {
    long replicas = sizes.total(Size.DATA_PARTITIONS) + sizes.total(Size.SHARDS);
    return (long) host.routes().all().size() * HeapShare.Bytes.ROUTE
        + replicas * HeapShare.Bytes.REPLICA
        + sizes.total(Size.PRODUCERS) * HeapShare.PRODUCERS.unitBytes()
        + sizes.total(Size.SCHEDULE_BYTES)
        + sizes.total(Size.COMMIT_BYTES)
        + sizes.total(Size.TRANSACTION_BYTES)
        + sizes.total(Size.GROUP_BYTES)
        + sizes.total(Size.TRANSACTIONAL_ID_BYTES)
        + coordinatorBytes.getAsLong();
  }

  private void onRecount() {
    long roomBytes = host.memory().stateBytes();
    boolean isFull = usedBytes() >= roomBytes;
    NodeState own = host.directory().nodeState();
    if (isFull == own.getStateIsFull()) {
      return;
    }
    host.directory().setNodeState(own.toBuilder().setStateIsFull(isFull));
    if (isFull) {
      host.observer()
          .warn(
              "partitions, producers, offsets, groups, transactions and scheduled messages together fill their %d MiB of this node's heap, so the limit on each is lowered: delete unused topics and groups, add nodes, or give the node a larger heap"
                  .formatted(roomBytes >> 20));
    }
  }
}
