package dev.baton.core.leg;

import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader seals its leg, and for whom: the planned nodes, or else the same nodes if
 * one has restarted and must be named anew. A leader that is drained or slow renews its leg with an
 * heir in first place, and leaves any plan to that one. No plan gives a seat to a drained node,
 * whose operator may have been told that it is safe to stop.
 *
 * <p>The next members run laps. Each lap ends when all of them have stored what had committed at
 * its start. A short lap shows that little is left to travel with the seal. A slow minority is not
 * waited for, just as one that is down is not. The release still waits for every member.
 */
final class Handoff {
  private static final long SHORT_LAP_MS = 100;

  /** A member that only its relay finds late is not judged slow, yet is fed as if it were. */
  private static final long MINORITY_WAIT_MS = 3_000;

  private final Replica replica;
  private final Host host;
  private @Nullable Leg next;
  private long firstLapStartMs;
  private long lapStartMs;
  private long lapIndex;
  private int heir;

  Handoff(Replica replica) {
    this.replica = replica;
    this.host = replica.host();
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
    if (wanted == null
        && route.hasPlanned()
        && !route.getCopyFirst()
        && !Routes.wouldSeat(route, node -> directory.duties().of(node) != Duty.IN_SERVICE)
        && !directory.slowNodes().wouldLead(route.getPlanned())) {
      wanted = legOn(route.getPlanned());
    }
    if (wanted == null && hasRestartedMember(route.getLeg())) {
      wanted = renewalLedBy(host.node());
    }
    if (!Objects.equals(wanted, next)) {
      next = wanted;
      firstLapStartMs = host.scheduler().nowMs();
      startLap();
    }
  }

  Optional<Leg> nextLegIfReady() {
    if (next == null || !isLapOver(next)) {
      return Optional.empty();
    }
    // The bar drops with time, so that a slow link or disk delays a handoff but cannot prevent it.
    long nowMs = host.scheduler().nowMs();
    if (nowMs - lapStartMs > SHORT_LAP_MS + (lapStartMs - firstLapStartMs) / 10) {
      startLap();
      if (!isLapOver(next)) {
        return Optional.empty();
      }
    }
    boolean planned = Routes.seats(next).equals(replica.route().getPlanned());
    replica.report(planned ? Observer.Event.SEALED : Observer.Event.RENEWED);
    return Optional.of(next.toBuilder().setSealedAtMs(host.scheduler().wallClockMs()).build());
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

  private boolean isSlow(Member laggard) {
    return host.directory().isSlow(laggard.getNode())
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
    Leg current = replica.route().getLeg();
    var leg = Leg.newBuilder().setNumber(current.getNumber() + 1).setCluster(seats.getCluster());
    for (int node : seats.getNodesList()) {
      Member member = replica.participant(node);
      if (member == null && leg.getMembersCount() > 0) {
        member = Routes.member(current, node);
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
