package dev.baton.core.route;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Observer.Timing;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;

/** Times each leg from the seal that names it until this node knows that it is open. */
public record HandoffTimes(NodeDirectory directory, Scheduler scheduler, Observer observer) {
  /** A node that is starting meets old routes, whose age says nothing of a handoff. */
  public void onReplaced(Route before, Route after) {
    boolean opened =
        after.getOpen()
            && (!before.getOpen() || before.getLeg().getNumber() != after.getLeg().getNumber());
    long sealedAtMs = after.getLeg().getSealedAtMs();
    if (opened && sealedAtMs != 0 && directory.nodeState().getStage() == NodeState.Stage.SERVING) {
      boolean here = after.getLeader() == directory.self().getNode();
      long ms = scheduler.wallClockMs() - sealedAtMs;
      observer.timed(here ? Timing.SEAL_TO_OPEN : Timing.SEAL_TO_ROUTE, ms);
    }
  }
}
