package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.local.NodeListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real nodes take partitions from a real Apache Kafka. It takes minutes, so it runs on request. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
@Execution(ExecutionMode.SAME_THREAD)
class AdoptionIT {
  private static final List<TopicPartition> ORDERS = partitions("orders", 6);

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final String password = UUID.randomUUID().toString();

  @Test
  void theCatalogFollowsKafkaAndThePlanChangesNothing() throws Exception {
    kafka.up("log.retention.hours=1000", "metadata.log.max.record.bytes.between.snapshots=500");
    create(new NewTopic("orders", 6, (short) 3).configs(Map.of("cleanup.policy", "compact")));
    create(
        new NewTopic("risky", 1, (short) 3)
            .configs(Map.of("unclean.leader.election.enable", "true")));
    create(new NewTopic("ledger", 1, (short) 3));
    kafka.adoptBy(realm, 3);
    Map<String, Object> transactional =
        Map.of("bootstrap.servers", kafka.bootstrap(), "transactional.id", "books");
    try (var producer =
        new KafkaProducer<>(transactional, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("ledger", "entry")).get();
      producer.commitTransaction();
    }

    assertThat(
            realm.refusal("move", "start", "--from", "kafka", "--to", "new", "--topics", "risky"))
        .contains("topic risky", "unclean.leader.election.enable");
    assertThat(
            realm.refusal("move", "start", "--from", "kafka", "--to", "new", "--topics", "ledger"))
        .contains("transactional producer 'books'");
    assertThat(realm.refusal("retire", "kafka")).contains("first move everything");
    System.out.println(
        realm.baton("move", "plan", "--from", "kafka", "--to", "new", "--topics", "orders"));
    assertThat(
            kafka
                .admin()
                .describeCluster(new DescribeClusterOptions().includeFencedBrokers(true))
                .nodes()
                .get())
        .hasSize(3);

    try (var client = new RawClient(realm.nodes().getFirst().kafka())) {
      var ours =
          (MetadataResponseData)
              client.call(RawClient.Request.of(new MetadataRequestData().setTopics(null), 12));
      assertThat(ours.clusterId()).isEqualTo(kafka.metadata(0).clusterId());
      assertThat(ours.topics().find("orders").topicId())
          .isEqualTo(kafka.metadata(0).topics().find("orders").topicId());
      var id =
          (InitProducerIdResponseData)
              client.call(
                  RawClient.Request.of(
                      new InitProducerIdRequestData().setTransactionalId(null), 4));
      assertThat(id.producerId()).isBetween(1L << 51, (1L << 52) - 1);
      var resource =
          new DescribeConfigsRequestData.DescribeConfigsResource()
              .setResourceType(ConfigResource.Type.TOPIC.id())
              .setResourceName("orders")
              .setConfigurationKeys(List.of("retention.ms", "cleanup.policy"));
      var configs =
          (DescribeConfigsResponseData)
              client.call(
                  RawClient.Request.of(
                      new DescribeConfigsRequestData().setResources(List.of(resource)), 4));
      assertThat(configs.results().getFirst().configs())
          .extracting(it -> it.value())
          .containsExactlyInAnyOrder("3600000000", "compact");
    }
    assertThat(realm.dir().resolve("new/1001/node.log")).content().contains("metadata snapshot");
    kafka.admin().deleteTopics(List.of("risky")).all().get();
    kafka.admin().createPartitions(Map.of("orders", NewPartitions.increaseTo(8))).all().get();
    Program.await(
        "the catalog follows",
        () -> {
          String listed = realm.baton("verify", "--json");
          return listed.contains("orders-7") && !listed.contains("risky");
        });
    realm.assertUnharmed();
  }

