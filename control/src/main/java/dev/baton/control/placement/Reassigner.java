package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Unplaced;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Moves seats that are in the wrong place: those of a node that is being decommissioned, and those
 * that share a zone or a host needlessly, as after a repair, or once a zone has been added.
 */
public final class Reassigner {
  private final Host host;
  private final HandoffQueue queue;

  public Reassigner(Host host, HandoffQueue queue) {
    this.host = host;
    this.queue = queue;
  }

  /** Takes each of this cluster's partitions that may be steered now. */
  public void consider(Survey.Item item, Placer placer) {
    if ((!item.route().hasPlanned() || isHeldUpByAMove(item.route())) && !queue.awaits(item)) {
      reassign(item, placer);
    }
  }

  /** Such a plan stays until the other cluster has the nodes for a new one. */
  private boolean isBlockedMove(Route route) {
    return route.hasPlanned()
        && !Routes.isPlannedOn(route, host.cluster())
        && Routes.wouldSeat(route, node -> Repairer.isLostToPlans(host, node));
  }

  private boolean isHeldUpByAMove(Route route) {
    return isBlockedMove(route)
        && Routes.nodes(route.getLeg()).stream().anyMatch(host.directory().duties()::isLeaving);
  }

  private void reassign(Survey.Item item, Placer placer) {
    Route route = item.route();
    List<Integer> members = Routes.nodes(route.getLeg());
    List<Integer> staying =
        members.stream().filter(node -> !host.directory().duties().isLeaving(node)).toList();
    boolean leaving = staying.size() < members.size();
    boolean misplaced = leaving || (!route.getUnreleased() && placer.spread().isCrowded(members));
    if (!misplaced
        || !queue.takes(Priority.REASSIGNMENT, item)
        || !staying.stream().allMatch(node -> isUp(item, node))
        || members.stream().anyMatch(host.directory()::isStopping)) {
      return;
    }
    // A cluster that shrinks below five nodes keeps control on three: four would outlast no zone.
    int count = placer.replicas(item.id(), item.topic().getReplicas());
    List<Integer> undrained = undrained(staying);
    // Drained members are spared a copy only while they are a minority.
    boolean keepsDrained = !leaving || staying.size() - undrained.size() < count - count / 2;
    List<Integer> holders = keepsDrained ? staying : undrained;
    IntPredicate fit = node -> staying.contains(node) || mayTakeSeat(item, node, leaving);
    // A better spread that finds no room is nothing to tell an operator of.
    List<Integer> chosen =
        leaving
            ? placer.chooseWithRoom(
                item, Unplaced.Purpose.DECOMMISSION, count, List.of(), holders, fit)
            : placer.choose(count, List.of(), holders, fit.and(it -> placer.hasRoom(it, item)));
    if (chosen.size() < count
        || undrained(chosen).size() <= count / 2
        || !(leaving || placer.spread().isBetterSpread(chosen, members))) {
      return;
    }
    int leader = chosen.contains(route.getLeader()) ? route.getLeader() : chosen.getFirst();
    queue.propose(Priority.REASSIGNMENT, item, placer.reassign(route, chosen, leader));
  }

  private List<Integer> undrained(List<Integer> nodes) {
    return nodes.stream().filter(node -> !host.directory().isDraining(node)).toList();
  }

  /** A better spread is not worth a slow member, but a leaving node's seat must go somewhere. */
  private boolean mayTakeSeat(Survey.Item item, int node, boolean ofALeavingNode) {
    return Placer.takesSeats(host.directory(), node, item.id())
        && Balancer.isSettled(host, node)
        && (ofALeavingNode || !host.directory().isSlow(node));
  }

  private boolean isUp(Survey.Item item, int node) {
    return host.directory().participant(node, item.id()) != null;
  }
}
