package dev.baton.sim.client;

import dev.baton.core.model.PartitionId;

/** Names a request to a partition, for the trace. */
public record About(PartitionId partition, String verb, Object subject) {
  @Override
  public String toString() {
    return verb + " " + subject + " on " + partition;
  }
}
