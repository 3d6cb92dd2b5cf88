package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Moves partitions between a test's Kafka and the realm that adopts it, and reads both logs. */
record AdoptedKafka(TestKafka kafka, TestRealm realm) {
  /** Runs {@code baton move ...}, and waits until it is done. */
  void move(Object... words) throws Exception {
    realm.baton(Stream.concat(Stream.of("move"), Stream.of(words)).toArray());
    awaitMove();
  }

  void awaitMove() throws Exception {
    realm.baton("move", "wait", "--phase", "done", "--timeout", "90s");
  }

  static List<ConsumerRecord<String, String>> readCommitted(
      String bootstrap, TopicPartition partition) throws Exception {
    Map<String, Object> config =
        Map.of("bootstrap.servers", bootstrap, "isolation.level", "read_committed");
    var seen = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      Program.await(
          partition + " is read",
          () -> {
            consumer.poll(Duration.ofMillis(200)).forEach(seen::add);
            return consumer.position(partition) >= end;
          });
    }
    return seen;
  }

  void awaitLeaders(List<String> topics, boolean areBatons) throws Exception {
    Program.await(
        "Kafka names the leaders",
        () ->
            kafka.admin().describeTopics(topics).allTopicNames().get().values().stream()
                .flatMap(it -> it.partitions().stream())
                .allMatch(
                    it ->
                        it.leader() != null
                            && TestKafka.BROKERS.contains(it.leader().id()) != areBatons));
  }

  long ledByBaton() throws IOException {
    return kafka.metadata(0).topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(it -> it.leaderId() >= 0 && !TestKafka.BROKERS.contains(it.leaderId()))
        .count();
  }

  String leaderAddress(TopicPartition partition) throws IOException {
    var leader = kafka.metadata(0).brokers().find(kafka.partition(0, partition).leaderId());
    return leader.host() + ":" + leader.port();
  }

  /** Byte for byte, with offsets and leader epochs, on every broker. */
  void assertEqualLogs(List<TopicPartition> partitions, long end) throws Exception {
    for (TopicPartition partition : partitions) {
      List<RecordBatch> ours = fetchFromLeader(partition, 0, end);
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

  List<RecordBatch> fetchFromLeader(TopicPartition partition, long start, long end)
      throws Exception {
    var batches = new ArrayList<RecordBatch>();
    try (var client = new RawClient(leaderAddress(partition))) {
      Program.await(
          "all of " + partition + " is read",
          () -> {
            var wanted =
                new FetchRequestData.FetchPartition()
                    .setPartition(partition.partition())
                    .setFetchOffset(batches.isEmpty() ? start : batches.getLast().nextOffset())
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
}
