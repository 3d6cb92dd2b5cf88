package dev.baton.control.node;

import dev.baton.core.history.HistoryReports;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Slices;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds out when the partitions have made up for this node's restart, so that a rollout may stop
 * the next node. That is final for the process: later copies are no reason to take its clients.
 *
 * <p>What the nodes that are up cannot finish is waited for only until it is clearly no passing
 * cut. Waiting on for a node that is down, or for records that nobody has, would hold up the
 * rollout that is to bring them back. A node in a minority cannot tell, so it does wait on.
 */
final class RestartWatch {
  /** A look at 24,000 routes is repeated after about a second. */
  private static final int ROUTES_PER_MS_OF_REST = 25;

  /** Outlasts a short cut, an election or a peer's restart. */
  private static final long MAX_STALL_MS = 60_000;

  private final Host host;
  private final NodeDirectory directory;
  private final HistoryHolders holders;
  private final HistoryReports reports;
  private Optional<String> obstacle = Optional.of("the node has yet to hear from its peers");
  private long nextLookMs = Long.MIN_VALUE;
  private long giveUpAtMs = Long.MAX_VALUE;

  RestartWatch(Host host, HistoryReports reports) {
    this.host = host;
    this.directory = host.directory();
    this.holders = host.routes().holders();
    this.reports = reports;
  }

  Optional<String> obstacle() {
    return obstacle;
  }

  /** To be called several times a second. A peer's report follows its routes. */
  void tick() {
    if (host.scheduler().nowMs() < nextLookMs
        || directory.nodeState().getStage() != NodeState.Stage.SERVING
        || directory.nodes().stream()
            .anyMatch(node -> directory.isUp(node.getId()) && !holders.hears(node.getId()))) {
      return;
    }
    nextLookMs = Long.MAX_VALUE;
    var tally = new Tally();
    Slices.run(
        host.scheduler(), List.copyOf(host.routes().all()).iterator(), tally::add, tally::end);
  }

  /** Whether the partition is short of this node's copy, and no other has made up for it. */
  private boolean missesThisNode(Route route) {
    int self = host.node();
    if (!Routes.keepsHistory(route, self)
        || Routes.isStandby(route, self)
        || Routes.isStandIn(route, self)
        || holders.has(route, self)) {
      return false;
    }
    return keepers(route).filter(node -> holders.has(route, node)).count()
        < route.getLeg().getMembersCount();
  }

  private boolean canProceed(Route route) {
    boolean awaitsRenewal =
        Routes.member(route.getLeg(), host.node()) != null && !holders.isSeated(route, host.node());
    return Quorum.isReached(route.getLeg(), directory::incarnation)
        && Routes.nodes(route.getLeg()).stream()
            .anyMatch(node -> directory.isUp(node) && !holders.has(route, node))
        && (awaitsRenewal || keepers(route).anyMatch(node -> mayHaveAll(route, node)));
  }

  private boolean mayHaveAll(Route route, int node) {
    return holders.has(route, node) || (directory.isUp(node) && !reports.makesReports(node));
  }

  private boolean reachesMajority() {
    List<NodeInfo> cluster = directory.keepersOf(host.cluster());
    return 2 * cluster.stream().filter(node -> directory.isUp(node.getId())).count()
        > cluster.size();
  }

  private static Stream<Integer> keepers(Route route) {
    return Stream.concat(Routes.nodes(route.getLeg()).stream(), Routes.formerNodes(route).stream());
  }

  private final class Tally {
    private int missing;
    private int awaited;

    void add(Route route) {
      if (missesThisNode(route)) {
        missing++;
        awaited += canProceed(route) ? 1 : 0;
      }
    }

    void end() {
      if (missing == 0) {
        obstacle = Optional.empty();
        return;
      }
      long nowMs = host.scheduler().nowMs();
      nextLookMs = nowMs + host.routes().all().size() / ROUTES_PER_MS_OF_REST;
      if (awaited > 0) {
        giveUpAtMs = Long.MAX_VALUE;
        obstacle =
            Optional.of(
                awaited + " of its partitions are being copied or catching up after its start");
      } else {
        giveUpAtMs =
            reachesMajority() ? Math.min(giveUpAtMs, nowMs + MAX_STALL_MS) : Long.MAX_VALUE;
        obstacle =
            Optional.of(missing + " of its partitions lack a copy, and wait for other nodes")
                .filter(_ -> nowMs < giveUpAtMs);
      }
    }
  }
}
