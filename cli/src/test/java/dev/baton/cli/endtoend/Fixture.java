package dev.baton.cli.endtoend;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * What clients had been told when a realm was killed in mid-move. It is kept in one archive with
 * the nodes' data folders, so an old archive does not depend on what {@link FixtureMaker} does now.
 *
 * @param passwords by user
 * @param producerId of the idempotent producer that sent every message
 * @param clusters the cluster that took each topic's writes. A topic has one partition
 * @param messages in the order of sending
 */
record Fixture(
    Map<String, String> passwords,
    long producerId,
    Map<String, String> clusters,
    List<Message> messages,
    List<Commit> commits) {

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
