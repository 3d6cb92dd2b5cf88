package dev.baton.control.maintenance;

import dev.baton.control.placement.SeatLoans;
import dev.baton.control.placement.Survey;
import dev.baton.core.leg.FullDisks;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.route.RouteTable;
import dev.baton.core.state.CatalogContent;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * One look at this node's routes and links, for what stands in the way of stopping nodes. It is
 * cheap, and enough for a no. A yes also needs there to be no {@link Hazards}.
 */
final class StopSurvey {
  private final NodeDirectory directory;
  private final RouteTable routeTable;
  private final Collection<Copyset> copysets;
  private final List<String> unheardClusters;

  private StopSurvey(Host host, Collection<Copyset> copysets, List<String> unheardClusters) {
    this.directory = host.directory();
    this.routeTable = host.routes();
    this.copysets = copysets;
    this.unheardClusters = unheardClusters;
  }

  /** An upgrade asks all the time, so the partitions are gathered in slices between requests. */
  static void take(Host host, CatalogContent catalog, Consumer<StopSurvey> done) {
    var copysets = new LinkedHashMap<Copyset.Key, Copyset>();
    Consumer<Survey.Item> gather =
        item -> {
          if (!item.route().getDeleted()) {
            copysets.merge(Copyset.keyOf(item), Copyset.of(item), Copyset::plus);
          }
        };
    Slices.run(
        host.scheduler(),
        Survey.lazily(catalog, host.routes()),
        gather,
        () -> {
          var unheardClusters = new ArrayList<String>();
          for (String cluster : clustersOf(catalog)) {
            List<Survey.Item> control = Survey.control(cluster, host.routes());
            control.forEach(gather);
            if (control.isEmpty()) {
              unheardClusters.add(cluster);
            }
          }
          done.accept(new StopSurvey(host, copysets.values(), unheardClusters));
        });
  }

  /** None, if the nodes may be stopped together and no client would notice. */
  List<String> reasonsNotToStop(List<Integer> nodes) {
    return reasonsNotToStop(nodes, true);
  }

  List<String> reasonsNotToStop(List<Integer> nodes, boolean mindsSlowNodes) {
    var reasons = new ArrayList<String>();
    unknownControl(nodes).ifPresent(reasons::add);
    quorumAtRisk(nodes)
        .or(() -> tooFewInSync(nodes))
        .or(() -> plannedQuorumAtRisk(nodes))
        .or(() -> slowQuorum(nodes).filter(_ -> mindsSlowNodes))
        .ifPresent(reasons::add);
    some(route -> holdAllHistory(nodes, route), "still copy their history from nodes " + nodes)
        .ifPresent(reasons::add);
    nodes.forEach(node -> workOf(node).ifPresent(reasons::add));
    return reasons;
  }

  Optional<String> quorumAtRisk(List<Integer> nodes) {
    Predicate<Route> atRisk =
        lacksQuorum(nodes, node -> mayStop(node, nodes)).or(route -> lacksRoom(nodes, route));
    List<String> causes =
        routes()
            .filter(atRisk)
            .flatMap(route -> route.getLeg().getMembersList().stream())
            .filter(member -> !nodes.contains(member.getNode()))
            .flatMap(member -> weakness(member).stream())
            .distinct()
            .sorted()
            .toList();
    return some(
        atRisk,
        "would have no quorum without nodes "
            + nodes
            + (causes.isEmpty() ? "" : ", as " + String.join(" and ", causes)));
  }

  /** Whether it takes records now, and would not without the nodes, as a member is full. */
  private boolean lacksRoom(List<Integer> nodes, Route route) {
    return Routes.partition(route).isData()
        && FullDisks.refusingMember(directory, route.getLeg(), route.getLeader()) == 0
        && lacksQuorum(nodes, node -> mayStop(node, nodes) || FullDisks.isFull(directory, node))
            .test(route);
  }

  private Optional<String> tooFewInSync(List<Integer> nodes) {
    return someCopysets(
        copyset -> {
          List<Integer> members = Routes.nodes(copyset.route().getLeg());
          return !Collections.disjoint(nodes, members)
              && staying(members, nodes) < copyset.minInSync();
        },
        "would be below their min.insync.replicas without nodes "
            + nodes
            + ", until other nodes have taken those seats");
  }

