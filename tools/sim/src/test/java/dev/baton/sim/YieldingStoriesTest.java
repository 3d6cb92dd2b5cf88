package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.LoadNote;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Observer.Event;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Cpu;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With no limit from the operator, a move goes by the room of the nodes that take partitions. */
class YieldingStoriesTest extends OperatorStories {
  @BeforeEach
  void startLoad() {
    start(Layout.roomy(3, 3), 12);
    scenario.runFor(5_000);
    scenario
        .clients()
        .partitions()
        .forEach(it -> keepWriting(new Producer(scenario.clients(), it)));
  }

  @Test
  void aMoveRelievesAnOverloadedSource() {
    overload(OLD);

    scenario.startMove(OLD, NEW);

    scenario.runUntil("all have moved", () -> partitionsOn(OLD).isEmpty());
  }

  @Test
  void aMoveWaitsOutAnOverloadOfItsTargetSaysWhyAndThenGoesOn() {
    overload(NEW);

    scenario.startMove(OLD, NEW);
    // An idle disk shows that it is slow only once it has some partitions.
    scenario.runFor(12_000);
    List<PartitionId> left = partitionsOn(OLD);
    scenario.runFor(18_000);

    assertThat(partitionsOn(OLD)).isNotEmpty().isEqualTo(left);
    assertThat(status().progress().waitsFor())
        .matches("room on node 1\\d .* of its disk is spare.");
    assertThat(LoadNote.of(realm.machine(1).process().status()))
        .extracting(LoadNote::what)
        .contains("Short of disk speed", "Handoffs in new wait");
    realm.heal();
    scenario.runUntil("all have moved", () -> partitionsOn(OLD).isEmpty());
  }

  @Test
  void theWayBackLeavesAnOverloadedCluster() {
    scenario.startMove(OLD, NEW);
    scenario.runUntil("all have moved", () -> partitionsOn(OLD).isEmpty());
    scenario.runFor(10_000);
    overload(NEW);

    assertThat(back()).matches(Replies::isOk);

    scenario.runFor(30_000);
    assertThat(partitionsOn(OLD)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 4_000})
  void aMoveToWeakerNodesMakesNoWriteWaitThreeSeconds(int micros) {
    realm.cluster(NEW).forEach(it -> it.limitCpu(new Cpu(micros, 100)));
    List<ScriptedProducer> probes =
        scenario.clients().partitions().stream()
            .map(it -> new ScriptedProducer(scenario, it))
            .toList();

    scenario.startMove(OLD, NEW);

    for (int sequence = 0; sequence < 30; sequence++) {
      for (ScriptedProducer probe : probes) {
        long sentAtMs = realm.timeline().nowMs();
        probe.store(sequence);
        assertThat(realm.timeline().nowMs() - sentAtMs).isLessThan(3_000);
      }
      scenario.runFor(500);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a stall of every thread, as a simulated one is, looks like a death",
      withExceptions = AssertionError.class)
  void theFirstStallOfAnOverloadElectsNobody() {
    long elections = count(Event.ELECTED);

    leader().work(1_000, () -> {});
    scenario.runFor(700);
    realm.cluster(OLD).forEach(it -> it.limitCpu(new Cpu(4_000, 100)));
    scenario.runFor(5_000);

    assertThat(count(Event.ELECTED)).isEqualTo(elections);
  }

  @Test
  @ExpectedToFail(
      value = "a move can wait for a storm, but cannot give the nodes the CPU to clear it",
      withExceptions = AssertionError.class)
  void aStormAndAKillInMidMoveMakeNoWriteWaitThreeSeconds() {
    realm.machines().forEach(it -> it.limitCpu(new Cpu(1_000, 100)));
    var probe = new ScriptedProducer(scenario, partition);
    probe.store(0);
    scenario.startMove(OLD, NEW);

    Machine killed = leader();
    killed.kill();
    for (int producer = 0; producer < 3_000; producer++) {
      new Producer(scenario.clients(), partition).produce(1);
    }
    scenario.runFor(500);

    long sentAtMs = realm.timeline().nowMs();
    scenario.runUntil("it has a new leader", () -> route().getLeader() != killed.id());
    probe.store(1);
    assertThat(realm.timeline().nowMs() - sentAtMs).isLessThan(3_000);
  }

  private void overload(String cluster) {
    realm.cluster(cluster).forEach(it -> it.drive().slowDownEvenly(1_200));
    scenario.runFor(5_000);
  }

  private List<PartitionId> partitionsOn(String cluster) {
    return scenario.clients().partitions().stream()
        .filter(it -> scenario.route(it).getLeg().getCluster().equals(cluster))
        .toList();
  }

  private void keepWriting(Producer producer) {
    producer.produce(1);
    realm.timeline().afterMs(200, () -> keepWriting(producer));
  }
}
