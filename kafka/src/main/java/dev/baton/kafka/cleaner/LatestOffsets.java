package dev.baton.kafka.cleaner;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/**
 * The latest offset of each key, by the key's hash. It lies outside the heap, grows to at most 32
 * MiB, and belongs to the thread that made it.
 *
 * <pre>
 * slot: hashLow:8 hashHigh:8 offsetPlusOne:8
 * </pre>
 */
@SuppressWarnings("MustBeClosedChecker") // Each arena is closed when it is replaced, or with this.
final class LatestOffsets implements AutoCloseable {
  /**
   * More than any batch has records, so an empty map takes any batch. Every node must take as many,
   * or a member could not check its leader's pass.
   */
  static final int MAX_KEYS = 1_100_000;

  private static final int SLOT_WORDS = 3;
  private static final long MAX_SLOTS = (32 << 20) / (SLOT_WORDS * Long.BYTES);
  private static final int GROWTH_BITS = 2;

  private final KeyHash hash;
  private Arena arena = Arena.ofConfined();
  private long slots = MAX_SLOTS >> (5 * GROWTH_BITS);
  private MemorySegment table = arena.allocate(JAVA_LONG, slots * SLOT_WORDS);
  private int keys;

  LatestOffsets(KeyHash hash) {
    this.hash = hash;
  }

  boolean hasRoomFor(int newKeys) {
    return newKeys <= MAX_KEYS - keys;
  }

  /** Offsets must come in rising order, and only after {@link #hasRoomFor}. */
  void put(byte[] bytes, int from, int length, long offset) {
    if (keys >= slots / 2 && (slots << GROWTH_BITS) <= MAX_SLOTS) {
      grow();
    }
    hash.compute(bytes, from, length);
    long word = find(hash.low(), hash.high());
    keys += table.getAtIndex(JAVA_LONG, word + 2) == 0 ? 1 : 0;
    set(word, hash.low(), hash.high(), offset + 1);
  }

  /** Gives -1 for a key that was never put. */
  long of(byte[] bytes, int from, int length) {
    hash.compute(bytes, from, length);
    return table.getAtIndex(JAVA_LONG, find(hash.low(), hash.high()) + 2) - 1;
  }

  @Override
  public void close() {
    arena.close();
  }

  /** The first word of the slot that has the hash, or else of the empty one where it belongs. */
  private long find(long low, long high) {
    long word = Math.unsignedMultiplyHigh(low, slots) * SLOT_WORDS;
    while (table.getAtIndex(JAVA_LONG, word + 2) != 0
        && (table.getAtIndex(JAVA_LONG, word) != low
            || table.getAtIndex(JAVA_LONG, word + 1) != high)) {
      word = word + SLOT_WORDS == slots * SLOT_WORDS ? 0 : word + SLOT_WORDS;
    }
    return word;
  }

  private void set(long word, long low, long high, long offsetPlusOne) {
    table.setAtIndex(JAVA_LONG, word, low);
    table.setAtIndex(JAVA_LONG, word + 1, high);
    table.setAtIndex(JAVA_LONG, word + 2, offsetPlusOne);
  }

  private void grow() {
    MemorySegment old = table;
    long oldWords = slots * SLOT_WORDS;
    Arena oldArena = arena;
    try (oldArena) {
      arena = Arena.ofConfined();
      slots <<= GROWTH_BITS;
      table = arena.allocate(JAVA_LONG, slots * SLOT_WORDS);
      for (long word = 0; word < oldWords; word += SLOT_WORDS) {
        long offsetPlusOne = old.getAtIndex(JAVA_LONG, word + 2);
        if (offsetPlusOne != 0) {
          long low = old.getAtIndex(JAVA_LONG, word);
          long high = old.getAtIndex(JAVA_LONG, word + 1);
          set(find(low, high), low, high, offsetPlusOne);
        }
      }
    }
  }
}
