package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus.NodeStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Plan;
import dev.baton.core.route.RouteTable;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that run, but make others wait. Times are simulated. */
class SlowNodeStoriesTest extends MaintenanceStories {
  enum Ailment {
    CPU("short of CPU"),
    DISK("disk is slow"),
    LINK("loses packets");

    final String reason;

    Ailment(String reason) {
      this.reason = reason;
    }
  }

  private static final int PARTITIONS = 30;

  @ParameterizedTest
  @EnumSource
  void aSlowNodeLosesAllItsLeadsWithinTwoSecondsAndGetsThemBackGradually(Ailment ailment) {
    startBusy(5, 0, 200);
    Machine slow = scenario.leader(PartitionId.control(OLD));
    Machine witness = realm.allBut(List.of(slow)).getFirst();
    long leads = statusOf(slow, witness).leads();

    Wires.Mend cure = afflict(slow, ailment);
    scenario.runFor(2_000);

    assertThat(statusOf(slow, witness).leads()).isZero();
    assertThat(statusOf(slow, witness).slow()).contains(ailment.reason);
    assertThat(witness.process().broker().brokers()).map(NodeInfo::getId).doesNotContain(slow.id());
    scenario.runFor(20_000);
    assertThat(statusOf(slow, witness).leads()).isZero();

    cure.mend();
    awaitWell(slow, witness);
    scenario.runFor(1_000);
    assertThat(statusOf(slow, witness).leads()).isBetween(1, 20);
    scenario.runFor(15_000);
    assertThat(statusOf(slow, witness).leads()).isGreaterThan((int) leads * 2 / 3);
  }

  @Test
  void aNodeWhoseLargeEnvelopesTrickleOutLosesItsLeadsBeforeTheyEnd() {
    startBusy(3, 0, PARTITIONS);
    Machine slow = leader();

    trickleFrom(slow, 20_000);

    assertThat(realm.timeline().runUntil(() -> leads(slow) == 0, 3_000)).isTrue();
  }

  @Test
  void aLargeEnvelopeThatSoonEndsIsNoSlowness() {
    startBusy(3, 0, PARTITIONS);

    trickleFrom(leader(), 1_300);

    assertThat(realm.timeline().runUntil(this::isAnySlow, 5_000)).isFalse();
  }

  @Test
  void aNodeWithASlowDiskHandsOverWithNoElection() {
    startBusy(3, 0, PARTITIONS);
    Machine slow = leader();
    long elections = count(Event.ELECTED);

    afflict(slow, Ailment.DISK);
    scenario.runFor(3_000);

    assertThat(statusOf(slow, leader()).leads()).isZero();
    assertThat(count(Event.ELECTED)).isEqualTo(elections);
  }

  @Test
  void aBusyNodeLosesItsLeadsSoonIfItsDiskIsAllButStuck() {
    startBusy(3, 0, PARTITIONS);
    Machine slow = leader();
    realm.machines().forEach(machine -> keepWorking(machine, () -> 7, 3));
    scenario.runFor(1_000);

    slow.drive().slowDownEvenly(800);

    assertThat(realm.timeline().runUntil(() -> leads(slow) == 0, 2_000)).isTrue();
  }

  @Test
  void aBusyNodeAmongBusyOnesKeepsItsLeadsThroughOneStallOfItsDisk() {
    startBusy(3, 0, PARTITIONS);
    realm.machines().forEach(machine -> keepWorking(machine, () -> 7, 3));
    scenario.runFor(1_000);

    leader().drive().slowDownEvenly(1_000);
    scenario.runFor(100);
    leader().drive().slowDownEvenly(0);

    assertThat(realm.timeline().runUntil(this::isAnySlow, 5_000)).isFalse();
  }

  @Test
  void aNodeWhoseLinkIsFullDropsItsClients() {
    startBusy(3, 0, PARTITIONS);
    Broker choked = leader().process().broker();
    var told = new AtomicBoolean();
    choked.onUrgentChange(() -> told.compareAndSet(false, choked.isCutOff()));

    wires.narrow(leader(), 8_000);

    assertThat(realm.timeline().runUntil(told::get, 5_000)).isTrue();
  }

