package dev.baton.core.state;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.CounterClock;
import dev.baton.core.model.Routes;
import dev.baton.core.model.Timelines;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Loan;
import dev.baton.core.proto.Open;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Restart;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Timeline;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;

/**
 * How entries change who keeps a partition. The handoff's phases are read from the result.
 *
 * <pre>
 * planned    --Plan-->     shadowing   route.planned names the target
 * shadowing  --Plan-->     planned     a plan with no target cancels
 * shadowing  --Seal-->     sealed      the target is route.leg, and the source is route.former
 * sealed     --Open-->     draining    route.open
 * draining   --Release-->  released    route.former is empty
 * draining   --Release-->  held        the same, but the plan made the source route.standbys
 * held       --Plan-->     released    a plan lets the standbys go
 * </pre>
 */
public final class RouteFold {
  private RouteFold() {}

  /** The seal has already given the first leader its epoch. Each elected one takes the next. */
  public static Route.Builder open(Route route, Open open, long term) {
    int epoch = term == Ballot.FIRST_TERM ? route.getLeaderEpoch() : nextEpoch(route);
    Route.Builder next =
        route.toBuilder().setOpen(true).setLeader(open.getLeader()).setLeaderEpoch(epoch);
    if (open.getRestartIndex() == 0) {
      return open.getRestartAtMs() == 0
              || term == Ballot.FIRST_TERM
              || Routes.hasKafkasEpochs(route)
          ? next
          : restarted(next, open.getRestartAtMs());
    }
    var restart =
        Timeline.Restart.newBuilder()
            .setIndex(open.getRestartIndex())
            .setAtMs(open.getRestartAtMs());
    return next.setTimeline(
        Timelines.with(route.getTimeline(), restart.build(), open.getKeepsOlderRestarts()));
  }

  /**
   * Consumers may know epochs that restored disks have forgotten. They ignore any lower one, and
   * would take an equal one for theirs. Only the clock has not gone back with the disks.
   */
  private static Route.Builder restarted(Route.Builder route, long atMs) {
    int epoch = Math.max(route.getLeaderEpoch(), (int) CounterClock.seconds(atMs));
    return route
        .setLeaderEpoch(epoch)
        .setRestart(Restart.newBuilder().setLeaderEpoch(epoch).setAtMs(atMs));
  }

  /** Kafka's followers stop at a batch whose epoch is above the one that their controller gave. */
  private static int nextEpoch(Route route) {
    return route.getLeaderEpoch() + (Routes.hasKafkasEpochs(route) ? 0 : 1);
  }

  static boolean admits(Route route, Plan plan) {
    return plan.getMoveId() >= route.getMoveId()
        && plan.getPlacementVersion() == route.getPlacementVersion();
  }

  public static Route.Builder plan(Route route, Plan plan) {
    Route.Builder next =
        route.toBuilder()
            .setMoveId(plan.getMoveId())
            .setCopyFirst(plan.getCopyFirst())
            .setCopyPaused(plan.getCopyPaused())
            .setHold(plan.getHold())
            .setWave(plan.getWave() == 0 ? route.getWave() : plan.getWave())
            .setPlacementVersion(route.getPlacementVersion() + 1);
    if (plan.getStandbys().getNodesCount() > 0) {
      next.setStandbys(plan.getStandbys());
    } else if (plan.hasStandbys()) {
      next.clearStandbys();
    }
    if (plan.getLends()) {
      next.setLoan(Loan.newBuilder().addAllOwners(Routes.nodes(route.getLeg())));
    } else if (plan.hasLends() || !keepsLoan(route, plan.getTarget())) {
      next.clearLoan();
    }
    return plan.hasTarget() ? next.setPlanned(plan.getTarget()) : next.clearPlanned();
  }

  public static Route.Builder seal(Route route, Seal seal) {
    Route.Builder next = route.toBuilder();
    if (!seal.hasNext()) {
      return next.setDeleted(true)
          .clearPlanned()
          .clearCopyFirst()
          .clearCopyPaused()
          .clearFormer()
          .clearStandbys();
    }
    Leg leg = seal.getNext();
    check(leg.getNumber() == route.getLeg().getNumber() + 1, "legs are numbered in order", leg);
    if (!Routes.seats(leg).equals(route.getPlanned()) && !keepsLoan(route, Routes.seats(leg))) {
      next.clearLoan(); // A recovery has chosen other members.
    }
    // Anything else is a renewal, which leaves a plan waiting.
    if (Routes.seats(leg).equals(route.getPlanned())) {
      next.clearPlanned().setPlacementVersion(route.getPlacementVersion() + 1);
    }
    if (!leg.getCluster().equals(route.getLeg().getCluster())) {
      next.clearHold().clearStandbys();
      if (route.getHold()) {
        next.setStandbys(Routes.seats(route.getLeg()));
      }
    }
    return next.setLeg(leg)
        .setLeader(leg.getMembers(0).getNode())
        .setLeaderEpoch(nextEpoch(route))
        .setOpen(false)
        .setUnreleased(true)
        .clearFormer()
        .addAllFormer(formerAfter(route, leg));
  }

  public static Route.Builder release(Route route) {
    Route.Builder next = route.toBuilder().setUnreleased(false).clearFormer();
    return route.hasPlanned() ? next : next.clearLoan();
  }

  private static boolean keepsLoan(Route route, Seats target) {
    return target.getNodesList().stream()
        .allMatch(
            node ->
                route.getLoan().getOwnersList().contains(node)
                    || Routes.member(route.getLeg(), node) != null);
  }

  /** The latest members come first, since they are the likeliest to be alive and whole. */
  private static List<Seats> formerAfter(Route route, Leg next) {
    var holders = new ArrayList<>(route.getFormerList());
    holders.addFirst(Routes.seats(route.getLeg()));
    var byCluster = new LinkedHashMap<String, Seats.Builder>();
    for (Seats seats : holders) {
      for (int node : seats.getNodesList()) {
        if (Routes.member(next, node) == null) {
          byCluster
              .computeIfAbsent(seats.getCluster(), name -> Seats.newBuilder().setCluster(name))
              .addNodes(node);
        }
      }
    }
    return byCluster.values().stream().map(Seats.Builder::build).toList();
  }
}
