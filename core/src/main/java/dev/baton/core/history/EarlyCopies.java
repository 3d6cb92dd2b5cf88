package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.HistoryCopied;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import java.util.HashMap;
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

  static void report(Host host, Replica replica) {
    Route route = replica.route();
    Member leader = host.directory().incarnation(route.getLeader());
    if (leader != null) {
      var copied = HistoryCopied.newBuilder().setPlacementVersion(route.getPlacementVersion());
      replica.send(leader, PeerMessage.newBuilder().setHistoryCopied(copied));
    }
  }

  public void onLeading(Replica replica, Leadership term) {
    reports.put(replica.id(), new Reports(replica, term, new HashMap<>(0)));
    term.whenEnded(() -> reports.remove(replica.id()));
  }

  public void onCopied(Member from, PartitionId partition, HistoryCopied copied) {
    Reports tally = reports.get(partition);
    if (tally == null) {
      return;
    }
    Route route = tally.replica().route();
    tally.versions().put(from.getNode(), copied.getPlacementVersion());
    if (route.getCopyFirst()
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
}
