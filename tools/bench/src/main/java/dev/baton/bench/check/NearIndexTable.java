package dev.baton.bench.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A growing array of non-negative ints that are mostly close to their index, as a message's number
 * is to its offset. An entry takes one byte, or four in a chunk that holds a distant value.
 */
final class NearIndexTable {
  static final int ABSENT = -1;

  private static final int CHUNK_ENTRIES = 512;

  private final List<@Nullable Chunk> chunks = new ArrayList<>();

  /** Whether a number can be an index or a value. */
  static boolean fits(long number) {
    return number >= 0 && number <= Integer.MAX_VALUE;
  }

  int get(int index) {
    int number = index / CHUNK_ENTRIES;
    Chunk chunk = number < chunks.size() ? chunks.get(number) : null;
    return chunk == null ? ABSENT : chunk.get(index);
  }

  void put(int index, int value) {
    int number = index / CHUNK_ENTRIES;
    while (chunks.size() <= number) {
      chunks.add(null);
    }
    Chunk chunk = chunks.get(number);
    if (chunk == null) {
      chunk = new Chunk(value - index);
      chunks.set(number, chunk);
    }
    chunk.put(index, value);
  }

  private static final class Chunk {
    private static final byte ELSEWHERE = Byte.MIN_VALUE;

    /** Failed sends shift all later values by the same amount, so each chunk starts afresh. */
    private final long drift;

    private final byte[] near = new byte[CHUNK_ENTRIES];
    private int @Nullable [] far;

    Chunk(int drift) {
      this.drift = drift;
      Arrays.fill(near, ELSEWHERE);
    }

    int get(int index) {
      int slot = index % CHUNK_ENTRIES;
      if (near[slot] != ELSEWHERE) {
        return (int) (index + drift + near[slot]);
      }
      return far == null ? ABSENT : far[slot];
    }

    void put(int index, int value) {
      int slot = index % CHUNK_ENTRIES;
      long distance = value - drift - index;
      if (Math.abs(distance) <= Byte.MAX_VALUE) {
        near[slot] = (byte) distance;
        return;
      }
      if (far == null) {
        far = new int[CHUNK_ENTRIES];
        Arrays.fill(far, ABSENT);
      }
      near[slot] = ELSEWHERE;
      far[slot] = value;
    }
  }
}
