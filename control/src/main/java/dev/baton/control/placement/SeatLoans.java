package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Room;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upgrade;
import dev.baton.core.state.MaintenanceTable;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Lends the seats of an upgrade's wave to spare nodes, so that a partition outlives one more fault
 * while a member restarts. A stand-in takes only new entries, so no history is copied.
 *
 * <pre>
 * whole  --its member's wave drains-->       lent
 * lent   --the owners are back in service--> whole     once they have copied what they missed
 * lent   --an owner is given up-->           repaired  the stand-ins copy the history, and stay
 * </pre>
 */
public final class SeatLoans {
  private final Host host;
  private final HandoffQueue queue;
  private List<Integer> wave = List.of();

  public SeatLoans(Host host, HandoffQueue queue) {
    this.host = host;
    this.queue = queue;
  }

  /** The nodes whose seats are to be lent now. */
  public static List<Integer> waveOf(MaintenanceTable table) {
    Upgrade upgrade = table.upgrade();
    return upgrade.getState() == Upgrade.State.RUNNING && upgrade.getStep() == Upgrade.Step.DRAINING
        ? upgrade.getWaveList()
        : List.of();
  }

  /**
   * Whether a fault beside the wave would cost the partition its quorum, and a spare could help.
   */
  public static boolean isOwed(NodeDirectory directory, Route route, List<Integer> wave) {
    List<Integer> members = Routes.nodes(route.getLeg());
    return members.stream().anyMatch(wave::contains)
        && route.getFormerCount() == 0
        && (!route.hasPlanned() || Routes.isPlannedOn(route, route.getLeg().getCluster()))
        && staying(members, wave).size() < wanted(members)
        && directory.nodesOf(route.getLeg().getCluster()).stream()
            .map(NodeInfo::getId)
            .anyMatch(node -> !members.contains(node) && isSpare(directory, route, wave, node));
  }

  /** Begins a round. */
  public void begin(MaintenanceTable table) {
    wave = waveOf(table);
  }

  /** Returns whether the partition has been dealt with for this round. */
  public boolean consider(Survey.Item item, Placer placer) {
    Route route = item.route();
    if (route.hasPlanned() || (wave.isEmpty() && !route.hasLoan())) {
      return false;
    }
    if (Routes.isLent(route)) {
      return endLoan(item, placer);
    }
    if (!isOwed(host.directory(), route, wave)) {
      return false;
    }
    // Clients follow one change of leader, by the drain, and the loan makes no second.
    if (queue.takes(Priority.LOAN, item) && !wave.contains(route.getLeader())) {
      lend(item, placer);
    }
    return true;
  }

  private void lend(Survey.Item item, Placer placer) {
    Route route = item.route();
    List<Integer> members = Routes.nodes(route.getLeg());
    var nodes =
        new LinkedHashSet<>(
            placer.chooseAtAnyPrice(
                item,
                wanted(members),
                staying(members, wave),
                node -> isSpare(host.directory(), route, wave, node)));
    members.stream().takeWhile(_ -> nodes.size() < members.size()).forEach(nodes::add);
    plan(item, Plan.newBuilder().setLends(true), List.copyOf(nodes), placer);
  }

  private boolean endLoan(Survey.Item item, Placer placer) {
    NodeDirectory directory = host.directory();
    Route route = item.route();
    List<Integer> owners = route.getLoan().getOwnersList();
    List<Integer> members = Routes.nodes(route.getLeg());
    List<Integer> away = owners.stream().filter(node -> !members.contains(node)).toList();
    if (owners.stream()
        .anyMatch(node -> Repairer.isGivenUp(host, node) || directory.duties().isLeaving(node))) {
      queue.note(item, Plan.newBuilder().setMoveId(route.getMoveId()).setLends(false));
      return true;
    }
    if (away.isEmpty()
        || !away.stream().allMatch(node -> serves(directory, route, node))
        || !members.stream().allMatch(directory::isUp)) {
      return false;
    }
    if (queue.takes(Priority.LOAN, item)) {
      plan(item, Plan.newBuilder(), owners, placer);
    }
    return true;
  }

  private void plan(Survey.Item item, Plan.Builder plan, List<Integer> nodes, Placer placer) {
    Route route = item.route();
    int leader = nodes.contains(route.getLeader()) ? route.getLeader() : nodes.getFirst();
    queue.propose(
        Priority.LOAN,
        item,
        plan.setMoveId(route.getMoveId()),
        placer.reassign(route, nodes, leader));
  }

  /** A quorum, and one more. */
  private static int wanted(List<Integer> members) {
    return Math.min(members.size() / 2 + 2, members.size());
  }

  private static List<Integer> staying(List<Integer> members, List<Integer> wave) {
    return members.stream().filter(node -> !wave.contains(node)).toList();
  }

  private static boolean isSpare(
      NodeDirectory directory, Route route, List<Integer> wave, int node) {
    return serves(directory, route, node)
        && !directory.isSlow(node)
        && !HealthGate.isDiskLow(directory, node)
        && hasRoom(directory, route, wave, directory.usualRoom(node));
  }

  /**
   * A stand-in does a follower's work, which must not overload it. That shows in its room only
   * after seconds, when most seats have been lent, so it needs room for its part of the whole wave.
   * The last of its room is kept for partitions whose writes would wait for a weak member.
   */
  private static boolean hasRoom(
      NodeDirectory directory, Route route, List<Integer> wave, Room room) {
    List<Integer> staying = staying(Routes.nodes(route.getLeg()), wave);
    if (staying.stream().anyMatch(directory::isSlow)) {
      return true;
    }
    if (staying.stream().anyMatch(node -> Windows.needsRelief(directory, node))) {
      return !room.isFull();
    }
    int nodes = directory.nodesOf(route.getLeg().getCluster()).size();
    return (100 - room.least()) * nodes <= (100 - Room.RESERVE) * (nodes - wave.size());
  }

  private static boolean serves(NodeDirectory directory, Route route, int node) {
    return Placer.takesSeats(directory, node, Routes.partition(route))
        && !Placer.isJoining(directory, node);
  }
}
