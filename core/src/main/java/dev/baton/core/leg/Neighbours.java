package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Route;
import org.agrona.collections.IntHashSet;

/** Has this node watch the peers whose silence it would have to act on. */
final class Neighbours {
  /** A link that is in use is watched anyway, so there is no hurry. */
  private static final long DELAY_MS = 500;

  private final Host host;
  private final Replicas replicas;
  private boolean due;

  Neighbours(Host host, Replicas replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  /** Call this when a replica has come or gone, or its route or role has changed. */
  void reconsider() {
    if (!due) {
      due = true;
      host.scheduler().after(DELAY_MS, this::update);
    }
  }

  private void update() {
    due = false;
    var neighbours = new IntHashSet();
    var leaders = new IntHashSet();
    Slices.run(
        host.scheduler(),
        replicas.all().iterator(),
        replica -> {
          Route route = replica.route();
          leaders.add(route.getLeader());
          if (route.getLeg().getMembersCount() == 1) {
            // It has no fellow member to say that it runs.
            neighbours.add(route.getLeader());
          }
          if (Routes.names(route, host.node())) {
            route.getLeg().getMembersList().forEach(member -> neighbours.add(member.getNode()));
            neighbours.addAll(route.getPlanned().getNodesList());
            route.getFormerList().forEach(seats -> neighbours.addAll(seats.getNodesList()));
          }
        },
        () -> {
          // A controller repairs its own cluster, and moves partitions from any other.
          Replica control = replicas.get(PartitionId.control(host.cluster()));
          boolean all = control != null && control.leadership() != null;
          host.peers().watch(node -> all || neighbours.contains(node) || leaders.contains(node));
          host.directory().setNeighbours(neighbours);
        });
  }
}
