package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.state.DataContent;

/** Counts a node's scheduled messages, for its status and to bound the memory of their index. */
final class ScheduleBudget {
  /** A partition's index travels in one snapshot, which must fit a journal record. */
  private static final long MAX_PARTITION_BYTES = 96_000_000;

  private static final long MAX_NODE_BYTES = 192_000_000;
  private static final long RECOUNT_MS = 1_000;

  private final Host host;
  private final Replicas replicas;
  private long nodeBytes;
  private boolean recountDue;

  ScheduleBudget(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  boolean hasRoom(Replica replica) {
    return nodeBytes < MAX_NODE_BYTES
        && replica.state().data().schedule().indexBytes() < MAX_PARTITION_BYTES;
  }

  /** Counting goes on for as long as the node has scheduled messages. */
  void recountSoon() {
    if (!recountDue) {
      recountDue = true;
      host.scheduler().after(RECOUNT_MS, this::recount);
    }
  }

  private void recount() {
    recountDue = false;
    nodeBytes = 0;
    long led = 0;
    for (Replica replica : replicas.all()) {
      if (replica.state().content() instanceof DataContent data) {
        nodeBytes += data.schedule().indexBytes();
        led += replica.leadership() == null ? 0 : data.schedule().pending();
      }
    }
    host.directory().setNodeState(host.directory().nodeState().toBuilder().setScheduled(led));
    if (nodeBytes > 0) {
      recountSoon();
    }
  }
}
