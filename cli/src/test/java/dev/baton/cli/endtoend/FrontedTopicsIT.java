package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ElectLeadersOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Topics and their logs change on either side, while Baton is a client of a real Kafka. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
class FrontedTopicsIT {
  private static final TopicPartition FIRST = new TopicPartition("t", 0);

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final FrontedKafka fronted = new FrontedKafka(kafka, realm);

  @Test
  void topicsAreMadeGrownAndDeletedOnEitherSide() throws Exception {
    fronted.upWithoutLogins(3, "auto.create.topics.enable=true", "log.retention.hours=1000");
    fronted.createTopic("t", 1);
    fronted.adopt();
    try (Admin baton = Admin.create(fronted.client("shop", realm.bootstrap("new")))) {
      Path misled =
          Files.writeString(
              kafka.dir().resolve("misled"),
              "adopt.as=client\nbootstrap.servers=" + realm.bootstrap("new"));
      assertThat(CheckKafkaIT.refusal(misled)).contains("lead to Baton");
      assertThat(configOf(baton, "t", "retention.ms")).isEqualTo("3600000000");
      for (Admin side : List.of(kafka.admin(), baton)) {
        side.createTopics(List.of(new NewTopic("u", 1, (short) 3))).all().get();
        assertThat(writeOnBaton(new TopicPartition("u", 0), "first")).isZero();
        side.createPartitions(Map.of("u", NewPartitions.increaseTo(2))).all().get();
        assertThat(writeOnBaton(new TopicPartition("u", 1), "grown")).isZero();
        configure(side, "u", "retention.ms", "777777");
        Program.await("it is copied", () -> configOf(baton, "u", "retention.ms").equals("777777"));
        side.deleteTopics(List.of("u")).all().get();
        awaitNoTopic(baton, "u");
        awaitNoTopic(kafka.admin(), "u");
      }
      assertThat(writeOnBaton(new TopicPartition("automatic", 0), "one")).isZero();
      assertThat(values(fronted.direct(), new TopicPartition("automatic", 0)))
          .containsExactly("one");

      // The new log grows past the copy's end in the same epoch, while no node can notice.
      writeOnBaton(FIRST, "old");
      signalNodes("STOP");
      recreateOnKafka("t");
      writeOnKafka(FIRST, "new 0", "new 1");
      signalNodes("CONT");
      Uuid id = idOf(kafka.admin(), "t");
      Program.await("it is copied afresh", () -> id.equals(idOf(baton, "t")));
      fronted.awaitNoProblem();
      assertThat(values(realm.bootstrap("new"), FIRST)).containsExactly("new 0", "new 1");

      fronted.cut();
      baton.createTopics(List.of(new NewTopic("late", 1, (short) 3))).all().get();
      writeOnBaton(new TopicPartition("late", 0), "one");
      both.awaitMove();
      baton.deleteTopics(List.of("automatic")).all().get();
      assertThat(baton.listTopics().names().get()).containsExactlyInAnyOrder("t", "late");
      awaitNoTopic(kafka.admin(), "automatic");

      // Whatever becomes of Kafka's topic now, Baton's is the one that applications use.
      recreateOnKafka("t");
      fronted.awaitStatus("it has deleted topic t, which Baton keeps");
      assertThat(writeOnBaton(FIRST, "kept")).isEqualTo(2);
      assertThat(values(fronted.direct(), FIRST)).isEmpty();
      both.move("release");
      assertThat(realm.refusal("retire", "kafka")).contains("no copy of Kafka's topic t");
      kafka.admin().deleteTopics(List.of("t")).all().get();
      realm.baton("retire", "kafka", "--wait");
      kafka.killAll();
      assertThat(writeOnBaton(FIRST, "alone")).isEqualTo(3);
      assertThat(values(realm.bootstrap("new"), FIRST))
          .containsExactly("new 0", "new 1", "kept", "alone");
      baton.createTopics(List.of(new NewTopic("own", 1, (short) 3))).all().get();
      assertThat(configOf(baton, "own", "retention.ms")).isEqualTo("3600000000");
      fronted.awaitNoProblem();
    }
    realm.assertUnharmed();
  }

