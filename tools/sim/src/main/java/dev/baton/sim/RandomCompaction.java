package dev.baton.sim;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.core.model.CleanupPolicy.DELETE_RETENTION_MS;
import static dev.baton.core.model.CleanupPolicy.MAX_COMPACTION_LAG_MS;
import static dev.baton.core.model.CleanupPolicy.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.baton.core.model.CleanupPolicy.MIN_COMPACTION_LAG_MS;
import static dev.baton.core.model.CleanupPolicy.SEGMENT_MS;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.KeyedPayload.Item;
import dev.baton.sim.world.Realm;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compaction in a seed's run: keyed records, changing configs, and cleaners that go wrong. */
final class RandomCompaction {
  /** A pass that has failed is repeated only after a rest. */
  static final long CLEANING_LIMIT_MS = 4 * Scenario.STEP_LIMIT_MS;

  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  private final KeyedTopics topics;

  RandomCompaction(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    this.dice = dice;
    realm = scenario.realm();
    topics = new KeyedTopics(scenario);
  }

  void begin(PartitionId partition) {
    realm.trace().count("run: topics are compacted");
    scenario.clients().drawKeysFrom(dice.spread(1, 300));
    if (dice.chance(0.4)) {
      int keys = dice.spread(20, 100);
      realm.machines().forEach(machine -> machine.cleaner().limitKeys(keys));
    }
    topics.compact(partition, configs(List.of("compact", "compact,delete")));
  }

  void meddleFor(long durationMs) {
    for (int i = dice.between(0, 3); i > 0; i--) {
      realm.timeline().afterMs(dice.nextLong(durationMs), this::meddle);
    }
  }

  /** Each key must come to have one record, and each member's store nothing else. */
  void demandCleanTables() {
    realm.machines().forEach(machine -> machine.cleaner().heal());
    for (PartitionId partition : scenario.clients().partitions()) {
      if (scenario.checks().compaction.mayBeCompacted(partition)) {
        topics.compact(partition, Map.of(DELETE_RETENTION_MS, "2000"));
        realm.demand("each key has one record", CLEANING_LIMIT_MS, () -> waste(partition));
      }
    }
  }

  private @Nullable Object waste(PartitionId partition) {
    List<Item> items =
        scenario.readAll(partition).stream()
            .flatMap(batch -> KeyedPayload.of(batch).items().stream())
            .toList();
    var keys = new HashSet<String>();
    for (Item item : items) {
      if ((!item.key().isEmpty() && !keys.add(item.key()))
          || (item.isTombstone() && !item.equals(items.getLast()))) {
        scenario.runFor(500);
        return partition + " still has " + item;
      }
    }
    List<Integer> members = Routes.nodes(scenario.route(partition).getLeg());
    return realm.serving().stream()
        .filter(node -> members.contains(node.id()))
        .filter(node -> scenario.checks().swaps.hasLeftovers(node.store(), partition))
        .map(node -> node + " has a chunk of " + partition + " that is not listed")
        .findFirst()
        .orElse(null);
  }

  private void meddle() {
    List<PartitionId> partitions = scenario.clients().partitions();
    if (dice.chance(0.2)) {
      dice.pick(realm.machines()).cleaner().loseARecord();
    } else if (dice.chance(0.1)) {
      dice.pick(realm.machines()).cleaner().failOnce();
    } else if (!partitions.isEmpty() && !realm.serving().isEmpty()) {
      new TopicAdmin(scenario.clients())
          .configure(
              scenario.clients().connectTo(dice.pick(realm.serving())),
              dice.pick(partitions).topic(),
              configs(List.of("compact", "compact,delete", "delete")),
              _ -> {});
    }
  }

  private Map<String, String> configs(List<String> policies) {
    return Map.of(
        CLEANUP_POLICY, dice.pick(policies),
        SEGMENT_MS, "" + dice.spread(1, 2_000),
        MIN_CLEANABLE_DIRTY_RATIO, dice.pick(List.of("0", "0.1", "0.5")),
        DELETE_RETENTION_MS, "" + (dice.spread(1, 20_000) - 1),
        MIN_COMPACTION_LAG_MS, "" + (dice.chance(0.7) ? 0 : dice.spread(100, 3_000)),
        MAX_COMPACTION_LAG_MS, "" + (dice.chance(0.7) ? Long.MAX_VALUE : 3_000));
  }
}
