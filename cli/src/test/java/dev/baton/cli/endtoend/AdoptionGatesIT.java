package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.NodeListing;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * What an adoption refuses or holds back, on a real Kafka. It takes minutes, so it runs on request.
 */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
@Execution(ExecutionMode.SAME_THREAD)
class AdoptionGatesIT {
  private static final List<TopicPartition> ORDERS =
      IntStream.range(0, 24).mapToObj(it -> new TopicPartition("orders", it)).toList();

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);

  @Test
  void thePlanNamesAllThatCannotBeCarried() throws Exception {
    kafka.up(4, "log.retention.ms=-1");
    create(
        new NewTopic("orders", ORDERS.size(), (short) 3),
        new NewTopic("ancient", Map.of(0, List.of(0))),
        new NewTopic("wide", 1, (short) 4),
        new NewTopic("huge", 1, (short) 3).configs(Map.of("max.message.bytes", "50000000")));
    Path log = kafka.propertiesFile(Map.of()).resolveSibling("0/data/ancient-0");
    Program.await("the log exists", () -> Files.exists(log.resolve("partition.metadata")));
    kafka.killAll();
    var old =
        MemoryRecords.withRecords(
            RecordBatch.MAGIC_VALUE_V1, Compression.NONE, new SimpleRecord(1, new byte[100_000]));
    Files.write(log.resolve("00000000000000000000.log"), Utils.toArray(old.buffer()));
    kafka.startStopped();
    kafka.adoptBy(realm, 3);

    String plan = realm.refusal("move", "plan", "--from", "kafka", "--to", "new");
    System.out.println(plan);
    assertThat(plan)
        .contains(
            "ancient-0 begins with records",
            "topic wide has more replicas",
            "huge takes batches of 50000000");
    assertThat(
            realm.baton(
                "move",
                "plan",
                "--from",
                "kafka",
                "--to",
                "new",
                "--exclude",
                "ancient,huge",
                "--accept",
                "replication"))
        .contains("no log begins in a format");
  }

  @Test
  void groupsThatOutgrowBatonDuringTheHoldStopTheRelease() throws Exception {
    kafka.up("offsets.topic.num.partitions=1");
    create(new NewTopic("orders", ORDERS.size(), (short) 3));
    kafka.adoptBy(realm, 3);
    both.move("start", "--from", "kafka", "--to", "new", "--hold");
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    ORDERS.forEach(it -> offsets.put(it, new OffsetAndMetadata(0, "x".repeat(4_000))));
    List<String> groups = IntStream.range(0, 700).mapToObj(it -> "group" + it).toList();
    for (String group : groups) {
      kafka.admin().alterConsumerGroupOffsets(group, offsets).all().get();
    }

    assertThat(realm.refusal("move", "release"))
        .contains("the offsets in __consumer_offsets-0 take");
    assertThat(realm.refusal("move", "plan", "--from", "kafka", "--to", "new"))
        .contains("node 1001 needs", "of heap for groups' offsets");
  }

  @Test
  void aLogThatEndsInAnEmptyBatchStallsNobodyAndALaterTopicMustFitToo() throws Exception {
    kafka.up("log.retention.ms=-1");
    create(
        new NewTopic("orders", Map.of(0, List.of(0))).configs(Map.of("min.insync.replicas", "1")));
    Path log = kafka.propertiesFile(Map.of()).resolveSibling("0/data/orders-0");
    Program.await("the log exists", () -> Files.exists(log.resolve("partition.metadata")));
    kafka.killAll();
    ByteBuffer bytes = ByteBuffer.allocate(1_000);
    bytes.put(
        MemoryRecords.withRecords(0, Compression.NONE, 0, new SimpleRecord(1, new byte[1]))
            .buffer());
    DefaultRecordBatch.writeEmptyHeader(
        bytes,
        RecordBatch.MAGIC_VALUE_V2,
        -1,
        (short) -1,
        -1,
        1,
        2,
        0,
        TimestampType.CREATE_TIME,
        1,
        false,
        false);
    Files.write(log.resolve("00000000000000000000.log"), Utils.toArray(bytes.flip()));
    kafka.startStopped();
    kafka.adoptBy(realm, 3);

    try (var waiting =
        Program.start(
            "kcat",
            "-b",
            kafka.bootstrap(),
            "-C",
            "-t",
            "orders",
            "-o",
            "3",
            "-c",
            "1",
            "-f",
            "%o")) {
      both.move("start", "--from", "kafka", "--to", "new", "--hold");
      assertThat(AdoptedKafka.readCommitted(kafka.bootstrap(), ORDERS.getFirst())).hasSize(1);
      assertThat(Program.run("kcat", "-b", kafka.bootstrap(), "-Q", "-t", "orders:0:-1"))
          .contains("offset 3");
      realm.baton("move", "report");
      both.move("back");
      both.move("start", "--from", "kafka", "--to", "new", "--hold");
      Map<String, Object> config = Map.of("bootstrap.servers", kafka.bootstrap());
      try (var producer =
          new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
        producer.send(new ProducerRecord<>("orders", "next")).get();
      }
      assertThat(waiting.awaitSuccess()).isEqualTo("3");
    }

    create(new NewTopic("huge", 1, (short) 3).configs(Map.of("max.message.bytes", "50000000")));
    Program.await(
        "its cut waits",
        () -> realm.baton("move", "status").contains("huge takes batches of 50000000"));
  }

  @Test
  void theWaitLimitHoldsCutsBack() throws Exception {
    kafka.up();
    create(new NewTopic("orders", ORDERS.size(), (short) 3), new NewTopic("later", 3, (short) 3));
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), ORDERS)) {
      both.move("start", "--from", "kafka", "--to", "new", "--topics", "orders", "--hold");
      writer.awaitProgress();
      realm.baton("move", "start", "--from", "kafka", "--to", "new", "--max-wait", "1ms");

      assertThat(realm.refusal("move", "wait", "--timeout", "10s"))
          .contains("wait longer than the limit");
      assertThat(both.ledByBaton()).isEqualTo(ORDERS.size());
      System.out.println(realm.baton("move", "status"));
      both.move("limit", "--max-wait", "1m");
      assertThat(both.ledByBaton()).isEqualTo(ORDERS.size() + 3);
    }
  }

  @Test
  void theStatusShowsWhatKeepsGroupsOnKafkaAndWhatChangesThereTooLate() throws Exception {
    kafka.up("offsets.topic.num.partitions=2");
    create(new NewTopic("orders", 1, (short) 3));
    kafka
        .admin()
        .alterConsumerGroupOffsets("billing", Map.of(ORDERS.getFirst(), new OffsetAndMetadata(0)))
        .all()
        .get();
    kafka.adoptBy(realm, 3);
    both.move("start", "--from", "kafka", "--to", "new", "--hold");
    allowUncleanElectionsOfGroups(true);
    assertThat(realm.refusal("move", "release")).contains("unclean.leader.election.enable");
    realm.baton("move", "release", "--accept", "health");
    assertThat(realm.refusal("move", "wait", "--timeout", "15s"))
        .contains("unclean.leader.election.enable");
    System.out.println(realm.baton("move", "status"));
    allowUncleanElectionsOfGroups(false);
    both.awaitMove();
    assertThat(realm.baton("retire", "kafka", "--wait"))
        .contains("baton signpost", realm.nodes().getFirst().kafka());
    Program.await(
        "Kafka names only Baton",
        () ->
            kafka.metadata(0).brokers().stream()
                .noneMatch(it -> TestKafka.BROKERS.contains(it.nodeId())));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("new")))) {
      admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(20))).all().get();
      admin.createTopics(List.of(new NewTopic("later", 2, (short) 3))).all().get();
    }
    Program.await(
        "Kafka describes Baton's topics",
        () -> {
          var topics = kafka.metadata(0).topics();
          return topics.find("later") != null && topics.find("orders").partitions().size() == 20;
        });
    assertThat(realm.status().problems()).isEmpty();

    var configs = new IncrementalAlterConfigsRequestData();
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName("orders");
    resource
        .configs()
        .add(
            new IncrementalAlterConfigsRequestData.AlterableConfig()
                .setName("retention.ms")
                .setValue("-1"));
    configs.resources().add(resource);
    try (var client = new RawClient(kafka.address(0))) {
      var _ = client.call(RawClient.Request.of(configs, 1));
    }
    Program.await(
        "the status shows it",
        () -> realm.status().problems().toString().contains("Kafka's configs were changed"));
    assertThat(realm.refusal("retire", "kafka")).contains("Kafka's configs were changed");
    realm.baton("retire", "kafka", "--accept", "clients");
  }

  @Test
  void eachListenersClientsStayOnIt() throws Exception {
    String login =
        ScramLoginModule.class.getName() + " required username=\"shop\" password=\"shop\";";
    kafka.up(3, List.of("--add-scram", "SCRAM-SHA-256=[name=shop,password=shop]"), Map.of());
    create(new NewTopic("orders", ORDERS.size(), (short) 3));
    int firstPort = kafka.controllerPort(10);
    kafka.restartWith(
        broker ->
            """
      listeners=PLAINTEXT://%s,CONTROLLER://127.0.0.1:%d,OUT_SIDE://127.0.0.2:%d
      listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,OUT_SIDE:SASL_PLAINTEXT
      sasl.enabled.mechanisms=SCRAM-SHA-256
      listener.name.out_side.scram-sha-256.sasl.jaas.config=%s
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      super.users=User:shop;User:ANONYMOUS
      """
                .formatted(
                    kafka.address(broker),
                    kafka.controllerPort(broker),
                    firstPort + broker,
                    login));
    Map<String, String> superUsers = Map.of("super.users", "User:shop;User:ANONYMOUS");
    kafka.adoptBy(realm, 3, superUsers);
    assertThat(realm.refusal("move", "start", "--from", "kafka", "--to", "new"))
        .contains("give every node a listener.outside");

    realm.local("down");
    for (NodeListing node : realm.nodes()) {
      Files.writeString(
          Path.of(node.data()).resolveSibling("node.properties"),
          """
        kafka.anonymous=unrestricted
        listener.outside.listen=127.0.0.2:%d
        listener.outside.protocol=SASL_PLAINTEXT
        listener.outside.sasl=SCRAM-SHA-256
        """
              .formatted(firstPort + 2 + node.id() % 1000),
          StandardOpenOption.APPEND);
    }
    kafka.adoptBy(realm, 3, superUsers);
    Map<String, String> outside =
        Map.of(
            "bootstrap.servers",
            "127.0.0.2:" + (firstPort + 3),
            "security.protocol",
            "SASL_PLAINTEXT",
            "sasl.mechanism",
            "SCRAM-SHA-256",
            "sasl.jaas.config",
            login);
    try (var writer = new CountingWriter("127.0.0.2:" + firstPort, outside, ORDERS)) {
      both.move("start", "--from", "kafka", "--to", "new", "--hold");
      writer.awaitProgress();
      for (int i = 0; i < 10; i++) {
        try (Admin admin = Admin.create(Map.<String, Object>copyOf(outside))) {
          assertThat(admin.describeCluster().nodes().get())
              .hasSize(6)
              .allMatch(it -> it.host().equals("127.0.0.2"));
          admin
              .alterConsumerGroupOffsets(
                  "group" + i, Map.of(ORDERS.getFirst(), new OffsetAndMetadata(0)))
              .all()
              .get();
        }
      }
      both.move("back");
      writer.awaitProgress();
      writer.assertAllIsRead("127.0.0.2:" + firstPort);
    }
  }

  private void allowUncleanElectionsOfGroups(boolean allowed) throws Exception {
    kafka
        .admin()
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, "__consumer_offsets"),
                List.of(
                    new AlterConfigOp(
                        new ConfigEntry("unclean.leader.election.enable", "" + allowed),
                        AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  private void create(NewTopic... topics) throws Exception {
    kafka.admin().createTopics(List.of(topics)).all().get();
  }
}
