package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.sim.client.Committer;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seats and leaders are spread. */
class BalanceStoriesTest extends MaintenanceStories {
  @Test
  void twoBusyPartitionsOnOneNodeArePartedAndGrowLightAgain() {
    start(3, 0, 6);
    scenario.runFor(16_000);
    List<PartitionId> busy =
        IntStream.range(0, 6)
            .mapToObj(index -> new PartitionId(partition.topic(), index))
            .filter(id -> scenario.leader(id).equals(leader()))
            .limit(2)
            .toList();
    List<Producer> producers =
        busy.stream().map(id -> new Producer(scenario.clients(), id)).toList();

    // Two windows, as one of them may change leader before it has been weighed, and start again.
    for (int elapsedMs = 0; elapsedMs < 62_000; elapsedMs++) {
      producers.forEach(producer -> producer.produce(1));
      scenario.runFor(1);
    }
    scenario.drain(producers);

    assertThat(busy).allMatch(id -> Routes.weight(scenario.route(id)) >= 8);
    assertThat(busy).map(scenario::leader).hasSize(2).doesNotHaveDuplicates();
    scenario.runFor(100_000);
    assertThat(busy).allMatch(id -> Routes.weight(scenario.route(id)) == 1);
  }

  @Test
  void aNodeThatCoordinatesBusyGroupsLeadsFewerPartitions() {
    start(3, 0, 90);
    scenario.runFor(16_000);
    var committer = new Committer(scenario.clients(), partition, 0);

    for (long endMs = realm.timeline().nowMs() + 62_000; realm.timeline().nowMs() < endMs; ) {
      scenario.insist("fetch", committer::fetch, _ -> true);
    }

    assertThat(Routes.weight(scenario.route(committer.shard()))).isGreaterThanOrEqualTo(8);
    Machine coordinator = scenario.leader(committer.shard());
    assertThat(partitions())
        .filteredOn(each -> each.leader() == coordinator.id())
        .hasSizeLessThan(38);
  }

  @Test
  void aNodeThatIsNearlyOutOfDiskIsGivenNoSeats() {
    start(5, 0, 30);
    Machine full = realm.machine(1);
    Machine dead = realm.machine(2);
    full.kill();
    scenario.runUntil("it is replaced", () -> dataSeatsOf(full) == 0);
    scenario.runFor(5_000);
    full.start();
    full.process().reportDiskSpace(1, 1L << 40);

    scenario.runFor(20_000);
    assertThat(dataSeatsOf(full)).as("by balancing").isZero();

    dead.kill();
    scenario.runUntil("it is replaced", () -> dataSeatsOf(dead) == 0);
    assertThat(dataSeatsOf(full)).as("by repair").isZero();
  }

  @Test
  void membersThatShareAHostAfterARepairArePartedOnceTheLostHostIsBack() {
    loseOneOfThreeHosts();

    scenario.recover();
    scenario.runFor(60_000);

    assertThat(partitions())
        .allSatisfy(each -> assertThat(each.members()).map(node -> node % 3).contains(0, 1, 2));
  }

  @Test
  void membersGoOnSharingAHostWhileTheOtherIsNearlyOutOfDisk() {
    List<Machine> full = loseOneOfThreeHosts();
    scenario.runFor(5_000);

    for (Machine machine : full) {
      machine.start();
      machine.process().reportDiskSpace(1, 1L << 40);
    }
    scenario.runFor(20_000);

    assertThat(full).map(this::dataSeatsOf).containsOnly(0L);
  }

  @Test
  void aSlowMoveDoesNotPaceRebalancingOnceItsSourceHasRetired() {
    start(3, 4, 8);
    var crawl = new MoveRequest(OLD, NEW, List.of(), 0, 1);
    scenario.order("start move", (operator, done) -> operator.startMove(crawl, done));
    // Nothing is written until all has moved, or its copy would never end.
    scenario.runFor(5_000);
    scenario.recover();
    retireTheOldCluster();
    scenario.clients().partitions().forEach(each -> scenario.write(each, 20));

    Machine leaving = leader();
    order((core, done) -> core.decommission(ids(leaving), done));

    assertThat(dataSeatsOf(leaving)).isZero();
    scenario.recover();
  }

  /** Gives the lost host's nodes, once they have been replaced. */
  private List<Machine> loseOneOfThreeHosts() {
    start(6, 0, 30);
    for (Machine machine : realm.machines()) {
      machine.moveToZone("only");
      machine.moveToHost("host" + machine.id() % 3);
      machine.kill();
      machine.start();
      scenario.recover();
    }
    List<Machine> lost = List.of(realm.machine(3), realm.machine(6));
    lost.forEach(Machine::kill);
    scenario.runUntil(
        "they are replaced", () -> lost.stream().allMatch(it -> dataSeatsOf(it) == 0));
    return lost;
  }

  private long dataSeatsOf(Machine machine) {
    return partitions().stream()
        .filter(each -> each.name().startsWith("orders") && each.members().contains(machine.id()))
        .count();
  }
}
