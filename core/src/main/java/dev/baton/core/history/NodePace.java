package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Room;
import dev.baton.core.peer.Shortage;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Queues;
import java.util.function.ToIntFunction;

/** Tells a node's {@link BackgroundPacer} of the queues at its loop, its disk and its link. */
public final class NodePace {
  /** A queue has to stand for a while before it counts. */
  private static final long FEEDBACK_MS = 300;

  /** A full loop that keeps up has single waits of a few hundred milliseconds. */
  private static final long LONG_WAIT_MS = 500;

  private final Host host;
  private final BackgroundPacer pacer;
  private final BackgroundPacer.Flow tidying;
  private long journalPosition;

  public NodePace(Host host, BackgroundPacer pacer) {
    this.host = host;
    this.pacer = pacer;
    tidying = pacer.flow(BackgroundPacer.Work.TIDYING, () -> {});
    journalPosition = host.journal().position();
  }

  /** To be called once in each of the pacer's intervals, when the node's queues are measured. */
  public void onInterval() {
    paceTidying();
    long liveBytes = host.journal().position() - journalPosition;
    journalPosition += liveBytes;
    Queues own = host.directory().nodeState().getQueues();
    int disk =
        own.getIdle()
            ? worstOnHost(it -> it.getQueues().getDiskPercent())
            : Math.max(own.getDiskPercent(), worstOnHost(NodePace::diskOfNeighbour));
    int loop =
        own.getIdle() ? worstOnHost(it -> it.getQueues().getLoopPercent()) : own.getLoopPercent();
    int queue = Math.max(Math.max(disk, own.getLinkPercent()), worstOnHost(NodePace::waitForCores));
    pacer.onInterval(queue, FEEDBACK_MS, liveBytes);
    pacer.onLoopInterval(loop, FEEDBACK_MS);
    NodeState state = host.directory().nodeState();
    if (state.getBackgroundYields() != pacer.hasYieldedLately()) {
      host.directory()
          .setNodeState(state.toBuilder().setBackgroundYields(pacer.hasYieldedLately()));
    }
  }

  /** The store's threads keep to a rate by themselves, and the flow hears of it afterwards. */
  private void paceTidying() {
    long allowedBytes = (long) tidying.bytesIn(1_000);
    long bytes = host.store().paceTidying(allowedBytes * host.scheduler().scale().traffic());
    if (bytes > 0) {
      tidying.allows();
      // What goes far beyond the rate could not wait, and is no background work.
      tidying.spend(Math.min(bytes, allowedBytes));
    }
  }

  /**
   * A shared disk gives each writer as much, so the node with the most live writes falls behind
   * while the others see room. Its disk may be its own, so it counts only once it is behind.
   */
  private static int diskOfNeighbour(NodeState neighbour) {
    return neighbour.getBacklogPercent() > 0 ? neighbour.getQueues().getDiskPercent() : 0;
  }

  /**
   * Stores get a core last, so they fall behind while cores are short, and then need the whole disk
   * to catch up. Writes that wait show that seconds before any disk does.
   */
  private static int waitForCores(NodeState node) {
    return Shortage.of(node, Room.Resource.LOOP)
        ? (int) (100L * node.getWriteWaitMs() / LONG_WAIT_MS)
        : 0;
  }

  /** Of the nodes with live writes that may share this one's cores and disk. */
  private int worstOnHost(ToIntFunction<NodeState> percent) {
    NodeInfo self = host.directory().selfInfo();
    int most = 0;
    for (NodeInfo node : host.directory().nodes()) {
      NodeState state = host.directory().nodeState(node.getId());
      if (state != null && isBeside(node, self) && !state.getQueues().getIdle()) {
        most = Math.max(most, percent.applyAsInt(state));
      }
    }
    return most;
  }

  /** The nodes of {@code baton local} name hosts of their own, but have one address. */
  static boolean isBeside(NodeInfo one, NodeInfo other) {
    int colon = one.getPeerAddress().lastIndexOf(':');
    return one.getHost().equals(other.getHost())
        || (colon > 0
            && one.getPeerAddress().regionMatches(0, other.getPeerAddress(), 0, colon + 1));
  }
}
