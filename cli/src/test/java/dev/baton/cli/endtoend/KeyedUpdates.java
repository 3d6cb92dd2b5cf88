package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A compacted topic of one partition, whose keys and values follow from their offsets. Fixtures
 * hold such records, so the formulas must never change.
 */
record KeyedUpdates(String bootstrap) {
  private static final TopicPartition PARTITION = new TopicPartition("table", 0);

  void create() throws Exception {
    var configs =
        Map.of("cleanup.policy", "compact", "segment.ms", "100", "min.cleanable.dirty.ratio", "0");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap))) {
      var topic = new NewTopic(PARTITION.topic(), 1, (short) -1).configs(configs);
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A lost record would shift all later ones.
  void write(long fromOffset, long toOffset, String codec) {
    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of("bootstrap.servers", bootstrap, "compression.type", codec);
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (long offset = fromOffset; offset < toOffset; offset++) {
        producer.send(new ProducerRecord<>(PARTITION.topic(), key(offset), value(offset)));
      }
    }
  }

  /** Reads until only each key's latest record is left, and checks every reading. */
  void awaitCompacted(long endOffset) throws Exception {
    var latest = new HashMap<String, Long>();
    for (long offset = 0; offset < endOffset; offset++) {
      latest.put(key(offset), offset);
    }
    Set<Long> owed = new TreeSet<>(latest.values());
    Program.await(
        "each key has one record",
        () -> {
          List<Long> offsets = read(endOffset);
          assertThat(offsets).isSorted().containsAll(owed);
          return offsets.size() == owed.size();
        });
  }

  private List<Long> read(long endOffset) {
    var text = new StringDeserializer();
    Map<String, Object> settings = Map.of("bootstrap.servers", bootstrap, "fetch.max.wait.ms", 10);
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      consumer.assign(List.of(PARTITION));
      consumer.seekToBeginning(List.of(PARTITION));
      var offsets = new ArrayList<Long>();
      for (int polls = 0; consumer.position(PARTITION) < endOffset && polls < 300; polls++) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          assertThat(record.key()).isEqualTo(key(record.offset()));
          assertThat(record.value()).isEqualTo(value(record.offset()));
          offsets.add(record.offset());
        }
      }
      return offsets;
    }
  }

  /** Some keys never come again, so that every batch keeps a record. */
  private static String key(long offset) {
    return offset % 10 == 0 ? "once-" + offset : "often-" + offset * offset % 101;
  }

  private static String value(long offset) {
    return offset % 7 == 0 ? null : ("value-" + offset).repeat(20);
  }
}
