package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two of three disks are lost under stock clients that keep running. */
class RecoveryIT {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
  private static final TopicPartition LEDGER = new TopicPartition("orders", 1);

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void clientsCarryOnFromTheThirdCopyAndAnOldDiskChangesNothing() throws Exception {
    realm.up("main", 3);
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            realm.bootstrap("main"),
            "group.id",
            "billing",
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest",
            "isolation.level",
            "read_committed");
    var transactional = new HashMap<>(config);
    transactional.putAll(Map.of("transactional.id", "ledger", "transaction.timeout.ms", 600_000));
    try (var admin = AdminClient.create(config);
        var producer = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
        var first =
            new KafkaProducer<>(transactional, new StringSerializer(), new StringSerializer());
        var next =
            new KafkaProducer<>(transactional, new StringSerializer(), new StringSerializer());
        var consumer =
            new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      admin.createTopics(List.of(new NewTopic("orders", 2, (short) 3))).all().get();
      consumer.assign(List.of(ORDERS));
      send(producer, ORDERS, 0, 3_000);
      assertThat(read(consumer, 3_000)).isEqualTo(numbers(0, 3_000));
      consumer.commitSync();
      first.initTransactions();
      begin(first, 0, 10).commitTransaction();
      begin(first, 100, 110);
      realm.awaitHealthy();
      // The node that will survive misses the last writes, which the consumer does read.
      realm.local("stop", 1001);
      send(producer, ORDERS, 3_000, 3_010);
      assertThat(read(consumer, 10)).isEqualTo(numbers(3_000, 3_010));

      first.abortTransaction();
      begin(first, 200, 210);
      realm.local("stop", 1002, 1003, "--kill");
      Program.run("mv", realm.node(1002).data(), realm.dir().resolve("found"));
      Program.run("rm", "-r", realm.node(1003).data());
      realm.local("start", 1001, 1002, 1003, "--no-wait");
      Program.await("status names the command", () -> attempt("status").contains("baton recover"));
      assertThat(attempt("recover"))
          .containsPattern("orders-0 +node 1001 +offsets from 3000 on.* \\d{13,} or later")
          .containsPattern("orders-1 .* these may be aborted: 'ledger'")
          .containsPattern("groups-\\d+ .* may be torn, such as 'ledger'")
          .contains("nothing was changed");

      String recovered = attempt("recover", "--accept-loss", "--json");
      assertThat(recovered)
          .as("the list comes before the result, in case the command is cut short")
          .containsPattern("(?s)orders-0 +node 1001 +offsets from 3000 on.*\"done\"")
          .contains("\"done\":true", "\"atRiskFrom\":3000");

      assertThat(consumer.committed(Set.of(ORDERS)).get(ORDERS).offset()).isEqualTo(3_000);
      send(producer, ORDERS, 4_000, 4_100);
      assertThat(read(consumer, 100)).isEqualTo(numbers(4_000, 4_100));
      assertThat(recovered).contains("\"resumesAt\":" + (consumer.position(ORDERS) - 100) + ",");
      assertThat(realm.baton("audit")).contains("acceptLoss", "orders-0 at offset 3000");

      realm.awaitHealthy();
      realm.local("stop", 1002, "--kill");
      Program.run("rm", "-r", realm.node(1002).data());
      Program.run("mv", realm.dir().resolve("found"), realm.node(1002).data());
      realm.local("start", 1002);
      realm.awaitHealthy();
      assertThat(realm.baton("verify")).contains("intact");
      consumer.seek(ORDERS, 0);
      assertThat(read(consumer, 3_100))
          .startsWith(numbers(0, 3_000).toArray(String[]::new))
          .endsWith(numbers(4_000, 4_100).toArray(String[]::new))
          .hasSize(3_100);

      assertThatThrownBy(first::commitTransaction).isInstanceOf(ProducerFencedException.class);
      next.initTransactions();
      begin(next, 10, 20).commitTransaction();
      consumer.assign(List.of(LEDGER));
      assertThat(read(consumer, 20)).isEqualTo(numbers(0, 20));
    }
  }

  private static KafkaProducer<String, String> begin(
      KafkaProducer<String, String> producer, int from, int to) throws Exception {
    producer.beginTransaction();
    send(producer, LEDGER, from, to);
    return producer;
  }

  /** Gives all that a command printed, whether or not it failed. */
  private String attempt(String... words) throws Exception {
    var command = new ArrayList<>(List.of(Program.BATON.toString()));
    command.addAll(List.of(words));
    command.addAll(List.of("--local", realm.dir().toString()));
    var process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  private static void send(
      KafkaProducer<String, String> producer, TopicPartition partition, int from, int to)
      throws Exception {
    var receipts =
        numbers(from, to).stream()
            .map(
                it ->
                    producer.send(new ProducerRecord<>("orders", partition.partition(), null, it)))
            .toList();
    for (var receipt : receipts) {
      receipt.get();
    }
  }

  private static List<String> read(KafkaConsumer<String, String> consumer, int count)
      throws Exception {
    var values = new ArrayList<String>();
    Program.await(
        count + " records are read",
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
          return values.size() >= count;
        });
    return values;
  }

  private static List<String> numbers(int from, int to) {
    return IntStream.range(from, to).mapToObj(String::valueOf).toList();
  }
}
