import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.ConsumerInterceptor;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The driver for Kafka's Java client, 2.8 and later. {@code __init__.py} says what a driver does.
 */
public record Driver(String bootstrap, String name, List<String> options) {
  private static final int MEMBERS = 2;
  private static final int PARTITIONS = 6;
  private static final int COMMITS_PER_ABORT = 5;
  private static final int LONGEST_COMMIT_GAP_MS = 1_000;

  public static void main(String[] args) {
    var driver = new Driver(args[0], args[1], List.of(args).subList(2, args.length));
    if (driver.options.contains("transactional")) {
      driver.relay();
      System.exit(1);
    }
    for (int index = 0; index < MEMBERS; index++) {
      int member = index;
      Thread.ofPlatform().start(() -> driver.consume(member));
    }
    driver.produce();
  }

  private Properties settings() {
    var settings = new Properties();
    settings.put("bootstrap.servers", bootstrap);
    if (System.getenv("CA_FILE") instanceof String authorities) {
      settings.put("security.protocol", "SASL_SSL");
      settings.put("ssl.truststore.type", "PEM");
      settings.put("ssl.truststore.location", authorities);
      settings.put("sasl.mechanism", "SCRAM-SHA-512");
      settings.put(
          "sasl.jaas.config",
          "%s required username=\"client\" password=\"%s\";"
              .formatted(ScramLoginModule.class.getName(), password()));
    }
    return settings;
  }

  private static String password() {
    try {
      return Files.readString(Path.of(System.getenv("PASSWORD_FILE"))).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void produce() {
    Properties settings = settings();
    if (options.contains("idempotent") || options.contains("not-idempotent")) {
      settings.put("enable.idempotence", options.contains("idempotent"));
    }
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> send(producer, line.split(" ")));
  }

  private void send(KafkaProducer<String, String> producer, String[] order) {
    int partition = Integer.parseInt(order[1]);
    String value = order[2];
    long intendedMs = Long.parseLong(order[0]);
    long dueMs = Long.parseLong(order[3]);
    var message = new ProducerRecord<String, String>(name, partition, null, value);
    if (dueMs != 0) {
      message.headers().add("baton-deliver-at", order[3].getBytes(UTF_8));
    }
    emit("sent", "value", value, "partition", partition, "intended", intendedMs, "due", dueMs);
    try {
      producer.send(
          message,
          (stored, failure) -> {
            if (failure == null) {
              emit("acked", "value", value, "offset", stored.offset());
            } else {
              emit("failed", "value", value, "text", failure.toString());
            }
          });
    } catch (KafkaException failure) {
      emit("failed", "value", value, "text", failure.toString());
    }
  }

  private void consume(int member) {
    boolean commitsItself = options.contains("commit-async");
    KafkaConsumer<String, String> consumer = join(member, commitsItself);
    long commitAtMs = 0;
    while (true) {
      try {
        for (var got : consumer.poll(Duration.ofMillis(100))) {
          emit(
              "delivered",
              "member",
              member,
              "partition",
              got.partition(),
              "offset",
              got.offset(),
              "value",
              got.value());
        }
        // At no regular pace, which is hardest on a broker that looks for a quiet moment.
        if (commitsItself && System.currentTimeMillis() >= commitAtMs) {
          consumer.commitAsync((_, failure) -> report("commit", failure));
          commitAtMs =
              System.currentTimeMillis()
                  + ThreadLocalRandom.current().nextInt(LONGEST_COMMIT_GAP_MS);
        }
      } catch (KafkaException failure) {
        report("poll", failure);
      }
    }
  }

  private void relay() {
    Properties settings = settings();
    settings.put("transactional.id", name);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    try (KafkaConsumer<String, String> consumer = join(0, true)) {
      producer.initTransactions();
      for (int commits = 0; ; ) {
        var records = consumer.poll(Duration.ofMillis(100));
        if (records.isEmpty()) {
          continue;
        }
        if (commits++ % COMMITS_PER_ABORT == 0) {
          copy(records, producer, _ -> "aborted");
          producer.flush();
          producer.abortTransaction();
        }
        producer.sendOffsetsToTransaction(
            copy(records, producer, value -> value), consumer.groupMetadata());
        producer.commitTransaction();
      }
    } catch (RuntimeException failure) {
      report("transaction", failure);
    }
  }

  /** Begins a transaction, writes in it, and gives the offsets to commit. */
  private Map<TopicPartition, OffsetAndMetadata> copy(
      ConsumerRecords<String, String> records,
      KafkaProducer<String, String> producer,
      UnaryOperator<String> change) {
    producer.beginTransaction();
    var offsets = new HashMap<TopicPartition, OffsetAndMetadata>();
    for (var got : records) {
      for (int partition : List.of(got.partition(), (got.partition() + 1) % PARTITIONS)) {
        producer.send(
            new ProducerRecord<>(name + "-out", partition, null, change.apply(got.value())));
      }
      offsets.put(
          new TopicPartition(name, got.partition()), new OffsetAndMetadata(got.offset() + 1));
    }
    return offsets;
  }

  private KafkaConsumer<String, String> join(int member, boolean commitsItself) {
    Properties settings = settings();
    settings.put("group.id", name);
    settings.put("client.rack", System.getenv().getOrDefault("CLIENT_RACK", ""));
    settings.put("auto.offset.reset", "earliest");
    settings.put("interceptor.classes", Commits.class.getName());
    settings.put("enable.auto.commit", !commitsItself);
    if (options.contains("transactional")) {
      settings.put("isolation.level", "read_committed");
    }
    if (options.contains("kip-848")) {
      settings.put("group.protocol", "consumer");
    }
    var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    var rebalances = new Rebalances(member);
    if (options.contains("assign")) {
      consumer.assign(
          consumer.partitionsFor(name).stream()
              .filter(info -> info.partition() % MEMBERS == member)
              .map(info -> new TopicPartition(name, info.partition()))
              .toList());
      rebalances.onPartitionsAssigned(consumer.assignment());
    } else {
      consumer.subscribe(List.of(name), rebalances);
    }
    return consumer;
  }

  private record Rebalances(int member) implements ConsumerRebalanceListener {
    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      var numbers = partitions.stream().map(TopicPartition::partition).toList();
      emit("assigned", "member", member, "partitions", numbers);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}
  }

  /** Only an interceptor hears of automatic commits. */
  public static final class Commits implements ConsumerInterceptor<String, String> {
    public Commits() {}

    @Override
    public void onCommit(Map<TopicPartition, OffsetAndMetadata> offsets) {
      offsets.forEach(
          (where, what) ->
              emit("committed", "partition", where.partition(), "offset", what.offset()));
    }

    @Override
    public ConsumerRecords<String, String> onConsume(ConsumerRecords<String, String> records) {
      return records;
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
  }

  private static void report(String call, Exception failure) {
    if (failure != null) {
      emit("error", "text", call + ": " + failure + ", caused by " + failure.getCause());
    }
  }

  /** Prints one event. Fields are names and values in turn; numbers and lists print as JSON. */
  private static synchronized void emit(String event, Object... fields) {
    var line = new StringBuilder("{\"event\":\"" + event + "\",\"at\":");
    line.append(System.currentTimeMillis());
    for (int i = 0; i < fields.length; i += 2) {
      Object value =
          fields[i + 1] instanceof String text
              ? '"' + text.replaceAll("[\"\\\\\\p{Cntrl}]", "'") + '"'
              : fields[i + 1];
      line.append(",\"").append(fields[i]).append("\":").append(value);
    }
    System.out.println(line.append('}'));
  }
}
