package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Layout;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** With no limit from the operator, planned work waits while live writes do. */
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
  void aMoveWaitsOutAnOverloadSaysWhyAndThenGoesOn() {
    overload(OLD);

    scenario.startMove(OLD, NEW);
    scenario.runFor(30_000);

    assertThat(partitionsOn(NEW)).isEmpty();
    assertThat(status().gate()).contains("over a third of", "longer than the limit of 1000 ms");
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