  @Test
  void afterTheCutOnlyAClientOfBatonsLowersItsRetention() throws Exception {
    fronted.upWithoutLogins(1);
    fronted.createTopic("t", 1);
    fronted.adopt();
    writeOnBaton(FIRST, "kept");
    fronted.cut();
    try (Admin baton = Admin.create(fronted.client("shop", realm.bootstrap("new")))) {
      var brokers = new ConfigResource(ConfigResource.Type.BROKER, "");
      var lower =
          new AlterConfigOp(new ConfigEntry("log.retention.bytes", "1"), AlterConfigOp.OpType.SET);
      kafka.admin().incrementalAlterConfigs(Map.of(brokers, List.of(lower))).all().get();
      configure(kafka.admin(), "t", "retention.ms", "1");
      configure(kafka.admin(), "t", "cleanup.policy", "compact");
      configure(kafka.admin(), "t", "segment.ms", "777777");
      Program.await("it is copied", () -> configOf(baton, "t", "segment.ms").equals("777777"));
      assertThat(configOf(baton, "t", "retention.ms")).isEqualTo("604800000");
      assertThat(configOf(baton, "t", "retention.bytes")).isEqualTo("-1");
      assertThat(configOf(baton, "t", "cleanup.policy")).isEmpty();
      assertThat(values(realm.bootstrap("new"), FIRST)).containsExactly("kept");

      configure(baton, "t", "cleanup.policy", "delete");
      for (String value : List.of("9000000", "8000000", "9500000")) {
        configure(baton, "t", "retention.ms", value);
        for (Admin side : List.of(baton, kafka.admin())) {
          Program.await("it is set", () -> configOf(side, "t", "retention.ms").equals(value));
        }
      }
      assertThat(configOf(baton, "t", "cleanup.policy")).isEqualTo("delete");
    }
    realm.assertUnharmed();
  }

  @Test
  void anUncleanElectionStopsTheCopyUntilItIsMadeAfresh() throws Exception {
    fronted.upWithoutLogins(
        3, "replica.lag.time.max.ms=2000", "offsets.topic.replication.factor=3");
    var topic = new NewTopic("t", Map.of(0, List.of(0, 1)));
    kafka
        .admin()
        .createTopics(List.of(topic.configs(Map.of("min.insync.replicas", "1"))))
        .all()
        .get();
    fronted.adopt();
    writeOnBaton(FIRST, "both");
    try (Admin baton = Admin.create(fronted.client("shop", realm.bootstrap("new")))) {
      baton.alterConsumerGroupOffsets("g", Map.of(FIRST, new OffsetAndMetadata(1))).all().get();
      kafka.signal(1, "STOP");
      Program.await("it has left the ISR", () -> seenBy(0).isrNodes().equals(List.of(0)));
      writeOnBaton(FIRST, "lost");
      kafka.signal(0, "KILL");
      kafka.signal(1, "CONT");
      Program.await(
          "the other leads",
          () -> {
            var options = new ElectLeadersOptions().timeoutMs(2_000);
            // One client would keep asking the broker that was frozen, if it was the controller.
            try (Admin fresh = Admin.create(fronted.client("admin", kafka.address(2)))) {
              orNull(fresh.electLeaders(ElectionType.UNCLEAN, Set.of(FIRST), options).partitions());
            }
            return seenBy(1).leaderId() == 1;
          });
      kafka.startStopped();
      writeOnKafka(FIRST, "other 1", "other 2");
      fronted.awaitStatus("Kafka has lost records that were copied");
      assertThat(values(realm.bootstrap("new"), FIRST)).containsExactly("both", "lost");

      fronted.leaveBaton();
      fronted.assertCommitsOnKafka("g", Map.of(FIRST, 1L));
      fronted.recreateOnKafka("g");
      fronted.awaitNoProblem();
      fronted.cut();
      assertThat(values(realm.bootstrap("new"), FIRST))
          .containsExactly("both", "other 1", "other 2");
      fronted.releaseAndRetire();
      assertThat(
              baton
                  .listConsumerGroupOffsets("g")
                  .partitionsToOffsetAndMetadata()
                  .get()
                  .get(FIRST)
                  .offset())
          .isEqualTo(1);
    }
  }

