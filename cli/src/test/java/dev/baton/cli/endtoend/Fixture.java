package dev.baton.cli.endtoend;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * What clients had been told when a realm was killed in mid-move. It is kept in one archive with
 * the nodes' data folders, so an old archive does not depend on what {@link FixtureMaker} does now.
 *
 * @param passwords by user
 * @param producerId of the idempotent producer that sent every message
 * @param clusters the cluster that took each topic's writes. A topic has one partition
 * @param messages in the order of sending
 * @param rows what transactions had written to further topics, less what compaction had removed.
 *     Archives below level 9 have none, and no open transaction
 */
record Fixture(
    Map<String, String> passwords,
    long producerId,
    Map<String, String> clusters,
    List<Message> messages,
    List<Commit> commits,
    List<Row> rows,
    OpenTransaction open) {

  static final Path FOLDER = Path.of("src/test/fixtures");
  static final String CONTENTS = "contents.json";
  static final List<String> DATA_FOLDERS = List.of("old/1001/data", "new/2001/data");

  /** An ordinary user, whom ACLs let read the topics and the groups. */
  static final String READER = "reader";

  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * One record, in a batch of its own.
   *
   * @param offset as it was acknowledged, which is -1 for a scheduled one
   * @param dueMs zero unless it is scheduled
   */
  record Message(
      String topic, int sequence, long offset, long timestampMs, long dueMs, String value) {
    String key() {
      return topic + "/" + sequence;
    }

    boolean scheduled() {
      return dueMs != 0;
    }

    Message at(long newOffset) {
      return new Message(topic, sequence, newOffset, timestampMs, dueMs, value);
    }
  }

  record Commit(String group, String topic, long offset, String metadata) {}

  enum Fate {
    COMMITTED,

    /** It has committed, and compaction may remove it. */
    REPLACED,
    ABORTED,
    OPEN
  }

  record Row(String topic, long offset, String key, String value, Fate fate) {
    boolean isOf(String otherTopic, String otherKey) {
      return topic.equals(otherTopic) && key.equals(otherKey);
    }

    Row replaced() {
      return new Row(topic, offset, key, value, Fate.REPLACED);
    }
  }

  record OpenTransaction(String id, long producerId, short epoch, Commit offset) {}

  Fixture {
    rows = rows == null ? List.of() : rows;
  }

  /** From its start to its end, or to its last stable offset. */
  static List<ConsumerRecord<String, String>> readTopic(
      Map<String, Object> login, String topic, boolean committed) {
    var settings = new HashMap<>(login);
    settings.put("isolation.level", committed ? "read_committed" : "read_uncommitted");
    settings.put("fetch.max.wait.ms", 10);
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long end = consumer.endOffsets(List.of(partition)).get(partition);
      var log = new ArrayList<ConsumerRecord<String, String>>();
      for (int polls = 0; consumer.position(partition) < end && polls < 300; polls++) {
        consumer.poll(Duration.ofMillis(100)).forEach(log::add);
      }
      return log;
    }
  }

  static Fixture read(Path folder) throws IOException {
    return JSON.readValue(folder.resolve(CONTENTS).toFile(), Fixture.class);
  }

  void write(Path folder) throws IOException {
    JSON.writerWithDefaultPrettyPrinter().writeValue(folder.resolve(CONTENTS).toFile(), this);
  }

  List<Message> messagesOf(String topic) {
    return messages.stream().filter(message -> message.topic().equals(topic)).toList();
  }
}
