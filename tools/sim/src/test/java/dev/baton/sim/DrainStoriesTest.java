package dev.baton.sim;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Maintenance.StopCheck;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.route.RouteTable;
import dev.baton.core.state.TopicTable;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that are drained, stopped or decommissioned. */
class DrainStoriesTest extends MaintenanceStories {
  @Test
  void aDrainedNodeLeadsNothingAndRestartsWithNoElectionOrCopy() {
    start(5, 0, 10);
    scenario.write(partition, 20);
    scenario.runFor(20_000);
    Machine first = realm.machines().getFirst();
    long seats = seatsOf(first);
    long elections = count(Event.ELECTED);
    long snapshots = count(Event.SNAPSHOT_INSTALLED);
    assertThat(reasonsNotToStop(first)).singleElement().asString().contains("is not drained");

    drain(first);
    awaitSafeToStop(first);
    assertThat(leadsOf(first)).isZero();
    assertThat(leader().process().broker().brokers())
        .map(NodeInfo::getId)
        .doesNotContain(first.id());
    first.kill();
    scenario.runFor(30_000);
    assertThat(seatsOf(first)).isEqualTo(seats);
    assertThat(count(Event.SNAPSHOT_INSTALLED)).isEqualTo(snapshots);
    first.start();
    scenario.runFor(20_000);

    assertThat(leadsOf(first)).as("a drain outlasts a restart").isZero();
    assertThat(count(Event.ELECTED)).isEqualTo(elections);
    assertThat(count(Event.MEMBER_REPLACED)).isZero();
    scenario.recover();
  }

  @Test
  void theCheckBeforeAStopCountsEveryPartitionOfEachSlice() {
    start(3, 0, 600);
    scenario.runFor(5_000);

    // With the group shards, the catalog and control.
    assertThat(reasonsNotToStop(leader(), follower(0)).getFirst())
        .startsWith("634 partitions")
        .contains("no quorum");
  }

  @Test
  void aLeadReturnsToItsNodeOnlyOnceThatHasReadItsBacklog() {
    start(3, 0, 9);
    scenario.write(partition, 20);
    scenario.runFor(20_000);
    Machine first = leader();
    drain(first);
    awaitSafeToStop(first);
    var confirmations = new ArrayList<Runnable>();
    first.process().broker().setIntake((_, _, done) -> confirmations.add(done));
    var question = new AwaitEarlierWrites(first.id(), 77).toRequest().toBuilder().setWriter(77);
    for (var each : scenario.clients().partitions()) {
      scenario.leader(each).process().broker().call(each, question.build(), _ -> {});
    }
    scenario.runFor(2_000);

    order((core, done) -> core.undrain(ids(first), done));
    scenario.runFor(40_000);

    assertThat(ownLeads(first)).isZero();
    confirmations.forEach(Runnable::run);
    assertThat(realm.timeline().runUntil(() -> ownLeads(first) > 0, 1_000)).isTrue();
  }

  @Test
  void nodesThatDrainTogetherShareOnePace() {
    start(9, 0, 900);
    scenario.runFor(20_000);
    List<Machine> zone = Stream.of(0, 3, 6).map(realm.machines()::get).toList();
    long before = count(Event.RENEWED);

    drain(zone.toArray(Machine[]::new));
    scenario.runUntil("the handoffs begin", () -> count(Event.RENEWED) > before);
    scenario.runFor(400);
    assertThat(count(Event.RENEWED) - before).as("shards go slowly").isBetween(6L, 21L);
    scenario.runUntil("the shards have gone", () -> count(Event.RENEWED) > before + 30);
    long renewed = count(Event.RENEWED);
    scenario.runFor(400);

    // Each alone would have handed over 40 by now.
    assertThat(count(Event.RENEWED) - renewed).isBetween(30L, 70L);
  }

