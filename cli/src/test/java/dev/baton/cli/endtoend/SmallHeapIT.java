package dev.baton.cli.endtoend;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

@Order(1)
class SmallHeapIT {
  private static final String TOPIC = "scans";
  private static final int PARTITIONS = 6;

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void theLargestBatchesAreStoredOrRefusedAndEndNoNode() throws Exception {
    sendLargestBatches("64m");

    realm.assertUnharmed();
  }

  @Test
  void aBatchThatIsTooLargeForTheHeapIsRefusedWithItsCause() throws Exception {
    List<Future<RecordMetadata>> sent = sendLargestBatches("256m");

    assertThat(sent)
        .allSatisfy(
            it ->
                assertThatThrownBy(it::get)
                    .hasCauseInstanceOf(RecordTooLargeException.class)
                    .hasMessageContaining("heap is too small"));
    realm.assertUnharmed();
  }

  /** Here the heap shrinks. The last release, with its wider limits, left such disks too. */
  @Test
  void aNodeServesWithMoreGroupsInItsLogThanItCanLoad() throws Exception {
    realm.up("main", 1, "--heap", "4g");
    assertThat(joinWideGroups(50)).isGreaterThan(40);
    stopAndSetHeap("256m");

    realm.local("start", 1001);

    realm.awaitHealthy();
    Path log = Path.of(realm.node(1001).data()).resolveSibling("node.log");
    Program.await("a shard waits", () -> Files.readString(log).contains("as other groups fill"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("main")))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all().get();
    }
    realm.assertUnharmed();
    realm.kill(1001);
  }

  @Test
  @ExpectedToFail(
      value = "all of a node's offsets are in its heap, and none may be dropped",
      withExceptions = AssertionError.class)
  void aNodeStartsWithMoreStateThanItsLimitsWouldLetIn() throws Exception {
    commitLargeOffsets(700);
    stopAndSetHeap("256m");

    realm.local("start", 1001);

    realm.awaitHealthy();
  }

  @Test
  void aNodeWhoseStateDoesNotFitNamesAHeapThatWillDo() throws Exception {
    commitLargeOffsets(400);
    stopAndSetHeap("128m");
    Path folder = Path.of(realm.node(1001).data()).getParent();

    assertThatThrownBy(() -> realm.local("start", 1001)).isInstanceOf(AssertionError.class);

    String log = Files.readString(folder.resolve("node.log"));
    Matcher advice =
        Pattern.compile("does not fit in a heap of 128 MiB.*(-Xmx\\d{3}m)").matcher(log);
    assertThat(advice.find()).as(log).isTrue();
    Files.writeString(folder.resolve("jvm.options"), advice.group(1));
    realm.local("start", 1001);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("main")))) {
      for (int group = 0; group < 400; group++) {
        var offsets = admin.listConsumerGroupOffsets("group-" + group);
        assertThat(offsets.partitionsToOffsetAndMetadata().get()).hasSize(100);
      }
    }
    realm.kill(1001);
  }

  /** Each group takes 400 kB. */
  private void commitLargeOffsets(int groups) throws Exception {
    realm.up("main", 1, "--heap", "4g");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("main")))) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 100, (short) 1))).all().get();
      var offset = new OffsetAndMetadata(0, "m".repeat(4_000));
      Map<TopicPartition, OffsetAndMetadata> offsets =
          IntStream.range(0, 100)
              .boxed()
              .collect(toMap(i -> new TopicPartition(TOPIC, i), _ -> offset));
      for (int group = 0; group < groups; group++) {
        admin.alterConsumerGroupOffsets("group-" + group, offsets).all().get();
      }
    }
  }

  private void stopAndSetHeap(String size) throws IOException, InterruptedException {
    realm.kill(1001);
    Files.writeString(
        Path.of(realm.node(1001).data()).resolveSibling("jvm.options"), "-Xmx" + size);
  }

  /** Each has one member with 20,000 topics. Returns how many were let in. */
  private int joinWideGroups(int groups) throws IOException, InterruptedException {
    List<String> topics = IntStream.range(0, 20_000).mapToObj(i -> "topic-" + i).toList();
    int joined = 0;
    try (var client = new RawClient(realm.node(1001).kafka())) {
      for (int i = 0; i < groups; i++) {
        var join =
            new ConsumerGroupHeartbeatRequestData()
                .setGroupId("group-" + i)
                .setMemberId(Uuid.randomUuid().toString())
                .setRebalanceTimeoutMs(30_000)
                .setSubscribedTopicNames(topics)
                .setTopicPartitions(List.of());
        var answer =
            (ConsumerGroupHeartbeatResponseData) client.call(RawClient.Request.of(join, 1));
        joined += answer.errorCode() == 0 ? 1 : 0;
      }
    }
    return joined;
  }

  private List<Future<RecordMetadata>> sendLargestBatches(String heap) throws Exception {
    realm.up("main", 1, "--heap", heap);
    String servers = realm.bootstrap("main");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      var topic = new NewTopic(TOPIC, PARTITIONS, (short) 1);
      admin
          .createTopics(List.of(topic.configs(Map.of("max.message.bytes", "16777216"))))
          .all()
          .get();
    }
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", servers,
            "max.request.size", 17_000_000,
            "buffer.memory", 128_000_000,
            "request.timeout.ms", 9_000,
            "delivery.timeout.ms", 10_000);
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(config, bytes, bytes)) {
      return IntStream.range(0, PARTITIONS)
          .mapToObj(i -> producer.send(new ProducerRecord<>(TOPIC, i, null, new byte[16_000_000])))
          .toList();
    }
  }
}
