package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.local.NodeListing;
import dev.baton.cli.local.RealmFolder;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real nodes take the groups of a real Apache Kafka. It takes minutes, so it runs on request. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
@Execution(ExecutionMode.SAME_THREAD)
class GroupAdoptionIT {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final int SESSION_MS = 10_000;

  /** Kafka 3.9 has KIP-848 only as a preview, which is off by default. */
  private static final String NEWEST_PROTOCOL =
      System.getenv().getOrDefault("KAFKA_VERSION", "").startsWith("3.") ? "classic" : "consumer";

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka adopted = new AdoptedKafka(kafka, realm);

  @Test
  void groupsCommitThroughTheReleaseAndDoNotRebalance() throws Exception {
    start();
    String session = "session.timeout.ms";
    try (var commits = risingCommits(16);
        var kcat =
            Program.start(
                "kcat",
                "-E",
                "-b",
                kafka.bootstrap(),
                "-X",
                session + "=" + SESSION_MS,
                "-G",
                "kcat",
                ORDERS.topic())) {
      commits.addGroupWithMember("classic", Map.of(session, "" + SESSION_MS));
      commits.addGroupWithMember(
          "static", Map.of(session, "" + SESSION_MS, "group.instance.id", "one"));
      commits.addGroupWithMember("modern", Map.of("group.protocol", NEWEST_PROTOCOL));
      Program.await("kcat joins", () -> kcat.err().contains("assigned"));
      commits.awaitProgress("Before any move");
      adopted.move("start", "--from", "kafka", "--to", "new", "--hold");
      commits.awaitProgress("In the hold");
      assertThat(offsetPartitions())
          .allMatch(it -> TestKafka.BROKERS.containsAll(it.replicaNodes()));
      List<String> groups = idsOfGroups(kafka.admin());

      realm.baton("move", "release", "--accept=clients");
      listGroupsUntilAllHaveMoved(groups);
      commits.awaitProgress("After the release");
      commits.addGroupWithMember("late static", Map.of("group.instance.id", "one"));
      commits.addGroupWithMember("late modern", Map.of("group.protocol", NEWEST_PROTOCOL));
      commits.awaitProgress("With new members");
      realm.baton("retire", "kafka", "--wait", "--timeout", "1m");
      // A member whose heartbeats do not arrive learns of it only once its session has ended.
      Thread.sleep(SESSION_MS * 3L / 2);
      commits.awaitProgress("After the retirement");
      kafka.killAll();
      commits.awaitProgress("Without Kafka");

      assertThat(commits.revocations()).isZero();
      assertThat(kcat.err()).containsOnlyOnce("rebalanced");
      assertLastOffsets(commits.stop());
    }
    realm.assertUnharmed();
  }

  @Test
  void groupsRebalanceThroughTheReleaseAndOutliveAKafkaThatIsLostBeforeItIsRetired()
      throws Exception {
    start(
        "group.consumer.min.heartbeat.interval.ms=100", "group.consumer.heartbeat.interval.ms=100");
    kafka.admin().createTopics(List.of(new NewTopic("other", 1, (short) 3))).all().get();
    var classic = Map.of("session.timeout.ms", "" + SESSION_MS, "heartbeat.interval.ms", "100");
    var modern = NEWEST_PROTOCOL.equals("classic") ? classic : Map.of("group.protocol", "consumer");
    try (var commits = risingCommits(0)) {
      for (int index = 0; index < 20; index++) {
        commits.addRebalancingGroup("g" + index, "other", index % 2 == 0 ? classic : modern);
      }
      adopted.move("start", "--from", "kafka", "--to", "new", "--hold");
      commits.awaitProgress("In the hold");
      realm.baton("move", "release", "--accept=clients");
      Program.await("Kafka keeps no group", () -> !any(GroupAdoptionIT::isOnKafka));
      commits.awaitProgress("After the release");

      kafka.killAll();
      abandonUnderAWaitingWrite();

      try (var newcomer = new CountingWriter(realm.bootstrap("new"), List.of(ORDERS))) {
        newcomer.awaitProgress();
        newcomer.assertAllIsRead(realm.bootstrap("new"));
      }
      commits.awaitProgress("Without Kafka");
      assertLastOffsets(commits.stop());
    }
    realm.assertUnharmed();
  }

