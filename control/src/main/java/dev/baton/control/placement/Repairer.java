package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Unplaced;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Keeps this cluster's partitions at full strength. A new leg needs only the state and the tail, so
 * a dead member is replaced within seconds, and the history follows. If no node has room for that
 * history, the partition stays degraded: a full disk would stop the others too.
 */
public final class Repairer {
  /** A plan that needs a node that has been down so long is made anew. */
  private static final long DEAD_AFTER_MS = 3_000;

  /**
   * About what it takes to give a seat to another node and back. A dead node is waited for as long
   * as that would take for all its seats, which spares a restart those handoffs. Until then one
   * more fault stops the partition. See journal/waiting-for-a-restart.md.
   */
  private static final long SEAT_ROUND_TRIP_MS = 8;

  private static final long LONGEST_RESTART_MS = 30_000;

  /** A node that was drained first is expected back, so its partitions are not copied so soon. */
  private static final long DRAINED_GRACE_MS = 300_000;

  private final Host host;
  private final HandoffQueue queue;

  public Repairer(Host host, HandoffQueue queue) {
    this.host = host;
    this.queue = queue;
  }

  public static boolean isDead(Host host, int node) {
    return host.directory().downForMs(node) >= DEAD_AFTER_MS;
  }

  /** Whether a plan that would give the node a seat must be made anew. */
  public static boolean isLostToPlans(Host host, int node) {
    return isDead(host, node)
        || host.directory().isStopping(node)
        || host.directory().duties().of(node) != Duty.IN_SERVICE;
  }

  /** Whether all the node's seats should go to others. */
  public static boolean isGivenUp(Host host, int node) {
    return isLost(host, node)
        && (host.directory().duties().isLeaving(node)
            || host.directory().outageMs(node) >= restartMs(host));
  }

  /** Whether those should that cannot wait for a restart. */
  private static boolean isLost(Host host, int node) {
    boolean expected =
        host.directory().isDraining(node) && !host.directory().duties().isLeaving(node);
    return host.directory().downForMs(node) >= (expected ? DRAINED_GRACE_MS : DEAD_AFTER_MS);
  }

  private static long restartMs(Host host) {
    long partitions = (long) host.routes().all().size() * host.scheduler().scale().partitions();
    int nodes = Math.max(1, host.directory().nodesOf(host.cluster()).size());
    long seats = partitions * Placer.DEFAULT_REPLICAS / nodes;
    return Math.min(seats * SEAT_ROUND_TRIP_MS, LONGEST_RESTART_MS);
  }

  /** Whether the members that are left take its writes at full speed. All depends on the others. */
  private boolean canWait(Survey.Item item, List<Integer> members) {
    NodeDirectory directory = host.directory();
    return item.id().isData()
        && members.stream()
                .filter(node -> Placer.takesSeats(directory, node, item.id()))
                .filter(node -> !directory.isSlow(node) && !HealthGate.isDiskLow(directory, node))
                .count()
            >= TemporaryMembers.needed(item.route(), item.topic());
  }

  public void repair(Survey.Item item, Placer placer) {
    Route route = item.route();
    if (route.hasPlanned() && isViable(route)) {
      return;
    }
    List<Integer> members = Routes.nodes(route.getLeg());
    int count = Math.max(placer.replicas(item.id(), item.topic().getReplicas()), members.size());
    List<Integer> kept =
        members.stream()
            .filter(
                node -> !isLost(host, node) || (!isGivenUp(host, node) && canWait(item, members)))
            .toList();
    if ((kept.size() == count && !route.hasPlanned()) || !queue.takes(Priority.REPAIR, item)) {
      return;
    }
    List<Integer> chosen =
        placer.chooseWithRoom(
            item,
            Unplaced.Purpose.REPAIR,
            count,
            kept,
            Routes.formerNodes(route),
            node -> Placer.takesSeats(host.directory(), node, item.id()));
    if (!members.containsAll(chosen)) {
      // Dead members that nobody can replace keep their seats, for they may come back.
      var nodes = new LinkedHashSet<>(chosen);
      members.stream().takeWhile(_ -> nodes.size() < count).forEach(nodes::add);
      int leader = nodes.contains(route.getLeader()) ? route.getLeader() : nodes.getFirst();
      queue.propose(Priority.REPAIR, item, placer.reassign(route, List.copyOf(nodes), leader));
    } else if (Routes.isPlannedOn(route, host.cluster())) {
      queue.note(item, Plan.newBuilder().setMoveId(route.getMoveId()));
    }
  }

  /**
   * Whether the plan can still be sealed. A dead or drained node may stay a member, but not become
   * one.
   */
  private boolean isViable(Route route) {
    // A plan that copies first may last for hours, so it yields to a repair.
    if (route.getCopyFirst()
        && Routes.nodes(route.getLeg()).stream().anyMatch(node -> isDead(host, node))) {
      return false;
    }
    return !isDead(host, route.getPlanned().getNodes(0))
        && !Routes.wouldSeat(route, node -> isLostToPlans(host, node));
  }
}
