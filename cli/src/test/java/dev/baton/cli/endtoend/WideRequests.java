package dev.baton.cli.endtoend;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Requests with one array so long that they nearly reach a node's limit on fields or on bytes. */
final class WideRequests extends SchemaRequests {
  private enum Shape {
    SAME_TOPIC_AGAIN,
    MANY_PARTITIONS,
    MANY_NAMES,
    LONG_NAMES
  }

  /** The types that a node counts as many fields. */
  private static final Set<String> NAMES = Set.of("STRING", "BYTES", "UUID");

  private final Shape shape;
  private final String topic;
  private final Uuid topicId;
  private int width;
  private int fields;

  private WideRequests(Shape shape, String topic, Uuid topicId) {
    this.shape = shape;
    this.topic = topic;
    this.topicId = topicId;
  }

  /** None of them deletes, grows or configures the topic. */
  static List<RawClient.Request> of(
      ApiKeys api, short version, long heapBytes, String topic, Uuid topicId) {
    boolean harms = api.name.matches("DeleteTopics|CreatePartitions|.*AlterConfigs");
    var all = new ArrayList<RawClient.Request>();
    for (Shape shape : Shape.values()) {
      var requests =
          new WideRequests(shape, harms ? "absent" : topic, harms ? Uuid.ONE_UUID : topicId);
      requests.width = 10;
      int bytes = requests.make(api, version).body().length;
      requests.width =
          (int)
              (9
                  * Math.min(
                      heapBytes / 32 / Math.max(bytes, 1),
                      heapBytes / 2_048 / Math.max(requests.fields, 1)));
      all.add(requests.make(api, version));
    }
    return all;
  }

  @Override
  boolean isNull(Field field) {
    return field.is("transactional_id|.*instance_id|.*regex|server_assignor");
  }

  @Override
  int length(Field array) {
    fields += 2;
    int length = array.depth() == (shape == Shape.MANY_PARTITIONS ? 1 : 0) ? width : 1;
    fields += 2 * length;
    return array.is("forgotten.*|topic_partitions") ? 0 : length;
  }

  @Override
  long number(Field field) {
    fields++;
    if (field.is(".*partition(_index.*|s)?|index")) {
      return field.is("num_partitions") ? 1 : field.index();
    } else if (field.is(
        "acks|replica_id|.*leader_epoch|.*fetched_epoch|session_epoch|generation.*|producer_.*")) {
      return -1;
    } else if (field.is("resource_type.*|mechanism|operation")) {
      return 2;
    }
    return field.is(".*_type.*")
        ? 3
        : field.is(".*max_bytes") ? 1 << 30 : field.is(".*timeout_ms") ? 6_000 : 0;
  }

  @Override
  Object other(Field field, String type) {
    fields += NAMES.contains(type) && field.api() != ApiKeys.OFFSET_COMMIT ? 11 : 2;
    return switch (type) {
      case "STRING" ->
          field.is("member_id") && field.api() != ApiKeys.CONSUMER_GROUP_HEARTBEAT
              ? ""
              : switch (shape) {
                case MANY_NAMES -> "name" + field.index();
                // A character beyond Latin-1 doubles the memory of a Java string.
                case LONG_NAMES -> field.index() + "\u0100" + "x".repeat(30_000);
                default -> topic;
              };
      case "BYTES" -> ByteBuffer.allocate(shape == Shape.LONG_NAMES ? 30_000 : 8);
      case "RECORDS" -> MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
      // Kafka's own classes would take minutes to read an answer with thousands of unknown ids.
      case "UUID" -> shape == Shape.MANY_NAMES ? Uuid.ZERO_UUID : topicId;
      // Thousands of new topics would only slow the test. Other flags ask for more in the answer.
      default -> field.is("validate_only|include.*");
    };
  }
}
