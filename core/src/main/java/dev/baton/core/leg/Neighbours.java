package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** Has this node watch the peers whose silence it would have to act on. */
final class Neighbours {
  /** A link that is in use is watched anyway, so there is no hurry. */
  private static final long DELAY_MS = 500;

  private final Host host;
  private final Replicas replicas;

  // How often the replicas' routes name each node, beside this one and as a leader.
  private final Int2IntCounterMap fellows = new Int2IntCounterMap(0);
  private final Int2IntCounterMap leaders = new Int2IntCounterMap(0);

  private boolean due;

  Neighbours(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** Call this when a replica has come or gone, or its route or role has changed. */
  @SuppressWarnings("ReferenceEquality") // Comparing their fields would cost more than counting.
  void reconsider(Replica replica) {
    Route route = replica.isDropped() ? null : replica.route();
    if (route != replica.countedRoute) {
      count(replica.countedRoute, -1);
      count(route, 1);
      replica.countedRoute = route;
    }
    if (!due) {
      due = true;
      host.scheduler().after(DELAY_MS, this::update);
    }
  }

  private void count(@Nullable Route route, int change) {
    if (route == null) {
      return;
    }
    leaders.addAndGet(route.getLeader(), change);
    if (route.getLeg().getMembersCount() == 1) {
      // It has no fellow member to say that it runs.
      fellows.addAndGet(route.getLeader(), change);
    }
    if (Routes.names(route, host.node())) {
      route.getLeg().getMembersList().forEach(it -> fellows.addAndGet(it.getNode(), change));
      route.getPlanned().getNodesList().forEach(node -> fellows.addAndGet(node, change));
      for (Seats former : route.getFormerList()) {
        former.getNodesList().forEach(node -> fellows.addAndGet(node, change));
      }
    }
  }

  private void update() {
    due = false;
    IntHashSet neighbours = nodesOf(fellows);
    IntHashSet leading = nodesOf(leaders);
    // A controller repairs its own cluster, and moves partitions from any other.
    Replica control = replicas.get(PartitionId.control(host.cluster()));
    boolean all = control != null && control.leadership() != null;
    host.peers().watch(node -> all || neighbours.contains(node) || leading.contains(node));
    host.directory().setNeighbours(neighbours);
  }

  /** A count that falls to zero leaves its map. */
  private static IntHashSet nodesOf(Int2IntCounterMap counts) {
    var nodes = new IntHashSet();
    counts.forEach((node, _) -> nodes.add(node));
    return nodes;
  }
}
