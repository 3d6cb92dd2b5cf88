package dev.baton.cli.endtoend;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Times what administrators wait for, at full size and at a tenth. It checks only the answers. */
@EnabledIfSystemProperty(named = "baton.timing", matches = "true")
class AdminTimingIT {
  private static final int PARTITIONS = 24_000;
  private static final int GROUPS = 9_000;
  private static final int RECORDS_IN_LONG_PARTITION = 2_000_000;
  private static final int PARTITIONS_A_TOPIC = 40;
  private static final int PARTITIONS_A_GROUP = 3;
  private static final int LOOKUPS = 200;

  @RegisterExtension final TestRealm realm = new TestRealm();

  private final long startMs = System.currentTimeMillis();
  private final Map<String, List<Double>> seconds = new LinkedHashMap<>();
  private Admin admin;

  @Test
  void timesAdministration() throws Exception {
    realm.up("one", 3, "--heap", "3g");
    String bootstrap = realm.bootstrap("one");
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "default.api.timeout.ms",
            170_000,
            "request.timeout.ms",
            170_000);
    try (Admin client = Admin.create(config)) {
      admin = client;
      round("warm-up", 10, bootstrap);
      seconds.clear();
      round("tenth", 10, bootstrap);
      round("full", 1, bootstrap);
    }
    System.out.printf("| Job | A tenth | Full size | Ratio |%n|---|---|---|---|%n");
    seconds.forEach(
        (job, s) ->
            System.out.printf(
                "| %s | %.2f s | %.2f s | %.1f |%n", job, s.get(0), s.get(1), s.get(1) / s.get(0)));
  }

  /** It leaves nothing behind. */
  private void round(String prefix, int divisor, String bootstrap) throws Exception {
    List<String> topics = names(prefix, PARTITIONS / PARTITIONS_A_TOPIC / divisor);
    List<TopicPartition> partitions =
        topics.stream()
            .flatMap(
                topic ->
                    IntStream.range(0, PARTITIONS_A_TOPIC)
                        .mapToObj(i -> new TopicPartition(topic, i)))
            .toList();
    var wanted =
        topics.stream().map(name -> new NewTopic(name, PARTITIONS_A_TOPIC, (short) 3)).toList();
    time(
        "Create 24,000 partitions, until each answers",
        () -> {
          admin.createTopics(wanted).all().get();
          return offsets(partitions, OffsetSpec.latest());
        });
    assertThat(
            time(
                "Describe their 600 topics",
                () -> admin.describeTopics(topics).allTopicNames().get()))
        .hasSameSizeAs(topics);
    lookUpByTime(partitions, RECORDS_IN_LONG_PARTITION / divisor, bootstrap);
    administerGroups(names(prefix, GROUPS / divisor), partitions);
    time("Delete the topics", () -> admin.deleteTopics(topics).all().get());
  }

  /** Record n of each partition has the timestamp of the start plus n. */
  private void lookUpByTime(List<TopicPartition> partitions, int longLength, String bootstrap)
      throws Exception {
    TopicPartition first = partitions.getFirst();
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(Map.of("bootstrap.servers", bootstrap), bytes, bytes)) {
      for (TopicPartition each : partitions) {
        for (int n = 0; n < (each.equals(first) ? longLength : 2); n++) {
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      each.topic(), each.partition(), startMs + n, null, new byte[200]));
        }
      }
    }
    assertThat(
            time(
                "Look a time up in every partition",
                () -> offsets(partitions, OffsetSpec.forTimestamp(startMs + 1))))
        .hasSameSizeAs(partitions)
        .containsOnly(1L);
    time(
        "200 look-ups in a partition of 2 million records",
        () -> {
          for (long n = 0; n < longLength; n += longLength / LOOKUPS) {
            assertThat(offsets(List.of(first), OffsetSpec.forTimestamp(startMs + n)))
                .containsExactly(n);
          }
          return LOOKUPS;
        });
  }

  private void administerGroups(List<String> groups, List<TopicPartition> partitions)
      throws Exception {
    time("Set 3 offsets for each of 9,000 groups", () -> commit(groups, partitions));
    assertThat(time("List the groups", () -> admin.listGroups().all().get())).hasSameSizeAs(groups);
    assertThat(time("Describe them", () -> admin.describeConsumerGroups(groups).all().get()))
        .hasSameSizeAs(groups);
    var specs =
        groups.stream().collect(toMap(group -> group, _ -> new ListConsumerGroupOffsetsSpec()));
    assertThat(
            time("Read all their offsets", () -> admin.listConsumerGroupOffsets(specs).all().get())
                .values())
        .hasSameSizeAs(groups)
        .allMatch(offsets -> offsets.size() == PARTITIONS_A_GROUP);
    time("Delete them", () -> admin.deleteConsumerGroups(groups).all().get());
  }

  /** Each group takes a call of its own. A hundred are in flight at a time. */
  private int commit(List<String> groups, List<TopicPartition> partitions) throws Exception {
    int next = 0;
    for (List<String> some : groups.stream().gather(Gatherers.windowFixed(100)).toList()) {
      var commits = new ArrayList<Future<Void>>();
      for (String group : some) {
        var own = partitions.subList(next, next + PARTITIONS_A_GROUP).stream();
        next = (next + PARTITIONS_A_GROUP) % partitions.size();
        commits.add(
            admin
                .alterConsumerGroupOffsets(
                    group, own.collect(toMap(p -> p, _ -> new OffsetAndMetadata(1))))
                .all());
      }
      for (Future<Void> commit : commits) {
        commit.get();
      }
    }
    return groups.size();
  }

  private List<Long> offsets(List<TopicPartition> partitions, OffsetSpec spec) throws Exception {
    var found =
        admin.listOffsets(partitions.stream().collect(toMap(p -> p, _ -> spec))).all().get();
    return found.values().stream().map(info -> info.offset()).toList();
  }

  private <T> T time(String job, Callable<T> work) throws Exception {
    long startNs = System.nanoTime();
    T result = work.call();
    double elapsed = (System.nanoTime() - startNs) / 1e9;
    System.out.printf("%s: %.2f s%n", job, elapsed);
    seconds.computeIfAbsent(job, _ -> new ArrayList<>()).add(elapsed);
    return result;
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + "-" + i).toList();
  }
}
