package dev.baton.sim.kafka;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.check.WrongClocks;
import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.check.transaction.SentTransaction;
import dev.baton.sim.check.transaction.TransactionChecks;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Realm;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** What all Kafka clients of a run share: the realm, its partitions, the checks and their luck. */
public final class KafkaClients {
  final Realm realm;
  final Dice dice;
  final TransactionChecks checks;
  private final List<TopicPartition> partitions = new ArrayList<>();
  private final int keys;
  private int lastSerial;
  private double mishapChance;

  public KafkaClients(Realm realm, Dice dice, WrongClocks clocks) {
    this.realm = realm;
    this.dice = dice;
    keys = dice.spread(2, 100);
    checks = new TransactionChecks(realm, clocks);
    realm.addWitness(checks);
  }

  public TransactionChecks checks() {
    return checks;
  }

  public List<TopicPartition> partitions() {
    return partitions;
  }

  public void add(PartitionId id, String topic, Map<String, String> configs) {
    partitions.add(new TopicPartition(topic, id.index()));
    checks.watch(id, partitions.getLast(), configs);
  }

  /** The share of requests that get stuck on their way, or lose their answer, or their node. */
  public void setMishapChance(double chance) {
    mishapChance = chance;
  }

  boolean hasMishap() {
    return dice.chance(mishapChance);
  }

  boolean isFlaky() {
    return mishapChance > 0;
  }

  int nextSerial() {
    return ++lastSerial;
  }

  /** A few keys are far busier than the rest. */
  SentRecord newRecord(TopicPartition partition, long dueMs, @Nullable SentTransaction in) {
    return checks.newRecord(partition, "k" + dice.spread(1, keys), dice.chance(0.1), dueMs, in);
  }

  SimpleRecord[] encode(List<SentRecord> records) {
    return records.stream()
        .map(it -> it.encode(realm.wallClockMs(), dice.spread(1, 300)))
        .toArray(SimpleRecord[]::new);
  }

  /** Waits for up to so long, and most often for far less. */
  void pause(int maxMs, Runnable then) {
    realm.timeline().afterMicros(dice.spread(100, 1_000 * maxMs), then);
  }
}
