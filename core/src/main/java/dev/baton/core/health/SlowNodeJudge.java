package dev.baton.core.health;

import static java.util.Comparator.comparingInt;

import dev.baton.core.leg.Host;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Room;
import dev.baton.core.peer.Link;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Shortage;
import dev.baton.core.peer.SlowNodes;
import dev.baton.core.peer.Starvation;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Suspect;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Names at most one slow node in its cluster: one that two neighbours find late, that is far worse
 * than all others, and that lacks something which two thirds of them have. So an overload names
 * nobody, and one node's relief cannot set off the next.
 *
 * <p>The controller judges, and is itself judged by one other node. A verdict is in its judge's
 * state, from which all nodes read it ({@link SlowNodes}), and only that judge lifts it.
 */
final class SlowNodeJudge {
  /** Witnesses repeat their reports in every interval in which the node is late. */
  private static final long REPORT_MS = 600;

  /** A node that is this far behind serves nobody, so even full ones do better. */
  private static final long CHOKED_MS = 2_000;

  private static final int SLOW_SYNC_MS = 100;

  /** A large cluster always has a few nodes that stall for a moment. */
  private static final int NODES_PER_EXCEPTION = 10;

  /** A node that is slow only under load looks well once it leads nothing, so relapses count. */
  private static final long FIRST_PROBATION_MS = 5_000;

  private static final long LAST_PROBATION_MS = 600_000;
  private static final int RELAPSE_FACTOR = 4;

  /** After this long, a node on probation makes way for one that is late now. */
  private static final long KEPT_MS = 60_000;

  private record Report(Suspect suspect, long atMs) {}

  /** The latest verdict on one incarnation. */
  private static final class Case {
    final @Nullable Member incarnation;
    final long namedAtMs;
    final long probationMs;
    long lateAtMs;

    Case(@Nullable Member incarnation, long nowMs, long probationMs) {
      this.incarnation = incarnation;
      this.namedAtMs = nowMs;
      this.lateAtMs = nowMs;
      this.probationMs = probationMs;
    }
  }

  private final Host host;
  private final NodeDirectory directory;

  // Each of these is bounded by the cluster's nodes.
  private final Map<Integer, Report> reportsByWitness = new TreeMap<>();
  private final Map<Integer, Case> cases = new HashMap<>();

  SlowNodeJudge(Host host) {
    this.host = host;
    this.directory = host.directory();
  }

  /** Tells those who judge that this node finds a neighbour late. */
  void report(Suspect late) {
    int author = directory.slowNodes().judgeOf(host.cluster());
    List<Integer> judges = author == 0 ? judges() : List.of(author);
    for (int judge : judges) {
      if (judge == host.node()) {
        onReport(judge, late);
      } else if (judge != late.getNode() || author != 0) {
        host.peers().send(judge, PeerMessage.newBuilder().setLateNeighbour(late).build());
      }
    }
  }

  void onReport(int witness, Suspect late) {
    reportsByWitness.put(witness, new Report(late, host.scheduler().nowMs()));
    reconsider();
  }

  /** To be called several times a second. */
  void reconsider() {
    long nowMs = host.scheduler().nowMs();
    reportsByWitness.values().removeIf(report -> nowMs - report.atMs() > REPORT_MS);
    if (directory.nodeState().hasVerdict()) {
      review(directory.nodeState().getVerdict(), nowMs);
      return;
    }
    if (reportsByWitness.isEmpty() || directory.slowNodes().hasOneIn(host.cluster())) {
      return;
    }
    List<Integer> judges = judges();
    if (!judges.contains(host.node())) {
      return;
    }
    int first = judges.getFirst();
    Map<Integer, Suspect> late = lateNodes();
    late.values().stream()
        .max(comparingInt(Suspect::getWaitMs))
        .filter(worst -> (first == host.node()) != (worst.getNode() == first))
        .filter(worst -> isLoneOutlier(worst, late))
        .ifPresent(worst -> name(worst, nowMs));
  }

  /** The controller and the lowest other id, among the nodes whose builds can judge. */
  private List<Integer> judges() {
    Route control = host.routes().get(PartitionId.control(host.cluster()));
    return Stream.concat(
            Stream.ofNullable(control == null ? null : directory.info(control.getLeader())),
            directory.nodesOf(host.cluster()).stream())
        .filter(it -> it.getMaxFeatureLevel() >= FeatureLevel.ONE_SLOW_NODE)
        .map(NodeInfo::getId)
        .filter(directory::isUp)
        .distinct()
        .limit(2)
        .toList();
  }

  /** For each node with enough witnesses, what the last of those that it takes has waited. */
  private Map<Integer, Suspect> lateNodes() {
    var late = new TreeMap<Integer, Suspect>();
    witnessed()
        .forEach(
            (node, reports) ->
                reports.values().stream()
                    .sorted(comparingInt(Suspect::getWaitMs).reversed())
                    .skip(SlowNodes.MIN_WITNESSES - 1)
                    .findFirst()
                    .ifPresent(report -> late.put(node, report)));
    return late;
  }

  /** By the late node, and then by the witness. Those of earlier builds put it in their states. */
  private Map<Integer, Map<Integer, Suspect>> witnessed() {
    Map<Integer, Map<Integer, Suspect>> all = directory.slowNodes().accusations(host.cluster());
    all.values().forEach(reports -> reports.values().removeIf(Suspect::getOnProbation));
    reportsByWitness.forEach(
        (witness, report) ->
            all.computeIfAbsent(report.suspect().getNode(), _ -> new TreeMap<>())
                .put(witness, report.suspect()));
    return all;
  }

