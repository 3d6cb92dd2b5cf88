package dev.baton.bench.light;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** The parts of Kafka's flexible encoding that the hand-written Produce and Fetch share. */
final class Wire {
  static final byte NO_TAGS = 0;

  /** Who leads a partition now, by the word of a broker that does not. */
  record Hint(int leader, int epoch) {
    static final Hint NONE = new Hint(-1, -1);
  }

  private Wire() {}

  /** Of an array, a string or bytes. */
  static void putLength(ByteBuffer out, int length) {
    ByteUtils.writeUnsignedVarint(length + 1, out);
  }

  /** Returns -1 for null. */
  static int getLength(ByteBuffer in) {
    return ByteUtils.readUnsignedVarint(in) - 1;
  }

  /**
   * Writes an array of topics, each with its id and an array of the items next to it in the list.
   */
  static <T> void putByTopic(
      ByteBuffer out, List<T> items, Function<T, Uuid> topicOf, Consumer<T> putItem) {
    int topics = 0;
    for (int first = 0; first < items.size(); first = endOfTopic(items, first, topicOf)) {
      topics++;
    }
    putLength(out, topics);
    for (int n = 0; n < items.size(); ) {
      Uuid id = topicOf.apply(items.get(n));
      int end = endOfTopic(items, n, topicOf);
      out.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
      putLength(out, end - n);
      while (n < end) {
        putItem.accept(items.get(n++));
      }
      out.put(NO_TAGS);
    }
  }

  static Errors getError(ByteBuffer in) {
    short code = in.getShort();
    return code == 0 ? Errors.NONE : Errors.forCode(code);
  }

  static Uuid getUuid(ByteBuffer in) {
    return new Uuid(in.getLong(), in.getLong());
  }

  static @Nullable ByteBuffer getBytes(ByteBuffer in) {
    int length = getLength(in);
    return length < 0 ? null : take(in, length);
  }

  static @Nullable String getString(ByteBuffer in) {
    ByteBuffer bytes = getBytes(in);
    return bytes == null ? null : UTF_8.decode(bytes).toString();
  }

  static void skip(ByteBuffer in, int bytes) {
    in.position(in.position() + bytes);
  }

  static void skipTags(ByteBuffer in) {
    getTagged(in, -1);
  }

  /** Reads a structure's tagged fields, and returns the hint that has this tag. */
  static Hint getHint(ByteBuffer in, int tag) {
    ByteBuffer field = getTagged(in, tag);
    return field == null ? Hint.NONE : new Hint(field.getInt(), field.getInt());
  }

  /** Reads an answer's tagged fields, and returns the addresses of the leaders in its hints. */
  static List<Node> getEndpoints(ByteBuffer in) {
    ByteBuffer field = getTagged(in, 0);
    if (field == null) {
      return List.of();
    }
    List<Node> nodes = new ArrayList<>();
    for (int left = getLength(field); left > 0; left--) {
      nodes.add(new Node(field.getInt(), getString(field), field.getInt()));
      getString(field); // The rack.
      skipTags(field);
    }
    return nodes;
  }

  private static <T> int endOfTopic(List<T> items, int first, Function<T, Uuid> topicOf) {
    int end = first + 1;
    while (end < items.size()
        && topicOf.apply(items.get(end)).equals(topicOf.apply(items.get(first)))) {
      end++;
    }
    return end;
  }

  private static @Nullable ByteBuffer getTagged(ByteBuffer in, int wanted) {
    ByteBuffer found = null;
    for (int left = ByteUtils.readUnsignedVarint(in); left > 0; left--) {
      int tag = ByteUtils.readUnsignedVarint(in);
      ByteBuffer field = take(in, ByteUtils.readUnsignedVarint(in));
      found = tag == wanted ? field : found;
    }
    return found;
  }

  private static ByteBuffer take(ByteBuffer in, int length) {
    ByteBuffer taken = in.slice(in.position(), length);
    skip(in, length);
    return taken;
  }
}
