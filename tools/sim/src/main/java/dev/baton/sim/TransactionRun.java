package dev.baton.sim;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.client.Workload;
import dev.baton.sim.fault.FaultBound;
import dev.baton.sim.fault.Storm;
import dev.baton.sim.kafka.TransactionalWorkload;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/**
 * A run in which transactional applications work through the Kafka ports, while operators move the
 * realm about. Most have storms. In the others nothing fails, so that moves meet many transactions.
 */
final class TransactionRun {
  private final Scenario scenario;
  private final Realm realm;
  private final Dice dice;
  private final KafkaScenario kafka;
  private final List<PartitionId> eagerlyCompacted = new ArrayList<>();

  TransactionRun(Scenario scenario, Dice dice) {
    this.scenario = scenario;
    this.dice = dice;
    realm = scenario.realm();
    kafka = new KafkaScenario(scenario, dice.fork());
  }

  /**
   * @param overload leaves every node short of something, until the realm is healed
   */
  void play(Runnable overload) {
    realm.trace().count("run: transactions");
    createTopics();
    var workload = new TransactionalWorkload(kafka.clients());
    var operators = new Workload(scenario.clients(), dice.fork());
    workload.start();
    for (TopicPartition partition : kafka.clients().partitions()) {
      if (kafka.clients().checks().deletes(partition) && dice.chance(0.25)) {
        workload.purge(partition);
      }
    }
    scenario.runFor(dice.spread(100, 1_500));
    operators.startOperators(dice.chance(0.3));
    var bound = new FaultBound(realm, dice.fork(), false);
    boolean calm = dice.chance(0.15);
    for (int spells = dice.spread(1, 2); spells > 0; spells--) {
      if (!calm) {
        if (dice.chance(0.1)) {
          overload.run();
        }
        kafka.clients().setMishapChance(dice.spread(5, 100) / 1_000.0);
        new Storm(realm, dice.fork(), bound).rage(dice.between(1_000, 10_000));
        realm.heal();
      }
      // Late requests and wrong clocks do most harm where all else goes well.
      scenario.runFor(dice.between(500, 3_000));
      if (!calm && dice.chance(0.3)) {
        dice.pick(realm.machines()).skewWallClock(dice.spread(1_000, 3_600_000));
      }
      scenario.runFor(dice.between(1, 2_000));
      if (new Recovery(scenario).isComplete()) {
        bound.onRecovered();
      }
    }
    kafka.clients().setMishapChance(0);
    operators.stop();
    workload.stop();
    scenario.runFor(dice.spread(1, 2_000));
    workload.killAll();
    realm.machines().forEach(machine -> machine.skewWallClock(0));
    realm.heal();
    new Recovery(scenario).demandHealth();
    workload.forEachInput(kafka::stableOffset);
    kafka.demandThatAllSettles();
    eagerlyCompacted.forEach(kafka::demandOneRecordForEachKey);
    workload.forEachInput(
        (group, input) ->
            kafka
                .clients()
                .checks()
                .offsetSettledAt(group, input, kafka.stableOffset(group, input)));
    new Recovery(scenario).demandThatAllVerifies();
  }

  private void createTopics() {
    kafka.createTopic("a", dice.between(1, 3), Map.of());
    if (dice.chance(0.6)) {
      createCompactedTopic();
    }
    if (dice.chance(0.3)) {
      kafka.createTopic("c", 1, Map.of("retention.ms", "" + dice.spread(100, 5_000)));
    }
  }

  private void createCompactedTopic() {
    var configs = new TreeMap<String, String>();
    String ratio = dice.pick(List.of("0", "0", "0.1", "0.5"));
    boolean expires = dice.chance(0.3);
    configs.put("cleanup.policy", expires ? "compact,delete" : "compact");
    configs.put("retention.ms", "" + dice.spread(500, 30_000));
    configs.put("segment.ms", "" + dice.spread(50, 2_000));
    configs.put("min.cleanable.dirty.ratio", ratio);
    configs.put("delete.retention.ms", "" + dice.spread(200, 60_000));
    configs.put("min.compaction.lag.ms", "" + (dice.chance(0.7) ? 0 : dice.spread(100, 3_000)));
    PartitionId first = kafka.createTopic("b", dice.between(1, 2), configs);
    if (ratio.equals("0")) {
      eagerlyCompacted.add(first);
    }
  }
}