  /** What waiting cannot mend: a topic needs more nodes than the cluster would have. */
  Optional<String> tooFewNodes(String cluster, int left) {
    return someCopysets(
        it -> it.route().getLeg().getCluster().equals(cluster) && it.minInSync() > left,
        "need more than %d nodes for their min.insync.replicas: lower it, or add a node"
            .formatted(left));
  }

  private Optional<String> plannedQuorumAtRisk(List<Integer> nodes) {
    return someCopysets(
        copyset -> {
          List<Integer> planned = copyset.route().getPlanned().getNodesList();
          return !Collections.disjoint(nodes, planned)
              && !isHeldBack(copyset.route())
              && staying(planned, nodes) < Math.max(planned.size() / 2 + 1, copyset.minInSync());
        },
        "are planned on seats that cannot spare nodes " + nodes);
  }

  /** A plan can predate a drain. No leader seals one that would seat a drained node. */
  private boolean isHeldBack(Route route) {
    return Routes.wouldSeat(route, node -> directory.duties().of(node) != Duty.IN_SERVICE);
  }

  private long staying(List<Integer> seats, List<Integer> asked) {
    return seats.stream().filter(node -> directory.isUp(node) && !mayStop(node, asked)).count();
  }

  /** Every write would wait for a slow member, once the quorum needs it. */
  private Optional<String> slowQuorum(List<Integer> nodes) {
    return some(
        lacksQuorum(nodes, node -> mayStop(node, nodes) || directory.isSlow(node)),
        "would wait for one of the slow nodes "
            + directory.slowNodes().all()
            + " without nodes "
            + nodes);
  }

  private Predicate<Route> lacksQuorum(List<Integer> nodes, IntPredicate absent) {
    return route ->
        !Collections.disjoint(nodes, Routes.nodes(route.getLeg()))
            && !Quorum.isReached(
                route.getLeg(),
                node ->
                    absent.test(node)
                        ? null
                        : directory.participant(node, Routes.partition(route)));
  }

  /** What keeps a running node from stopping unnoticed. */
  Optional<String> workOf(int node) {
    NodeState nodeState = directory.nodeState(node);
    if (nodeState == null || nodeState.getStage() == NodeState.Stage.RETIRED) {
      return Optional.empty();
    }
    if (!directory.isDraining(node)) {
      return Optional.of(notDrained(node));
    }
    return some(route -> route.getLeader() == node, "are still led by node " + node)
        .or(
            () ->
                nodeState.getDrain() == NodeState.Drain.EMPTY
                    ? Optional.empty()
                    : Optional.of(
                        "node %d is shedding its clients, with %d connections to go"
                            .formatted(node, nodeState.getDependentClients())));
  }

  /** The partitions that need one of the nodes as a member, for a plan or for its history. */
  Optional<String> seatsOf(List<Integer> nodes) {
    List<Integer> drained =
        directory.nodes().stream()
            .map(NodeInfo::getId)
            .filter(node -> directory.duties().of(node) == Duty.DRAINED)
            .toList();
    return some(
        route -> nodes.stream().anyMatch(node -> Routes.names(route, node)),
        "are still on nodes "
            + nodes
            + (drained.isEmpty() ? "" : ", and drained nodes " + drained + " take none"));
  }

  /** Nothing, once each of the cluster's partitions has a leader and all its members in full. */
  Optional<String> belowStrength(String cluster) {
    Predicate<Route> ours = route -> route.getLeg().getCluster().equals(cluster);
    return notRenewed(cluster)
        .or(() -> some(ours.and(this::lacksCopies), "are copying or checking their history"));
  }

  Optional<String> notRenewed(String cluster) {
    return some(
        route ->
            route.getLeg().getCluster().equals(cluster)
                && !route.getLeg().getMembersList().stream()
                    .allMatch(named -> named.equals(directory.incarnation(named.getNode()))),
        "have a member that is down or not yet renewed");
  }

