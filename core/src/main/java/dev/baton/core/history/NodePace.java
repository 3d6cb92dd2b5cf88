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
    int disk = own.getIdle() ? worstOnHost(Queues::getDiskPercent) : own.getDiskPercent();
    int loop = own.getIdle() ? worstOnHost(Queues::getLoopPercent) : own.getLoopPercent();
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

  /** A node with no writes of its own makes way for those that may share its cores and its disk. */
  private int worstOnHost(ToIntFunction<Queues> percent) {
    String ownHost = host.directory().selfInfo().getHost();
    int most = 0;
    for (NodeInfo node : host.directory().nodes()) {
      NodeState state = host.directory().nodeState(node.getId());
      if (state != null && node.getHost().equals(ownHost) && !state.getQueues().getIdle()) {
        most = Math.max(most, percent.applyAsInt(state.getQueues()));
      }
    }
    return most;
  }
}
