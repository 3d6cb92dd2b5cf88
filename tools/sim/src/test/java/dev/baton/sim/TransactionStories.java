package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.kafka.Library;
import dev.baton.sim.kafka.TransactionalId;
import dev.baton.sim.kafka.TransactionalProducer;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Realm;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/** The stage for transactional clients at the Kafka ports. */
abstract class TransactionStories extends Stories {
  static final TopicPartition LEDGER = new TopicPartition("ledger", 0);
  static final List<Integer> ONE_RECORD = List.of(0);
  static final int TIMEOUT_MS = 30_000;

  KafkaScenario kafka;
  TransactionalId id = new TransactionalId("billing");

  void startWithPorts(int newNodes) {
    startWithPorts(Layout.of(3, newNodes), _ -> {});
  }

  void startWithPorts(Layout layout, Consumer<Realm> beforeBoot) {
    scenario = Scenario.start(1, layout, beforeBoot.andThen(Realm::speakKafka));
    realm = scenario.realm();
    wires = realm.wires();
    kafka = new KafkaScenario(scenario, new Dice(1));
    partition = kafka.createTopic(LEDGER.topic(), 1, Map.of());
  }

  void useIdCoordinatedElsewhere() {
    id =
        IntStream.range(0, PartitionId.GROUP_SHARDS)
            .mapToObj(i -> new TransactionalId("billing" + i))
            .filter(it -> !scenario.leader(PartitionId.shardOf(it.name())).equals(leader()))
            .findFirst()
            .orElseThrow();
  }

  TransactionalProducer begin(Library library) {
    var producer = new TransactionalProducer(kafka.clients(), library, id, TIMEOUT_MS);
    succeeds(producer::init);
    producer.begin();
    return producer;
  }

  void succeeds(Consumer<Consumer<Errors>> call) {
    assertThat(kafka.await("a producer's call ends", call)).isEqualTo(Errors.NONE);
  }

  /** By their numbers, which count from zero in the order of sending. */
  List<Integer> committedRecords() {
    kafka.demandThatAllSettles();
    return kafka.readAll(LEDGER, leader().id()).stream().map(SentRecord::number).toList();
  }
}
