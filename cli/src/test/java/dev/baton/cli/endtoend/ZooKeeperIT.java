package dev.baton.cli.endtoend;

import static dev.baton.cli.endtoend.CheckKafkaIT.UNCLEAN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** {@code baton check-kafka} on a real broker that keeps its metadata in ZooKeeper. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
class ZooKeeperIT {
  private static final String LAST_WITH_ZOOKEEPER = "3.9.1";

  @Test
  void zooKeeperIsNamedBesideAllElse(@TempDir Path dir) throws Exception {
    Map<String, String> release = Map.of("KAFKA_VERSION", LAST_WITH_ZOOKEEPER);
    try (var fetch = new Program(release, KafkaTools.SCRIPT, "tool", "topics", "--version")) {
      fetch.awaitSuccess();
    }
    int port = TestPorts.nextBlock();
    String broker = "127.0.0.1:" + port;
    int keeperPort = port + 1;
    Path config =
        Files.writeString(
            dir.resolve("server.properties"),
            """
            broker.id=0
            zookeeper.connect=127.0.0.1:%d
            listeners=PLAINTEXT://%s
            log.dirs=%s
            log.cleaner.enable=false
            offset.metadata.max.bytes=8192
            """
                .formatted(keeperPort, broker, dir.resolve("kafka")));
    String keeper = "org.apache.zookeeper.server.ZooKeeperServerMain";
    try (Program _ = oldKafka(keeper, keeperPort, dir.resolve("zookeeper"));
        Program _ = oldKafka("kafka.Kafka", config);
        Admin admin = Admin.create(Map.of("bootstrap.servers", broker))) {
      var topic = new NewTopic("t", 1, (short) 1).configs(Map.of(UNCLEAN, "true"));
      admin.createTopics(List.of(topic)).all().get();
      Path file = Files.writeString(dir.resolve("file"), "bootstrap.servers=" + broker);

      assertThat(CheckKafkaIT.refusal(file))
          .contains(
              "metadata in ZooKeeper", "offset.metadata.max.bytes", "topic t: it has " + UNCLEAN)
          .doesNotContain("not read in time");
    }
  }

  private static Program oldKafka(Object... mainAndArguments) throws Exception {
    var words = new ArrayList<Object>();
    words.add(Path.of(System.getProperty("java.home"), "bin", "java"));
    words.addAll(List.of("-Xmx400m", "-Dzookeeper.admin.enableServer=false", "-cp"));
    words.add(KafkaTools.SCRIPT.resolveSibling("../.kafka/" + LAST_WITH_ZOOKEEPER + "/lib/*"));
    words.addAll(List.of(mainAndArguments));
    return Program.start(words.toArray());
  }
}