  private boolean isLoneOutlier(Suspect worst, Map<Integer, Suspect> late) {
    NodeState state = directory.lastNodeState(worst.getNode());
    boolean starved = Starvation.isShortOfCpu(state);
    int others = 0;
    int alike = 0;
    int withoutRoom = 0;
    for (NodeInfo info : directory.nodesOf(host.cluster())) {
      int node = info.getId();
      NodeState other = directory.nodeState(node);
      if (node == worst.getNode()
          || other == null
          || other.getStage() != NodeState.Stage.SERVING
          || directory.isDraining(node)) {
        continue;
      }
      others++;
      boolean isShort =
          starved ? !Starvation.isBetterOff(other, Room.of(other), state) : lacks(other, worst);
      boolean isAlike =
          starved
              ? isShort
              : SlowNodes.TIMES_THE_OTHERS * waitMs(other, late.get(node), worst)
                  > worst.getWaitMs();
      withoutRoom += isShort ? 1 : 0;
      alike += isAlike ? 1 : 0;
    }
    return alike <= others / NODES_PER_EXCEPTION
        && (3 * withoutRoom < others || isChoked(worst, others))
        && directory.slowNodes().clientsFit(state, reportsOn(worst.getNode()).keySet());
  }

  /** One or two connections can pause that long on a full network, but hardly three at once. */
  private boolean isChoked(Suspect worst, int others) {
    return reportsOn(worst.getNode()).values().stream()
            .filter(report -> report.getCause() == Suspect.Cause.LINK)
            .filter(report -> report.getWaitMs() >= CHOKED_MS)
            .count()
        >= Math.clamp(others, SlowNodes.MIN_WITNESSES, SlowNodes.MIN_WITNESSES + 1);
  }

  private Map<Integer, Suspect> reportsOn(int node) {
    return witnessed().getOrDefault(node, Map.of());
  }

  /** A node's wait of the same kind as the worst one's, or what witnesses have waited for it. */
  private static int waitMs(NodeState node, @Nullable Suspect late, Suspect worst) {
    int ownMs = worst.getCause() == Suspect.Cause.DISK ? node.getSyncMs() : node.getRoundTripMs();
    return late == null ? ownMs : Math.max(ownMs, late.getWaitMs());
  }

  private static boolean lacks(NodeState node, Suspect worst) {
    return switch (worst.getCause()) {
      case CPU -> Shortage.of(node, Room.Resource.LOOP);
      // Copies use up a disk's room, and that must not hide a dead one.
      case DISK ->
          Shortage.of(node, Room.Resource.DISK)
              && (worst.getWaitMs() < CHOKED_MS || node.getSyncMs() >= SLOW_SYNC_MS);
      // A full loop's turns pass for a queue on its links.
      case LINK, UNRECOGNIZED ->
          node.getOutOfPackets()
              || (Shortage.of(node, Room.Resource.LINK) && !Shortage.of(node, Room.Resource.LOOP));
    };
  }

  private void name(Suspect worst, long nowMs) {
    Case last = cases.get(worst.getNode());
    boolean relapse =
        last != null
            && !hasRestarted(worst.getNode(), last)
            && nowMs - last.lateAtMs < 2 * LAST_PROBATION_MS;
    long probationMs =
        last != null && relapse
            ? Math.min(last.probationMs * RELAPSE_FACTOR, LAST_PROBATION_MS)
            : FIRST_PROBATION_MS;
    cases.put(worst.getNode(), new Case(incarnationOf(worst.getNode()), nowMs, probationMs));
    publish(worst);
  }

  private void review(Suspect standing, long nowMs) {
    int node = standing.getNode();
    Case open = Objects.requireNonNull(cases.get(node));
    Map<Integer, Suspect> late = lateNodes();
    Suspect latest = late.remove(node);
    if (latest != null || directory.isFlapping(node)) {
      open.lateAtMs = nowMs;
    }
    long wellMs = nowMs - open.lateAtMs;
    boolean onProbation = wellMs >= SlowNodes.FLAP_MS;
    // Of two judges that have named nodes at the same moment, one counts.
    int author = directory.slowNodes().judgeOf(host.cluster());
    if (wellMs >= open.probationMs
        || (onProbation && !late.isEmpty() && nowMs - open.namedAtMs >= KEPT_MS)
        || hasRestarted(node, open)
        || (author != 0 && author != host.node())) {
      publish(null);
    } else if (latest != null && differ(standing, latest)) {
      publish(latest);
    } else if (onProbation != standing.getOnProbation()) {
      publish(standing.toBuilder().setOnProbation(onProbation).build());
    }
  }

  /** Each change goes to all nodes at once. */
  private static boolean differ(Suspect standing, Suspect latest) {
    return standing.getCause() != latest.getCause()
        || Math.abs(latest.getWaitMs() - standing.getWaitMs()) > standing.getWaitMs() / 2;
  }

  private boolean hasRestarted(int node, Case since) {
    return !Objects.equals(incarnationOf(node), since.incarnation);
  }

  private @Nullable Member incarnationOf(int node) {
    Link link = directory.link(node);
    return link == null ? null : link.peer;
  }

  private void publish(@Nullable Suspect next) {
    NodeState.Builder state = directory.nodeState().toBuilder();
    directory.setNodeState(next == null ? state.clearVerdict() : state.setVerdict(next));
    host.peers().announceNodeState();
  }
}
