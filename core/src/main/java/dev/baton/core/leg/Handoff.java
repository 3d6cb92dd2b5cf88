package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader seals its leg, and for whom: the planned nodes, or else the same nodes if
 * one has restarted and must be named anew. A leader that is drained, slow or short of disk renews
 * its leg with an heir in first place, and leaves any plan to that one. No plan gives a seat to a
 * drained node, whose operator may have been told that it is safe to stop.
 *
 * <p>A leader that stays cut from a member or a planned node makes way for a member that reaches
 * them all. Otherwise one broken link would hold up the plan, the release and the last replica.
 * Where no member does, it names the planned minority that it cannot reach with no incarnation, as
 * a first leg names a node that is down. The next leader renews the leg with them.
 *
 * <p>The next members run laps. Each lap ends when all of them have stored what had committed at
 * its start. A short lap shows that little is left to travel with the seal. A slow or full minority
 * is not waited for, just as one that is down is not. The release still waits for every member.
 */
final class Handoff {
  private static final long SHORT_LAP_MS = 100;

  /** Of the time before the present try, so that a long outage leaves the bar near a second. */
  private static final long MAX_CREDIT_MS = 10_000;

  /** A member that only its relay finds late is not judged slow, yet is fed as if it were. */
  private static final long MINORITY_WAIT_MS = 3_000;

  private static final long BACKLOG_CHECK_MS = 250;

  /** A node that has a copy of the catalog serves by then, even in a cut. */
  static final long LONGEST_START_MS = 10_000;

  private final Replica replica;
  private final Host host;
  private @Nullable Leg next;
  private @Nullable UrgentHandoff urgent;
  private long firstLapStartMs;
  private long lapStartMs;

  /** The plan for which the bar has been dropping, and since when. */
  private Seats awaitedPlan = Seats.getDefaultInstance();

  private long awaitedSinceMs;
  private long lapIndex;
  private int heir;

  /** Whether the next leg only names the same members anew, which can wait its turn. */
  private boolean isPaced;

  /** The named nodes that were out of reach when the wait for the others' word on them began. */
  private List<Integer> unreached = List.of();

  private boolean othersHaveTold;
  private Scheduler.Timer backlogCheck = () -> {};

  Handoff(Replica replica) {
    this.replica = replica;
    this.host = replica.host();
  }

  boolean isUnderWay() {
    return next != null;
  }

  @Nullable UrgentHandoff urgent() {
    return urgent;
  }

  void setHeir(int node) {
    heir = node;
  }

  /** To be called whenever the route or a link has changed. */
  void reconsider() {
    Route route = replica.route();
    NodeDirectory directory = host.directory();
    Leg wanted = heir == 0 ? null : renewalLedBy(heir);
    if (wanted == null && directory.isSlow(host.node())) {
      List<Integer> successors = replica.election().successors();
      wanted = successors.isEmpty() ? null : renewalLedBy(successors.getFirst());
    }
    if (wanted == null && hasClients() && cannotServe()) {
      wanted =
          replica.election().successors().stream()
              .filter(node -> stageOf(node) == NodeState.Stage.SERVING)
              .findFirst()
              .map(this::renewalLedBy)
              .orElse(null);
    }
    boolean planIsDue =
        route.hasPlanned()
            && !route.getCopyFirst()
            && !Routes.wouldSeat(route, node -> directory.duties().of(node) != Duty.IN_SERVICE)
            && !directory.slowNodes().wouldLead(route.getPlanned());
    if (wanted == null && planIsDue) {
      wanted = legOn(route.getPlanned());
    }
    if (wanted == null && shortage(host.node()) > 0) {
      wanted =
          replica.election().successors().stream()
              .filter(node -> FullDisks.relieves(directory, node, host.node()))
              .filter(node -> stageOf(node) == NodeState.Stage.SERVING)
              .min(Comparator.comparingInt(this::shortage))
              .map(this::renewalLedBy)
              .orElse(null);
    }
    if (wanted == null) {
      wanted = renewalRoundACut(route);
    }
    if (wanted == null && planIsDue && othersHaveTold) {
      wanted = planAcrossACut(route.getPlanned());
    }
    // The new leg stays unreleased, and so counts as degraded, until the member has filled its
    // hole.
    boolean hidesAHole = replica.feeds().hasLeftAHole() && !route.getUnreleased();
    boolean wasPaced = isPaced;
    isPaced = false;
    if (wanted == null && (hidesAHole || hasRestartedMember(route.getLeg()))) {
      wanted = renewalLedBy(host.node());
      isPaced = wanted != null;
    }
    if (wasPaced && !isPaced) {
      replica.renewals().leave(replica);
    }
    if (!Objects.equals(wanted, next)) {
      next = wanted;
      urgent =
          wanted != null && (isShedding() || UrgentHandoff.isCalledFor(replica, wanted))
              ? new UrgentHandoff(replica, wanted)
              : null;
      firstLapStartMs = host.scheduler().nowMs();
      // A slow node can drop out for a moment, again and again, which must not raise the bar.
      if (!route.hasPlanned() || !route.getPlanned().equals(awaitedPlan)) {
        awaitedPlan = route.getPlanned();
        awaitedSinceMs = firstLapStartMs;
      }
      startLap();
      if (wanted != null) {
        // An idle partition has no other event to end the wait for a minority.
        host.scheduler().after(MINORITY_WAIT_MS + 1, this::wakeIfWaiting);
      }
    }
  }

