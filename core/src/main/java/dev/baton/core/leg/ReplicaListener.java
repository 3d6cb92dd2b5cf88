package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;

/** Hears how a node's replicas change. */
public interface ReplicaListener {

  /** Entries or a snapshot have been folded into the state. */
  default void onAdvanced(Replica replica) {}

  /** The route, the leader, a link to a member, or what is known of the history has changed. */
  default void onChanged(Replica replica) {}

  default void onLeading(Replica replica, Leadership leadership) {}

  /** See {@link Replica#hasCaughtUp}. */
  default void onCaughtUpChanged(Replica replica) {}

  default void onDropped(PartitionId partition) {}
}
