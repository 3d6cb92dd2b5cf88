package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.sim.client.Producer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaders are spread by load. */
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

    for (int elapsedMs = 0; elapsedMs < 32_000; elapsedMs++) {
      producers.forEach(producer -> producer.produce(1));
      scenario.runFor(1);
    }
    scenario.drain(producers);

    assertThat(busy).allMatch(id -> Routes.weight(scenario.route(id)) >= 8);
    assertThat(busy).map(scenario::leader).hasSize(2).doesNotHaveDuplicates();
    scenario.runFor(100_000);
    assertThat(busy).allMatch(id -> Routes.weight(scenario.route(id)) == 1);
  }
}