  /** A leader must store all that it takes, so it hands over before its disk is full. */
  private int shortage(int node) {
    return replica.id().isData() ? FullDisks.shortage(host.directory(), node) : 0;
  }

  private boolean hasClients() {
    return replica.id().isData() || replica.id().topic() == PartitionId.GROUPS_TOPIC;
  }

  /** A node that lacks the catalog can win an election, but has no Kafka port. */
  private boolean cannotServe() {
    return stageOf(host.node()) == NodeState.Stage.ADMITTED
        && host.directory().upForMs(host.node()) > LONGEST_START_MS;
  }

  private NodeState.Stage stageOf(int node) {
    return Objects.requireNonNull(host.directory().nodeState(node)).getStage();
  }

  private void wakeIfWaiting() {
    if (next != null && replica.leadership() != null) {
      replica.flushSoon();
    }
  }

  Optional<Leg> nextLegIfReady() {
    if (next == null
        || awaitsBacklog(next)
        || !isLapOver(next)
        || (isPaced && !replica.renewals().admits(replica))) {
      return Optional.empty();
    }
    // The bar drops with time, so that a slow link or disk delays a handoff but cannot prevent it.
    long nowMs = host.scheduler().nowMs();
    long creditMs = Math.min(firstLapStartMs - awaitedSinceMs, MAX_CREDIT_MS);
    if (!isShedding()
        && nowMs - lapStartMs > SHORT_LAP_MS + (creditMs + lapStartMs - firstLapStartMs) / 10) {
      startLap();
      if (!isLapOver(next)) {
        return Optional.empty();
      }
    }
    boolean planned = Routes.seats(next).equals(replica.route().getPlanned());
    replica.report(planned ? Observer.Event.SEALED : Observer.Event.RENEWED);
    return Optional.of(next.toBuilder().setSealedAtMs(host.scheduler().wallClockMs()).build());
  }

  /**
   * A former leader must not lead again until it has passed on its producers' backlog. It could not
   * tell those batches from the ones that they would then send it, nor keep them in order.
   */
  private boolean awaitsBacklog(Leg leg) {
    if (!replica.hasBacklogAt(leg.getMembers(0).getNode())) {
      return false;
    }
    backlogCheck.cancel();
    backlogCheck = host.scheduler().after(BACKLOG_CHECK_MS, this::wakeIfWaiting);
    return true;
  }

  private @Nullable Leg renewalRoundACut(Route route) {
    NodeDirectory directory = host.directory();
    List<Integer> named =
        Stream.of(
                Routes.nodes(route.getLeg()),
                route.getPlanned().getNodesList(),
                soleKeeperOfCatalog())
            .flatMap(List::stream)
            .toList();
    List<Integer> missing = named.stream().filter(node -> !directory.isUp(node)).toList();
    if (!missing.equals(unreached)) {
      unreached = missing;
      othersHaveTold = false;
      if (!missing.isEmpty()) {
        lookAgainLater(missing);
      }
    }
    if (!othersHaveTold) {
      return null;
    }
    List<Integer> running =
        named.stream()
            .filter(node -> directory.isUp(node) || isReachedByAMember(route, node))
            .toList();
    if (running.stream().noneMatch(missing::contains)) {
      return null;
    }
    return replica.election().successors().stream()
        .filter(member -> member != host.node() && shortage(member) <= shortage(host.node()))
        .filter(member -> running.stream().allMatch(node -> directory.reaches(member, node)))
        .findFirst()
        .map(this::renewalLedBy)
        .orElse(null);
  }

