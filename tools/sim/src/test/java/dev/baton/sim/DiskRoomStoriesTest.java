package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.MovePlan;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Seats go where their bytes fit. A node that runs out of space is a violation. */
class DiskRoomStoriesTest extends MaintenanceStories {
  private static final int BATCH_BYTES = 4_000;
  private static final long DISK_BYTES = 4_000_000;

  private final Map<PartitionId, Integer> batches = new TreeMap<>();

  @Test
  void aRepairThatWouldFillTheOtherNodeOfTheZoneStaysDegradedAndSaysWhy() {
    start(6, 0, 24);
    realm.machines().forEach(machine -> resize(machine, DISK_BYTES));
    fill(_ -> 36);
    Machine mate = realm.machine(1);
    long before = bytesOn(mate);

    realm.machine(4).kill();
    scenario.runFor(15_000);
    fill(_ -> 2);

    assertThat(count(Event.REFUSED_FOR_DISK)).isZero();
    assertThat(bytesOn(mate)).isGreaterThan(before * 5 / 4);
    assertThat(bytesOn(realm.machine(4))).isPositive();
    assertThat(problems()).contains("members that are down cannot be replaced", "orders-");

    resize(mate, 2 * DISK_BYTES);
    scenario.runUntil("the rest is repaired", () -> bytesOn(realm.machine(4)) == 0);
    scenario.runUntil("status is content", () -> !problems().contains("cannot be replaced"));
  }

  @Test
  void aLostNodesBytesSpreadOverItsWholeZone() {
    start(18, 0, 360);
    realm.machines().forEach(machine -> resize(machine, DISK_BYTES));
    fill(_ -> 2);
    Machine lost = realm.machine(9);

    lost.kill();
    scenario.runUntil("it is replaced", () -> partitionsOn(lost) == 0);

    assertThat(fullestOverMean(List.of(3, 6, 12, 15, 18))).isLessThan(1.1);
  }

  @Test
  void aMoveFillsUnequalDisksEvenlyWithSkewedPartitions() {
    start(3, 6, 60);
    fill(index -> 1 + 60 / (index + 1));
    List<Machine> targets = realm.cluster(NEW);
    targets.forEach(machine -> resize(machine, machine.id() <= 13 ? DISK_BYTES : DISK_BYTES / 2));

    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();

    assertThat(fullestOverMean(targets.stream().map(Machine::id).toList())).isLessThan(1.1);
  }

  @Test
  void aPartitionThatFitsNoTargetNodeBlocksThePlanAndIfAcceptedStaysBehind() {
    start(3, 6, 12);
    fill(index -> index == 0 ? 200 : 1);
    realm.cluster(NEW).forEach(machine -> resize(machine, DISK_BYTES / 4));

    assertThat(plan().blocker().orElseThrow().detail()).contains("orders-0 needs", "--accept disk");

    startMoveAnyway();
    scenario.runUntil("status says why", () -> problems().contains("the move waits: orders-0"));
    scenario.runUntil(
        "the move's status says why",
        () -> scenario.moveStatus().orElseThrow().stuck().toString().contains("orders-0 needs"));
    assertThat(isOn(OLD)).isTrue();

    realm.cluster(NEW).forEach(machine -> resize(machine, DISK_BYTES));
    new Recovery(scenario).demandThatTheMoveEnds();
  }

  @Test
  void aDecommissionWhoseSeatsWouldNotFitIsRefused() {
    start(6, 0, 24);
    realm.machines().forEach(machine -> resize(machine, DISK_BYTES));
    fill(_ -> 36);

    Reply refusal = order((core, done) -> core.decommission(List.of(4), done));

    assertThat(refusal.getReason()).contains("without nodes [4]", "needs");
    resize(realm.machine(1), 2 * DISK_BYTES);
    assertThat(order((core, done) -> core.decommission(List.of(4), done)).getReason()).isEmpty();
  }

  @Test
  void oneWhoseRecordsFitOnlyBecauseTheyCompressIsCarriedOutInSteps() {
    start(3, 6, 24);
    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();
    fill(_ -> 36);
    scenario.runFor(5_000);
    realm.cluster(NEW).forEach(machine -> resize(machine, DISK_BYTES / 2));

    assertThat(order((core, done) -> core.decommission(List.of(14), done)).getReason()).isEmpty();

    assertThat(bytesOn(realm.machine(11))).isGreaterThan(DISK_BYTES / 2);
  }