  @Test
  void partitionsAreTakenGivenBackAndTakenAgain() throws Exception {
    kafka.up();
    create(new NewTopic("orders", ORDERS.size(), (short) 3));
    try (var writer = new CountingWriter(kafka.bootstrap(), ORDERS)) {
      kafka.adoptBy(realm, 3);
      report("before any move", writer);
      move(writer, "start", "--from", "kafka", "--to", "new", "--share", "50%", "--hold");
      assertThat(both.ledByBaton()).isBetween(2L, 4L);
      move(writer, "back");
      assertThat(both.ledByBaton()).isZero();
      Program.await(
          "Kafka lists only its own brokers", () -> kafka.metadata(0).brokers().size() == 3);
      move(writer, "start", "--from", "kafka", "--to", "new");
      assertThat(both.ledByBaton()).isEqualTo(ORDERS.size());
      move(writer, "back");
      assertThat(both.ledByBaton()).isZero();
      move(writer, "start", "--from", "kafka", "--to", "new");
      System.out.println(realm.baton("move", "report"));
      both.assertEqualLogs(ORDERS, writer.stop());

      realm.baton("move", "release");
      realm.baton("retire", "kafka", "--wait", "--timeout", "1m");
      kafka.killAll();
      writer.assertAllIsRead(realm.bootstrap("new"));
    }
    realm.assertUnharmed();
  }

