package dev.baton.core.call;

import dev.baton.core.leg.Host;
import dev.baton.core.model.BarrierRequest.AwaitLastWrites;
import dev.baton.core.model.Gather;
import dev.baton.core.proto.Route;
import java.util.Collection;
import java.util.TreeMap;

/**
 * The last step of a node that stops. A batch that its leader has appended, and can then not
 * commit, is stored after the restart, and a producer without idempotence sends it again too. So
 * the node says that it is leaving, upon which leaders that need it append no more such batches. It
 * stays until they have answered those that they had taken.
 */
public final class LastWrites {
  /** With the drain and the node's own answers, this fits into a supervisor's 40 s. */
  public static final long LONGEST_WAIT_MS = 3_000;

  private LastWrites() {}

  /** {@code routes} are those of the node's data replicas. */
  public static void await(Host host, Calls calls, Collection<Route> routes, Runnable done) {
    host.directory().setNodeState(host.directory().nodeState().toBuilder().setLeaving(true));
    host.peers().announceNodeState();
    var byLeader = new TreeMap<Integer, Route>();
    routes.forEach(route -> byLeader.put(route.getLeader(), route));
    var gather = new Gather();
    byLeader.forEach(
        (leader, route) -> {
          if (leader == host.node()) {
            gather.partStarted();
            calls.afterBatchesThatNeed(leader, gather::partDone);
          } else if (host.directory().isUp(leader)) {
            calls.callThrough(
                leader, route, new AwaitLastWrites(leader).toRequest(), gather.part(_ -> {}));
          }
        });
    gather.then(done);
  }
}
