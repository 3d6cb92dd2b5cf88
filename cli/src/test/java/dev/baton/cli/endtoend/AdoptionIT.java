package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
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

  @Test
  void theCatalogFollowsKafkaAndThePlanChangesNothing() throws Exception {
    kafka.up("log.retention.hours=1000");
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

    assertThat(refusal("move", "start", "--from", "kafka", "--to", "new", "--topics", "risky"))
        .contains("topic risky", "unclean.leader.election.enable");
    assertThat(refusal("move", "start", "--from", "kafka", "--to", "new", "--topics", "ledger"))
        .contains("transactional producer 'books'");
    assertThat(refusal("retire", "kafka")).contains("first move everything");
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
      assertThat(id.producerId()).isGreaterThanOrEqualTo(1L << 52);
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
      assertThat(ledByBaton()).isBetween(2L, 4L);
      move(writer, "back");
      assertThat(ledByBaton()).isZero();
      Program.await(
          "Kafka lists only its own brokers", () -> kafka.metadata(0).brokers().size() == 3);
      move(writer, "start", "--from", "kafka", "--to", "new");
      assertThat(ledByBaton()).isEqualTo(ORDERS.size());
      move(writer, "back");
      assertThat(ledByBaton()).isZero();
      move(writer, "start", "--from", "kafka", "--to", "new");
      assertEqualLogs(ORDERS, writer.stop());

      realm.baton("move", "release");
      realm.baton("retire", "kafka", "--wait", "--timeout", "1m");
      kafka.killAll();
      writer.assertAllIsRead(realm.bootstrap("new"));
    }
    realm.assertUnharmed();
  }

  private void create(NewTopic topic) throws Exception {
    kafka.admin().createTopics(List.of(topic)).all().get();
  }

  private void move(CountingWriter writer, Object... words) throws Exception {
    realm.baton(Stream.concat(Stream.of("move"), Stream.of(words)).toArray());
    awaitMove();
    report("move " + List.of(words), writer);
  }

  private void awaitMove() throws Exception {
    realm.baton("move", "wait", "--phase", "done", "--timeout", "90s");
  }

  private static void report(String step, CountingWriter writer) throws Exception {
    writer.awaitProgress();
    System.out.printf("Worst wait, %s: %d ms%n", step, writer.takeWorstWait().toMillis());
  }

  private String refusal(Object... words) throws Exception {
    Object[] line =
        Stream.of(List.of(Program.BATON), List.of(words), List.of("--local", realm.dir()))
            .flatMap(List::stream)
            .toArray();
    try (Program command = Program.start(line)) {
      assertThat(command.awaitExit()).as(command.out()).isNotZero();
      return command.out() + command.err();
    }
  }

  private long ledByBaton() throws IOException {
    return kafka.metadata(0).topics().find("orders").partitions().stream()
        .filter(it -> !TestKafka.BROKERS.contains(it.leaderId()))
        .count();
  }

  /** Byte for byte, with offsets and leader epochs, on every broker. */
  private void assertEqualLogs(List<TopicPartition> partitions, long end) throws Exception {
    for (TopicPartition partition : partitions) {
      List<RecordBatch> ours = batonsLog(partition, end);
      for (int broker : TestKafka.BROKERS) {
        Program.await(
            "broker " + broker + " has all of " + partition,
            () -> kafka.log(broker, partition).getLast().nextOffset() >= end);
        assertThat(kafka.log(broker, partition))
            .as("%s on broker %d", partition, broker)
            .isEqualTo(ours);
      }
    }
  }

  private List<RecordBatch> batonsLog(TopicPartition partition, long end) throws Exception {
    var batches = new ArrayList<RecordBatch>();
    try (var client = new RawClient(realm.node(kafka.partition(0, partition).leaderId()).kafka())) {
      Program.await(
          "all of " + partition + " is read from Baton",
          () -> {
            var wanted =
                new FetchRequestData.FetchPartition()
                    .setPartition(partition.partition())
                    .setFetchOffset(batches.isEmpty() ? 0 : batches.getLast().nextOffset())
                    .setPartitionMaxBytes(1 << 20);
            var topic =
                new FetchRequestData.FetchTopic()
                    .setTopic(partition.topic())
                    .setPartitions(List.of(wanted));
            var answer =
                (FetchResponseData)
                    client.call(
                        RawClient.Request.of(
                            new FetchRequestData()
                                .setMinBytes(1)
                                .setMaxWaitMs(500)
                                .setTopics(List.of(topic)),
                            12));
            FetchResponse.recordsOrFail(answer.responses().getFirst().partitions().getFirst())
                .batches()
                .forEach(batches::add);
            return !batches.isEmpty() && batches.getLast().nextOffset() >= end;
          });
    }
    return batches;
  }

  private static List<TopicPartition> partitions(String topic, int count) {
    return IntStream.range(0, count).mapToObj(index -> new TopicPartition(topic, index)).toList();
  }
}
