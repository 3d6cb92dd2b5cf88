package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Queues;
import java.util.function.ToIntFunction;

/** Tells a node's {@link BackgroundPacer} of the queues at its loop, its disk and its link. */
public final class NodePace {
  /** A queue has to stand for a while before it counts. */
  private static final long FEEDBACK_MS = 300;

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
    pacer.onInterval(Math.max(disk, own.getLinkPercent()), FEEDBACK_MS, liveBytes);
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

  /** Of the nodes with live writes that may share this one's cores and disk. */
  private int worstOnHost(ToIntFunction<NodeState> percent) {
    String ownHost = host.directory().selfInfo().getHost();
    int most = 0;
    for (NodeInfo node : host.directory().nodes()) {
      NodeState state = host.directory().nodeState(node.getId());
      if (state != null && node.getHost().equals(ownHost) && !state.getQueues().getIdle()) {
        most = Math.max(most, percent.applyAsInt(state));
      }
    }
    return most;
  }
}