  @Test
  void theImportGoesOnAfterCrashesInMidCut() throws Exception {
    start("offsets.topic.num.partitions=100");
    Predicate<MetadataResponsePartition> closed =
        it -> isOnKafka(it) && it.leaderId() >= 0 && !TestKafka.BROKERS.contains(it.leaderId());
    Predicate<MetadataResponsePartition> locked =
        it -> Collections.disjoint(it.isrNodes(), TestKafka.BROKERS);
    try (var commits = risingCommits(40)) {
      adopted.move("start", "--from", "kafka", "--to", "new", "--hold");
      commits.awaitProgress("In the hold");
      var folder = new RealmFolder(realm.dir());
      assertThat(NodeListing.of(folder, folder.nodes())).hasSize(3);
      var struck = new TreeSet<Integer>();
      boolean struckAfterLock = false;
      var fresh = closed.and(it -> !struck.contains(it.partitionIndex()));
      Object[] restart = {Program.BATON, "local", "start", realm.dir(), 1001, 1002, 1003};
      Object[] next = {
        Program.BATON, "move", "release", "--accept=clients", "--local", realm.dir()
      };
      for (var step : List.of(locked, locked.negate(), locked)) {
        // The cuts go on before the command has returned.
        try (var _ = Program.start(next)) {
          awaitAny(fresh.and(step));
          var nodes =
              NodeListing.of(folder, folder.nodes()).stream()
                  .map(it -> ProcessHandle.of(it.pid()).orElseThrow())
                  .toList();
          nodes.forEach(ProcessHandle::destroyForcibly);
        }
        offsetPartitions().stream().filter(closed).forEach(it -> struck.add(it.partitionIndex()));
        System.out.println("Partitions that were closed during a crash: " + struck);
        struckAfterLock |= any(closed.and(locked));
        next = restart;
      }
      assertThat(struckAfterLock).as("a crash fell between a lock and the import's end").isTrue();
      try (var command = Program.start(restart)) {
        awaitAny(fresh);
        kafka.signal(1, "KILL");
        command.awaitSuccess();
      }
      kafka.startStopped();

      realm.baton("retire", "kafka", "--wait", "--timeout", "2m");
      commits.awaitProgress("After the crashes");
      kafka.killAll();
      assertLastOffsets(commits.stop());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 2})
  void aHundredThousandOffsetsArrive(int offsetPartitions) throws Exception {
    int partitions = 500;
    int groups = 200;
    // Two partitions fill their segments, and so are compacted.
    start(
        "offsets.topic.num.partitions=" + offsetPartitions,
        "offsets.topic.segment.bytes=1048576",
        "offsets.topic.compression.codec=3",
        "log.cleaner.backoff.ms=200",
        "log.cleaner.min.cleanable.ratio=0.01");
    kafka.admin().createTopics(List.of(new NewTopic("wide", partitions, (short) 3))).all().get();
    IntFunction<Map<TopicPartition, OffsetAndMetadata>> offsetsOf =
        group ->
            IntStream.range(0, partitions)
                .boxed()
                .collect(
                    Collectors.toMap(
                        it -> new TopicPartition("wide", it),
                        it -> new OffsetAndMetadata((long) group * partitions + it, "at " + it)));
    for (int shift = 4; shift >= 0; shift--) {
      for (int group = 0; group < groups; group++) {
        kafka
            .admin()
            .alterConsumerGroupOffsets("g" + group, offsetsOf.apply(group + shift))
            .all()
            .get();
      }
    }
    adopted.move("start", "--from", "kafka", "--to", "new", "--hold");
    try (var commits = risingCommits(8)) {
      commits.awaitProgress("In the hold");
      realm.baton("move", "release", "--accept=clients");
      realm.baton("retire", "kafka", "--wait", "--timeout", "2m");
      commits.awaitProgress("After the release");
      commits.stop();
    }
    kafka.killAll();

    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("new")))) {
      for (int group = 0; group < groups; group++) {
        assertThat(
                admin.listConsumerGroupOffsets("g" + group).partitionsToOffsetAndMetadata().get())
            .isEqualTo(offsetsOf.apply(group));
      }
    }
    realm.assertUnharmed();
  }

  private void start(String... configs) throws Exception {
    kafka.up(configs);
    kafka.admin().createTopics(List.of(new NewTopic(ORDERS.topic(), 1, (short) 3))).all().get();
    kafka.adoptBy(realm, 3);
  }

  private void listGroupsUntilAllHaveMoved(List<String> groups) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.bootstrap()))) {
      Program.await(
          "Kafka keeps no group",
          () -> {
            assertThat(idsOfGroups(admin)).containsAll(groups);
            return !any(GroupAdoptionIT::isOnKafka);
          });
    }
  }

  private static List<String> idsOfGroups(Admin admin) throws Exception {
    return admin.listGroups().all().get().stream().map(GroupListing::groupId).toList();
  }

  /** Without Kafka, nodes name leaders and coordinators themselves, but acknowledge nothing. */
  private void abandonUnderAWaitingWrite() throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", realm.bootstrap("new"));
    try (Admin admin = Admin.create(config);
        var producer =
            new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      assertThat(admin.describeConsumerGroups(List.of("g0")).all().get()).containsKey("g0");
      assertThat(producer.partitionsFor("other").getFirst().leader()).isNotNull();
      var sent = producer.send(new ProducerRecord<>("other", "without Kafka"));
      assertThatThrownBy(() -> sent.get(3, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

      realm.baton("abandon", "kafka", "--accept-loss");

      assertThat(sent.get().offset()).isZero();
    }
  }

  /** A name of one character is its own hash, so these lie in the partitions that are cut first. */
  private RisingCommits risingCommits(int groups) {
    var commits = new RisingCommits(kafka.bootstrap(), ORDERS);
    for (int index = 0; index < groups; index++) {
      commits.addGroup(Character.toString(200 + index));
    }
    return commits;
  }

  private void assertLastOffsets(Map<String, Long> expected) throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("new")))) {
      assertThat(admin.listGroups().all().get())
          .extracting(GroupListing::groupId)
          .containsAll(expected.keySet());
      for (var group : expected.entrySet()) {
        var offsets =
            admin.listConsumerGroupOffsets(group.getKey()).partitionsToOffsetAndMetadata();
        assertThat(offsets.get().get(ORDERS).offset()).isEqualTo(group.getValue());
      }
    }
  }

  /** A step of a cut is over sooner than {@link Program#await} looks again. */
  private void awaitAny(Predicate<MetadataResponsePartition> such) throws Exception {
    Program.await(
        "a cut is at that step",
        () -> {
          for (int looks = 0; looks < 1_000; looks++) {
            if (any(such)) {
              return true;
            }
          }
          assertThat(any(GroupAdoptionIT::isOnKafka)).as("cuts remain").isTrue();
          return false;
        });
  }

  private boolean any(Predicate<MetadataResponsePartition> such) throws IOException {
    return offsetPartitions().stream().anyMatch(such);
  }

  private List<MetadataResponsePartition> offsetPartitions() throws IOException {
    return kafka.metadata(0).topics().find(Topic.GROUP_METADATA_TOPIC_NAME).partitions();
  }

  private static boolean isOnKafka(MetadataResponsePartition partition) {
    return !Collections.disjoint(partition.replicaNodes(), TestKafka.BROKERS);
  }
}
