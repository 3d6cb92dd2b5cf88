package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Maintenance;
import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.api.Operator;
import dev.baton.core.api.UpgradeStatus;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.state.MaintenanceTable;
import dev.baton.kafka.routing.ShownReplicas;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolling upgrades, and the feature level. */
class UpgradeStoriesTest extends MaintenanceStories {
  private static final int NEXT_LEVEL = FeatureLevel.LATEST + 1;

  private final List<List<Integer>> waves = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"false, 6", "true, 3"})
  void everyNodeRestartsOnceWithNoElectionAndNoRepair(boolean byZone, int expectedWaves) {
    start(6, 0, 12);
    scenario.write(partition, 10);
    long elections = count(Event.ELECTED);

    order((core, done) -> core.startUpgrade(request("a", OLD, "v2", byZone), done));
    UpgradeStatus end = drive("a", this::installV2, this::hasEnded);

    assertThat(end.state()).as(end.reason()).isEqualTo("finished");
    assertThat(waves).hasSize(expectedWaves);
    assertThat(waves.stream().flatMap(List::stream)).hasSize(6).doesNotHaveDuplicates();
    assertThat(count(Event.ELECTED)).isEqualTo(elections);
    assertThat(count(Event.MEMBER_REPLACED)).isZero();
    assertThat(realm.machines()).allSatisfy(each -> assertThat(leadsOf(each)).isPositive());
    scenario.recover();
  }

  @ParameterizedTest
  @CsvSource({"4, false", "6, false", "6, true"})
  void everyPartitionOutlivesOneMoreFaultWhileAWaveIsDown(int nodes, boolean byZone) {
    start(nodes, 0, 12);
    scenario.clients().partitions().forEach(each -> scenario.write(each, 3));
    int first = realm.machines().getFirst().id();
    PartitionId shared =
        scenario.clients().partitions().stream()
            .filter(it -> membersOf(it).contains(first))
            .findFirst()
            .orElseThrow();
    order((core, done) -> core.startUpgrade(request("a", OLD, "v2", byZone), done));
    List<Integer> wave = drive("a", _ -> {}, it -> !it.restart().isEmpty()).wave();
    assertThat(wave).contains(first);

    wave.forEach(id -> realm.machine(id).kill());
    scenario.leader(shared).kill();

    scenario.clients().partitions().forEach(each -> scenario.write(each, 3));
    realm.heal();
    order(Maintenance::cancelUpgrade);
    wave.forEach(id -> order((core, done) -> core.undrain(List.of(id), done)));
    scenario.recover();
  }

  /** A group with {@code client.rack} rebalances when a replica has no rack among the brokers. */
  @Test
  void aStandInIsListedOutOfSyncWhileItsLenderIsNoBroker() {
    start(6, 0, 1);
    scenario.write(partition, 10);
    order((core, done) -> core.startUpgrade(request("a", OLD, "v2", false), done));
    drive("a", this::installV2, it -> !it.restart().isEmpty() && Routes.isLent(route()));

    Broker broker = leader().process().broker();
    var shown = ShownReplicas.of(broker, broker.catalog().topic(partition.topic()), route());
    assertThat(shown.replicas()).hasSize(3).allMatch(node -> broker.broker(node) != null);
    assertThat(shown.replicas()).filteredOn(shown::isInSync).hasSize(2);
  }

  @Test
  void itDrainsNoNodeDuringAnOverloadAndThenGoesOn() {
    start(3, 3, 12);
    startUpgradeUnderLoad(30_000);
    realm.cluster(Layout.NEW).forEach(it -> it.drive().slowDownEvenly(1_100));

    assertThatItWaitsUntilHealed(20_000);
  }

  @Test
  void itWaitsForAsLongAsTheNodesAreShortOfCpu() {
    start(Layout.roomy(3, 3), 12);
    startUpgradeUnderLoad(600_000);
    realm.cluster(Layout.NEW).forEach(it -> it.drive().slowDownEvenly(1_100));
    realm.cluster(Layout.NEW).forEach(it -> keepWorking(it, () -> 40, 1));

    assertThatItWaitsUntilHealed(90_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1_100})
  void itGoesOnWhereWritesAreAlwaysSlowButNothingQueues(int syncMs) {
    start(Layout.roomy(3, 3), 12);
    startUpgradeUnderLoad(600_000);
    realm.cluster(Layout.NEW).forEach(it -> it.drive().slowDownEvenly(syncMs));
    scenario.runFor(5_000);

    UpgradeStatus end = drive("a", this::installV2, this::hasEnded);

    assertThat(end.state()).as(end.reason()).isEqualTo("finished");
  }

  @Test
  void disksThatAllStallTakeNoNodeAwayWhileAnotherRestarts() {
    start(Layout.roomy(3, 0), 12);
    realm.machines().forEach(it -> it.drive().slowDownEvenly(4_500));
    writeSteadily(new Producer(scenario.clients(), partition));
    scenario.runFor(10_000);
    List<Machine> nodes = realm.machines();

    nodes.getFirst().kill();
    nodes.getFirst().start();

    BooleanSupplier isAside =
        () ->
            nodes
                .get(1)
                .process()
                .status()
                .clusters()
                .getFirst()
                .nodes()
                .getLast()
                .stage()
                .equals("down");
    assertThat(realm.timeline().runUntil(isAside, 20_000)).isFalse();
  }

  private void startUpgradeUnderLoad(int stepTimeoutMs) {
    // The catalog stays on the other cluster, so the command itself is answered in time.
    var move = new Operator.MoveRequest(OLD, Layout.NEW, List.of("orders"), 0, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(move, done));
    scenario.runFor(10_000);
    // Waits count where a write arrives, and each of these producers picks any node.
    for (int each = 0; each < 5; each++) {
      scenario
          .clients()
          .partitions()
          .forEach(it -> writeSteadily(new Producer(scenario.clients(), it)));
    }
    var request = new UpgradeRequest("a", Layout.NEW, "v2", false, stepTimeoutMs);
    order((core, done) -> core.startUpgrade(request, done));
  }

  private void assertThatItWaitsUntilHealed(long forMs) {
    scenario.runFor(5_000);
    long untilMs = realm.wallClockMs() + forMs;

    UpgradeStatus waiting = drive("a", this::installV2, _ -> realm.wallClockMs() > untilMs);

    assertThat(waiting.step()).isEqualTo("checking");
    assertThat(waiting.reason()).contains("wait longer than");
    realm.heal();
    assertThat(drive("a", this::installV2, this::hasEnded).state()).isEqualTo("finished");
  }

  @Test
  void standInsCopyNoHistoryAndEverySeatGoesBack() {
    start(6, 0, 12);
    List<PartitionId> all = List.copyOf(scenario.clients().partitions());
    all.forEach(each -> scenario.write(each, 3));
    scenario.runFor(5_000);
    List<Set<Integer>> seats = all.stream().map(this::membersOf).toList();
    long copies = count(Event.HISTORY_COPIED);

    order((core, done) -> core.startUpgrade(request("a", OLD, "v2", true), done));
    UpgradeStatus end = drive("a", this::installV2, this::hasEnded);

    assertThat(end.state()).as(end.reason()).isEqualTo("finished");
    assertThat(count(Event.RESEATED)).isGreaterThanOrEqualTo(2L * 3 * all.size());
    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
    assertThat(all.stream().map(this::membersOf)).containsExactlyElementsOf(seats);
  }

  @Test
  void chunksThatTheReleasesOfStandInsSkippedAreCheckedBeforeATrueHolderGoes() {
    start(4, 0);
    scenario.runFor(20_000); // The scrub would find it.
    Machine garbled = Collections.min(members(), Comparator.comparingInt(Machine::id));
    garbled.drive().garbleNext(partition::equals);
    scenario.write(partition, 3);
    scenario.runFor(1_000);
    garbled.process().run(() -> garbled.process().store().flush(() -> {}));
    order((core, done) -> core.startUpgrade(request("a", OLD, "v2", false), done));
    drive("a", this::installV2, _ -> route().hasLoan() && !route().hasPlanned());
    scenario.write(partition, 3);
    drive("a", this::installV2, _ -> !route().hasLoan());
    order((core, done) -> core.cancelUpgrade(done));
    assertThat(count(Event.DIGEST_MISMATCH)).isZero();

    // With nobody in its place, the release rests on the copies that stay.
    reassign(IntStream.of(0), List.of(1, 2, 3, 4));
    scenario.runUntil("all are members", () -> members().size() == 4);
    awaitRelease();
    reassign(IntStream.of(0), List.of(garbled.id()));
    scenario.runUntil("it is let go", () -> members().size() == 3);
    awaitRelease();

    assertThat(count(Event.DIGEST_MISMATCH)).isPositive();
  }

  /** The owner lacks what came while it was down, which then precedes the new leg. */
  @Test
  void aChangeOfLeaderWhileASeatIsLentDegradesNothing() {
    Machine owner = lendASeat();
    owner.kill();
    scenario.write(partition, 3);
    long leg = route().getLeg().getNumber();
    Machine shortOfDisk = leader();
    forbidCopies(shortOfDisk);
    scenario.runUntil("a new leg", () -> route().getLeg().getNumber() > leg && route().getOpen());
    allowCopies(shortOfDisk);

    owner.start();
    scenario.runFor(3_000);

    assertThat(route().hasLoan()).isTrue();
    assertThat(leader().process().status().degraded()).isZero();
  }

  /** It copies nothing until it has its seats back, so the upgrade must not wait for that. */
  @Test
  void anUpgradeGoesOnIfTheOwnerOfALentSeatComesBackEmpty() {
    Machine owner = lendASeat();
    owner.wipe();
    owner.install("v2", NEXT_LEVEL);
    owner.start();

    UpgradeStatus end = drive("a", this::installV2, this::hasEnded);

    assertThat(end.state()).as(end.reason()).isEqualTo("finished");
    assertThat(scenario.readAll(partition)).hasSize(3);
  }

  /** Gives the first wave's node, which is due to restart, and has lent its seat. */
  private Machine lendASeat() {
    start(4, 0, 4);
    scenario.runFor(5_000);
    partition =
        scenario.clients().partitions().stream()
            .filter(it -> membersOf(it).containsAll(List.of(1, 2)))
            .findFirst()
            .orElseThrow();
    scenario.write(partition, 3);
    begin("a", OLD, "v2");
    UpgradeStatus due =
        drive(
            "a",
            this::installV2,
            it ->
                !it.restart().isEmpty()
                    && route().hasLoan()
                    && !membersOf(partition).containsAll(it.wave()));
    waves.add(due.wave());
    return realm.machine(due.wave().getFirst());
  }

  @Test
  void standInsCopyTheHistoryAndStayIfTheWaveNeverComesBack() {
    start(4, 0, 8);
    List<PartitionId> all = List.copyOf(scenario.clients().partitions());
    all.forEach(each -> scenario.write(each, 3));
    begin("a", OLD, "v2");
    int gone = drive("a", _ -> {}, it -> !it.restart().isEmpty()).wave().getFirst();

    realm.machine(gone).kill();
    scenario.runFor(330_000);

    assertThat(all.stream().map(scenario::route))
        .allMatch(it -> !it.hasLoan() && !it.getUnreleased() && !Routes.names(it, gone));
  }

  /** The scenario's checks hold throughout, and its recovery verifies every replica. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void nothingIsLostWhenANodeFailsOrIsEmptiedAtAnyMomentOfALoan(int seed) {
    var random = new Random(seed);
    start(4 + random.nextInt(3), 0, 6);
    List<PartitionId> all = List.copyOf(scenario.clients().partitions());
    boolean byZone = random.nextBoolean();
    for (int fault = 0; fault < 3; fault++) {
      String driver = "driver" + fault;
      order((core, done) -> core.startUpgrade(request(driver, OLD, "", byZone), done));
      waves.clear();
      var turnsLeft = new AtomicInteger(random.nextInt(60));
      drive(
          driver,
          this::installV2,
          status -> {
            scenario.write(all.get(random.nextInt(all.size())), 1);
            return hasEnded(status) || turnsLeft.decrementAndGet() < 0;
          });
      Machine victim = realm.machines().get(random.nextInt(realm.machines().size()));
      if (random.nextBoolean()) {
        victim.wipe();
      } else {
        victim.powerOff();
      }
      scenario.runFor(random.nextInt(8_000));
      realm.heal();
      scenario.runFor(20_000);
    }
    order(Maintenance::cancelUpgrade);
    order((core, done) -> core.undrain(ids(realm.machines().toArray(Machine[]::new)), done));
    scenario.recover();
    assertThat(count(Event.RESEATED)).isPositive();
  }

  private Set<Integer> membersOf(PartitionId id) {
    return Set.copyOf(Routes.nodes(scenario.route(id).getLeg()));
  }

  @Test
  void theBalancerRestsWhileAWaveWaitsForFullStrength() {
    start(3, 0, 900);
    Machine first = realm.machines().getFirst();
    drain(first);
    awaitSafeToStop(first);
    order((core, done) -> core.undrain(ids(first), done));
    scenario.runUntil("leads are returning", () -> leadsOf(first) > 10);

    begin("a", OLD, "v2");
    scenario.runFor(500);
    long leads = leadsOf(first);
    scenario.runFor(5_000);
    assertThat(leadsOf(first)).isEqualTo(leads);

    order((core, done) -> core.cancelUpgrade(done));
    scenario.runUntil("leads return again", () -> leadsOf(first) > leads + 100);
  }

  @Test
  void theBalancerGoesOnWhenAnUpgradesCommandHasDied() {
    start(3, 0, 300);
    Machine first = realm.machines().getFirst();
    drain(first);
    awaitSafeToStop(first);
    order((core, done) -> core.undrain(ids(first), done));

    begin("a", OLD, "v2");

    scenario.runUntil("leads return", () -> leadsOf(first) > 90);
  }

  @Test
  void itHaltsWhenAnotherNodeDiesAndResumesWhereItWas() {
    start(3, 0);
    begin("a", OLD, "v2");
    drive("a", this::installV2, it -> it.done().size() == 1 && it.step().equals("draining"));
    Machine victim = realm.machines().getLast();
    victim.kill();

    UpgradeStatus halted = drive("a", this::installV2, this::hasEnded);
    assertThat(halted.reason()).isEqualTo("node " + victim.id() + " is down");
    assertThat(waves).hasSize(1);

    victim.start();
    scenario.runFor(1_000);
    begin("b", OLD, "v2");
    assertThat(drive("b", this::installV2, this::hasEnded).state()).isEqualTo("finished");
    assertThat(waves).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void aNodeThatWasPutBackOnItsOldBuildIsUpgradedAgain() {
    start(3, 0, 30);
    begin("a", OLD, "v2");
    drive("a", this::installV2, it -> it.step().equals("returning"));
    Machine first = realm.machines().getFirst();
    first.kill();
    scenario.runFor(4_000);
    assertThat(drive("a", this::installV2, this::hasEnded).state()).isEqualTo("halted");
    restartWith(first, "v1", FeatureLevel.LATEST);
    scenario.runFor(5_000);
    waves.clear();

    begin("b", OLD, "v2");

    assertThat(drive("b", this::installV2, this::hasEnded).state()).isEqualTo("finished");
    assertThat(waves).hasSize(3).contains(ids(first));
  }

  @Test
  void clocksThatDifferNeitherHaltItNorUnseatItsDriver() {
    start(3, 0);
    realm.machine(2).skewWallClock(3_600_000);
    realm.machine(3).skewWallClock(-3_600_000);
    begin("a", OLD, "v2");

    assertThat(drive("a", this::installV2, this::hasEnded).state()).isEqualTo("finished");
  }

  @Test
  void theTargetOfAPausedMoveIsUpgradedWhileItStillCopies() {
    start(3, 3);
    scenario.write(partition, 10);
    moveWithoutHistory();
    scenario.order("pause", Operator::pauseMove);
    begin("a", NEW, "v2");

    UpgradeStatus end =
        drive(
            "a",
            machine -> {
              installV2(machine);
              forbidCopies(machine);
            },
            this::hasEnded);

    assertThat(end.state()).as(end.reason()).isEqualTo("finished");
    assertThat(route().getFormerCount()).isPositive();
  }

  @Test
  void aWaveTakesItsLoadBackBeforeCopiesEndAndTheNextWaitsForThem() {
    start(3, 0, 12);
    scenario.clients().partitions().forEach(each -> scenario.write(each, 3));
    begin("a", OLD, "v2");
    int first = drive("a", this::installV2, it -> !it.restart().isEmpty()).wave().getFirst();
    wires.drop((_, _, it) -> it.hasHistoryHeld() && PartitionId.unpack(it.getPartition()).isData());

    long untilMs = realm.wallClockMs() + 15_000;
    UpgradeStatus status = drive("a", this::installV2, _ -> realm.wallClockMs() > untilMs);

    assertThat(status.step()).isEqualTo("returning");
    assertThat(status.reason()).contains("copying or checking");
    assertThat(realm.machine(first).process().broker().isDraining()).isFalse();
  }

  @Test
  void aSlowNodeInAnotherZoneOnlyDelaysAWave() {
    start(6, 0, 12);
    scenario.runFor(20_000);
    scenario
        .clients()
        .partitions()
        .forEach(each -> keepWriting(new Producer(scenario.clients(), each)));
    realm.machine(2).drive().slowDownEvenly(200);
    scenario.runFor(5_000);
    order((core, done) -> core.startUpgrade(request("a", OLD, "v2", true), done));
    drive("a", this::installV2, it -> it.reason().contains("slow nodes"));

    UpgradeStatus later = drive("a", this::installV2, it -> hasEnded(it) || !waves.isEmpty());

    assertThat(later.state()).as(later.reason()).isEqualTo("running");
  }

  @Test
  void itHaltsAtOnceIfATopicNeedsEveryNodeInSync() {
    start(3, 0);
    requireInSync(3);
    begin("a", OLD, "v2");

    assertThat(drive("a", this::installV2, this::hasEnded).reason())
        .contains("min.insync.replicas: lower it");
    assertThat(waves).isEmpty();
  }

  @Test
  void aWrongBuildHaltsIt() {
    start(3, 0);
    begin("a", OLD, "v3");

    assertThat(drive("a", this::installV2, this::hasEnded).reason())
        .contains("with build v2, not v3");
  }

  @Test
  void aBuildThatDoesNotStartCanBeTakenBack() {
    start(3, 0);
    begin("a", OLD, "v2");
    drive("a", this::installV2, this::hasEnded);
    waves.clear();
    begin("b", OLD, "broken");

    assertThat(drive("b", Machine::kill, this::hasEnded).reason())
        .contains("have yet to come back");
    waves.clear();
    begin("c", OLD, "v2");

    assertThat(drive("c", this::installV2, this::hasEnded).state()).isEqualTo("finished");
    assertThat(waves).containsExactly(ids(realm.machines().getFirst()));
  }

  @Test
  void aSecondDriverWaitsUntilTheFirstIsSilentAndThenShutsItOut() {
    start(3, 3);
    begin("a", OLD, "");
    var admin = new NodeAdmin(scenario.clients());
    NodeAdmin.Command second =
        (core, done) -> core.startUpgrade(request("b", OLD, "", false), done);

    assertThat(
            scenario.<Reply>ask(
                leader().process(), (via, next) -> admin.order(via, "start", second, next)))
        .hasValueSatisfying(reply -> assertThat(reply.getReason()).contains("another command"));
    assertThat(begin("c", NEW, "").getReason()).contains("upgrade of cluster old is under way");
    assertThat(order((core, done) -> core.drain(ids(leader()), done)).getStatus())
        .isEqualTo(Status.REFUSED);

    assertThat(order(second).getStatus()).isEqualTo(Status.OK);
    assertThat(order((core, done) -> core.advanceUpgrade("a", false, _ -> {}, done)).getReason())
        .contains("taken the upgrade over");
  }

  @Test
  void anUpgradeAndARunningMoveShutEachOtherOut() {
    start(3, 3, 200);
    scenario.startMove(OLD, NEW);
    assertThat(begin("a", OLD, "").getReason()).contains("a move is under way");

    scenario.order("pause", Operator::pauseMove);
    assertThat(begin("a", OLD, "").getStatus()).isEqualTo(Status.OK);
    var moves = new MoveAdmin(scenario.clients());
    assertThat(
            scenario.<Reply>ask(
                leader().process(),
                (via, next) -> moves.order(via, "resume", Operator::resumeMove, next)))
        .hasValueSatisfying(reply -> assertThat(reply.getReason()).contains("an upgrade"));

    drive("a", this::installV2, it -> it.step().equals("draining"));
    order(Maintenance::cancelUpgrade);
    scenario.order("resume", Operator::resumeMove);
    scenario.recover();
  }

  @Test
  void aCancelLeavesDrainedTheNodeWhoseRestartCommandMayStillRun() {
    start(3, 0);
    begin("a", OLD, "v2");
    UpgradeStatus told = drive("a", this::installV2, it -> !it.restart().isEmpty());
    Machine restarting = realm.machine(told.wave().getFirst());
    Machine other = realm.machines().getLast();

    order(Maintenance::cancelUpgrade);
    drain(other);
    scenario.runFor(20_000);

    assertThat(reasonsNotToStop(other)).isNotEmpty();
    assertThat(drive("a", this::installV2, this::hasEnded).state()).isEqualTo("cancelled");
    installV2(restarting);
    order((core, done) -> core.undrain(ids(restarting), done));
    awaitSafeToStop(other);
  }

  @ParameterizedTest
  @ValueSource(strings = {"v2", "v3"})
  void soDoesOneAfterAnotherCommandHasTakenOver(String build) {
    start(3, 0);
    begin("a", OLD, "v2");
    drive("a", this::installV2, it -> !it.restart().isEmpty());
    Machine other = realm.machines().getLast();
    scenario.runFor(MaintenanceTable.DRIVER_GONE_MS);
    begin("b", OLD, build);

    order(Maintenance::cancelUpgrade);
    drain(other);
    scenario.runFor(20_000);

    assertThat(reasonsNotToStop(other)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatWasUndrainedInAHaltHandsOverAgainBeforeItsRestart(boolean byZone) {
    start(6, 0, 300);
    order((core, done) -> core.startUpgrade(request("a", OLD, "v2", byZone), done));
    UpgradeStatus told = drive("a", this::installV2, it -> !it.restart().isEmpty());
    Machine first = realm.machine(told.wave().getFirst());
    order((core, done) -> core.haltUpgrade("a", "the command failed", done));
    order((core, done) -> core.undrain(ids(first), done));
    scenario.runUntil("leads return", () -> leadsOf(first) > 40);

    begin("b", OLD, "v2");
    drive("b", this::installV2, it -> !it.restart().isEmpty());

    assertThat(leadsOf(first)).isZero();
  }

  @Test
  void aNodeThatARunningUpgradeWillPutBackIsNotCalledSafeToStop() {
    start(3, 0);
    begin("a", OLD, "v2");
    Machine first =
        realm.machine(
            drive("a", this::installV2, it -> it.step().equals("restarting")).wave().getFirst());

    assertThat(reasonsNotToStop(first)).singleElement().asString().contains("back in service");
  }

  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "false, false", "true, false"})
  void aNodeThatAnOperatorDrainsOrIsToldIsSafeInAHaltStaysDrained(
      boolean isCancelled, boolean drains) {
    start(3, 0);
    begin("a", OLD, "v2");
    Machine first =
        realm.machine(
            drive("a", this::installV2, it -> it.step().equals("draining")).wave().getFirst());
    order((core, done) -> core.haltUpgrade("a", "it took too long", done));
    if (drains) {
      drain(first);
    }
    awaitSafeToStop(first);

    if (isCancelled) {
      order(Maintenance::cancelUpgrade);
    }
    begin("b", OLD, "v2");

    assertThat(drive("b", this::installV2, this::hasEnded).reason())
        .startsWith("node " + first.id() + " is drained");
    order((core, done) -> core.undrain(ids(first), done));
    begin("c", OLD, "v2");
    assertThat(drive("c", this::installV2, this::hasEnded).state()).isEqualTo("finished");
    assertThat(waves).hasSize(3);
  }

  @Test
  void theLevelRisesOnlyWhenBothClustersSupportItAndThenOldBuildsStayOut() {
    start(3, 3);
    NodeAdmin.Command raise = (core, done) -> core.raiseFeatureLevel(NEXT_LEVEL, done);
    begin("a", NEW, "v2");
    drive("a", this::installV2, this::hasEnded);
    assertThat(order(raise).getReason()).contains(realm.cluster(OLD).getFirst().id() + ", ");
    waves.clear();
    begin("b", OLD, "v2");
    drive("b", this::installV2, this::hasEnded);

    assertThat(order(raise).getStatus()).isEqualTo(Status.OK);
    scenario.write(partition, 3);
    Machine ownDisk = realm.cluster(OLD).getLast();
    Machine blankDisk = realm.cluster(NEW).getLast();
    blankDisk.wipe();
    for (Machine machine : List.of(ownDisk, blankDisk)) {
      restartWith(machine, "v1", FeatureLevel.LATEST);
      scenario.runUntil("it gives up", () -> machine.process() == null);
      assertThat(machine.lastRefusal()).contains("the realm is at feature level " + NEXT_LEVEL);
      installV2(machine);
    }
    scenario.recover();
  }

  private void keepWriting(Producer producer) {
    if (producer.isDrained()) {
      producer.produce(1);
    }
    realm.timeline().afterMs(100, () -> keepWriting(producer));
  }

  private Reply begin(String driver, String cluster, String build) {
    return order((core, done) -> core.startUpgrade(request(driver, cluster, build, false), done));
  }

  private static UpgradeRequest request(
      String driver, String cluster, String build, boolean byZone) {
    return new UpgradeRequest(driver, cluster, build, byZone, 30_000);
  }

  /** Does what the command does, until the status will do. */
  private UpgradeStatus drive(
      String driver, Consumer<Machine> restart, Predicate<UpgradeStatus> willDo) {
    var seen = new ArrayList<UpgradeStatus>();
    for (int turn = 0; turn < 1_000; turn++) {
      Reply reply =
          order(
              (core, done) ->
                  core.advanceUpgrade(
                      driver,
                      false,
                      status -> {
                        seen.add(status);
                        done.accept(Replies.OK);
                      },
                      done));
      assertThat(reply).isEqualTo(Replies.OK);
      UpgradeStatus status = seen.getLast();
      if (willDo.test(status)) {
        return status;
      }
      if (!status.restart().isEmpty() && !waves.contains(status.wave())) {
        waves.add(status.wave());
        status.restart().forEach(node -> restart.accept(realm.machine(node.id())));
      }
      scenario.runFor(200);
    }
    throw new AssertionError("the upgrade is stuck: " + seen.getLast());
  }

  private boolean hasEnded(UpgradeStatus status) {
    return !status.state().equals("running");
  }

  private void installV2(Machine machine) {
    restartWith(machine, "v2", NEXT_LEVEL);
  }

  private static void restartWith(Machine machine, String build, int level) {
    machine.kill();
    machine.install(build, level);
    machine.start();
  }
}
