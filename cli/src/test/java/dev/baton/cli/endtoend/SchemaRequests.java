package dev.baton.cli.endtoend;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;

/** Fills requests from Kafka's schemas, so that no API, version or field is left out. */
abstract class SchemaRequests {
  private static final Map<String, Map<String, Boolean>> MATCHES = new ConcurrentHashMap<>();

  /**
   * @param name with those of the arrays around it, as in {@code topics.partitions.index}
   * @param index its place in the longest of those arrays
   */
  record Field(ApiKeys api, String name, int depth, int index) {
    boolean is(String pattern) {
      return MATCHES
          .computeIfAbsent(pattern, _ -> new ConcurrentHashMap<>())
          .computeIfAbsent(name, _ -> name.substring(name.lastIndexOf('.') + 1).matches(pattern));
    }
  }

  abstract boolean isNull(Field field);

  abstract int length(Field array);

  abstract long number(Field field);

  /** For a type that is not a number: STRING, BYTES, RECORDS, UUID or BOOLEAN. */
  abstract Object other(Field field, String type);

  final RawClient.Request make(ApiKeys api, short version) {
    var request =
        (Struct) value(new Field(api, "", 0, 0), api.messageType.requestSchemas()[version]);
    var bytes = ByteBuffer.allocate(request.sizeOf());
    request.writeTo(bytes);
    return new RawClient.Request(api, version, bytes.array());
  }

  private Object value(Field field, Type type) {
    if (type.isNullable() && isNull(field)) {
      return null;
    } else if (type instanceof Schema schema) {
      var struct = new Struct(schema);
      for (var each : schema.fields()) {
        String name = field.name() + "." + each.def.name;
        struct.set(
            each, value(new Field(field.api(), name, field.depth(), field.index()), each.def.type));
      }
      return struct;
    } else if (type instanceof TaggedFields) {
      return new TreeMap<>();
    } else if (type.isArray()) {
      return IntStream.range(0, length(field))
          .mapToObj(
              i ->
                  new Field(
                      field.api(), field.name(), field.depth() + 1, Math.max(i, field.index())))
          .map(element -> value(element, type.arrayElementType().orElseThrow()))
          .toArray();
    }
    String kind = type.toString().replace("COMPACT_", "").replace("NULLABLE_", "");
    return switch (kind) {
      case "INT8" -> (Object) (byte) number(field);
      case "INT16" -> (Object) (short) number(field);
      case "INT32" -> (Object) (int) number(field);
      case "INT64" -> (Object) number(field);
      case "FLOAT64" -> (Object) (double) number(field);
      default -> other(field, kind);
    };
  }
}