  /** No other member can take a controller's plans to a cluster of one node. */
  private List<Integer> soleKeeperOfCatalog() {
    Route catalog = host.routes().get(PartitionId.CATALOG);
    return replica.id().isControl() && catalog != null && catalog.getLeg().getMembersCount() == 1
        ? List.of(catalog.getLeader())
        : List.of();
  }

  /** If the planned leader is out of reach another stands in, and the plan then waits for it. */
  private @Nullable Leg planAcrossACut(Seats planned) {
    NodeDirectory directory = host.directory();
    List<Integer> reached = planned.getNodesList().stream().filter(directory::isUp).toList();
    if (reached.isEmpty()) {
      return null;
    }
    var nodes = new LinkedHashSet<>(planned.getNodesList());
    nodes.addFirst(reached.getFirst());
    return legOn(
        planned.toBuilder().clearNodes().addAllNodes(nodes).build(),
        node ->
            !directory.isUp(node) && reached.stream().allMatch(it -> directory.reaches(it, node)));
  }

  private boolean isReachedByAMember(Route route, int node) {
    return Routes.nodes(route.getLeg()).stream()
        .anyMatch(member -> member != host.node() && host.directory().reaches(member, node));
  }

  /** No event tells a partition that another node's links have changed. */
  @SuppressWarnings("ReferenceEquality")
  private void lookAgainLater(List<Integer> missing) {
    Leadership term = replica.leadership();
    host.scheduler()
        .after(
            NodeDirectory.CUT_AFTER_MS,
            () -> {
              if (unreached == missing && replica.leadership() == term) {
                othersHaveTold = true;
                reconsider();
                wakeIfWaiting();
                lookAgainLater(missing);
              }
            });
  }

  private void startLap() {
    lapStartMs = host.scheduler().nowMs();
    lapIndex = replica.state().index();
  }

  private boolean isLapOver(Leg leg) {
    boolean skipsSlow = false;
    for (int i = 0; i < leg.getMembersCount(); i++) {
      Member member = leg.getMembers(i);
      if (replica.participant(member.getNode()) != null && !hasRunLap(member)) {
        if (i == 0 || !isSlow(member)) {
          return false;
        }
        skipsSlow = true;
      }
    }
    return !skipsSlow || Quorum.isReached(leg, this::finisher);
  }

  /** An overloaded leader makes every lap long, and its writes wait until it has sealed. */
  private boolean isShedding() {
    return heir != 0 && host.directory().nodeState().getOverloaded();
  }

  private boolean isSlow(Member laggard) {
    return isShedding()
        || host.directory().isSlow(laggard.getNode())
        || host.directory().usualRoom(laggard.getNode()).isLoopFull()
        || host.scheduler().nowMs() - firstLapStartMs > MINORITY_WAIT_MS;
  }

  private @Nullable Member finisher(int node) {
    Member present = replica.participant(node);
    return present != null && hasRunLap(present) ? present : null;
  }

  private boolean hasRunLap(Member member) {
    return member.getNode() == host.node() || replica.feeds().storedIndex(member) >= lapIndex;
  }

  private @Nullable Leg renewalLedBy(int leader) {
    var nodes = new LinkedHashSet<>(Routes.nodes(replica.route().getLeg()));
    nodes.addFirst(leader);
    return legOn(Seats.newBuilder().setCluster(host.cluster()).addAllNodes(nodes).build());
  }

  private boolean hasRestartedMember(Leg leg) {
    return leg.getMembersList().stream()
        .anyMatch(
            named -> {
              Member present = replica.participant(named.getNode());
              return present != null && !present.equals(named);
            });
  }

  /**
   * The leg that these nodes would keep, or null if they could not start it now. A present member
   * may be absent, and then keeps its old incarnation.
   */
  private @Nullable Leg legOn(Seats seats) {
    return legOn(seats, _ -> false);
  }

  private @Nullable Leg legOn(Seats seats, IntPredicate mayBeBlank) {
    Leg current = replica.route().getLeg();
    var leg = Leg.newBuilder().setNumber(current.getNumber() + 1).setCluster(seats.getCluster());
    for (int node : seats.getNodesList()) {
      Member member = replica.participant(node);
      if (member == null && leg.getMembersCount() > 0) {
        member = Routes.member(current, node);
      }
      if (member == null && mayBeBlank.test(node)) {
        member = Member.newBuilder().setNode(node).build();
      }
      if (member == null) {
        return null;
      }
      leg.addMembers(member);
    }
    Leg built = leg.build();
    return Quorum.isReached(built, replica::participant) ? built : null;
  }
}
