package dev.baton.kafka.wire;

import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The names and ids of topics that one thread has lately read. Clients repeat them in every
 * request, and a name that is used again also keeps its hash code.
 */
final class KnownTopics {
  /** Topics that share a slot only take turns in it. */
  private static final int SLOTS = 1 << 10;

  /** No topic has a longer one. */
  private static final int MAX_NAME_BYTES = 249;

  private final @Nullable String[] names = new String[SLOTS];
  private final @Nullable Uuid[] ids = new Uuid[SLOTS];

  Uuid id(long high, long low) {
    int slot = Long.hashCode(high ^ low) & (SLOTS - 1);
    Uuid id = ids[slot];
    if (id == null || id.getMostSignificantBits() != high || id.getLeastSignificantBits() != low) {
      id = new Uuid(high, low);
      ids[slot] = id;
    }
    return id;
  }

  /** The name that the next bytes spell, if it is known. It does not move the position. */
  @Nullable String name(ByteBuffer bytes, int length) {
    if (length > MAX_NAME_BYTES || length > bytes.remaining()) {
      return null;
    }
    // As String.hashCode, for a name in ASCII. No other is ever found.
    int hash = 0;
    for (int i = 0; i < length; i++) {
      hash = 31 * hash + bytes.get(bytes.position() + i);
    }
    String name = names[hash & (SLOTS - 1)];
    return name != null && spells(bytes, length, name) ? name : null;
  }

  String remember(String name) {
    if (name.length() <= MAX_NAME_BYTES) {
      names[name.hashCode() & (SLOTS - 1)] = name;
    }
    return name;
  }

  /** Whether the next bytes are that text in ASCII. */
  static boolean spells(ByteBuffer bytes, int length, String text) {
    boolean same = length == text.length() && length <= bytes.remaining();
    for (int i = 0; same && i < length; i++) {
      same = bytes.get(bytes.position() + i) == text.charAt(i);
    }
    return same;
  }
}