  @Test
  void trimmedCompactedAndTransactionalLogsArriveAsTheyAre() throws Exception {
    fronted.upWithoutLogins(3, "log.cleaner.backoff.ms=200");
    fronted.createTopic("t", 1);
    writeOnKafka(FIRST, "gone", "gone", "left");
    kafka.admin().deleteRecords(Map.of(FIRST, RecordsToDelete.beforeOffset(2))).all().get();
    var table = new TopicPartition("table", 0);
    Map<String, String> configs =
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "100",
            "min.cleanable.dirty.ratio",
            "0.01",
            "compression.type",
            "lz4");
    kafka
        .admin()
        .createTopics(List.of(new NewTopic("table", 1, (short) 3).configs(configs)))
        .all()
        .get();
    Program.await(
        "Kafka has cleaned",
        () -> {
          writeOnKafka(table, "older", "newer");
          return AdoptedKafka.readCommitted(fronted.direct(), table).getFirst().offset() > 0;
        });
    TopicPartition ledger = fronted.createTopic("ledger", 1).getFirst();
    Map<String, Object> settings = fronted.client("shop", fronted.direct());
    settings.put("transactional.id", "books");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("ledger", "aborted")).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("ledger", "committed")).get();
      producer.commitTransaction();
    }

    assertThat(refusalOfCheck())
        .containsPattern("blocked +the transactional producer .* writes to ledger");
    kafka.adoptBy(realm, 3, file());
    fronted.awaitNoProblem();
    assertThat(
            realm.refusal("move", "start", "--from", "kafka", "--to", "new", "--accept", "clients"))
        .contains("writes to ledger");
    assertThat(values(realm.bootstrap("new"), ledger)).containsExactly("committed");
    both.move(
        "start", "--from", "kafka", "--to", "new", "--exclude", "ledger", "--accept", "clients");
    assertThat(realm.refusal("move", "release")).contains("a move of everything");
    assertThat(writeOnBaton(FIRST, "held")).isEqualTo(3);
    long last = writeOnBaton(table, "latest");
    realm.baton("move", "report");
    both.move("back");
    for (String side : List.of(realm.bootstrap("new"), fronted.direct())) {
      assertThat(values(side, FIRST)).containsExactly("left", "held");
      assertThat(AdoptedKafka.readCommitted(side, table).getLast().offset()).isEqualTo(last);
    }
    realm.assertUnharmed();
  }

  @Test
  void aCheckNamesEveryMissingRightAtOnce() throws Exception {
    fronted.upWithAcls(1);
    var stamped =
        new NewTopic("t", 1, (short) 1).configs(Map.of("message.timestamp.type", "LogAppendTime"));
    kafka.admin().createTopics(List.of(stamped)).all().get();
    assertThat(refusalOfCheck())
        .contains("--cluster --operation Describe", "--topic '*' --operation Read", "--group '*'");

    fronted.grantBatonItsRights();
    assertThat(refusalOfCheck()).contains("new timestamps").doesNotContain("lacks");
    configure(kafka.admin(), "t", "message.timestamp.type", "CreateTime");
    fronted.create(FrontedKafka.grant("shop", AclOperation.ALL, ResourceType.TOPIC, "t"));
    fronted.adopt();
    writeOnBaton(FIRST, "one");

    var denial =
        new AccessControlEntry("User:baton", "*", AclOperation.ALL, AclPermissionType.DENY);
    var hiding =
        new AclBinding(new ResourcePattern(ResourceType.TOPIC, "t", PatternType.LITERAL), denial);
    fronted.create(hiding);
    fronted.awaitStatus("does not describe topic t: Baton's user lacks Describe");
    kafka.admin().deleteAcls(List.of(hiding.toFilter())).all().get();
    fronted.awaitNoProblem();
    assertThat(writeOnBaton(FIRST, "two")).isEqualTo(1);
  }

  @Test
  void aClientOfBatonsChangesTheAclsThatMeetTheFence() throws Exception {
    fronted.upWithAcls(1);
    fronted.grantBatonItsRights();
    fronted.createTopic("t", 1);
    AclBinding everyones = FrontedKafka.grant("*", AclOperation.WRITE, ResourceType.TOPIC, "t");
    fronted.create(
        everyones,
        FrontedKafka.grant("stray", AclOperation.WRITE, ResourceType.TOPIC, "t"),
        FrontedKafka.grant("shop", AclOperation.ALTER, ResourceType.CLUSTER, "kafka-cluster"));
    var wanted = new HashSet<>(fronted.acls());
    fronted.adopt();
    fronted.cut();
    var entry =
        new AccessControlEntry("User:stray", "*", AclOperation.WRITE, AclPermissionType.DENY);
    var denial = new AclBinding(everyones.pattern(), entry);
    assertThat(fronted.acls()).contains(denial).doesNotContain(everyones);
    wanted.add(denial);
    wanted.remove(everyones);
    try (Admin baton = Admin.create(fronted.client("shop", realm.bootstrap("new")))) {
      baton.createAcls(List.of(denial)).all().get();
      assertThat(baton.deleteAcls(List.of(everyones.toFilter())).all().get())
          .containsExactly(everyones);
      assertThat(baton.describeAcls(AclBindingFilter.ANY).values().get()).hasSameElementsAs(wanted);
    }
    both.move("back");
    Program.await("Kafka has the operator's ACLs", () -> fronted.acls().equals(wanted));
    realm.assertUnharmed();
  }

  private Map<String, String> file() {
    var lines = new HashMap<>(fronted.login("baton"));
    lines.putAll(
        Map.of(
            "adopt.as", "client", "adopt.quiet.ms", "500", "bootstrap.servers", fronted.direct()));
    return lines;
  }

  private String refusalOfCheck() throws Exception {
    return CheckKafkaIT.refusal(kafka.propertiesFile(file()));
  }

  private long writeOnBaton(TopicPartition partition, String value) throws Exception {
    return fronted.write("shop", realm.bootstrap("new"), partition, value);
  }

  private void writeOnKafka(TopicPartition partition, String... values) throws Exception {
    for (String value : values) {
      fronted.write("shop", fronted.direct(), partition, value);
    }
  }

  private static List<String> values(String bootstrap, TopicPartition partition) throws Exception {
    return AdoptedKafka.readCommitted(bootstrap, partition).stream().map(it -> it.value()).toList();
  }

  /** An admin client might ask a broker that is stopped. */
  private MetadataResponseData.MetadataResponsePartition seenBy(int broker) throws Exception {
    try (var client = new RawClient(kafka.address(broker))) {
      var answer =
          (MetadataResponseData)
              client.call(RawClient.Request.of(new MetadataRequestData().setTopics(null), 11));
      return answer.topics().find(FIRST.topic()).partitions().getFirst();
    }
  }

  private void signalNodes(String name) throws Exception {
    for (var node : realm.nodes()) {
      realm.signal(node.id(), name);
    }
  }

  /** With ZooKeeper, a name stays taken for a while after its topic has left the list. */
  private void recreateOnKafka(String name) throws Exception {
    kafka.admin().deleteTopics(List.of(name)).all().get();
    Program.await(
        "the name is free",
        () ->
            orNull(
                    kafka
                        .admin()
                        .createTopics(List.of(new NewTopic(name, 1, (short) 3)))
                        .numPartitions(name))
                != null);
    Program.await("it is described", () -> idOf(kafka.admin(), name) != null);
  }

  private static void awaitNoTopic(Admin side, String name) throws Exception {
    Program.await(name + " is gone", () -> !side.listTopics().names().get().contains(name));
  }

  private static Uuid idOf(Admin side, String name) throws Exception {
    return orNull(
        side.describeTopics(List.of(name))
            .topicNameValues()
            .get(name)
            .thenApply(it -> it.topicId()));
  }

  private static <T> T orNull(KafkaFuture<T> answer) throws InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException _) {
      return null;
    }
  }

  private static String configOf(Admin side, String topic, String name) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return side.describeConfigs(List.of(resource)).all().get().get(resource).get(name).value();
  }

  private static void configure(Admin side, String topic, String name, String value)
      throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    side.incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
        .all()
        .get();
  }
}
