package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;

/** Hears how a node's replicas change. */
public interface ReplicaListener {
  /** Gives what a replica's fold adds its batches to, which must pass them on to the store. */
  default BatchSink.Appender tap(PartitionId partition, BatchSink.Appender store) {
    return store;
  }

  /** Entries or a snapshot have been folded into the state. */
  default void onAdvanced(Replica replica) {}

  /** The route, the leader, a link to a member, or what is known of the history has changed. */
  default void onChanged(Replica replica) {}

  default void onLeading(Replica replica, Leadership leadership) {}

  default void onDropped(PartitionId partition) {}
}
