package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order of planned handoffs, and how many each node has under way. */
class HandoffQueueStoriesTest extends MaintenanceStories {
  @Test
  void shadowsThatDoNotCatchUpAreGivenNoMoreCompany() {
    start(3, 3, 120);
    Wires.Mend deaf =
        wires.drop(
            (from, _, message) ->
                realm.cluster(NEW).contains(realm.machine(from))
                    && message.hasAck()
                    && PartitionId.unpack(message.getPartition()).isData());

    scenario.startMove(OLD, NEW);
    scenario.runFor(10_000);

    assertThat(count(Route::hasPlanned)).isBetween(3L, 24L);
    deaf.mend();
    scenario.runUntil("all have moved", () -> count(on(OLD)) == 0);
  }

  @Test
  void leadersStopRunningAheadOfTheCopyWhereTheTargetsDisksAreShort() {
    start(3, 3, 90);
    scenario.clients().partitions().forEach(it -> scenario.write(it, 1));
    writeSteadily(new Producer(scenario.clients(), partition));
    var slowly =
        new MoveRequest(
            OLD, NEW, List.of(), List.of(), 0, 1, 0, false, false, List.of(Operator.Risk.HEALTH));
    scenario.order("start move", (operator, done) -> operator.startMove(slowly, done));
    awaitOpenOn(NEW);
    scenario.order("pause", Operator::pauseMove);
    realm.cluster(NEW).forEach(it -> it.drive().slowDownEvenly(300));
    scenario.runFor(5_000);

    scenario.order("resume", Operator::resumeMove);
    scenario.runFor(20_000);

    assertThat(count(Route::getUnreleased)).isBetween(10L, 32L);
    realm.heal();
    scenario.runUntil("all have moved", () -> count(on(OLD)) == 0);
  }

  /** A release waits for the standbys to read all their history, which can take hours. */
  @Test
  void theWayBackFromAHoldWaitsForNoReleaseWhereTheDisksAreShort() {
    start(3, 3, 90);
    scenario.clients().partitions().forEach(it -> scenario.write(it, 1));
    var held = new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, true, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(held, done));
    new Recovery(scenario).demandThatTheMoveEnds();
    writeSteadily(new Producer(scenario.clients(), partition));
    realm.cluster(OLD).forEach(it -> it.drive().slowDownEvenly(300));
    wires.alter((_, _, it) -> it.hasHistoryHeld(), it -> it.toBuilder().clearLeg().build());
    scenario.runFor(5_000);

    scenario.order("move back", (operator, done) -> operator.moveBack(List.of(), done));
    scenario.runFor(20_000);

