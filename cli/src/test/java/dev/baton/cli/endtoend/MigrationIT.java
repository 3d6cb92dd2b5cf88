package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.cli.operate.InspectionReport;
import dev.baton.core.api.Inspection;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The migration runbook's commands, on the smallest realm that has two real clusters. */
class MigrationIT {
  /** Random, so that {@code packs} stores it as it is, and a test can find it in a file. */
  private static final String NOISE = noise();

  @RegisterExtension final TestRealm realm = new TestRealm();
  private Map<String, Object> config;
  private Instant upAt;

  @BeforeEach
  void startClusters() throws Exception {
    realm.up("old", 2, "--store", "segments", "--heap", "256m");
    realm.up("new", 2, "--store", "packs", "--heap", "256m", "--link", "old");
    upAt = Instant.now();
    config = Map.of("bootstrap.servers", realm.bootstrap("old") + "," + realm.bootstrap("new"));
  }

  @Test
  void topicsChangeInMidMoveAndAChangedByteIsCaughtOnBothSides() throws Exception {
    try (Admin admin = Admin.create(config);
        var producer = producer()) {
      create(admin, "kept", "grown", "doomed");
      send(producer, "kept", 0, NOISE);
      send(producer, "grown", 0, "before");
      admin
          .alterConsumerGroupOffsets(
              "billing", Map.of(new TopicPartition("kept", 0), new OffsetAndMetadata(1)))
          .all()
          .get();
      try (var second = producer("invoicer")) {
        send(second, "doomed", 0, "invoice");
        assertThat(realm.baton("move", "plan", "--from", "old", "--to", "new"))
            .contains("36 partitions", "apache-kafka-java", "no idempotence")
            .contains("client ids: \"dispatch\", \"invoicer\"");
      }
      changeAByteAndHaveItRepaired("old", 1002, ".segment");

      realm.baton(
          "move", "start", "--from", "old", "--to", "new", "--hold", "--handoffs-per-second", 1);
      admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
      admin.deleteTopics(List.of("doomed")).all().get();
      create(admin, "doomed", "late");
      var kept = new ConfigResource(ConfigResource.Type.TOPIC, "kept");
      var forever =
          new AlterConfigOp(new ConfigEntry("retention.ms", "-1"), AlterConfigOp.OpType.SET);
      admin.incrementalAlterConfigs(Map.of(kept, List.of(forever))).all().get();
      assertThat(realm.baton("move", "pause"))
          .contains(": paused, started", "0 shadowing, 0 sealed");
      try (var late = producer()) {
        send(late, "grown", 1, "during");
        send(late, "doomed", 0, "second life");
      }
      realm.baton("move", "limit", "--handoffs-per-second", 200);
      realm.baton("move", "resume");
      realm.baton("move", "wait");

      assertThat(admin.describeConfigs(List.of(kept)).all().get().get(kept).get("retention.ms"))
          .extracting(ConfigEntry::value)
          .isEqualTo("-1");
    }
    assertThat(read("grown", 0)).containsExactly("before");
    assertThat(read("grown", 1)).containsExactly("during");
    assertThat(read("doomed", 0)).containsExactly("second life");
    var report =
        new ObjectMapper()
            .readValue(realm.baton("move", "report", "--json"), InspectionReport.class);
    assertThat(report.partitions()).hasSize(5).allMatch(each -> each.cluster().equals("new"));
    Inspection.Partition kept =
        report.partitions().stream()
            .filter(it -> it.name().equals("kept-0"))
            .findAny()
            .orElseThrow();
    assertThat(kept.target()).isEqualTo(kept.handovers().getLast().source());
    assertThat(kept.target().records()).isEqualTo(1);
    assertThat(kept.groups()).containsExactly(new Inspection.Group("billing", 1, 1));
    changeAByteAndHaveItRepaired("new", 2002, ".pack");
    assertThat(read("kept", 0)).containsExactly(NOISE);

    assertThat(fail("verify", "--topics", "kept,gorwn")).contains("no topic matches [gorwn]");
    assertThat(realm.baton("move", "back")).contains("kept ");
    assertThat(realm.baton("move", "wait")).contains("from new to old is held");
    assertThat(fail("retire", "new")).contains("baton move release");
    assertThat(realm.baton("move", "release")).contains(": done, ");
    assertThat(read("kept", 0)).containsExactly(NOISE);
  }