  @Test
  void aSecondSlowNodeWaitsUntilTheFirstIsWell() {
    startBusy(6, 0, PARTITIONS);
    Machine first = realm.cluster(OLD).getFirst();
    Machine second = realm.cluster(OLD).getLast();
    Wires.Mend cure = afflict(first, Ailment.DISK);
    scenario.runUntil("it leads nothing", () -> leads(first) == 0);

    afflict(second, Ailment.CPU);

    assertThat(realm.timeline().runUntil(() -> isSlow(second) || hangsUp(second), 15_000))
        .isFalse();
    cure.mend();
    assertThat(realm.timeline().runUntil(() -> isSlow(second), 8_000)).isTrue();
    assertThat(isSlow(first)).isFalse();
  }

  @Test
  void ofTwoNodesThatAreAsSlowAsEachOtherNeitherIsNamed() {
    startBusy(6, 0, PARTITIONS);

    afflict(realm.cluster(OLD).getFirst(), Ailment.DISK);
    afflict(realm.cluster(OLD).getLast(), Ailment.DISK);

    assertThat(realm.timeline().runUntil(this::isAnySlow, 10_000)).isFalse();
  }

  @Test
  void aLeaderThatHearsOfItsSlownessTooLateIsDeposed() {
    startBusy(3, 0, PARTITIONS);
    Machine slow = leader();

    wires.narrow(slow, 8_000);
    scenario.runFor(2_000);

    assertThat(count(Event.DEPOSED)).isPositive();
    assertThat(leader()).isNotEqualTo(slow);
    assertThat(statusOf(slow, leader()).leads()).isZero();
  }

  @Test
  void aFollowerThatCannotKeepUpStillHearsNewsPromptly() {
    startBusy(3, 0, PARTITIONS);
    Machine slow = follower(0);

    // Simulated producers stay where they are, so these must connect while it is away.
    slow.kill();
    for (int more = 0; more < 3; more++) {
      scenario
          .clients()
          .partitions()
          .forEach(each -> writeSteadily(new Producer(scenario.clients(), each)));
    }
    scenario.runFor(1_000);
    slow.start();
    scenario.runFor(2_000);

    wires.narrow(slow, 50_000);
    scenario.runFor(10_000);
    long askedAtMs = realm.timeline().nowMs();
    var news = new PartitionId(partition.topic() + 1, 0);
    wires.slipIn(leader(), slow, RouteTable.message(Routes.first(news, route().getLeg())));
    scenario.runUntil("it hears", () -> slow.process().broker().route(news) != null);

    assertThat(realm.timeline().nowMs() - askedAtMs).isLessThan(1_000);
    assertThat(slow.process().broker().endOffset(partition))
        .isLessThan(leader().process().broker().endOffset(partition));
  }

  @Test
  void aSlowFollowerIsSentEverythingOnceTheQuorumNeedsIt() {
    startBusy(3, 0, 1);
    Machine slow = follower(0);
    Machine other = follower(1);
    afflict(slow, Ailment.CPU);
    scenario.runFor(3_000);

    other.kill();

    scenario.write(partition, 5);
  }

  @Test
  void aSlowTargetMemberHoldsUpNoSealButTheReleaseWaitsForIt() {
    startBusy(3, 3, PARTITIONS);
    Machine slow = realm.cluster(NEW).getFirst();
    afflict(slow, Ailment.CPU);
    // It never stores an entry of the partition, however long anyone waits.
    Wires.Mend deaf =
        wires.drop(
            (from, _, message) -> from == slow.id() && isOurs(message) && isProgress(message));

    scenario.startMove(OLD, NEW);
    awaitOpenOn(NEW);
    scenario.runFor(5_000);

    assertThat(leader()).isNotEqualTo(slow);
    assertThat(route().getUnreleased()).isTrue();
    deaf.mend();
    awaitRelease();
  }

  @Test
  void norDoesOneThatLagsOnlyBehindItsRelay() {
    startBusy(3, 3, PARTITIONS);
    keepBehind(List.of(realm.cluster(NEW).getFirst()), realm.cluster(NEW).getLast());
    var shadowedMs = new HashMap<PartitionId, Long>();

    scenario.startMove(OLD, NEW);
    for (int step = 0; step < 300; step++) {
      scenario.runFor(100);
      scenario.clients().partitions().stream()
          .filter(it -> scenario.route(it).hasPlanned())
          .filter(it -> scenario.route(it).getLeg().getCluster().equals(OLD))
          .forEach(it -> shadowedMs.merge(it, 100L, Long::sum));
    }

    assertThat(realm.cluster(OLD)).map(this::leads).containsOnly(0L);
    assertThat(isAnySlow()).isFalse();
    assertThat(shadowedMs.values()).isNotEmpty().allMatch(ms -> ms < 6_000);
  }