  @Test
  void seatsLeaveALowDiskWhileAMoveWaitsForRoom() {
    start(3, 6, 12);
    fill(index -> index == 0 ? 200 : 1);
    realm.cluster(NEW).forEach(machine -> resize(machine, DISK_BYTES / 4));
    startMoveAnyway();
    scenario.runFor(10_000);
    Machine low = realm.machine(11);
    assertThat(bytesOn(low)).isPositive();

    low.drive().shrink(DISK_BYTES / 4, 20_000);

    scenario.runUntil("its seats have left", () -> bytesOn(low) == 0);
    assertThat(isOn(OLD)).isTrue();
  }

  @Test
  void seatsLeaveADiskThatAnotherProgramFillsAndThenStayAway() {
    start(6, 0, 24);
    realm.machines().forEach(machine -> resize(machine, DISK_BYTES));
    fill(_ -> 10);
    Machine crowded = realm.machine(1);
    long before = bytesOn(crowded);

    crowded.drive().shrink(DISK_BYTES, DISK_BYTES / 10);
    scenario.runUntil("most of its seats have left", () -> bytesOn(crowded) < before / 2);
    scenario.runFor(20_000);

    long steps = count(Event.REBALANCED);
    scenario.runFor(20_000);
    assertThat(count(Event.REBALANCED)).isEqualTo(steps);
    assertThat(bytesOn(crowded)).isLessThan(before / 2);
  }

  @Test
  void partitionsThatGrowUnevenlyAreSpreadByTheirBytes() {
    start(6, 0, 48);
    realm.machines().forEach(machine -> resize(machine, DISK_BYTES));
    scenario.runFor(16_000);
    List<Integer> heavy = new ArrayList<>();
    scenario.clients().partitions().stream()
        .filter(id -> Routes.member(scenario.route(id).getLeg(), 1) != null)
        .forEach(id -> heavy.add(id.index()));

    fill(index -> heavy.contains(index) ? 8 : 1);
    scenario.runFor(20_000);

    assertThat(fullestOverMean(List.of(1, 2, 3, 4, 5, 6))).isLessThan(1.1);
  }

  /** Returns once all partitions but one have moved. */
  private void startMoveAnyway() {
    var anyway =
        new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, false, List.of(Risk.DISK));
    scenario.order("start move", (operator, done) -> operator.startMove(anyway, done));
    scenario.runUntil("the others have moved", () -> isOnNew(batches.size() - 1));
  }

  /** Writes to each partition so many batches, by its index. */
  private void fill(IntUnaryOperator count) {
    scenario.clients().padBatches(BATCH_BYTES);
    for (PartitionId id : scenario.clients().partitions()) {
      scenario.write(id, count.applyAsInt(id.index()));
      batches.merge(id, count.applyAsInt(id.index()), Integer::sum);
    }
  }

  /** Gives the disk that size, and nothing on it but the node's own files. */
  private void resize(Machine machine, long totalBytes) {
    long freeBytes = totalBytes - machine.drive().contents().usedBytes();
    machine.drive().shrink(totalBytes, freeBytes - new DiskSpace(0, totalBytes).reserveBytes());
    scenario.runFor(600);
  }

  private long bytesOn(Machine machine) {
    return batches.entrySet().stream()
        .filter(it -> Routes.member(scenario.route(it.getKey()).getLeg(), machine.id()) != null)
        .mapToLong(it -> (long) it.getValue() * BATCH_BYTES)
        .sum();
  }

  /** By one node's routes, which is cheap enough to ask after every event. */
  private long partitionsOn(Machine machine) {
    Incarnation asked = realm.machine(1).process();
    return batches.keySet().stream()
        .filter(id -> Routes.member(asked.broker().route(id).getLeg(), machine.id()) != null)
        .limit(1)
        .count();
  }

  private double fullestOverMean(List<Integer> nodes) {
    var fills =
        nodes.stream()
            .map(realm::machine)
            .mapToDouble(it -> (double) bytesOn(it) / it.drive().space().totalBytes())
            .summaryStatistics();
    return fills.getMax() / fills.getAverage();
  }

  private boolean isOnNew(int partitions) {
    return batches.keySet().stream()
            .filter(id -> scenario.route(id).getLeg().getCluster().equals(NEW))
            .count()
        == partitions;
  }

  private MovePlan plan() {
    var plans = new ArrayList<MovePlan>();
    Incarnation server = realm.machine(1).process();
    server.run(
        () -> server.operator().planMove(MoveAdmin.everything(OLD, NEW), plans::add, _ -> {}));
    scenario.runUntil("a plan", () -> !plans.isEmpty());
    return plans.getFirst();
  }

  private String problems() {
    scenario.runFor(200);
    return realm.machine(2).process().status().problems().stream()
        .map(it -> it.partition() + ": " + it.cause())
        .collect(Collectors.joining("\n"));
  }
}
