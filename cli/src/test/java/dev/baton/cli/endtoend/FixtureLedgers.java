package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.endtoend.Fixture.Commit;
import dev.baton.cli.endtoend.Fixture.Fate;
import dev.baton.cli.endtoend.Fixture.OpenTransaction;
import dev.baton.cli.endtoend.Fixture.Row;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes a fixture's transactions, each to a plain and a compacted topic in every phase. */
final class FixtureLedgers implements AutoCloseable {
  private static final String TRANSACTIONAL_ID = "ledger";
  private static final String GROUP = "pipeline";
  private static final String COMPACTED = ".compacted";
  private static final int KEYS = 6;

  private static final Map<String, String> PLAIN_CONFIG = Map.of("retention.ms", "-1");
  private static final Map<String, String> COMPACTED_CONFIG =
      Map.of(
          "cleanup.policy", "compact",
          "segment.ms", "1000",
          "min.cleanable.dirty.ratio", "0.01",
          "delete.retention.ms", "" + Duration.ofDays(36_500).toMillis());

  private final Map<String, Object> settings;
  private final List<String> topics = new ArrayList<>();
  private final List<Row> rows = new ArrayList<>();
  private final KafkaProducer<String, String> producer;
  private int transactions;
  private Commit committed;
  private Commit pending;

  FixtureLedgers(Map<String, Object> settings, List<String> phases) throws Exception {
    this.settings = settings;
    phases.forEach(phase -> topics.addAll(List.of(phase + ".plain", phase + COMPACTED)));
    try (Admin admin = Admin.create(settings)) {
      admin.createTopics(topics.stream().map(FixtureLedgers::newTopic).toList()).all().get();
    }
    var transactional = new HashMap<>(settings);
    transactional.putAll(
        Map.of("transactional.id", TRANSACTIONAL_ID, "transaction.timeout.ms", 900_000));
    producer = new KafkaProducer<>(transactional, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
  }

  private static NewTopic newTopic(String name) {
    return new NewTopic(name, 1, (short) 1)
        .configs(name.endsWith(COMPACTED) ? COMPACTED_CONFIG : PLAIN_CONFIG);
  }

  /** Each writes fewer keys than the last, and ends with a tombstone. */
  void write(Fate fate) throws Exception {
    producer.beginTransaction();
    int keys = Math.max(KEYS - transactions++, 2);
    for (String topic : topics) {
      for (int i = 0; i < keys; i++) {
        String key = "key-" + i;
        String value = i == keys - 1 ? null : "written by transaction " + transactions;
        long offset = producer.send(new ProducerRecord<>(topic, key, value)).get().offset();
        if (fate != Fate.ABORTED && topic.endsWith(COMPACTED)) {
          rows.replaceAll(
              it -> it.isOf(topic, key) && it.fate() == Fate.COMMITTED ? it.replaced() : it);
        }
        rows.add(new Row(topic, offset, key, value, fate));
      }
    }
    pending = new Commit(GROUP, topics.getFirst(), transactions, "by transaction " + transactions);
    sendOffset(pending);
    if (fate == Fate.COMMITTED) {
      producer.commitTransaction();
      committed = pending;
    } else if (fate == Fate.ABORTED) {
      producer.abortTransaction();
    }
  }

  @SuppressWarnings("removal") // A group with no members has no consumer to ask for its metadata.
  private void sendOffset(Commit commit) {
    producer.sendOffsetsToTransaction(
        Map.of(
            new TopicPartition(commit.topic(), 0),
            new OffsetAndMetadata(commit.offset(), commit.metadata())),
        new ConsumerGroupMetadata(GROUP));
  }

  /** Waits until the topic has only its keys' latest records, and forgets the others. */
  void awaitCompacted(String phase) throws Exception {
    String topic = phase + COMPACTED;
    rows.removeIf(it -> it.topic().equals(topic) && it.fate() != Fate.COMMITTED);
    long left = rows.stream().filter(it -> it.topic().equals(topic)).count();
    Program.await(
        topic + " is compacted", () -> Fixture.readTopic(settings, topic, false).size() == left);
  }

  List<Row> rows() {
    return rows;
  }

  Commit committed() {
    return committed;
  }

  OpenTransaction open() throws Exception {
    try (Admin admin = Admin.create(settings)) {
      var state =
          admin.describeTransactions(List.of(TRANSACTIONAL_ID)).description(TRANSACTIONAL_ID).get();
      assertThat(state.state()).hasToString("Ongoing");
      return new OpenTransaction(
          TRANSACTIONAL_ID, state.producerId(), (short) state.producerEpoch(), pending);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
