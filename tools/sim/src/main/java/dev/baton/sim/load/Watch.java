package dev.baton.sim.load;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.sim.crowd.Figures;
import dev.baton.sim.hardware.DataCenter;
import dev.baton.sim.hardware.Meter;
import dev.baton.sim.load.Second.Kind;
import dev.baton.sim.load.Second.Reaction;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Looks at the nodes and their hardware from outside, and sums up each second. */
final class Watch implements Witness {
  private static final long POLL_MS = 100;
  private static final double NEARLY_FULL = 0.9;

  /** No one node's routes will do, as any may be behind. */
  private static final int NODES_ASKED_FOR_ROUTES = 3;

  private record Lead(int node, long leg) {}

  private final Realm realm;
  private final DataCenter center;
  private final Collection<PartitionId> partitions;
  private final Disturbances disturbances;
  private final Map<PartitionId, Lead> leads = new HashMap<>();
  private final Set<Integer> slow = new HashSet<>();
  private final Set<Integer> starved = new HashSet<>();
  private String from = Layout.OLD;
  private String to = Layout.NEW;
  private List<Reaction> reactions = new ArrayList<>();
  private int handoffs;

  Watch(
      Realm realm,
      DataCenter center,
      Collection<PartitionId> partitions,
      Disturbances disturbances) {
    this.realm = realm;
    this.center = center;
    this.partitions = partitions;
    this.disturbances = disturbances;
  }

  @Override
  public void leading(Member leader, PartitionId partition, long leg, long term) {
    Lead before = leads.put(partition, new Lead(leader.getNode(), leg));
    if (before != null && before.leg == leg) {
      note(Kind.ELECTION, before.node);
    } else if (before != null) {
      handoffs++;
    }
  }

  /** Forgets what has happened so far. */
  void start() {
    reactions.clear();
    handoffs = 0;
    center.meters().forEach(meter -> meter.read(1));
    keepPolling();
  }

  Second endSecond(int number, Figures clients, List<Integer> watched) {
    var readings = new LinkedHashMap<Meter, Meter.Reading>();
    center.meters().forEach(meter -> readings.put(meter, meter.read(1_000_000)));
    var nodes = new TreeMap<Integer, Second.NodeState>();
    for (Machine node : realm.machines()) {
      Incarnation process = node.process();
      if (process != null && (node.id() == clients.worstNode() || watched.contains(node.id()))) {
        List<Meter.Reading> own = center.metersOf(node).stream().map(readings::get).toList();
        nodes.put(node.id(), new Second.NodeState(process.intake().backlog(), own));
      }
    }
    List<Route> routes = latestRoutes();
    List<Reaction> seen = reactions;
    reactions = new ArrayList<>();
    int opened = handoffs;
    handoffs = 0;
    return new Second(
        number,
        clients,
        seen,
        opened,
        (int) routes.stream().filter(it -> it.hasPlanned() || it.getUnreleased()).count(),
        (int) routes.stream().filter(it -> !isMoved(it) && hasLeft(it)).count(),
        (int) routes.stream().filter(this::isMoved).count(),
        routes.stream()
            .collect(Collectors.groupingBy(Route::getLeader, TreeMap::new, Collectors.counting())),
        readings.values().stream()
            .filter(it -> it.busy() >= NEARLY_FULL)
            .sorted(Comparator.comparingDouble(Meter.Reading::busy).reversed())
            .toList(),
        nodes,
        disturbances.takeWhetherAny(),
        disturbances.takeNotes());
  }

  boolean hasAllMoved() {
    return latestRoutes().stream().allMatch(this::isMoved);
  }

  /** From now on the move is the way back. */
  void turnRound() {
    from = Layout.NEW;
    to = Layout.OLD;
  }

  private boolean hasLeft(Route route) {
    return route.getLeg().getCluster().equals(to) || Routes.isPlannedOn(route, to);
  }

  private boolean isMoved(Route route) {
    return route.getLeg().getCluster().equals(to) && !Routes.hasHistoryOn(route, from);
  }

  private List<Route> latestRoutes() {
    List<Incarnation> serving = realm.serving();
    List<Broker> asked = new ArrayList<>();
    for (int i = 0; i < NODES_ASKED_FOR_ROUTES; i++) {
      asked.add(serving.get(i * serving.size() / NODES_ASKED_FOR_ROUTES).broker());
    }
    return partitions.stream()
        .flatMap(
            id ->
                asked.stream()
                    .map(it -> it.route(id))
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(Route::getVersion))
                    .stream())
        .toList();
  }

  private void keepPolling() {
    for (Incarnation node : realm.serving()) {
      noteOnset(Kind.VERDICT, slow, node.id(), node.broker().isSlow());
      noteOnset(Kind.HANG_UP, starved, node.id(), node.broker().isStarved());
    }
    realm.timeline().afterMs(POLL_MS, this::keepPolling);
  }

  private void noteOnset(Kind kind, Set<Integer> nodes, int node, boolean isOn) {
    if (!isOn) {
      nodes.remove(node);
    } else if (nodes.add(node)) {
      note(kind, node);
    }
  }

  private void note(Kind kind, int node) {
    reactions.add(new Reaction(kind, node, disturbances.hasSingledOut(node)));
  }
}
