package dev.baton.cli.endtoend;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.local.NodeListing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** An adoption of a real Kafka goes on after each thing that can stop it. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
@Execution(ExecutionMode.SAME_THREAD)
class AdoptionRemediesIT {
  private static final TopicPartition FIRST = new TopicPartition("orders", 0);
  private static final TopicPartition SECOND = new TopicPartition("orders", 1);
  private static final TopicPartition OTHER = new TopicPartition("other", 0);
  private static final Object[] TO_BATON = {"start", "--from", "kafka", "--to", "new", "--hold"};
  private static final Object[] TO_KAFKA = {"start", "--from", "new", "--to", "kafka"};

  /** The fourth broker is no controller. */
  private static final int PLAIN_BROKER = 3;

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);

  @Test
  void pausedNodesTakeNoWriteAfterAnUncleanElectionAndTheTopicIsCopiedAfresh() throws Exception {
    kafka.up();
    create(new NewTopic("orders", 2, (short) 3));
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), List.of(SECOND));
        var probe = new WriterProbe(List.of(FIRST), kafka.bootstrap(), realm.bootstrap("new"))) {
      both.move(TO_BATON);
      List<NodeListing> nodes = realm.nodes();
      signal(nodes, "STOP");
      for (int broker : TestKafka.BROKERS) {
        Program.await(
            "it lists no paused node", () -> kafka.metadata(broker).brokers().size() == 3);
      }
      long batonsEnd = probe.end(FIRST);
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()))) {
        admin.electLeaders(ElectionType.UNCLEAN, Set.of(FIRST)).all().get();
      }
      signal(nodes, "CONT");
      awaitStatus("--to kafka --topics orders");
      assertThat(probe.end(FIRST))
          .as("only a write that each node had begun may end")
          .isLessThanOrEqualTo(batonsEnd + nodes.size());

      both.move("start", "--from", "new", "--to", "kafka", "--topics", "orders");
      both.move(TO_BATON);
      awaitLedByBaton(2);
      writer.awaitProgress();
      probe.stop();
      both.assertEqualLogs(List.of(FIRST), probe.end(FIRST));
      both.assertEqualLogs(List.of(SECOND), writer.stop());
    }
    realm.baton("move", "report");
  }

  @Test
  void aCutThatLosesKafkasIsrAndThenItsLeaderIsUndone() throws Exception {
    kafka.up(4);
    try (var proxy = new ControllerProxy(kafka, -1)) {
      kafka.restartWith(proxy::settings);
      createOnPlainBroker();
      kafka.adoptBy(realm, 3, proxy.properties());
      try (var writer = new CountingWriter(kafka.bootstrap(), List.of(FIRST))) {
        Future<?> stop =
            proxy.beforeNext(
                (header, _) -> header.apiKey() == ApiKeys.ELECT_LEADERS,
                () -> {
                  kafka.signal(PLAIN_BROKER, "KILL");
                  return kafka.admin().unregisterBroker(PLAIN_BROKER).all().get();
                });
        realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");
        stop.get(Program.PATIENCE.toSeconds(), SECONDS);
        awaitLedByBaton(1);
        int node = kafka.partition(0, FIRST).leaderId();
        realm.kill(node);
        Program.await("nobody leads", () -> kafka.partition(0, FIRST).leaderId() < 0);
        realm.local("start", node);
        awaitStatus("all of [3] must be up");

        kafka.startStopped();
        both.awaitMove();
        writer.awaitProgress();
        writer.assertAllIsRead(kafka.bootstrap());
      }
    }
  }

  @Test
  void heldPartitionsTakeWritesWithoutKafkasControllersAndGoOnOnceItIsAbandoned() throws Exception {
    kafka.up(4);
    createOnPlainBroker();
    create(new NewTopic("other", 1, (short) 3));
    create(new NewTopic("untouched", 1, (short) 3));
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), List.of(FIRST));
        var producer = producer(Map.of())) {
      both.move("start", "--from", "kafka", "--to", "new", "--hold", "--topics", "orders,other");
      producer.send(new ProducerRecord<>("other", "copied")).get();
      both.move("start", "--from", "new", "--to", "kafka", "--topics", "other");
      assertThat(realm.refusal("abandon", "kafka", "--accept-loss")).contains("is not lost");

      for (int controller : TestKafka.BROKERS) {
        kafka.signal(controller, "KILL");
      }
      Thread.sleep(12_000); // Longer than a lease.
      writer.awaitProgress();
      assertThat(realm.refusal("abandon", "kafka", "--accept-loss"))
          .contains(kafka.address(PLAIN_BROKER), "may be taking writes");

      kafka.killAll();
      assertThat(realm.refusal("abandon", "kafka"))
          .containsPattern("other-0 +latest writes")
          .containsPattern("untouched-0 +everything")
          .contains("(groups)")
          .doesNotContain("orders");
      realm.baton("abandon", "kafka", "--accept-loss");
      writer.awaitProgress();
      writer.assertAllIsRead(realm.bootstrap("new"));
      for (String topic : List.of("other", "untouched")) {
        assertThat(producer.send(new ProducerRecord<>(topic, "later")).get().offset())
            .isGreaterThan(1L << 40);
      }
      assertThat(read(OTHER)).extracting(ConsumerRecord::value).containsExactly("copied", "later");
    }
    realm.baton("verify");
    realm.assertUnharmed();
  }

  @Test
  void partitionsStayOnTheirSidesWhenMostDisksAreLost() throws Exception {
    kafka.up();
    create(new NewTopic("orders", 1, (short) 3));
    create(new NewTopic("other", 1, (short) 3));
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), List.of(OTHER));
        var producer = producer(Map.of())) {
      both.move(TO_BATON);
      both.move("start", "--from", "new", "--to", "kafka", "--topics", "other");
      producer.send(new ProducerRecord<>("orders", "before")).get();
      realm.kill(1001, 1002);
      Program.run("rm", "-r", realm.node(1001).data(), realm.node(1002).data());
      try (Program _ = Program.start(Program.BATON, "local", "start", realm.dir(), 1001, 1002)) {
        Program.await("both are up", () -> realm.refusal("recover").contains("--accept-loss"));
        realm.baton("recover", "--accept-loss");
      }
      producer.send(new ProducerRecord<>("orders", "after")).get();
      assertThat(both.ledByBaton()).isEqualTo(1);
      assertThat(read(FIRST)).extracting(ConsumerRecord::value).containsExactly("before", "after");

      realm.awaitHealthy();
      both.move(TO_KAFKA);
      awaitLedByBaton(0);
      both.move(TO_BATON);
      awaitLedByBaton(2);
      assertThat(read(FIRST)).extracting(ConsumerRecord::value).containsExactly("before", "after");
      both.assertEqualLogs(List.of(OTHER), writer.stop());
    }
  }

  @Test
  void aLateTransactionalProducerAndAnOversizedBatchHoldOnlyTheirOwnTopics() throws Exception {
    kafka.up(
        4,
        "producer.id.expiration.check.interval.ms=500",
        "transaction.state.log.num.partitions=1");
    create(new NewTopic("orders", Map.of(0, List.of(0, 1, PLAIN_BROKER), 1, TestKafka.BROKERS)));
    create(new NewTopic("plain", Map.of(0, TestKafka.BROKERS)));
    create(new NewTopic("other", 1, (short) 3).configs(Map.of("max.message.bytes", "30000000")));
    try (var producer = producer(Map.of("max.request.size", "30000000"))) {
      producer.send(new ProducerRecord<>("other", "x".repeat(20_000_000))).get();
    }
    configure(
        new ConfigResource(ConfigResource.Type.TOPIC, "other"), "max.message.bytes", "1000000");
    kafka.adoptBy(realm, 3);
    try (var producer = producer(Map.of("transactional.id", "payments"))) {
      producer.initTransactions();
      // No cut begins until this broker is back in sync.
      kafka.signal(PLAIN_BROKER, "KILL");
      Program.await("it is fenced", () -> kafka.metadata(0).brokers().size() == 3);
      realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");
      for (String outcome : List.of("aborted", "committed")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("orders", 0, null, outcome)).get();
        if (outcome.equals("aborted")) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
      kafka.startStopped();
      awaitStatus("transactional producer 'payments'");
      awaitStatus("batch at offset 0 has 20000");
      Program.await("one is cut", () -> both.ledByBaton() > 0);
      assertThat(kafka.partition(0, new TopicPartition("plain", 0)).leaderId())
          .isNotIn(TestKafka.BROKERS);
      assertThat(both.ledByBaton()).isOne();
    }

    configure(
        new ConfigResource(ConfigResource.Type.BROKER, ""), "producer.id.expiration.ms", "1000");
    kafka.admin().deleteRecords(Map.of(OTHER, RecordsToDelete.beforeOffset(1))).all().get();
    both.awaitMove();
    assertThat(read(FIRST)).extracting(ConsumerRecord::value).containsExactly("committed");
    realm.assertUnharmed();
  }

  @Test
  void aTopicGoesBackWithoutAPartitionWhoseBrokerIsDown() throws Exception {
    kafka.up(4);
    create(new NewTopic("orders", Map.of(0, List.of(0, 1, PLAIN_BROKER), 1, TestKafka.BROKERS)));
    configure(new ConfigResource(ConfigResource.Type.TOPIC, "orders"), "min.insync.replicas", "3");
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), List.of(FIRST, SECOND))) {
      both.move(TO_BATON);
      kafka.signal(PLAIN_BROKER, "KILL");
      Program.await("it is fenced", () -> kafka.metadata(0).brokers().size() == 6);

      realm.baton("move", "back");
      Program.await(
          "one is back", () -> TestKafka.BROKERS.contains(kafka.partition(0, SECOND).leaderId()));
      writer.awaitProgress();
      assertThat(both.ledByBaton()).isOne();

      kafka.startStopped();
      both.awaitMove();
      writer.awaitProgress();
      writer.assertAllIsRead(kafka.bootstrap());
    }
    realm.assertUnharmed();
  }

  @Test
  void aTransactionalProducerThatComesAfterTheCutIsRefusedAndCanAbort() throws Exception {
    kafka.up("transaction.state.log.num.partitions=1", "offsets.topic.num.partitions=2");
    create(new NewTopic("orders", 1, (short) 3));
    kafka.adoptBy(realm, 3);
    var settings = Map.of("transactional.id", "payments", "max.block.ms", "30000");
    try (var producer = producer(settings);
        var restarted = producer(settings)) {
      producer.initTransactions();
      both.move("start", "--from", "kafka", "--to", "new", "--hold");
      for (int round = 0; round < 3; round++) {
        assertRefused(producer);
        producer.abortTransaction();
      }
      both.move("release", "--accept=clients", "--accept=health");
      assertRefused(producer);
      producer.abortTransaction();
      restarted.initTransactions();
    }
    assertThat(read(FIRST)).isEmpty();
    realm.assertUnharmed();
  }

  private static void assertRefused(KafkaProducer<String, String> producer) {
    producer.beginTransaction();
    var sent = producer.send(new ProducerRecord<>("orders", "late"));
    assertThatThrownBy(() -> sent.get(30, TimeUnit.SECONDS)).isInstanceOf(ExecutionException.class);
  }

  @Test
  void aBatchThatFitsNoAnswerIsNamedAndHoldsOnlyItsOwnCut() throws Exception {
    kafka.up();
    create(
        new NewTopic("other", Map.of(0, List.of(0)))
            .configs(Map.of("max.message.bytes", "90000000", "min.insync.replicas", "1")));
    create(
        new NewTopic(
                "orders",
                IntStream.range(0, 9).boxed().collect(Collectors.toMap(it -> it, _ -> List.of(0))))
            .configs(Map.of("min.insync.replicas", "1")));
    try (var producer =
        producer(Map.of("max.request.size", "90000000", "buffer.memory", "90000000"))) {
      producer.send(new ProducerRecord<>("other", "x".repeat(70_000_000))).get();
    }
    configure(
        new ConfigResource(ConfigResource.Type.TOPIC, "other"), "max.message.bytes", "1000000");
    kafka.adoptBy(realm, 3);

    realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");

    awaitStatus("Kafka's answer has 7000");
    Program.await("the others are cut", () -> both.ledByBaton() == 9);
    kafka.admin().deleteRecords(Map.of(OTHER, RecordsToDelete.beforeOffset(1))).all().get();
    both.awaitMove();
  }

  @Test
  void aKeyThatIsDeletedWhileBatonIsDownStaysDeleted() throws Exception {
    kafka.up("log.cleaner.backoff.ms=200");
    create(
        new NewTopic("orders", 1, (short) 3)
            .configs(
                Map.of(
                    "cleanup.policy", "compact",
                    "delete.retention.ms", "0",
                    "segment.ms", "200",
                    "min.cleanable.dirty.ratio", "0")));
    kafka.adoptBy(realm, 3);
    try (var producer = producer(Map.of())) {
      producer.send(new ProducerRecord<>("orders", "deleted", "value")).get();
      // These take many fetches, and the cleaner leaves holes between them.
      for (int i = 0; i < 100; i++) {
        producer.send(new ProducerRecord<>("orders", "kept " + i / 2, "x".repeat(100_000))).get();
      }
      Thread.sleep(300);
      producer.send(new ProducerRecord<>("orders", "last", "rolls the segment")).get();
      both.move(TO_BATON);
      both.move(TO_KAFKA);
      Program.await("Baton has left Kafka", () -> kafka.metadata(0).brokers().size() == 3);
      realm.kill(1001, 1002, 1003);
      producer.send(new ProducerRecord<>("orders", "deleted", null)).get();
      Program.await(
          "Kafka has removed the tombstone",
          () -> {
            producer.send(new ProducerRecord<>("orders", "last", "rolls the segment")).get();
            return read(FIRST).stream().noneMatch(it -> it.key().equals("deleted"));
          });
    }
    realm.local("start", 1001, 1002, 1003);
    realm.awaitHealthy();
    both.move(TO_BATON);
    awaitLedByBaton(1);

    assertThat(read(FIRST))
        .extracting(ConsumerRecord::key)
        .contains("kept 0", "kept 49")
        .doesNotContain("deleted");
  }

  @Test
  void aHoldOutlastsADrainRestartsALostDiskAndADecommission() throws Exception {
    List<TopicPartition> all =
        IntStream.range(0, 6).mapToObj(index -> new TopicPartition("orders", index)).toList();
    kafka.up();
    kafka.setStore("packs");
    create(new NewTopic("orders", all.size(), (short) 3));
    kafka.adoptBy(realm, 4);
    try (var writer = new CountingWriter(kafka.bootstrap(), all);
        var reader = new CountingReader(kafka.bootstrap(), all)) {
      both.move(TO_BATON);
      settle("the move", writer);
      realm.baton("drain", 1002);
      realm.baton("undrain", 1002);
      settle("a drain", writer);
      realm.baton("move", "pause");
      realm.local("upgrade", "--cluster", "new");
      realm.baton("move", "resume");
      settle("restarts", writer);
      realm.kill(1003);
      Program.run("rm", "-r", realm.node(1003).data());
      realm.local("start", 1003);
      settle("a lost disk", writer);
      realm.baton("decommission", 1004);
      settle("a decommission", writer);
      both.move("back");
      settle("the way back", writer);
      long end = writer.stop();
      reader.await(end);
      both.assertEqualLogs(all, end);
    }
  }

  private void settle(String step, CountingWriter writer) throws Exception {
    realm.awaitHealthy();
    writer.awaitProgress();
    System.out.printf("Worst wait, %s: %d ms%n", step, writer.takeWorstWait().toMillis());
  }

  private void awaitStatus(String text) throws Exception {
    Program.await("the status says: " + text, () -> realm.baton("move", "status").contains(text));
  }

  private void awaitLedByBaton(int partitions) throws Exception {
    Program.await("Baton leads " + partitions, () -> both.ledByBaton() == partitions);
  }

  private void create(NewTopic topic) throws Exception {
    kafka.admin().createTopics(List.of(topic)).all().get();
  }

  private void createOnPlainBroker() throws Exception {
    create(
        new NewTopic("orders", Map.of(0, List.of(PLAIN_BROKER)))
            .configs(Map.of("min.insync.replicas", "1")));
  }

  private void configure(ConfigResource resource, String name, String value) throws Exception {
    var set = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    kafka.admin().incrementalAlterConfigs(Map.of(resource, List.of(set))).all().get();
  }

  private static void signal(List<NodeListing> nodes, String name) throws Exception {
    for (NodeListing node : nodes) {
      Program.signal(node.pid(), name);
    }
  }

  private KafkaProducer<String, String> producer(Map<String, String> more) {
    var config = new HashMap<String, Object>(more);
    config.put("bootstrap.servers", kafka.bootstrap());
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  private List<ConsumerRecord<String, String>> read(TopicPartition partition) throws Exception {
    return AdoptedKafka.readCommitted(kafka.bootstrap() + "," + realm.bootstrap("new"), partition);
  }
}