  @Test
  void aProducerThatWasToldOnlyOfKafkaOutlivesIt() throws Exception {
    kafka.up();
    create(new NewTopic("orders", ORDERS.size(), (short) 3));
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), ORDERS)) {
      report("before any move", writer);
      move(writer, "start", "--from", "kafka", "--to", "new");
      assertThat(realm.refusal("move", "back")).contains("are released");
      realm.baton("retire", "kafka", "--wait", "--timeout", "1m");
      report("retire", writer);
      kafka.killAll();
      report("the end of Kafka", writer);
      realm.kill(1001);
      report("a failover", writer);
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("new")))) {
        admin.createPartitions(Map.of("orders", NewPartitions.increaseTo(8))).all().get();
      }
      assertThat(realm.baton("move", "report")).contains("6 partitions moved from kafka to new");
      writer.assertAllIsRead(realm.bootstrap("new"));
    }
  }

  @Test
  void anUncleanElectionStopsBatonsWritesAndFailsTheReport() throws Exception {
    TopicPartition partition = ORDERS.getFirst();
    kafka.up();
    create(new NewTopic("orders", 1, (short) 3));
    kafka.adoptBy(realm, 3);
    realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");
    both.awaitMove();
    realm.kill(1001, 1002, 1003);
    Program.await(
        "Kafka has fenced all of Baton", () -> kafka.partition(0, partition).leaderId() < 0);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      admin.electLeaders(ElectionType.UNCLEAN, Set.of(partition)).all().get();
    }
    realm.local("start", 1001, 1002, 1003);
    Program.await(
        "the status shows it",
        () -> realm.baton("move", "status").contains("Kafka elected its broker"));
    assertThat(realm.refusal("move", "report")).contains("Kafka elected its broker");
    for (NodeListing node : realm.nodes()) {
      try (var client = new RawClient(node.kafka())) {
        assertThat(probe(client, partition, new ArrayList<>())).isFalse();
      }
    }
  }

  @Test
  void kafkaFollowsFailoversAndNewTopicsDuringTheHold() throws Exception {
    kafka.up();
    create(new NewTopic("orders", ORDERS.size(), (short) 3));
    kafka.adoptBy(realm, 4);
    try (var writer = new CountingWriter(kafka.bootstrap(), ORDERS)) {
      realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");
      for (int topic = 0; topic < 10; topic++) {
        create(new NewTopic("early" + topic, 3, (short) 3));
      }
      both.awaitMove();
      report("move start", writer);
      for (int node : List.of(1001, 1002)) {
        realm.kill(node);
        create(new NewTopic("without" + node, 3, (short) 3));
        Program.await(
            "Kafka names only live leaders",
            () -> allPartitions().allMatch(it -> it.leaderId() >= 0 && it.leaderId() != node));
        report("the death of node " + node, writer);
        realm.local("start", node);
        realm.awaitHealthy();
      }
      both.awaitMove();
      assertThat(allPartitions())
          .allSatisfy(it -> assertThat(it.replicaNodes()).containsAll(TestKafka.BROKERS));
      realm.baton("move", "report");
      move(writer, "back");
      assertThat(allPartitions())
          .allSatisfy(it -> assertThat(it.replicaNodes()).hasSameElementsAs(TestKafka.BROKERS));
      Program.await(
          "Kafka lists only its own brokers", () -> kafka.metadata(0).brokers().size() == 3);
      realm.assertUnharmed();
      realm.local("down");
      writer.assertAllIsRead(kafka.bootstrap());
    }
  }

  @Test
  void nothingIsAdoptedFromALeaderThatIsCutOffFromTheControllers() throws Exception {
    int deaf = 3;
    TopicPartition partition = ORDERS.getFirst();
    kafka.up(4);
    try (var proxy = new ControllerProxy(kafka, deaf)) {
      kafka.restartWith(proxy::settings);
      create(new NewTopic("orders", Map.of(0, List.of(deaf, 0, 1))));
      kafka.adoptBy(realm, 3);
      try (var toOldLeader = new RawClient(kafka.address(deaf))) {
        var stored = new ArrayList<Long>();
        Program.await("it leads", () -> probe(toOldLeader, partition, stored));
        proxy.deafenAtNextIsrChange();
        realm.baton("move", "start", "--from", "kafka", "--to", "new", "--hold");
        var elected = new AtomicInteger();
        Program.await(
            "Kafka elects a node of Baton",
            () -> {
              elected.set(kafka.partition(0, partition).leaderId());
              return elected.get() > deaf;
            });
        var node = kafka.metadata(0).brokers().find(elected.get());
        try (var toBaton = new RawClient(node.host() + ":" + node.port())) {
          Program.await(
              "the cut is cancelled",
              () -> {
                assertThat(probe(toOldLeader, partition, stored))
                    .as("the old leader takes writes")
                    .isTrue();
                assertThat(probe(toBaton, partition, stored))
                    .as("Baton takes writes too")
                    .isFalse();
                return kafka.partition(0, partition).leaderId() == deaf;
              });
        }
        proxy.heal();
        both.awaitMove();
        assertThat(stored).isEqualTo(LongStream.range(0, stored.size()).boxed().toList());
        assertThat(both.fetchFromLeader(partition, 0, stored.size()))
            .hasSameSizeAs(stored)
            .isEqualTo(kafka.log(deaf, partition));
      }
    }
  }

  @Test
  void usersKeepTheirPasswordsAndRights() throws Exception {
    kafka.up();
    create(new NewTopic("orders", ORDERS.size(), (short) 3));
    var scram = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4_096);
    for (String user : List.of("broker", "shop", "stranger")) {
      kafka
          .admin()
          .alterUserScramCredentials(
              List.of(new UserScramCredentialUpsertion(user, scram, user + password)))
          .all()
          .get();
    }
    kafka.admin().close();
    kafka.restartWith(
        _ ->
            """
      listener.security.protocol.map=PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
      inter.broker.listener.name=PLAINTEXT
      sasl.enabled.mechanisms=SCRAM-SHA-256
      sasl.mechanism.inter.broker.protocol=SCRAM-SHA-256
      listener.name.plaintext.scram-sha-256.sasl.jaas.config=%s
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      super.users=User:broker;User:ANONYMOUS
      """
                .formatted(login("broker").get("sasl.jaas.config")));
    var asBroker = new HashMap<>(login("broker"));
    asBroker.put("bootstrap.servers", kafka.bootstrap());
    try (Admin admin = Admin.create(Map.<String, Object>copyOf(asBroker))) {
      var orders = new ResourcePattern(ResourceType.TOPIC, "orders", PatternType.LITERAL);
      admin
          .createAcls(
              List.of(
                  new AclBinding(
                      orders,
                      new AccessControlEntry(
                          "User:shop", "*", AclOperation.WRITE, AclPermissionType.ALLOW))))
          .all()
          .get();
    }
    asBroker.put("controller.security.protocol", "PLAINTEXT");
    kafka.adoptBy(realm, 3, asBroker);
    assertThat(realm.refusal("move", "start", "--from", "kafka", "--to", "new"))
        .contains("is SASL_PLAINTEXT");

    realm.local("down");
    for (NodeListing node : realm.nodes()) {
      Files.writeString(
          Path.of(node.data()).resolveSibling("node.properties"),
          Logins.NODE_SETTING,
          StandardOpenOption.APPEND);
    }
    kafka.adoptBy(realm, 3, asBroker);
    assertThat(realm.refusal("move", "start", "--from", "kafka", "--to", "new"))
        .contains("super.users");
    asBroker.put("super.users", "User:broker");
    kafka.adoptBy(realm, 3, asBroker);

    try (var writer = new CountingWriter(kafka.bootstrap(), login("shop"), ORDERS)) {
      move(writer, "start", "--from", "kafka", "--to", "new", "--hold");
      realm.baton("move", "report");
      var asStranger = new HashMap<String, Object>(login("stranger"));
      asStranger.put("bootstrap.servers", realm.bootstrap("new"));
      try (var stranger =
          new KafkaProducer<>(asStranger, new StringSerializer(), new StringSerializer())) {
        assertThatThrownBy(() -> stranger.send(new ProducerRecord<>("orders", "no")).get())
            .hasCauseInstanceOf(AuthorizationException.class);
      }
      move(writer, "back");
      writer.stop();
    }
    assertThat(
            realm.baton("audit")
                + Program.run("sh", "-c", "cat \"$0\"/new/*/node.log", realm.dir()))
        .doesNotContain(password);
  }

  private Map<String, String> login(String user) {
    return Map.of(
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "SCRAM-SHA-256",
        "sasl.jaas.config",
        "%s required username=\"%s\" password=\"%s\";"
            .formatted(ScramLoginModule.class.getName(), user, user + password));
  }

  /** Returns whether a write with acks=1 is taken, and then notes its offset. */
  private static boolean probe(RawClient client, TopicPartition partition, List<Long> stored)
      throws IOException {
    var batch =
        new ProduceRequestData.PartitionProduceData()
            .setIndex(partition.partition())
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE,
                    new SimpleRecord(
                        System.currentTimeMillis(), new byte[] {(byte) stored.size()})));
    var request = new ProduceRequestData().setAcks((short) 1).setTimeoutMs(1_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(List.of(batch)));
    var answer =
        ((ProduceResponseData) client.call(RawClient.Request.of(request, 9)))
            .responses()
            .iterator()
            .next()
            .partitionResponses()
            .getFirst();
    return answer.errorCode() == 0 && stored.add(answer.baseOffset());
  }

  private Stream<MetadataResponseData.MetadataResponsePartition> allPartitions()
      throws IOException {
    return kafka.metadata(0).topics().stream().flatMap(it -> it.partitions().stream());
  }

  private void create(NewTopic topic) throws Exception {
    kafka.admin().createTopics(List.of(topic)).all().get();
  }

  private void move(CountingWriter writer, Object... words) throws Exception {
    both.move(words);
    report("move " + List.of(words), writer);
  }

  private static void report(String step, CountingWriter writer) throws Exception {
    writer.awaitProgress();
    System.out.printf("Worst wait, %s: %d ms%n", step, writer.takeWorstWait().toMillis());
  }

  private static List<TopicPartition> partitions(String topic, int count) {
    return IntStream.range(0, count).mapToObj(index -> new TopicPartition(topic, index)).toList();
  }
}