  @ParameterizedTest
  @EnumSource
  void nothingIsShuffledWhenAllAreSlow(Ailment ailment) {
    startBusy(5, 0, PARTITIONS);
    long handoffs = count(Event.RENEWED) + count(Event.DEPOSED);

    for (Machine machine : realm.machines()) {
      afflict(machine, ailment);
      scenario.runFor(37);
    }
    scenario.runFor(30_000);

    assertThat(count(Event.RENEWED) + count(Event.DEPOSED)).isEqualTo(handoffs);
  }

  @Test
  void butADiskThatOnlyTricklesStandsAsideInTheEnd() {
    startBusy(5, 0, PARTITIONS);
    Machine slow = leader();
    Machine witness = realm.allBut(List.of(slow)).getFirst();

    slow.drive().slowDownEvenly(2_000);

    for (int second = 0; !statusOf(slow, witness).stage().equals("down"); second++) {
      assertThat(second).isLessThan(60);
      scenario.runFor(1_000);
    }
  }

  @Test
  void norWhenNodesThatShareTheirCpuFallBehindByTurns() {
    startBusy(5, 0, PARTITIONS);
    realm.machines().forEach(machine -> machine.starve(10, 50));
    scenario.runFor(2_000);

    for (Machine last : realm.machines()) {
      last.starve(20, 170);
      List<Machine> others = realm.allBut(List.of(last));
      for (int ms = 0; ms < 2_000; ms += 100) {
        wires.stall(others, List.of(last), 600);
        assertThat(realm.timeline().runUntil(this::isAnySlowOrClosed, 100)).isFalse();
      }
      last.starve(10, 50);
    }
  }

