package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.local.NodeListing;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Running nodes are copied by tar, as the manual says, while a client writes and a table is
 * compacted.
 */
class BackupIT {
  private static final List<String> KEYS =
      IntStream.range(0, 500).mapToObj(it -> "k" + it).toList();

  @RegisterExtension final TestRealm realm = new TestRealm();

  @ParameterizedTest
  @ValueSource(strings = {"segments", "packs"})
  void allThatWasWrittenBeforeTheBackupsIsRestored(String store) throws Exception {
    realm.up("main", 3, "--store", store);
    List<NodeListing> nodes = realm.nodes();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            realm.bootstrap("main"),
            "isolation.level",
            "read_committed",
            "transactional.id",
            "writer");
    try (var admin = AdminClient.create(config);
        var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
        var thread = Executors.newSingleThreadExecutor()) {
      var compacted =
          Map.of(
              "cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0");
      admin
          .createTopics(
              List.of(
                  new NewTopic("log", 1, (short) 3),
                  new NewTopic("table", 1, (short) 3).configs(compacted)))
          .all()
          .get();
      producer.initTransactions();
      send(producer, KEYS).commitTransaction();
      send(producer, List.of("aborted")).abortTransaction();

      var backups =
          thread.submit(
              () -> {
                for (NodeListing node : nodes) {
                  tar(
                      "-cf",
                      archive(node, "journal"),
                      "-C",
                      node.data(),
                      "--exclude=./" + store,
                      ".");
                }
                Program.await(
                    "a pass",
                    () ->
                        Collections.frequency(keys(config, "log"), "hot")
                            > Collections.frequency(keys(config, "table"), "hot"));
                for (NodeListing node : nodes) {
                  Path links = Files.createDirectory(Path.of(node.data(), "links"));
                  Program.await(
                      "no file vanishes",
                      () -> exitOf("cp", "-alf", Path.of(node.data(), store), links) == 0);
                  tar("-cf", archive(node, "store"), "-C", links, store);
                }
                return null;
              });
      while (!backups.isDone()) {
        send(producer, List.of("hot")).commitTransaction();
      }
      backups.get();
    }

    realm.local("stop", 1001, 1002, 1003, "--kill");
    for (NodeListing node : nodes) {
      Program.run("find", node.data(), "-mindepth", 1, "-delete");
      Program.run("tar", "-xf", archive(node, "journal"), "-C", node.data());
      Program.run("tar", "-xf", archive(node, "store"), "-C", node.data());
      Files.createFile(Path.of(node.data(), "restored"));
    }
    realm.local("start", 1001, 1002, 1003, "--no-wait");
    Program.await("the losses are listed", () -> realm.refusal("recover").contains("table-0"));
    realm.baton("recover", "--accept-loss");

    assertThat(keys(config, "log")).containsSequence(KEYS).doesNotContain("aborted");
    assertThat(keys(config, "table")).containsSequence(KEYS).doesNotContain("aborted");
    realm.awaitHealthy();
    assertThat(realm.baton("verify")).contains("intact");
  }

  /** It exits with 1 if a file has changed meanwhile. */
  private static void tar(Object... arguments) throws Exception {
    assertThat(
            exitOf(Stream.concat(Stream.of("tar", "--sort=name"), Stream.of(arguments)).toArray()))
        .isLessThanOrEqualTo(1);
  }

  private static int exitOf(Object... line) throws Exception {
    try (Program program = Program.start(line)) {
      return program.awaitExit();
    }
  }

  private String archive(NodeListing node, String part) {
    return realm.dir().resolve(node.id() + "-" + part + ".tar").toString();
  }

  private static KafkaProducer<String, String> send(
      KafkaProducer<String, String> producer, List<String> keys) {
    producer.beginTransaction();
    for (String key : keys) {
      var _ = producer.send(new ProducerRecord<>("log", key, "value"));
      var _ = producer.send(new ProducerRecord<>("table", key, "value"));
    }
    producer.flush();
    return producer;
  }

  private static List<String> keys(Map<String, Object> config, String topic) throws Exception {
    var partition = new TopicPartition(topic, 0);
    var keys = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      Program.await(
          topic + " is read",
          () -> {
            for (var got = consumer.poll(Duration.ofMillis(100));
                !got.isEmpty();
                got = consumer.poll(Duration.ZERO)) {
              got.forEach(record -> keys.add(record.key()));
            }
            return consumer.position(partition) >= end;
          });
    }
    return keys;
  }
}
