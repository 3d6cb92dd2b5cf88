package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.server.net.Address;
import dev.baton.server.signpost.Signpost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A move to a node whose advertised Kafka port refuses clients, as behind a firewall. */
class StrandedIT {
  private static final String TOPIC = "parcels";
  private static final int PARTITIONS = 4;
  private static final String[] NAMES = {"\"scanner\"", "\"tracker\""};

  @RegisterExtension final TestRealm realm = new TestRealm();
  private final Queue<Future<RecordMetadata>> sent = new ConcurrentLinkedQueue<>();
  private final Queue<Integer> received = new ConcurrentLinkedQueue<>();
  private volatile boolean ending;

  @Test
  void itsClientsAreForwardedAndNamedUntilThePortOpens() throws Exception {
    realm.up("old", 1);
    realm.up("new", 1, "--link", "old");
    String old = realm.bootstrap("old");
    Address target = Address.parse(realm.bootstrap("new"));
    Address barred = new Address(target.host(), TestPorts.nextBlock());
    advertise(barred);
    try (Admin client = Admin.create(Map.of("bootstrap.servers", old))) {
      client.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 1))).all().get();
    }

    try (var threads = Executors.newCachedThreadPool()) {
      Future<?> producer = threads.submit(() -> produce(old));
      Future<?> consumer = threads.submit(() -> consume(old, producer));
      try {
        awaitTraffic();
        realm.baton("move", "start", "--from", "old", "--to", "new", "--share", "50%", "--hold");
        Program.await("both are named", () -> Stream.of(NAMES).allMatch(problems()::contains));
        awaitTraffic();
        assertNothingLooksHealthy();

        try (var _ = Signpost.start(List.of(barred), List.of(target))) {
          realm.baton("move", "wait");
          assertThat(problems()).doesNotContain("stranded");
          realm.baton("move", "release");
          awaitTraffic();
          ending = true;
          producer.get();
          Program.await("all that was sent is read", consumer::isDone);
          consumer.get();
        }
      } finally {
        threads.shutdownNow();
      }
    }

    for (Future<RecordMetadata> send : sent) {
      send.get();
    }
    for (int partition = 0; partition < PARTITIONS; partition++) {
      int own = partition;
      assertThat(received.stream().filter(n -> n % PARTITIONS == own))
          .containsExactlyElementsOf(
              Stream.iterate(own, n -> n < sent.size(), n -> n + PARTITIONS).toList());
    }
    realm.assertUnharmed();
  }

  private void assertNothingLooksHealthy() throws Exception {
    assertThat(realm.baton("move", "status")).contains("paused by itself").contains(NAMES);
    assertThat(realm.baton("clients", "--at-risk")).contains("stranded", "scanner", "tracker");
    assertThatThrownBy(() -> realm.baton("move", "plan", "--from", "old", "--to", "new"))
        .hasMessageContainingAll(NAMES);
    assertThatThrownBy(() -> realm.baton("move", "report")).hasMessageContainingAll(NAMES);
    assertThatThrownBy(() -> realm.baton("move", "release")).hasMessageContainingAll(NAMES);
  }

  private void advertise(Address address) throws Exception {
    Path config = Path.of(realm.node(2001).data()).resolveSibling("node.properties");
    realm.kill(2001);
    Files.writeString(config, "kafka.advertise=" + address + "\n", StandardOpenOption.APPEND);
    realm.local("start", 2001);
  }

  private String problems() throws Exception {
    return realm.status().problems().toString();
  }

  private void awaitTraffic() throws Exception {
    int later = sent.size() + 2 * PARTITIONS;
    Program.await(
        "every partition delivers a new record",
        () -> received.containsAll(IntStream.range(later, later + PARTITIONS).boxed().toList()));
  }

  private boolean produce(String brokers) throws InterruptedException {
    var text = new StringSerializer();
    Map<String, Object> config = Map.of("bootstrap.servers", brokers, "client.id", "scanner");
    try (var producer = new KafkaProducer<>(config, text, text)) {
      for (int n = 0; !ending; n++) {
        sent.add(producer.send(new ProducerRecord<>(TOPIC, n % PARTITIONS, "key", "" + n)));
        Thread.sleep(20);
      }
    }
    return true;
  }

  private void consume(String brokers, Future<?> producer) {
    var text = new StringDeserializer();
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", brokers,
            "client.id", "tracker",
            "group.id", "tracking",
            "auto.offset.reset", "earliest");
    try (var consumer = new KafkaConsumer<>(config, text, text)) {
      consumer.subscribe(List.of(TOPIC));
      while (!producer.isDone() || received.size() < sent.size()) {
        consumer
            .poll(Duration.ofMillis(100))
            .forEach(record -> received.add(Integer.valueOf(record.value())));
      }
    }
  }
}
