package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Seeded requests with a few extreme values each. The others are plausible, so that they count. */
final class ExtremeRequests extends SchemaRequests {
  static final String TOPIC = "orders";

  private static final List<Long> NUMBERS =
      List.of(
          0L,
          1L,
          2L,
          3L,
          -1L,
          -2L,
          -3L,
          -7L,
          127L,
          32_767L,
          -32_768L,
          (long) Integer.MAX_VALUE,
          (long) Integer.MIN_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE - 1,
          Long.MIN_VALUE);
  private static final List<String> STRINGS =
      List.of(
          "",
          " ",
          ".",
          "..",
          "*",
          "-1",
          "0",
          "9223372036854775807",
          "9223372036854775808",
          "\0",
          "a\nforged",
          "%s%n{}",
          "../x",
          "\ud83d\ude00",
          "__consumer_offsets",
          "User:",
          "User:*",
          "::/0",
          "(a*)*b{1000}{1000}",
          "(".repeat(5_000),
          "a".repeat(249),
          "\ufffd".repeat(10_922),
          "-".repeat(Short.MAX_VALUE));

  private final Random random;
  private final Uuid topicId;
  private final List<String> memberIds = new ArrayList<>(List.of(""));

  ExtremeRequests(long seed, Uuid topicId) {
    this.random = new Random(seed);
    this.topicId = topicId;
  }

  <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  short between(short least, short most) {
    return (short) random.nextInt(least, most + 1);
  }

  String clientId() {
    return isOdd() ? any(STRINGS) : "app";
  }

  void learnFrom(ApiMessage answer) {
    if (answer instanceof JoinGroupResponseData joined) {
      memberIds.add(joined.memberId());
    }
  }

  @Override
  boolean isNull(Field field) {
    return isOdd() != field.is("transactional_id|.*instance_id|.*regex|assignments");
  }

  @Override
  int length(Field array) {
    return isOdd()
        ? random.nextInt(4)
        : array.is("assignments|topic_partitions|forgotten.*") ? 0 : 1;
  }

  @Override
  long number(Field field) {
    long number = isOdd() ? any(NUMBERS) : usualNumber(field);
    // Such a write would have no answer, and so many partitions would only take long.
    return (field.is("acks") && (short) number == 0)
            || (field.is("num_partitions|count") && number == 127)
        ? 1
        : number;
  }

  @Override
  Object other(Field field, String type) {
    return switch (type) {
      case "STRING" -> isOdd() ? any(STRINGS) : usualString(field);
      case "BYTES" ->
          isOdd()
              ? ByteBuffer.wrap(any(STRINGS).getBytes(UTF_8))
              : ConsumerProtocol.serializeSubscription(new Subscription(List.of(TOPIC)));
      case "RECORDS" -> records();
      case "UUID" ->
          isOdd() || field.api() == ApiKeys.DELETE_TOPICS
              ? new Uuid(any(NUMBERS), any(NUMBERS))
              : topicId;
      default -> isOdd();
    };
  }

  private boolean isOdd() {
    return random.nextInt(6) == 0;
  }

  private long usualNumber(Field field) {
    if (field.is("iterations")) {
      return 4_096;
    } else if (field.is(".*timeout_ms|.*max_bytes")) {
      return 6_000;
    } else if (field.is(
        "acks|replica_id|.*leader_epoch|.*fetched_epoch|producer_.*|replication_factor|generation.*")) {
      return isOdd() ? 1 : -1;
    } else if (field.is("resource_type.*|operation|permission_type|.*pattern_type.*")) {
      return field.is("resource_type.*") ? 2 : 3;
    }
    return field.is("mechanism|num_partitions|count")
        ? random.nextInt(1, 3) + (field.is("count") ? 4 : 0)
        : field.is(".*partition.*|index") ? random.nextInt(3) : random.nextInt(5) / 4;
  }

  private String usualString(Field field) {
    if (field.name().endsWith("configs.name") || field.is("configuration_keys")) {
      return any(
          List.of(
              "retention.ms",
              "retention.bytes",
              "max.message.bytes",
              "min.insync.replicas",
              "segment.ms"));
    } else if (field.is("value")) {
      return Long.toString(isOdd() ? any(NUMBERS) : 1 << 20);
    } else if (field.is("group_id.*|groups.*|key|coordinator_keys")) {
      return "group" + random.nextInt(20);
    } else if (field.is("member_id")) {
      return random.nextBoolean() ? any(memberIds) : memberIds.getLast();
    } else if (field.is("principal.*|host.*")) {
      return field.is("host.*") ? "*" : "User:ann";
    } else if (field.is("protocol_type")) {
      return "consumer";
    } else if (field.is("server_assignor|protocol_name")
        || field.name().endsWith("protocols.name")) {
      return "range";
    }
    boolean spare = field.api() == ApiKeys.DELETE_TOPICS || random.nextInt(4) == 0;
    return spare ? "spare" : TOPIC;
  }

  private MemoryRecords records() {
    String due = isOdd() ? any(STRINGS) : Long.toString(any(NUMBERS));
    var scheduled = new Header[] {new RecordHeader("baton-deliver-at", due.getBytes(UTF_8))};
    var record =
        new SimpleRecord(
            Math.max(any(NUMBERS), -1),
            null,
            any(STRINGS).getBytes(UTF_8),
            isOdd() ? scheduled : new Header[0]);
    Compression codec = isOdd() ? Compression.gzip().build() : Compression.NONE;
    return random.nextBoolean()
        ? MemoryRecords.withRecords(codec, record, record)
        : MemoryRecords.withIdempotentRecords(
            codec,
            any(NUMBERS) & Long.MAX_VALUE,
            (short) (any(NUMBERS) & Short.MAX_VALUE),
            (int) (any(NUMBERS) & Integer.MAX_VALUE),
            record,
            record);
  }
}