  /** A node times its disk at its own ticks, which may come well into a sync. */
  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75})
  void norWhenOneOfTheirSlowDisksStallsWheneverTheWritesCome(int phaseMs) {
    start(3, 0);
    scenario.runFor(20_000 + phaseMs);
    realm.machines().forEach(machine -> afflict(machine, Ailment.DISK));
    Machine stalled = follower(0);
    var producer = new Producer(scenario.clients(), partition);

    for (int write = 0; write < 10; write++) {
      stalled.drive().slowDownEvenly(write < 4 ? 200 : 3_000);
      producer.produce(1);
      assertThat(realm.timeline().runUntil(this::isAnySlow, 1_000)).isFalse();
    }
  }

  @Test
  void aNodeWithAlmostNoCpuTurnsClientsAwayUnlessItsPeersHaveNoMore() {
    startBusy(3, 0, PARTITIONS);
    Broker starved = leader().process().broker();

    List<Machine> peers = realm.allBut(List.of(leader()));
    realm.machines().forEach(machine -> afflict(machine, Ailment.CPU));
    scenario.runFor(2_000);

    keepBehind(peers, leader());
    assertThat(realm.timeline().runUntil(starved::isCutOff, 3_000)).isFalse();

    peers.forEach(Machine::feed);
    assertThat(realm.timeline().runUntil(starved::isCutOff, 3_000)).isTrue();
    assertThat(starved.brokers()).as("its links are up").hasSizeGreaterThan(1);
  }

  @Test
  void aStarvedNodeDropsItsClientsWithinASecondAndTakesThemAgainLater() {
    startBusy(3, 0, PARTITIONS);
    Broker starved = leader().process().broker();
    var told = new AtomicBoolean();
    starved.onUrgentChange(() -> told.compareAndSet(false, starved.isCutOff()));

    afflict(leader(), Ailment.CPU);

    assertThat(realm.timeline().runUntil(told::get, 1_000)).isTrue();
    assertThat(starved.isCutOff()).isTrue();
    scenario.runFor(5_000);
    assertThat(leader().process().broker().isSilent(starved.self().getId()))
        .as("its peers free its clients too")
        .isTrue();
    assertThat(starved.isCutOff()).isFalse();
  }

  @Test
  void butNotWhileItsVerdictLiesBehindAllThatItHasYetToRead() {
    startBusy(3, 0, PARTITIONS);
    Machine starved = leader();

    afflict(starved, Ailment.CPU);
    wires.narrow(starved, 1_000);
    scenario.runUntil("it hangs up", () -> hangsUp(starved));

    assertThat(realm.timeline().runUntil(() -> !hangsUp(starved), 5_000)).isFalse();
    assertThat(isSlow(starved)).as("it has yet to hear").isFalse();
    realm.heal();
    assertThat(realm.timeline().runUntil(() -> !hangsUp(starved), 15_000)).isTrue();
  }

  @Test
  void aStarvedNodeIsDeposedWithinASecondAlsoAmongBusyPeers() {
    startBusy(3, 0, PARTITIONS);
    Machine starved = leader();
    realm.allBut(List.of(starved)).forEach(peer -> keepWorking(peer, () -> 60, 30));
    scenario.runFor(2_000);

    afflict(starved, Ailment.CPU);

    assertThat(realm.timeline().runUntil(() -> leads(starved) == 0, 1_500)).isTrue();
  }

  @Test
  void aColdTargetIsNotJudgedForWaitsOfAFewHundredMilliseconds() {
    startBusy(3, 3, 200);
    Machine cold = realm.cluster(NEW).getFirst();
    var dropsClients = new AtomicBoolean();
    cold.process()
        .broker()
        .onUrgentChange(
            () -> dropsClients.compareAndSet(false, cold.process().broker().isCutOff()));
    keepWorking(cold, () -> 280, 70);

    scenario.startMove(OLD, NEW);

    assertThat(realm.timeline().runUntil(this::isAnySlow, 30_000)).isFalse();
    assertThat(dropsClients).isFalse();
    awaitOpenOn(NEW);
  }

  @Test
  void heirsAreNotJudgedForTheLoadThatTheyInherit() {
    startBusy(6, 0, 240);
    Machine starved = leader();
    List<Machine> heirs = realm.allBut(List.of(starved));
    // At 80% with their own leaders, and with long turns as soon as they have more.
    for (Machine heir : heirs) {
      long own = leads(heir);
      boolean weak = heir == follower(0);
      keepWorking(heir, () -> weak && leads(heir) > own ? 400 : 20, 5);
    }
    scenario.runFor(2_000);

    afflict(starved, Ailment.CPU);
    scenario.runFor(2_000);

    assertThat(leads(starved)).isZero();
    assertThat(
            realm
                .timeline()
                .runUntil(() -> heirs.stream().anyMatch(SlowNodeStoriesTest::isSlow), 20_000))
        .isFalse();
  }

  @Test
  void norForANetworkThatThisLoadFills() {
    startBusy(9, 0, 90);
    Machine first = leader();
    Machine weak = follower(0);

    afflict(first, Ailment.DISK);
    scenario.runUntil("it leads nothing", () -> isSlow(first) && leads(first) == 0);
    keepBehindWhile(weak, () -> isSlow(first));

    assertThat(realm.timeline().runUntil(() -> isSlow(weak), 20_000)).isFalse();
  }

  @Test
  void aSlowNodesLeadersAreSharedAmongAllNodesOfTheOtherZones() {
    startBusy(6, 0, 240);
    Machine starved = leader();

    afflict(starved, Ailment.CPU);
    scenario.runFor(2_000);

    assertThat(leads(starved)).isZero();
    assertThat(realm.machines()).allSatisfy(each -> assertThat(leads(each)).isLessThan(56));
  }

  @Test
  void inALargeClusterItsFewHeirsPassTheExcessOn() {
    startBusy(15, 0, 600);
    Machine slow = leader();

    afflict(slow, Ailment.DISK);
    scenario.runFor(4_000);

    assertThat(leads(slow)).isZero();
    assertThat(realm.machines()).allSatisfy(each -> assertThat(leads(each)).isLessThan(50));
  }

  @ParameterizedTest
  @CsvSource({"3, 7, 20, 35", "35, 1, 0, 0"})
  void anOverloadedNodeShedsOnlyWhatItMustAndItsHeirsHaveRoomFor(
      long heirsTurnMs, long heirsRestMs, int leastShed, int mostShed) {
    startBusy(3, 0, 240);
    Machine overloaded = leader();
    long before = leads(overloaded);
    for (Machine heir : realm.allBut(List.of(overloaded))) {
      keepWorking(heir, () -> heirsTurnMs, heirsRestMs);
    }
    keepWorking(overloaded, () -> leads(overloaded) > 60 ? 300 : 20, 10);

    assertThat(realm.timeline().runUntil(this::isAnySlow, 25_000)).isFalse();

    assertThat(before - leads(overloaded)).isBetween((long) leastShed, (long) mostShed);
  }

  @Test
  void equallyBusyNodesThatAreOverloadedByTurnsKeepTheirLeaders() {
    start(6, 0, 60);
    long renewed = count(Event.RENEWED);
    for (Machine machine : realm.machines()) {
      // Each has 4.5 s of long turns in every 12, and later a lull of 2 s.
      keepWorking(
          machine,
          () -> {
            long phaseMs = (realm.timeline().nowMs() + 2_000L * machine.id()) % 12_000;
            return phaseMs < 4_500 ? 300 : phaseMs < 10_000 ? 40 : 15;
          },
          10);
    }
    scenario.runFor(20_000);
    // As the work began, some nodes still had room. Those leads may go back.
    long shed = count(Event.RENEWED);
    long before = count(Event.REBALANCED);

    scenario.runFor(40_000);

    assertThat(count(Event.RENEWED)).isEqualTo(shed);
    assertThat(count(Event.REBALANCED) - before).isLessThanOrEqualTo(shed - renewed);
    assertThat(shed - renewed).isLessThanOrEqualTo(60 / 6);
    long settled = count(Event.RENEWED) + count(Event.REBALANCED);
    scenario.runFor(40_000);
    assertThat(count(Event.RENEWED) + count(Event.REBALANCED)).isEqualTo(settled);
  }

  @Test
  void anOverloadedTargetIsGivenLessToLeadWhileTheMoveGoesOn() {
    startBusy(3, 3, 240);
    Machine weak = realm.cluster(NEW).getLast();
    keepWorking(weak, () -> leads(weak) > 10 ? 300 : 5, 10);
    var request =
        new MoveRequest(OLD, NEW, List.of(), List.of(), 20, 0, 0, false, false, List.of(), 0);

    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(30_000);

    assertThat(isAnySlow()).isFalse();
    assertThat(realm.cluster(OLD)).allMatch(source -> leads(source) == 0);
    assertThat(leads(weak)).isLessThan(50);
  }

  @Test
  void oneCongestedSourceDoesNotSlowTheWholeMove() {
    startBusy(5, 3, 120);
    Machine congested = realm.cluster(OLD).getLast();
    var request = new MoveRequest(OLD, NEW, List.of(), 20, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(500);

    keepBehind(realm.allBut(List.of(congested)), congested);
    scenario.runFor(14_000);

    assertThat(realm.cluster(OLD)).allMatch(source -> leads(source) == 0);
  }

  @Test
  void norDoesOneThatIsTooBusyToBeJudgedSlow() {
    startBusy(5, 3, 120);
    Machine busy = realm.cluster(OLD).getLast();

    assertThatAllButItMoveAtThePace(busy);
    assertThat(leads(busy)).as("it has been relieved too").isZero();
  }

  @Test
  void theCatalogIsStillPlannedLast() {
    startBusy(5, 3, 60);
    var planned = new LinkedHashSet<PartitionId>();
    wires.drop(
        (_, _, message) -> {
          Plan plan = message.getCall().getRequest().getWrite().getPlan();
          if (plan.getTarget().getCluster().equals(NEW)) {
            planned.add(PartitionId.unpack(message.getPartition()));
          }
          return false;
        });

    var request = new MoveRequest(OLD, NEW, List.of(), 20, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(700);
    keepWorking(scenario.followers(PartitionId.CATALOG).getLast(), () -> 400, 10);
    scenario.runUntil("it is planned", () -> planned.contains(PartitionId.CATALOG));

    scenario.runFor(10_000);

    assertThat(planned)
        .containsAll(scenario.clients().partitions())
        .last()
        .isEqualTo(PartitionId.CATALOG);
  }

  @Test
  void oneSuchTargetHoldsBackOnlyThePartitionsThatItWillKeep() {
    startBusy(3, 6, 120);
    Machine busy = realm.cluster(NEW).getLast();
    var request = new MoveRequest(OLD, NEW, List.of(), 20, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(500);
    keepWorking(busy, () -> 400, 10);

    scenario.runFor(10_000);

    List<List<Integer>> moved =
        scenario.clients().partitions().stream()
            .map(it -> scenario.route(it).getLeg())
            .filter(leg -> leg.getCluster().equals(NEW))
            .map(Routes::nodes)
            .toList();
    // It is to keep half of the 120 partitions and 32 group shards together, so 76 at most.
    assertThat(moved)
        .filteredOn(it -> !it.contains(busy.id()))
        .hasSizeGreaterThanOrEqualTo(120 - 76);
    assertThat(moved).filteredOn(it -> it.contains(busy.id())).hasSizeBetween(5, 30);
    assertThat(isAnySlow()).isFalse();
  }

  @Test
  void inALargeTargetTheOthersShareWhatWouldWaitLongForIt() {
    start(3, 24, 600);
    Machine busy = realm.cluster(NEW).getLast();
    var request = new MoveRequest(OLD, NEW, List.of(), 50, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(7_000);
    keepWorking(busy, () -> 400, 10);

    // The rest take 6 s more. It would take a minute for half of its 80 seats.
    scenario.runFor(22_000);

    assertThat(isAnySlow()).isFalse();
    assertThat(realm.cluster(OLD)).map(this::leads).containsOnly(0L);
    assertThat(realm.cluster(NEW)).map(this::seatsOf).allMatch(seats -> seats <= 90);
  }

  @Test
  void aNodeThatComesBackLeadsItsShareOfEachTopic() {
    start(3, 0, 6);
    for (int topic = 0; topic < 12; topic++) {
      scenario.createTopic("topic" + topic, 6);
    }
    Machine away = follower(0);
    away.kill();
    scenario.runFor(3_000);

    away.start();
    scenario.runFor(30_000);

    var leadsByTopic =
        partitions().stream()
            .filter(each -> each.leader() == away.id() && each.name().startsWith("topic"))
            .collect(groupingBy(each -> each.name().replaceAll("\\W\\d+$", ""), counting()));
    assertThat(leadsByTopic.values()).hasSize(12).allMatch(leads -> leads <= 2);
  }

  @Test
  void aNodeIsNotSafeToStopWhileTheQuorumWouldNeedASlowOne() {
    startBusy(3, 0, PARTITIONS);
    Machine slow = follower(0);
    Machine drained = follower(1);
    drain(drained);
    awaitSafeToStop(drained);

    Wires.Mend cure = afflict(slow, Ailment.DISK);
    scenario.runFor(3_000);

    assertThat(reasonsNotToStop(drained))
        .singleElement()
        .asString()
        .contains("slow nodes [" + slow.id());
    cure.mend();
    awaitSafeToStop(drained);
  }

  @Test
  void onePauseIsNotSlowness() {
    startBusy(3, 0, PARTITIONS);
    Machine node = leader();

    node.pause();
    scenario.runFor(450);
    node.resume();
    scenario.runFor(2_000);

    assertThat(leader()).isEqualTo(node);
  }

  @Test
  void aNodeThatIsSlowWheneverItLeadsIsTriedLessAndLessOften() {
    startBusy(3, 0, PARTITIONS);
    Machine slow = leader();
    Machine witness = follower(0);
    var spellsMs = new ArrayList<Long>();

    for (int relapse = 0; relapse < 2; relapse++) {
      Wires.Mend cure = afflict(slow, Ailment.CPU);
      scenario.runFor(1_500);
      cure.mend();
      long curedAtMs = realm.timeline().nowMs();
      awaitWell(slow, witness);
      spellsMs.add(realm.timeline().nowMs() - curedAtMs);
    }

    assertThat(spellsMs.getFirst()).isBetween(4_000L, 7_000L);
    assertThat(spellsMs.getLast()).isGreaterThan(10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 67})
  void aMoveWaitsAndSaysWhyWhileWritesPassTheOperatorsLimit(int staggerMs) {
    startBusy(3, 3, PARTITIONS);
    // The starved nodes run all at once, or at different times.
    for (Machine machine : realm.cluster(OLD)) {
      afflict(machine, Ailment.CPU);
      scenario.runFor(staggerMs);
    }
    scenario.runFor(3_000);
    var request =
        new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, false, List.of(), 150);

    long sealed = count(Event.SEALED);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(5_000);

    assertThat(count(Event.SEALED)).isEqualTo(sealed);
    Optional<MoveStatus> status =
        scenario.insist(
            "move status",
            (via, next) ->
                via.ask("move status", (it, done) -> it.operator().moveStatus(done), _ -> {}, next),
            Optional::isPresent);
    assertThat(status.orElseThrow().gate()).contains("wait longer than the limit of 150 ms");
    realm.heal();
    awaitOpenOn(NEW);
  }

  private static boolean isProgress(PeerMessage message) {
    return (message.hasAck() && !message.getAck().getRefused()) || message.hasHistoryHeld();
  }

  private void startBusy(int oldNodes, int newNodes, int partitions) {
    start(oldNodes, newNodes, partitions);
    scenario.runFor(20_000);
    scenario.clients().partitions().stream()
        .limit(PARTITIONS)
        .forEach(each -> writeSteadily(new Producer(scenario.clients(), each)));
    scenario.runFor(1_000);
  }

  /** At its pace the move takes 8 s. */
  private void assertThatAllButItMoveAtThePace(Machine busy) {
    var request = new MoveRequest(OLD, NEW, List.of(), 20, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runFor(500);
    keepWorking(busy, () -> 400, 10);

    BooleanSupplier moved =
        () -> realm.cluster(OLD).stream().allMatch(it -> it == busy || leads(it) == 0);
    assertThat(realm.timeline().runUntil(moved, 10_000)).isTrue();
    assertThat(isAnySlow()).isFalse();
  }

  private void trickleFrom(Machine sender, long durationMs) {
    List<Machine> others = realm.allBut(List.of(sender));
    wires.stall(List.of(sender), others, durationMs);
    Runnable part =
        () -> others.forEach(other -> other.process().stillReceiving(sender.process().member()));
    for (long ms = 0; ms < durationMs; ms += 50) {
      realm.timeline().afterMs(ms, part);
    }
  }

  private boolean isAnySlow() {
    return realm.machines().stream().anyMatch(SlowNodeStoriesTest::isSlow);
  }

  private boolean isAnySlowOrClosed() {
    return isAnySlow() || realm.machines().stream().anyMatch(SlowNodeStoriesTest::hangsUp);
  }

  private static boolean hangsUp(Machine machine) {
    return machine.process().broker().isStarved();
  }

  private static boolean isSlow(Machine machine) {
    return machine.process().broker().isSlow();
  }

  private long leads(Machine machine) {
    Broker witness = realm.allBut(List.of(machine)).getLast().process().broker();
    return scenario.clients().partitions().stream()
        .map(witness::route)
        .filter(route -> route != null && route.getLeader() == machine.id())
        .count();
  }

  /** The reader gets to what it is sent only after over half a second. */
  private void keepBehind(List<Machine> senders, Machine reader) {
    wires.stall(senders, List.of(reader), 600);
    realm.timeline().afterMs(100, () -> keepBehind(senders, reader));
  }

  private void keepBehindWhile(Machine sender, BooleanSupplier overloaded) {
    if (overloaded.getAsBoolean()) {
      wires.stall(List.of(sender), realm.allBut(List.of(sender)), 300);
    }
    realm.timeline().afterMs(100, () -> keepBehindWhile(sender, overloaded));
  }

  private Wires.Mend afflict(Machine machine, Ailment ailment) {
    return switch (ailment) {
      case CPU -> {
        machine.starve(10, 200);
        yield machine::feed;
      }
      case DISK -> {
        machine.drive().slowDownEvenly(200);
        yield machine.drive()::heal;
      }
      case LINK -> wires.loseAndResend(machine, 0.1);
    };
  }

  private void awaitWell(Machine machine, Machine witness) {
    realm.demand(
        "it is well",
        Scenario.STEP_LIMIT_MS,
        () -> statusOf(machine, witness).slow().isEmpty() ? null : statusOf(machine, witness));
  }

  private static NodeStatus statusOf(Machine machine, Machine witness) {
    return witness.process().status().clusters().stream()
        .flatMap(cluster -> cluster.nodes().stream())
        .filter(node -> node.id() == machine.id())
        .findAny()
        .orElseThrow();
  }
}