  /** The drained member finds the leader silent with the other, before it, or after it. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 400", "400, 0", "1500, 0"})
  void aDrainedNodeLeavesElectionsToAMemberWithTheSameLog(int drainedCutMs, int heirCutMs) {
    start(3, 0, 90);
    Machine silent = leader();
    Machine drained = follower(0);
    Machine heir = follower(1);
    drain(drained);
    awaitSafeToStop(drained);

    realm.timeline().afterMs(drainedCutMs, () -> wires.cut(List.of(silent), List.of(drained)));
    realm.timeline().afterMs(heirCutMs, () -> wires.cut(List.of(silent), List.of(heir)));

    assertThat(realm.timeline().runUntil(() -> ownLeads(drained) > 0, 5_000)).isFalse();
    assertThat(ownLeads(heir)).isEqualTo(90);
  }

  @Test
  void aDrainedNodeThatMustWinElectionsHandsThemOnAtOnce() {
    start(3, 0, 300);
    Machine failing = leader();
    Machine drained = follower(0);
    Machine heir = follower(1);
    drain(drained);
    awaitSafeToStop(drained);

    wires.cutOneWay(List.of(failing), List.of(heir));
    scenario.clients().partitions().forEach(it -> new Producer(scenario.clients(), it).produce(1));
    scenario.runFor(100);
    failing.kill();
    long before = ownLeads(heir);
    scenario.runUntil("the other member stands", () -> ownLeads(heir) > before);
    assertThat(realm.timeline().runUntil(() -> ownLeads(drained) > 50, 150))
        .as("its longer logs win")
        .isTrue();

    // At the pace of its drain it would take over a second.
    assertThat(realm.timeline().runUntil(() -> ownLeads(heir) == 300, 400)).isTrue();
  }

  private long ownLeads(Machine machine) {
    return scenario.clients().partitions().stream()
        .map(machine.process().broker()::route)
        .filter(route -> route != null && route.getLeader() == machine.id())
        .count();
  }

  @Test
  void consumersWhoStillReadAtTheFormerLeaderSeeEachRecordAtOnce() {
    start(3, 0);
    Machine former = leader();
    drain(former);
    scenario.runUntil("another node leads", () -> !leader().equals(former));

    for (int write = 0; write < 3; write++) {
      scenario.write(partition, 1);
      scenario.runFor(50);

      assertThat(former.process().broker().endOffset(partition))
          .isEqualTo(leader().process().broker().endOffset(partition));
    }
  }

  @Test
  void loadReturnsGradually() {
    start(3, 0, 200);
    scenario.runFor(16_000);
    Machine node = leader();
    drain(node);
    awaitSafeToStop(node);

    order((core, done) -> core.undrain(ids(node), done));
    scenario.runFor(1_000);
    assertThat(leadsOf(node)).isBetween(1L, 20L);
    scenario.runFor(10_000);
    assertThat(leadsOf(node)).isGreaterThan(65);
  }

  @Test
  void aDrainedNodeThatStaysAwayIsReplacedInTheEnd() {
    start(6, 0);
    Machine away = leader();
    drain(away);
    awaitSafeToStop(away);

    away.kill();
    scenario.runFor(305_000);

    assertThat(members()).hasSize(3).doesNotContain(away);
  }

  @Test
  void twoMembersAreNeverBothSafeToStop() {
    start(3, 0);
    Machine one = follower(0);
    Machine other = follower(1);
    drain(one);
    awaitSafeToStop(one);

    drain(other);
    scenario.runFor(5_000);
    assertThat(reasonsNotToStop(other))
        .singleElement()
        .asString()
        .contains("no quorum", "node " + one.id() + " is drained too");

    one.kill();
    assertThat(reasonsNotToStop(other).getFirst()).contains("node " + one.id() + " is down");
  }

  @Test
  void theOnlyNodeOfASourceIsNotSafeToStopWhileItsHistoryIsCopied() {
    start(1, 3);
    scenario.write(partition, 5);
    Machine source = leader();
    drainIf(Change.HANDOFF);

    assertThat(reasonsNotToStop(source)).anyMatch(reason -> reason.contains("copy their history"));
  }

  @Test
  void theHoldersOfAHistoryAreNeverAllSafeToStop() {
    start(3, 3);
    scenario.write(partition, 5);
    List<Machine> holders = members();
    drainIf(Change.HANDOFF);

    drain(holders.toArray(Machine[]::new));

    assertThat(reasonsNotToStop(holders.getLast()))
        .anyMatch(reason -> reason.contains("copy their history"));
  }

  /** In a large realm routes are retold slowly. Until then, the node has only the first legs. */
  @Test
  void aNodeThatHasJustStartedJudgesNoStopBeforeItHasTheRoutes() {
    start(9, 0);
    Machine leader = leader();
    Machine lastTold =
        realm.allBut(members()).stream()
            .max(comparingInt(machine -> (machine.id() + leader.id()) % 9))
            .orElseThrow();
    fillRouteTable(leader, lastTold);
    lastTold.kill();
    lastTold.start();
    scenario.runFor(300);
    fillRouteTable(lastTold, leader);

    Incarnation server = lastTold.process();
    var judgedBy = new ArrayList<Route>();
    Consumer<StopCheck> note = _ -> judgedBy.add(server.broker().route(partition));
    for (int ms = 0; ms < 4_000; ms += 100) {
      server.run(() -> server.maintenance().checkStop(ids(leader), note, _ -> {}));
      scenario.runFor(100);
    }

    assertThat(judgedBy).isNotEmpty().allMatch(Route::getOpen);
  }

