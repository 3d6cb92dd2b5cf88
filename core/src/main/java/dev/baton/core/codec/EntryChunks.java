package dev.baton.core.codec;

import org.agrona.collections.IntArrayList;

/**
 * Lays small entries side by side in large arrays, in the order of their arrival and whatever their
 * partitions. So an envelope is copied to one run of memory, which the processor loads ahead.
 *
 * <p>A chunk is used again when all its entries have been given back. One that stays long holds its
 * whole chunk, so the chunks have a limit, and beyond it entries get buffers of their own.
 */
final class EntryChunks {
  static final int NO_ROOM = -1;

  private static final int CHUNK_BITS = 16;
  private static final int CHUNK_BYTES = 1 << CHUNK_BITS;
  private static final int MAX_ENTRY_BYTES = CHUNK_BYTES / 16;

  /** An address must fit in the place of a handle. */
  private static final int MAX_BYTES = 128 << 20;

  private final byte[][] chunks;
  private final int[] entryCounts;
  private final IntArrayList empty = new IntArrayList();
  private int made;

  // The chunk that is being filled, and how far.
  private int open = -1;
  private int end = CHUNK_BYTES;

  EntryChunks(long maxBytes) {
    chunks = new byte[(int) (Math.min(maxBytes, MAX_BYTES) / CHUNK_BYTES)][];
    entryCounts = new int[chunks.length];
  }

  static int offset(int address) {
    return address & (CHUNK_BYTES - 1);
  }

  byte[] chunk(int address) {
    return chunks[address >>> CHUNK_BITS];
  }

  /** Gives an address, which is less than the limit on bytes, or {@link #NO_ROOM}. */
  int take(int bytes) {
    if (bytes > MAX_ENTRY_BYTES || (end + bytes >= CHUNK_BYTES && !openNext())) {
      return NO_ROOM;
    }
    entryCounts[open]++;
    end += bytes;
    return open << CHUNK_BITS | (end - bytes);
  }

  /** Takes back the end of the room that was last given. */
  void shortenLast(int unusedBytes) {
    end -= unusedBytes;
  }

  void giveBack(int address) {
    int chunk = address >>> CHUNK_BITS;
    if (--entryCounts[chunk] > 0) {
      return;
    }
    if (chunk == open) {
      end = 0;
    } else {
      empty.pushInt(chunk);
    }
  }

  private boolean openNext() {
    if (!empty.isEmpty()) {
      open = empty.popInt();
    } else if (made < chunks.length) {
      open = made++;
      chunks[open] = new byte[CHUNK_BYTES];
    } else {
      return false;
    }
    end = 0;
    return true;
  }
}
