package dev.baton.server;

import static dev.baton.server.Loopback.SECRET;
import static dev.baton.server.Loopback.address;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A whole node, on a real folder and real ports. */
@Timeout(60)
class RunningNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(Loopback.PATIENCE_SECONDS);
  private static final StringSerializer TO_BYTES = new StringSerializer();
  private static final StringDeserializer FROM_BYTES = new StringDeserializer();

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @TempDir Path dir;
  @AutoClose private final Socket kafka = Loopback.deadPort();
  @AutoClose private final Socket peer = Loopback.deadPort();
  @AutoClose private final Socket admin = Loopback.deadPort();
  private int kafkaPort = kafka.getLocalPort();
  private final int peerPort = peer.getLocalPort();
  private final int adminPort = admin.getLocalPort();

  RunningNodeTest() throws IOException {}

  @AfterEach
  void nothingWasFatal() {
    assertThat(failures).isEmpty();
  }

  @Test
  void aTakenKafkaPortShowsBeforeTheFolderIsTouched() throws IOException {
    try (var taken = Loopback.listen()) {
      kafkaPort = taken.getLocalPort();

      assertThatThrownBy(this::start)
          .isInstanceOf(StartupException.class)
          .hasMessageStartingWith("cannot bind kafka.listen to " + address(kafkaPort));
    }
    assertThat(dir.resolve("data")).doesNotExist();
  }

  @Test
  void aFileInPlaceOfTheFolderIsNamed() throws IOException {
    Files.writeString(dir.resolve("data"), "mine");

    assertThatThrownBy(this::start).hasMessageStartingWith("cannot use data.dir");
    assertThat(dir.resolve("data")).hasContent("mine");
  }

  @Test
  void aWriteThatFailsDuringAStartIsFatalAsAnyOther() throws IOException {
    Path data = Files.createDirectory(dir.resolve("data"));
    Files.createSymbolicLink(data.resolve("identity.tmp"), Path.of("/dev/full"));

    assertThatThrownBy(this::start).hasMessageContaining("identity.tmp");

    assertThat(failures).singleElement().asString().contains("cannot write");
    failures.clear();
  }

  @Test
  void servesClientsOnlyAfterInitAndKeepsTheirRecordsAcrossARestart() throws Exception {
    try (var node = start()) {
      serveInBackground(node);
      assertThat(admin().status().stage()).isEqualTo("starting");
      assertThatThrownBy(() -> Loopback.connect(kafkaPort)).isInstanceOf(ConnectException.class);

      admin().init();
      try (var topics = Admin.create(client());
          var producer = new KafkaProducer<>(client(), TO_BYTES, TO_BYTES)) {
        topics.createTopics(List.of(new NewTopic("t", 1, (short) 1))).all().get();
        producer.send(new ProducerRecord<>("t", "kept")).get();
      }
    }

    try (var node = start();
        var consumer = new KafkaConsumer<>(client(), FROM_BYTES, FROM_BYTES)) {
      serveInBackground(node);
      consumer.assign(List.of(new TopicPartition("t", 0)));
      consumer.seek(new TopicPartition("t", 0), 0);

      assertThat(consumer.poll(PATIENCE)).extracting(ConsumerRecord::value).containsExactly("kept");
    }
  }

  @Test
  void aDamagedJournalIsKeptAndTheNodeStartsBlank() throws Exception {
    try (var _ = start()) {
      admin().init();
    }
    Path journal;
    try (var files = Files.walk(dir.resolve("data"))) {
      journal =
          files
              .filter(file -> file.getParent().toString().contains("journal"))
              .min(Comparator.naturalOrder())
              .orElseThrow();
    }
    try (var file = FileChannel.open(journal, StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.wrap("damage".repeat(20).getBytes(UTF_8)), 0);
    }

    try (var _ = start()) {
      assertThat(admin().status().stage()).isEqualTo("starting");
    }
    assertThat(journal).exists();
  }

  private void serveInBackground(RunningNode node) {
    Runnable serve =
        () -> {
          try {
            node.serve();
          } catch (StartupException e) {
            failures.add(e);
          }
        };
    Thread.ofPlatform().daemon().start(serve);
  }

  private AdminClient admin() {
    return new AdminClient(List.of(address(adminPort)), SECRET, PATIENCE);
  }

  private Map<String, Object> client() {
    return Map.of("bootstrap.servers", address(kafkaPort));
  }

  private RunningNode start() throws IOException {
    Files.writeString(dir.resolve("secret"), SECRET);
    String settings =
        """
        node.id=1
        cluster=solo
        data.dir=data
        secret.file=secret
        client.threads=0
        kafka.listen=%s
        peer.listen=%s
        admin.listen=%s
        """
            .formatted(address(kafkaPort), address(peerPort), address(adminPort));
    Path file = Files.writeString(dir.resolve("node.properties"), settings);
    return RunningNode.start(NodeConfig.load(file), failures::add);
  }
}