  @Test
  void theSourceCarriesOnWithoutATargetThatIsLostForGood() throws Exception {
    try (Admin admin = Admin.create(config);
        var producer = producer()) {
      create(admin, "released", "draining", "unmoved");
      send(producer, "released", 0, "gone");
      move("released", "100MB", "released");
      for (int i = 0; i < 3; i++) {
        send(producer, "draining", 0, NOISE);
      }
      move("draining", "10", "draining");
      send(producer, "draining", 0, "on the target");
      send(producer, "unmoved", 0, "safe");
    }
    assertThat(fail("abandon", "new", "--accept-loss")).contains("new is not lost");
    realm.local("stop", 2001, 2002, "--kill");

    assertThat(realm.baton("abandon", "new", "--accept-loss"))
        .containsPattern("released-0 +everything")
        .containsPattern("draining-0 +latest writes .* at offset 4")
        .doesNotContain("unmoved");
    realm.baton("move", "wait");
    try (var producer = producer()) {
      send(producer, "released", 0, "afresh");
      send(producer, "draining", 0, "back on the source");
    }
    assertThat(read("released", 0)).containsExactly("afresh");
    assertThat(read("draining", 0)).hasSize(5).endsWith("on the target", "back on the source");
    assertThat(read("unmoved", 0)).containsExactly("safe");
    assertThat(fail("move", "report")).contains("2 lost, 1 intact");
  }

  private void move(String topic, String copyRate, String phase) throws Exception {
    realm.baton(
        "move", "start", "--from=old", "--to=new", "--topics", topic, "--copy-rate", copyRate);
    realm.baton("move", "wait", "--phase", phase);
  }

  private void changeAByteAndHaveItRepaired(String cluster, int node, String suffix)
      throws Exception {
    Path progress = realm.dir().resolve("progress");
    assertThat(realm.baton("verify", "--resume", progress.toString()))
        .contains("partitions are intact");
    assertThat(progress).doesNotExist();
    // A node scrubs 10 s after its start and then hourly, and must not find the damage first.
    Program.await("the first scrub", () -> Instant.now().isAfter(upAt.plusSeconds(11)));
    int changed = 0;
    try (Stream<Path> files = Files.walk(realm.dir().resolve(cluster + "/" + node + "/data"))) {
      for (Path file : files.filter(path -> path.toString().endsWith(suffix)).toList()) {
        changed += changeAByteOfTheNoise(file) ? 1 : 0;
      }
    }
    assertThat(changed).isPositive();

    assertThat(fail("verify"))
        .containsPattern("kept-0 +damaged +node " + node + " has a wrong digest");
    assertThat(realm.baton("verify")).contains("partitions are intact");
  }

  private static boolean changeAByteOfTheNoise(Path file) throws IOException {
    int at = Files.readString(file, ISO_8859_1).indexOf(NOISE.substring(100, 120));
    if (at >= 0) {
      try (var open = new RandomAccessFile(file.toFile(), "rw")) {
        open.seek(at);
        open.write(NOISE.charAt(100) ^ 1);
      }
    }
    return at >= 0;
  }

  /** Gives all that a command printed, which must fail. */
  private String fail(Object... words) throws Exception {
    var command = new ArrayList<>(List.of(words));
    command.addFirst(Program.BATON);
    command.addAll(List.of("--local", realm.dir()));
    var process =
        new ProcessBuilder(command.stream().map(String::valueOf).toList())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
    assertThat(process.waitFor()).as(output).isEqualTo(1);
    return output;
  }

  private static void create(Admin admin, String... topics) throws Exception {
    admin
        .createTopics(Stream.of(topics).map(it -> new NewTopic(it, 1, (short) 2)).toList())
        .all()
        .get();
  }

  private KafkaProducer<String, String> producer() {
    return producer("dispatch");
  }

  private KafkaProducer<String, String> producer(String clientId) {
    var settings = new HashMap<>(config);
    settings.put("client.id", clientId);
    settings.put("enable.idempotence", false);
    settings.put("value.serializer.encoding", ISO_8859_1.name());
    var text = new StringSerializer();
    text.configure(settings, false);
    return new KafkaProducer<>(settings, text, text);
  }

  private static void send(
      KafkaProducer<String, String> producer, String topic, int partition, String value)
      throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, null, value)).get();
  }

  private List<String> read(String topic, int index) {
    var text = new StringDeserializer();
    text.configure(Map.of("value.deserializer.encoding", ISO_8859_1.name()), false);
    try (var consumer = new KafkaConsumer<>(config, text, text)) {
      var partition = new TopicPartition(topic, index);
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      var values = new ArrayList<String>();
      for (int polls = 0; consumer.position(partition) < end && polls < 300; polls++) {
        consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
      }
      return values;
    }
  }

  private static String noise() {
    var bytes = new byte[50_000];
    new Random(1).nextBytes(bytes);
    return new String(bytes, ISO_8859_1);
  }
}
