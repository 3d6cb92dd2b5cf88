package dev.baton.control.move;

import dev.baton.control.placement.HandoffQueue;
import dev.baton.control.placement.Placer;
import dev.baton.control.placement.Survey;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Seats;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One round's care for the standbys of this cluster's partitions. It lets them go once the hold has
 * ended, and replaces one that is being decommissioned. One that is only down keeps its place. A
 * partition that is created during the hold is given some on the other cluster, whichever wave is
 * the latest.
 *
 * <p>Its plans carry the id of the move that it has seen. So if a later move holds again, a
 * controller that has yet to hear of it is refused by the partitions that have.
 */
public final class Standbys {
  private final Host host;
  private final HandoffQueue queue;
  private final MoveScope scope;
  private final Move move;
  private final Map<String, Placer> placers = new HashMap<>();

  public Standbys(Host host, HandoffQueue queue, MoveScope scope) {
    this.host = host;
    this.queue = queue;
    this.scope = scope;
    this.move = scope.move();
  }

  public void tend(Survey.Item item) {
    if (!(item.route().hasStandbys() || isOwedStandbys(item))
        || item.route().hasPlanned()
        || item.route().getMoveId() > move.getId()
        || queue.awaits(item)) {
      return;
    }
    Seats present = item.route().getStandbys();
    Seats wanted = move.getHold() ? withoutLeavers(item, present) : Seats.getDefaultInstance();
    if (!wanted.equals(present)) {
      queue.note(item, Plan.newBuilder().setMoveId(move.getId()).setStandbys(wanted));
    }
  }

  private boolean isOwedStandbys(Survey.Item item) {
    return scope.beganUnderHold(item)
        && List.of(move.getFrom(), move.getTo()).contains(host.cluster());
  }

  private String otherCluster() {
    return host.cluster().equals(move.getTo()) ? move.getFrom() : move.getTo();
  }

  private Seats withoutLeavers(Survey.Item item, Seats present) {
    List<Integer> staying =
        present.getNodesList().stream()
            .filter(node -> !host.directory().duties().isLeaving(node))
            .toList();
    if (!staying.isEmpty() && staying.size() == present.getNodesCount()) {
      return present;
    }
    Placer placer =
        placers.computeIfAbsent(
            item.route().hasStandbys() ? present.getCluster() : otherCluster(),
            cluster -> new Placer(cluster, host.directory()));
    List<Integer> chosen =
        placer.choose(
            placer.replicas(item.id(), item.topic().getReplicas()), staying, staying, _ -> true);
    return chosen.isEmpty() ? Seats.getDefaultInstance() : placer.seat(chosen, chosen.getFirst());
  }
}