    awaitRoutes("all have gone back", () -> count(on(NEW)) == 0);
    assertThat(count(Route::getUnreleased)).isEqualTo(90);
  }

  @Test
  void aPartitionThatHasLostAMemberMovesFirst() {
    start(6, 3, 120);
    Machine dead = realm.cluster(OLD).getLast();
    var degraded =
        routes().stream().filter(it -> isMember(dead, it)).map(Route::getPartition).toList();
    dead.kill();
    scenario.runFor(500);

    moveAt(10);
    scenario.runFor(2_000);

    assertThat(routes())
        .filteredOn(on(NEW))
        .map(Route::getPartition)
        .isNotEmpty()
        .isSubsetOf(degraded);
  }

  @Test
  void leadersReturnToARestartedSourceWhileTheMoveGoesOn() {
    start(3, 3, 180);
    moveAt(1);
    Machine restarted = realm.cluster(OLD).getLast();
    restarted.kill();
    scenario.runFor(2_000);
    restarted.start();

    scenario.runUntil("it leads again", () -> leadsOf(restarted) >= 20);
  }

  @Test
  void aRestartedTargetLeadsNoNewPartitionWhileItIsCold() {
    start(3, 3, 240);
    scenario.runFor(16_000);
    moveAt(10);
    scenario.runFor(6_000);
    Machine restarted = realm.cluster(NEW).getLast();
    restarted.kill();
    scenario.runFor(1_000);
    restarted.start();
    long movedBefore = count(on(NEW));

    scenario.runFor(4_000);

    assertThat(count(on(NEW))).isGreaterThan(movedBefore + 15);
    assertThat(leadsOf(restarted)).isZero();
  }

  @Test
  void aSecondDeathTenSecondsLaterStopsNoWrites() {
    start(6, 0, 60);
    scenario.write(partition, 1);
    follower(0).kill();
    scenario.runFor(10_000);

    leader().kill();
    long startMs = realm.timeline().nowMs();
    scenario.write(partition, 1);

    assertThat(realm.timeline().nowMs() - startMs).isLessThan(3_000);
  }

  @Test
  void aNodeThatLeadsNothingIsGivenItsShareGently() {
    start(3, 0, 900);
    Machine back = realm.machines().getLast();
    drain(back);
    awaitSafeToStop(back);

    order((core, done) -> core.undrain(ids(back), done));
    scenario.runUntil("leads are returning", () -> leadsOf(back) > 0);
    scenario.runFor(1_000);

    assertThat(leadsOf(back)).isLessThan(50);
    scenario.runFor(15_000);
    assertThat(leadsOf(back)).isGreaterThan(250);
  }

  @Test
  void aNodeWithManySeatsKeepsThemThroughARestartButNotForGood() {
    start(Layout.wide(6, 0), 2_000);
    Machine away = realm.cluster(OLD).getLast();
    long seats = dataSeatsOf(away);

    away.kill();
    scenario.runFor(7_000);
    assertThat(dataSeatsOf(away)).isEqualTo(seats);
    assertThat(count(Event.MEMBER_REPLACED)).as("of groups and the catalog").isPositive();

    scenario.runFor(6_000);
    assertThat(dataSeatsOf(away)).isZero();
  }

  @Test
  void aNodeThatCrashesAgainAndAgainIsWaitedForOnlyOnce() {
    start(Layout.wide(6, 0), 2_000);
    Machine away = realm.cluster(OLD).getLast();

    for (int crash = 0; crash < 4; crash++) {
      away.kill();
      scenario.runFor(7_000);
      away.start();
      scenario.runFor(300);
    }

    assertThat(dataSeatsOf(away)).isZero();
  }

  @Test
  void aPartitionThatNeedsEveryMemberWaitsForNoRestart() {
    start(Layout.wide(6, 0), 2_000);
    requireInSync(3);
    Machine away = follower(0);
    long seats = dataSeatsOf(away);

    away.kill();
    scenario.runFor(5_000);

    assertThat(dataSeatsOf(away)).isLessThan(seats);
  }

  private long dataSeatsOf(Machine node) {
    return scenario.clients().partitions().stream()
        .filter(it -> Routes.member(scenario.route(it).getLeg(), node.id()) != null)
        .count();
  }

  @Test
  void partitionsWithoutAQuorumTakeNoPlacesFromTheRepairsOfOthers() {
    start(Layout.wide(9, 0), 1_200);
    scenario.runFor(6_000);
    Machine controller = scenario.leader(PartitionId.control(OLD));
    List<Integer> lost =
        realm.allBut(List.of(controller)).stream().map(Machine::id).limit(2).toList();
    ToLongFunction<Route> dead =
        it -> lost.stream().filter(Routes.nodes(it.getLeg())::contains).count();

    lost.forEach(node -> realm.machine(node).kill());
    scenario.runFor(5_000);

    assertThat(count(it -> dead.applyAsLong(it) == 2)).isGreaterThan(100);
    assertThat(count(it -> dead.applyAsLong(it) == 1)).isZero();
    long begun = count(Event.MEMBER_REPLACED);
    scenario.runFor(3_000);
    assertThat(count(Event.MEMBER_REPLACED)).isEqualTo(begun);
  }

  @Test
  void aSourceThatCannotHandOverHoldsUpNoOtherHoweverManyItLeads() {
    start(Layout.wide(2, 3), 2_400);
    int stuck = route().getLeader();
    wires.drop(
        (from, to, message) ->
            to == stuck
                && realm.machine(from).cluster().equals(NEW)
                && message.hasAck()
                && PartitionId.unpack(message.getPartition()).isData());

    scenario.startMove(OLD, NEW);

    awaitRoutes(
        "the other leads nothing", () -> count(on(OLD).and(it -> it.getLeader() != stuck)) == 0);
    assertThat(count(on(OLD))).isGreaterThan(1_000);
  }

  @Test
  void partitionsThatFindNoSeatsHoldUpNoOthersHoweverManyTheyAre() {
    start(Layout.wide(4, 4), 1);
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "create a topic", (via, next) -> admin.create(via, "wide", 1_050, 4, next), Replies::isOk);
    PartitionId behind = scenario.createTopic("younger", 1);

    moveAt(20);
    realm.cluster(NEW).getLast().kill();

    scenario.runUntil("it has moved", () -> on(NEW).test(scenario.route(behind)));
    assertThat(count(on(OLD))).isGreaterThan(1_000);
  }

  @Test
  void sourcesWhoseLoopsAreFullAreRelievedHeaviestFirstAndAheadOfTheCopy() {
    start(3, 3, 120);
    scenario.clients().partitions().forEach(it -> scenario.write(it, 1));
    reassign(IntStream.range(60, 120), List.of(1, 2, 3));
    awaitRoutes("one leads most", () -> leadsOf(realm.machine(1)) >= 70);
    writeSteadily(new Producer(scenario.clients(), partition));
    realm.cluster(OLD).forEach(it -> keepWorking(it, () -> 250, 1));
    realm.machines().forEach(it -> it.drive().slowDownEvenly(30));
    scenario.runFor(10_000);
    var ofHeaviest =
        routes().stream().filter(it -> it.getLeader() == 1).map(Route::getPartition).toList();

    assertThat(realm.machine(1).process().status().clusters().getFirst().nodes())
        .allMatch(it -> it.load().shortOf().contains("loop"));

    var slowly = new MoveRequest(OLD, NEW, List.of(), 10, 1);
    scenario.order("start move", (operator, done) -> operator.startMove(slowly, done));
    awaitRoutes("some have moved", () -> count(on(NEW)) >= 15);

    assertThat(routes()).filteredOn(on(NEW)).map(Route::getPartition).isSubsetOf(ofHeaviest);
    awaitRoutes("all have moved", () -> count(on(OLD)) == 0);
    assertThat(count(Route::getUnreleased)).isGreaterThan(60);
  }

  @Test
  void aTargetWhoseDiskRunsLowGetsNoneOfTheSeatsThatWereQueuedForIt() {
    start(3, 6, 300);
    scenario.runFor(16_000);
    moveAt(50);
    awaitRoutes("some have moved", () -> count(on(NEW)) >= 60);
    Machine low = realm.cluster(NEW).getLast();
    Predicate<Route> names = it -> Routes.names(it, low.id());

    forbidCopies(low);
    scenario.runFor(120);
    var seats = routes().stream().filter(names).map(Route::getPartition).toList();

    for (int step = 0; step < 20; step++) {
      scenario.runFor(50);
      assertThat(routes()).filteredOn(names).map(Route::getPartition).isSubsetOf(seats);
    }
  }

  /** A look at all routes after each event would take minutes. */
  private void awaitRoutes(String what, BooleanSupplier condition) {
    for (int step = 0; step < 300 && !condition.getAsBoolean(); step++) {
      scenario.runFor(100);
    }
    assertThat(condition.getAsBoolean()).as(what).isTrue();
  }

  private void moveAt(int perSecond) {
    var request = new MoveRequest(OLD, NEW, List.of(), perSecond, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
  }

  private static boolean isMember(Machine machine, Route route) {
    return Routes.member(route.getLeg(), machine.id()) != null;
  }

  private static Predicate<Route> on(String cluster) {
    return route -> route.getLeg().getCluster().equals(cluster);
  }

  private long count(Predicate<Route> such) {
    return routes().stream().filter(such).count();
  }

  private List<Route> routes() {
    return scenario.clients().partitions().stream().map(scenario::route).toList();
  }
}