  Optional<String> lackingStandIns(List<Integer> wave) {
    return some(
        route -> SeatLoans.isOwed(directory, route, wave),
        "have yet to get stand-ins for nodes " + wave);
  }

  Optional<String> lentSeats(String cluster) {
    return some(
        route -> route.getLeg().getCluster().equals(cluster) && Routes.isLent(route),
        "have yet to release their stand-ins");
  }

  /** As status has it: a partition that is only moving still has its copies where it came from. */
  private boolean lacksCopies(Route route) {
    return route.getUnreleased() && !routeTable.formerHoldersAreUp(route);
  }

  /** What the node leads, as a share of what it would if all members led equally often. */
  double shareOfLeads(int node) {
    // A node may rightly lead one busy partition, or many light ones.
    return Math.max(shareOfLeads(node, Copyset::partitions), shareOfLeads(node, Copyset::weight));
  }

  private double shareOfLeads(int node, ToDoubleFunction<Copyset> measure) {
    double due = 0;
    double led = 0;
    for (Copyset copyset : copysets) {
      Route route = copyset.route();
      if (Routes.member(route.getLeg(), node) != null) {
        due += measure.applyAsDouble(copyset) / route.getLeg().getMembersCount();
        led += route.getLeader() == node ? measure.applyAsDouble(copyset) : 0;
      }
    }
    // The balancer leaves a gap of one alone.
    return due == 0 ? 1 : (led + 1) / due;
  }

  private static List<String> clustersOf(CatalogContent catalog) {
    return catalog.maintenance().activeNodes().stream()
        .map(NodeInfo::getCluster)
        .distinct()
        .toList();
  }

  /** A node that has just started may have no route for another cluster's control. */
  Optional<String> unknownControl(List<Integer> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.ofNullable(directory.info(node)))
        .map(NodeInfo::getCluster)
        .filter(unheardClusters::contains)
        .findFirst()
        .map(cluster -> "the control partition of cluster " + cluster + " has no known leader");
  }

  private Optional<String> weakness(Member named) {
    int node = named.getNode();
    Member present = directory.incarnation(node);
    if (present == null) {
      return Optional.of("node " + node + " is down");
    }
    if (directory.isDraining(node)) {
      return Optional.of("node " + node + " is drained too");
    }
    if (FullDisks.isFull(directory, node)) {
      return Optional.of("the disk of node " + node + " is full");
    }
    return present.equals(named)
        ? Optional.empty()
        : Optional.of("node " + node + " is not yet renewed");
  }

  /** After a move, or several repairs, none of the present members need have the history yet. */
  private boolean holdAllHistory(List<Integer> nodes, Route route) {
    List<Integer> former = Routes.formerNodes(route);
    boolean moved =
        route.getFormerList().stream()
            .anyMatch(seats -> !seats.getCluster().equals(route.getLeg().getCluster()));
    return (moved || former.size() > route.getLeg().getMembersCount() / 2)
        && !Collections.disjoint(nodes, former)
        && former.stream().allMatch(node -> mayStop(node, nodes) || !directory.isUp(node));
  }

  private boolean mayStop(int node, List<Integer> asked) {
    return mayStop(directory, node, asked);
  }

  /** Any drained node counts, since its operator may have been told that it is safe to stop. */
  static boolean mayStop(NodeDirectory directory, int node, List<Integer> asked) {
    return asked.contains(node) || directory.isDraining(node);
  }

  private Stream<Route> routes() {
    return copysets.stream().map(Copyset::route);
  }

  private Optional<String> some(Predicate<Route> test, String predicate) {
    return someCopysets(copyset -> test.test(copyset.route()), predicate);
  }

  private Optional<String> someCopysets(Predicate<Copyset> test, String predicate) {
    List<Copyset> found = copysets.stream().filter(test).toList();
    int partitions = found.stream().mapToInt(Copyset::partitions).sum();
    return found.stream()
        .findFirst()
        .map(one -> describe(partitions, one.example().name(), predicate));
  }

  static String notDrained(int node) {
    return "node %d is not drained: run 'baton drain %<d'".formatted(node);
  }

  static String describe(int partitions, String example, String predicate) {
    return "%d partitions, such as %s, %s".formatted(partitions, example, predicate);
  }
}
