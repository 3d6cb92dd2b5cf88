package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Idempotent producers number their batches on when their topic is deleted and created again. */
class RecreatedTopicIT {
  private static final String TOPIC = "parcels";
  private static final int COUNT = 50;

  /** kcat reads its input in blocks, so a line reaches it only once more has followed. */
  private static final String PADDING = "x".repeat(500);

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void javaAndLibrdkafkaCarryOnAndStoreEachMessageOnceAndInOrder() throws Exception {
    realm.up("main", 1);
    String servers = realm.bootstrap("main");
    Map<String, Object> config = Map.of("bootstrap.servers", servers);
    var topic = List.of(new NewTopic(TOPIC, 1, (short) 1));
    try (Admin admin = Admin.create(config)) {
      admin.createTopics(topic).all().get();
      try (var java = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
          Program kcat =
              Program.start(
                  "kcat", "-P", "-b", servers, "-t", TOPIC, "-X", "enable.idempotence=true")) {
        send(java, kcat, "before");
        Program.await("both have written", () -> read(servers, "kcat-before").size() > 1);

        admin.deleteTopics(List.of(TOPIC)).all().get();
        admin.createTopics(topic).all().get();
        send(java, kcat, "after");
        kcat.in().close();
        kcat.awaitSuccess();
      }
    }

    for (String name : List.of("java-after", "kcat-after")) {
      assertThat(read(servers, name))
          .isEqualTo(IntStream.range(0, COUNT).mapToObj(i -> line(name, i)).toList());
    }
  }

  private static void send(KafkaProducer<String, String> java, Program kcat, String when)
      throws Exception {
    for (int i = 0; i < COUNT; i++) {
      var _ = java.send(new ProducerRecord<>(TOPIC, line("java-" + when, i)));
      kcat.in().write(line("kcat-" + when, i) + "\n");
      kcat.in().flush();
    }
    java.flush();
  }

  private static String line(String name, int number) {
    return name + " " + number + " " + PADDING;
  }

  private static List<String> read(String servers, String name) throws Exception {
    String all = Program.run("kcat", "-C", "-e", "-b", servers, "-t", TOPIC);
    return all.lines().filter(line -> line.startsWith(name)).toList();
  }
}
