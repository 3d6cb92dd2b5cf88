package dev.baton.core.codec;

import static dev.baton.core.codec.BufferSizes.LARGEST_BITS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * Spare buffers, by size. The one given back last is taken first, while it is still in the
 * processor's cache. One that is never given back is merely collected. It belongs to one thread.
 */
public final class WriterPool {
  /** At each index, those that hold at least the {@link BufferSizes size} with so many bits. */
  private final List<Deque<ProtoWriter>> spare = new ArrayList<>();

  private long roomBytes;

  public WriterPool(long maxSpareBytes) {
    roomBytes = maxSpareBytes;
    while (spare.size() <= LARGEST_BITS) {
      spare.add(new ArrayDeque<>(0));
    }
  }

  /** An empty buffer that holds at least so many bytes without growing. */
  public ProtoWriter take(int bytes) {
    int bits = BufferSizes.bitsFor(bytes);
    if (bits > LARGEST_BITS) {
      return new ProtoWriter(bytes);
    }
    ProtoWriter writer = spare.get(bits).pollLast();
    if (writer == null) {
      return new ProtoWriter(BufferSizes.capacity(bits));
    }
    roomBytes += writer.array().length;
    writer.clear();
    return writer;
  }

  public void giveBack(ProtoWriter writer) {
    int capacity = writer.array().length;
    int bits = BufferSizes.bitsFor(capacity + 1) - 1;
    if (capacity < 2 << LARGEST_BITS && bits >= BufferSizes.SMALLEST_BITS) {
      roomBytes -= capacity;
      spare.get(Math.min(bits, LARGEST_BITS)).addLast(writer);
    }
    while (roomBytes < 0) {
      roomBytes += fullest().removeFirst().array().length;
    }
  }

  /** What a burst has left behind must make way for the sizes that are in use. */
  private Deque<ProtoWriter> fullest() {
    int fullest = 0;
    for (int bits = 1; bits <= LARGEST_BITS; bits++) {
      if ((long) spare.get(bits).size() << bits > (long) spare.get(fullest).size() << fullest) {
        fullest = bits;
      }
    }
    return spare.get(fullest);
  }
}
