package dev.baton.control.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.control.placement.Survey;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveQueueTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 1_200, 24_000})
  void theGroupShardsAreSpreadEvenlyAndTheCatalogGoesLast(int partitions) {
    var queue = new MoveQueue();
    IntStream.range(0, partitions)
        .forEach(index -> add(queue, new PartitionId(PartitionId.FIRST_USER_TOPIC, index)));
    IntStream.range(0, PartitionId.GROUP_SHARDS)
        .forEach(index -> add(queue, new PartitionId(PartitionId.GROUPS_TOPIC, index)));
    add(queue, PartitionId.CATALOG);

    List<PartitionId> order = new ArrayList<>();
    while (!queue.isEmpty()) {
      order.add(queue.remove().id());
    }

    assertThat(order)
        .hasSize(partitions + PartitionId.GROUP_SHARDS + 1)
        .endsWith(PartitionId.CATALOG);
    assertThat(order.subList(0, order.size() / 2))
        .filteredOn(id -> id.topic() == PartitionId.GROUPS_TOPIC)
        .hasSizeBetween(15, 17);
  }

  private static void add(MoveQueue queue, PartitionId id) {
    queue.add(
        new Survey.Item(id, Topic.getDefaultInstance(), Route.getDefaultInstance()),
        true,
        MoveQueue.Urgency.NONE);
  }
}