  /** With routes alone, as that many real partitions would take minutes. */
  private void fillRouteTable(Machine machine, Machine sender) {
    Leg leg = Leg.newBuilder().addMembers(Member.newBuilder().setNode(999)).build();
    for (int index = 0; index < TopicTable.MAX_PARTITIONS; index++) {
      var unknown = new PartitionId(partition.topic() + 1, index);
      wires.slipIn(sender, machine, RouteTable.message(Routes.first(unknown, leg)));
    }
    scenario.runFor(500);
  }

  @Test
  void aSignalDrainsOneNodeButDoesNotHoldUpAWholeCluster() {
    start(3, 0, 20);
    List<Machine> ready = new ArrayList<>();
    Machine node = leader();
    terminate(node, ready);
    scenario.runUntil("it may stop", () -> !ready.isEmpty());
    assertThat(leadsOf(node)).isZero();
    node.kill();
    scenario.recover();

    ready.clear();
    realm.machines().forEach(machine -> terminate(machine, ready));
    scenario.runFor(200);
    assertThat(ready).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"6, 2", "6, 3", "4, 2"})
  void membersThatAreStoppedTogetherLeaveAQuorumBehind(int nodes, int stopped) {
    start(nodes, 0, 60);
    scenario.write(partition, 5);
    scenario.runFor(20_000);
    List<Machine> victims = members().subList(0, stopped);
    List<Machine> ready = new ArrayList<>();

    victims.forEach(machine -> terminate(machine, ready));
    while (victims.stream().anyMatch(machine -> machine.process() != null)) {
      scenario.runUntil("one may stop", () -> !ready.isEmpty());
      ready.removeFirst().kill();
    }

    scenario.runFor(1_000);
    assertThat(realm.serving().getFirst().status().unavailable()).isZero();
    scenario.write(partition, 5);
    assertThat(scenario.readAll(partition)).hasSize(10);
    scenario.recover();
  }

  @Test
  void aDecommissionedNodeIsNeededByNothing() {
    start(5, 0, 6);
    scenario.write(partition, 20);
    Machine leaving = leader();

    assertThat(order((core, done) -> core.decommission(ids(leaving), done)).getStatus())
        .isEqualTo(Status.OK);
    scenario.runFor(1_000);

    assertThat(realm.machines()).doesNotContain(leaving);
    assertThat(partitions())
        .allSatisfy(each -> assertThat(each.members()).hasSize(3).doesNotContain(leaving.id()));
    assertThat(order((core, done) -> core.undrain(ids(leaving), done)).getReason())
        .contains("was decommissioned");
    realm.machines().forEach(Machine::powerOff);
    scenario.recover();
    assertThat(scenario.readAll(partition)).hasSizeGreaterThanOrEqualTo(20);
  }

  @Test
  void drainedMembersGiveWayIfTheyWouldBeMostOfThoseThatStay() {
    start(7, 0);
    scenario.write(partition, 1);
    Machine leaving = leader();
    scenario.followers(partition).forEach(this::drain);

    assertThat(order((core, done) -> core.decommission(ids(leaving), done)).getStatus())
        .isEqualTo(Status.OK);
  }

  @Test
  void aTopicWhoseDeletionFailedStillNeedsTheDrainedNodeForItsSeat() {
    start(9, 0);
    var topics = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "create", (via, next) -> topics.create(via, "wide", 1, 8, next), Replies::isOk);
    scenario.insist("list topics", topics::list, Replies::isOk);
    partition = scenario.clients().partitions().getLast();
    scenario.checks().errors.deletionAsked(partition.topic());
    Machine spare = realm.allBut(members()).getFirst();
    Machine leaving = Collections.min(members(), Comparator.comparingInt(Machine::id));
    drain(spare);
    order((core, done) -> core.beginDecommission(ids(leaving), List.of(), done));
    scenario.runFor(5_000);

    scenario.recover();

    assertThat(members()).contains(spare);
    assertThat(realm.machines()).doesNotContain(leaving);
  }

  @Test
  void plansThatAreLostWithTheirLinksAreSentAgain() {
    start(5, 3, 30);
    scenario.write(partition, 5);
    Wires.Mend unheard = wires.drop((_, _, message) -> message.hasHistoryCopied());
    startCopyFirstMove();
    scenario.runFor(10_000);

    unheard.mend();

    new Recovery(scenario).demandThatTheMoveEnds();
    awaitOpenOn(Layout.NEW);
  }

  private void startCopyFirstMove() {
    var move =
        new MoveRequest(
            Layout.OLD, Layout.NEW, List.of("orders"), List.of(), 0, 0, 0, true, false, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(move, done));
  }

  @Test
  void aMoveThatWaitsForADrainedTargetHoldsUpNoDecommissionOnItsSource() {
    start(5, 3, 30);
    scenario.write(partition, 5);
    // Dropping these reports would reset the links for ever, and lose plans with them.
    Wires.Mend unheard =
        wires.alter(
            (_, _, message) -> message.hasHistoryCopied(),
            message ->
                message.toBuilder()
                    .setHistoryCopied(
                        message.getHistoryCopied().toBuilder().setPlacementVersion(-1))
                    .build());
    startCopyFirstMove();
    scenario.runUntil(
        "all shadow",
        () ->
            scenario.clients().partitions().stream()
                    .filter(it -> scenario.route(it).hasPlanned())
                    .count()
                == 30);
    Machine drained = realm.cluster(Layout.NEW).getLast();
    drain(drained);
    scenario.runFor(1_000);
    unheard.mend();
    Machine leaving = follower(0);

    assertThat(order((core, done) -> core.decommission(ids(leaving), done)).getStatus())
        .isEqualTo(Status.OK);

    order((core, done) -> core.undrain(ids(drained), done));
    awaitOpenOn(Layout.NEW);
  }

  @Test
  void aDeadNodeCanBeDecommissionedButNotOneThatIsNeeded() {
    start(4, 0, 4);
    scenario.write(partition, 5);
    Machine dead = leader();
    dead.wipe();

    assertThat(order((core, done) -> core.decommission(ids(dead), done)).getStatus())
        .isEqualTo(Status.OK);
    assertThat(order((core, done) -> core.decommission(ids(leader()), done)).getReason())
        .contains("would have 2 nodes left");

    dead.start();
    scenario.runUntil("it refuses to serve", () -> !realm.machines().contains(dead));
    scenario.recover();
  }

  @Test
  void aNodeIsNotRemovedOnTheWordOfOneThatHasNotHeardFromItsCluster() {
    start(3, 5);
    Machine member = realm.cluster(Layout.NEW).getFirst();
    realm.machines().forEach(Machine::powerOff);
    realm.cluster(Layout.OLD).forEach(Machine::start);
    scenario.runFor(5_000);
    var admin = new NodeAdmin(scenario.clients());
    Scenario.Errand<Reply> decommission = (via, next) -> admin.decommission(via, member.id(), next);

    scenario.ask(leader().process(), decommission);

    assertThat(scenario.ask(leader().process(), decommission).orElseThrow().getReason())
        .contains("control partition of cluster new");
    scenario.recover();
  }

  @Test
  void membersThatComeToShareAZoneAreSpreadOut() {
    start(6, 0, 12);
    scenario.write(partition, 5);
    List<Machine> crowded = members().subList(0, 2);
    for (Machine machine : crowded) {
      machine.kill();
      machine.moveToZone("annex");
      machine.start();
      scenario.recover();
    }

    scenario.runFor(20_000);

    List<Integer> both = crowded.stream().map(Machine::id).toList();
    assertThat(partitions()).noneMatch(each -> each.members().containsAll(both));
    assertThat(count(Event.RESEATED)).isPositive();
    scenario.recover();
  }

  private static void terminate(Machine machine, List<Machine> ready) {
    Incarnation process = machine.process();
    process.run(() -> process.maintenance().prepareToStop(() -> ready.add(machine)));
  }

  @Test
  void aNodeThatIsOnlyDownIsNotCalledSafeToStopAsItWouldComeBackInService() {
    start(3, 0);
    Machine down = realm.machines().getLast();
    down.kill();
    scenario.write(partition, 3);
    scenario.runFor(5_000);

    assertThat(reasonsNotToStop(down))
        .containsExactly("node %d is not drained: run 'baton drain %<d'".formatted(down.id()));
    drain(down);
    awaitSafeToStop(down);
  }
}
