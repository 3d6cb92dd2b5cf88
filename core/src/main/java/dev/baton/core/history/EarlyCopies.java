package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.HistoryCopied;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Ends the wait of a plan that copies history first. Once every planned node has reported, the
 * leader repeats the plan without the wait, and the handoff goes on as any other. No promise rests
 * on these reports: the release still needs its own.
 */
public final class EarlyCopies {
  /** For each node, the placement version for which it has reported. */
  private record Reports(Replica replica, Leadership term, Map<Integer, Long> versions) {}

  private final Map<PartitionId, Reports> reports = new HashMap<>();

  /** Whether this node is to copy the partition's history although it is not yet a member. */
  public static boolean isDue(Host host, Replica replica) {
    Route route = replica.route();
    return route.getCopyFirst()
        && !replica.isDropped()
        && route.getPlanned().getNodesList().contains(host.node());
  }

  /**
   * Returns false if the leader is out of reach. The other planned nodes are then asked to pass the
   * report on, and nothing tells this one whether they could.
   */
  static boolean report(Host host, Replica replica) {
    Route route = replica.route();
    boolean direct = host.directory().isUp(route.getLeader());
    var copied = HistoryCopied.newBuilder().setPlacementVersion(route.getPlacementVersion());
    for (int node : direct ? List.of(route.getLeader()) : route.getPlanned().getNodesList()) {
      Member receiver = host.directory().incarnation(node);
      if (receiver != null && node != host.node()) {
        replica.send(receiver, PeerMessage.newBuilder().setHistoryCopied(copied));
      }
    }
    return direct;
  }

  public void onLeading(Replica replica, Leadership term) {
    reports.put(replica.id(), new Reports(replica, term, new HashMap<>(0)));
    term.whenEnded(() -> reports.remove(replica.id()));
  }

  public void onCopied(Host host, Member from, PartitionId partition, HistoryCopied copied) {
    Reports tally = reports.get(partition);
    if (tally == null) {
      if (copied.getForNode() == 0) {
        passOn(host, partition, copied.toBuilder().setForNode(from.getNode()));
      }
      return;
    }
    Route route = tally.replica().route();
    int reporter = copied.getForNode() == 0 ? from.getNode() : copied.getForNode();
    tally.versions().put(reporter, copied.getPlacementVersion());
    if (route.getCopyFirst()
        && !route.getCopyPaused()
        && route.getPlanned().getNodesList().stream()
            .allMatch(
                node -> tally.versions().getOrDefault(node, -1L) == route.getPlacementVersion())) {
      tally.versions().clear();
      Plan.Builder plan =
          Plan.newBuilder()
              .setMoveId(route.getMoveId())
              .setPlacementVersion(route.getPlacementVersion())
              .setTarget(route.getPlanned());
      tally.term().propose(Requests.plan(plan.setHold(route.getHold())), _ -> {});
    }
  }

  private static void passOn(Host host, PartitionId partition, HistoryCopied.Builder copied) {
    Route route = host.routes().get(partition);
    NodeInfo leader = route == null ? null : host.directory().info(route.getLeader());
    if (leader != null && leader.getId() != host.node()) {
      var message = PeerMessage.newBuilder().setPartition(partition.packed());
      host.peers().send(leader.getId(), message.setHistoryCopied(copied).build());
    }
  }
}
