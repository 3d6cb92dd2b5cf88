package dev.baton.cli.comparison;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Message;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Turns one broker's answers into trees of text that another's can be compared with. Ids that a
 * broker draws for itself become aliases, and lists are keyed, as the protocol leaves order open.
 */
final class Fields {
  /** A field has either a value or children. */
  record Tree(String value, Map<String, Tree> children) {
    static Tree leaf(Object value) {
      return new Tree(String.valueOf(value), Map.of());
    }
  }

  /** What tells the elements of a list apart. */
  private static final List<String> KEYS =
      List.of(
          "name",
          "topic",
          "topicName",
          "topicId",
          "groupId",
          "memberId",
          "partitionIndex",
          "index",
          "key",
          "apiKey",
          "resourceType",
          "resourceName",
          "patternType",
          "principal",
          "operation",
          "permissionType",
          "user",
          "mechanism");

  private static final Set<String> BOOKKEEPING = Set.of("next", "prev", "_unknownTaggedFields");

  /** Only whether these are given can be compared. */
  private static final Set<String> OWN_VALUES =
      Set.of(
          "nodeId",
          "brokerId",
          "leaderId",
          "controllerId",
          "replicaNodes",
          "isrNodes",
          "port",
          "clusterId",
          "producerId",
          "sessionId",
          "leaderEpoch",
          "transactionStartTimeMs");

  private final Map<Object, String> aliases = new HashMap<>();

  /** From now on, the id is shown as the alias. */
  void alias(Object id, String alias) {
    aliases.putIfAbsent(id, "<" + alias + ">");
  }

  Tree of(Message message) {
    var children = new TreeMap<String, Tree>();
    for (Field field : message.getClass().getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers()) && !BOOKKEEPING.contains(field.getName())) {
        children.put(field.getName(), of(field.getName(), read(field, message)));
      }
    }
    return new Tree("present", children);
  }

  private Tree of(String name, Object value) {
    return switch (value) {
      case null -> Tree.leaf(null);
      case Message message -> of(message);
      case MemoryRecords records -> Tree.leaf(describe(records));
      case Collection<?> list -> ofList(name, list);
      case byte[] bytes -> Tree.leaf(HexFormat.of().formatHex(bytes));
      case Uuid id when id.equals(Uuid.ZERO_UUID) -> Tree.leaf("");
      case Uuid id -> Tree.leaf(aliases.getOrDefault(id, "<a topic id>"));
      case Number id when name.equals("sessionId") -> Tree.leaf(id.intValue() != 0);
      case Number id when OWN_VALUES.contains(name) -> Tree.leaf(id.longValue() >= 0);
      case String id when OWN_VALUES.contains(name) -> Tree.leaf(!id.isEmpty());
      default -> Tree.leaf(aliases.getOrDefault(value, value.toString()));
    };
  }

  private Tree ofList(String name, Collection<?> list) {
    var children = new TreeMap<String, Tree>();
    for (Object item : list) {
      Tree element = of(name, item);
      String key = keyOf(element);
      while (children.containsKey("[" + key + "]")) {
        key += " again";
      }
      children.put("[" + key + "]", element);
    }
    return new Tree("present", children);
  }

  private static String keyOf(Tree element) {
    if (element.children().isEmpty()) {
      return element.value();
    }
    return String.join(
        " ",
        KEYS.stream()
            .filter(element.children()::containsKey)
            .map(key -> element.children().get(key).value())
            .filter(value -> !value.isEmpty())
            .toList());
  }

  /** As a client would, this ignores a last batch that was cut off. */
  private static List<String> describe(MemoryRecords records) {
    var lines = new ArrayList<String>();
    for (RecordBatch batch : records.batches()) {
      batch.ensureValid();
      if (batch.isControlBatch()) {
        // Its time and its coordinator's epoch are the broker's own.
        lines.add(
            batch.baseOffset() + " " + ControlRecordType.parse(batch.iterator().next().key()));
        continue;
      }
      lines.add(batch.compressionType() + " to " + batch.maxTimestamp());
      lines.add("sequence " + batch.baseSequence());
      for (var record : batch) {
        lines.add(record.offset() + "@" + record.timestamp() + "#" + record.value().hashCode());
      }
    }
    return lines;
  }

  private static Object read(Field field, Message message) {
    try {
      field.setAccessible(true);
      return field.get(message);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read " + field, e);
    }
  }
}
