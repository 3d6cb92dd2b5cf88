package dev.baton.kafka.wire;

import dev.baton.kafka.memory.Limits;
import java.nio.ByteBuffer;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.agrona.collections.Int2IntCounterMap;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request that repeats itself, before Kafka's classes see it. They keep some arrays of
 * requests and answers in hash tables, which take the cube of the number of equal keys to grow. So
 * one name, given a few thousand times, would stop a loop for minutes.
 */
final class RepeatedKeys {
  /** Those with such a table, but for Metadata, whose repeats are harmless and are dropped. */
  private static final Set<ApiKeys> CHECKED =
      EnumSet.of(
          ApiKeys.JOIN_GROUP,
          ApiKeys.DELETE_GROUPS,
          ApiKeys.OFFSET_DELETE,
          ApiKeys.OFFSET_FOR_LEADER_EPOCH,
          ApiKeys.CREATE_TOPICS,
          ApiKeys.CREATE_PARTITIONS,
          ApiKeys.DELETE_TOPICS,
          ApiKeys.DELETE_RECORDS,
          ApiKeys.ALTER_CONFIGS,
          ApiKeys.INCREMENTAL_ALTER_CONFIGS,
          ApiKeys.ELECT_LEADERS,
          ApiKeys.DESCRIBE_PRODUCERS,
          ApiKeys.ADD_PARTITIONS_TO_TXN,
          ApiKeys.TXN_OFFSET_COMMIT,
          ApiKeys.ALTER_REPLICA_LOG_DIRS,
          ApiKeys.DESCRIBE_LOG_DIRS);

  private final ApiKeys api;
  private final RequestReader in;

  private RepeatedKeys(ApiKeys api, RequestReader in) {
    this.api = api;
    this.in = in;
  }

  /** Leaves the body's position as it is. */
  static void check(ApiKeys api, short version, boolean flexible, ByteBuffer body) {
    if (CHECKED.contains(api)) {
      new RepeatedKeys(api, RequestReader.of(body.duplicate(), api, flexible))
          .keyOf(api.messageType.requestSchemas()[version]);
    }
  }

  /** Moves past a value. A structure's key is its first name, or else its first field with one. */
  private @Nullable Object keyOf(Type type) {
    if (type instanceof Schema schema) {
      Object key = null;
      for (var field : schema.fields()) {
        Object part = keyOf(field.def.type);
        boolean isName = part instanceof String && !field.def.name.equals("committed_metadata");
        key = key == null || (isName && !(key instanceof String)) ? part : key;
      }
      return key;
    } else if (type instanceof TaggedFields) {
      in.endStruct();
      return null;
    } else if (type.isArray()) {
      checkArray(type.arrayElementType().orElseThrow(), in.readNullableCount());
      return null;
    }
    return type.read(in.buffer());
  }

  private void checkArray(Type element, int length) {
    if (length <= Limits.REPEATED_KEYS) {
      for (int i = 0; i < length; i++) {
        keyOf(element);
      }
      return;
    }
    var keys = new HashSet<@Nullable Object>();
    var keysByHash = new Int2IntCounterMap(0);
    int collisions = 0;
    for (int read = 1; read <= length; read++) {
      Object key = keyOf(element);
      if (keys.add(key)) {
        collisions += keysByHash.getAndIncrement(Objects.hashCode(key));
      }
      if (read - keys.size() > Limits.REPEATED_KEYS) {
        throw refusal(Limits.REPEATED_KEYS + " repeats");
      } else if (collisions > Limits.COLLIDING_KEYS) {
        throw refusal(Limits.COLLIDING_KEYS + " pairs of names with equal hashes");
      }
    }
  }

  private InvalidRequestException refusal(String excess) {
    return new InvalidRequestException("its " + api.name + " has over " + excess + " in one array");
  }
}
