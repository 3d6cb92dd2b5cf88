package dev.baton.core.route;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.Link;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.RouteRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Only a leader announces its route, so a node that cannot reach it keeps the old one. This finds
 * the routes that may be old in that way, and asks the peers within reach for newer ones.
 */
public final class StaleRoutes {
  private static final long CHECK_MS = 500;

  /** Longer than an election or a handoff takes. */
  private static final int CHECKS_TO_BE_SURE = 3;

  /** A lost cluster makes every route doubtful, so they take turns. */
  private static final int ROUTES_ASKED_PER_CHECK = 500;

  private static final int ROUTES_SEEN_PER_CHECK = 10_000;

  private final NodeDirectory directory;
  private final Peers peers;
  private final RouteTable routes;
  private final Scheduler scheduler;
  private final Predicate<PartitionId> leads;

  /** Of the routes that name this node as leader, those that it has been found to lead. */
  private final Set<PartitionId> led = new HashSet<>();

  /** The others, and for how many checks in a row it has not led each. */
  private final Map<PartitionId, Integer> missedChecks = new LinkedHashMap<>();

  private Iterator<Route> round = Collections.emptyIterator();
  private Set<PartitionId> lostLeads = Set.of();
  private int strandedChecks;
  private long checks;
  private long rounds;

  public StaleRoutes(
      NodeDirectory directory,
      Peers peers,
      RouteTable routes,
      Scheduler scheduler,
      Predicate<PartitionId> leads) {
    this.directory = directory;
    this.peers = peers;
    this.routes = routes;
    this.scheduler = scheduler;
    this.leads = leads;
    routes.onChange(this::onChanged);
  }

  public void start() {
    scheduler.after(CHECK_MS, this::check);
  }

  /** Partitions whose routes name this node, though it has long ceased to lead them. */
  public Set<PartitionId> lostLeads() {
    return lostLeads;
  }

  /** Whether it leads nothing and reaches no cluster's majority, so that it can learn nothing. */
  public boolean isStranded() {
    return strandedChecks >= CHECKS_TO_BE_SURE;
  }

  public void onRequest(Member from, PartitionId partition, RouteRequest request) {
    Route route = routes.get(partition);
    if (route != null && route.getVersion() > request.getKnownVersion()) {
      peers.send(from, RouteTable.message(route));
    }
  }

  public void onTermEnded(PartitionId partition) {
    if (led.remove(partition)) {
      missedChecks.put(partition, 0);
    }
  }

  private void onChanged(Route route) {
    PartitionId partition = Routes.partition(route);
    led.remove(partition);
    if (route.getLeader() == directory.self().getNode() && !route.getDeleted()) {
      missedChecks.put(partition, 0);
    } else {
      missedChecks.remove(partition);
    }
  }

  private void check() {
    scheduler.after(CHECK_MS, this::check);
    checks++;
    missedChecks.keySet().removeIf(routes::isPurged);
    missedChecks.keySet().stream().filter(leads).forEach(led::add);
    missedChecks.keySet().removeIf(led::contains);
    missedChecks.replaceAll((_, missed) -> missed + 1);
    List<PartitionId> lost =
        missedChecks.entrySet().stream()
            .filter(it -> it.getValue() >= CHECKS_TO_BE_SURE)
            .map(Map.Entry::getKey)
            .toList();
    if (lost.size() != lostLeads.size() || !lostLeads.containsAll(lost)) {
      lostLeads = Set.copyOf(lost);
    }
    List<NodeInfo> present =
        directory.nodes().stream().filter(node -> !isGoneForGood(node.getId())).toList();
    boolean stranded = led.isEmpty() && !reachesSomeMajority(present);
    strandedChecks = stranded ? strandedChecks + 1 : 0;
    List<Integer> reached =
        present.stream()
            .map(NodeInfo::getId)
            .filter(node -> node != directory.self().getNode() && directory.isUp(node))
            .toList();
    if (reached.isEmpty()) {
      return;
    }
    for (int i = 0; i < lost.size(); i++) {
      ask(reached, i + checks, lost.get(i));
    }
    if (reached.size() + 1 < present.size()) {
      askAboutOthers(reached);
    } else {
      round = Collections.emptyIterator();
    }
  }

  private void askAboutOthers(List<Integer> reached) {
    if (!round.hasNext()) {
      round = List.copyOf(routes.all()).iterator();
      rounds++;
    }
    int asked = 0;
    for (int seen = 0;
        seen < ROUTES_SEEN_PER_CHECK && asked < ROUTES_ASKED_PER_CHECK && round.hasNext();
        seen++) {
      Route route = round.next();
      if (mayHaveUnheardLeader(route)) {
        asked++;
        PartitionId partition = Routes.partition(route);
        ask(reached, rounds + partition.topic() + partition.index(), partition);
      }
    }
  }

  private boolean mayHaveUnheardLeader(Route route) {
    return !route.getDeleted()
        && route.getLeader() != directory.self().getNode()
        && !(Routes.nodes(route.getLeg()).stream().allMatch(directory::isUp)
            && route.getPlanned().getNodesList().stream().allMatch(directory::isUp));
  }

  /** Each time another peer, as some know no more than this node does. */
  private void ask(List<Integer> reached, long turn, PartitionId partition) {
    Route route = routes.get(partition);
    if (route != null) {
      peers.send(
          reached.get(Math.floorMod(turn, reached.size())),
          PeerMessage.newBuilder()
              .setPartition(partition.packed())
              .setRouteRequest(RouteRequest.newBuilder().setKnownVersion(route.getVersion()))
              .build());
    }
  }

  private boolean reachesSomeMajority(List<NodeInfo> present) {
    Map<String, Integer> upOverDown = new HashMap<>();
    for (NodeInfo node : present) {
      upOverDown.merge(node.getCluster(), directory.isUp(node.getId()) ? 1 : -1, Integer::sum);
    }
    return upOverDown.values().stream().anyMatch(margin -> margin > 0);
  }

  private boolean isGoneForGood(int node) {
    Link link = directory.link(node);
    return link != null && directory.isGoneForGood(link);
  }
}
