package dev.baton.storage.store;

import dev.baton.core.model.Invariants;
import dev.baton.storage.disk.NativeMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The bytes of the batches between two writes of the whole buffer, in the order in which they came.
 * They lie in native slabs that are used again, so the collector sees nothing of them.
 *
 * <p>It belongs to the protocol loop, but the writer reads the batches of the spans in its pass.
 */
final class Arena {
  /** An address is a slab's number, and a position in it. */
  static final int ADDRESS_BITS = 40;

  private static final int POSITION_BITS = 24;

  final List<BatchSpan> spans = new ArrayList<>();

  private final Queue<ByteBuffer> pool;
  private final int slabBytes;
  private final List<ByteBuffer> slabs = new CopyOnWriteArrayList<>();

  /** What concurrent allocations have taken from {@link #nextAddress} on. */
  private final AtomicInteger claimedBytes = new AtomicInteger();

  private long nextAddress;
  private int bytesLeftInSlab;
  private long bytes;

  Arena(Queue<ByteBuffer> pool, int slabBytes) {
    Invariants.check(slabBytes < 1 << POSITION_BITS, "an address covers a slab", slabBytes);
    this.pool = pool;
    this.slabBytes = slabBytes;
  }

  long bytes() {
    return bytes;
  }

  /**
   * Gives the address of some room. What would waste much of a slab is rare, and goes on the heap.
   */
  long allocate(int size) {
    bytes += size;
    if (size > slabBytes / 2) {
      return add(ByteBuffer.allocate(size));
    }
    if (size > bytesLeftInSlab) {
      nextAddress = add(pool.isEmpty() ? NativeMemory.allocate(slabBytes) : pool.remove());
      bytesLeftInSlab = slabBytes;
    }
    bytesLeftInSlab -= size;
    nextAddress += size;
    return nextAddress - size;
  }

  /**
   * As {@link #allocate}, for several threads at once, but -1 once the present slab is full. No
   * other call may come before {@link #endConcurrentAllocations}.
   */
  long allocateConcurrently(int size) {
    for (int at = claimedBytes.get(); size <= bytesLeftInSlab - at; at = claimedBytes.get()) {
      if (claimedBytes.compareAndSet(at, at + size)) {
        return nextAddress + at;
      }
    }
    return -1;
  }

  /** Returns whether there were any. */
  boolean endConcurrentAllocations() {
    int claimed = claimedBytes.getAndSet(0);
    bytes += claimed;
    bytesLeftInSlab -= claimed;
    nextAddress += claimed;
    return claimed > 0;
  }

  ByteBuffer slab(long address) {
    return slabs.get((int) (address >>> POSITION_BITS));
  }

  static int position(long address) {
    return (int) address & ((1 << POSITION_BITS) - 1);
  }

  /** A later use of an address fails, and so cannot give another batch's bytes. */
  void release() {
    slabs.stream().filter(ByteBuffer::isDirect).forEach(pool::add);
    slabs.clear();
  }

  private long add(ByteBuffer slab) {
    Invariants.check(slabs.size() < 1 << (ADDRESS_BITS - POSITION_BITS), "a slab has a number");
    slabs.add(slab);
    return (long) (slabs.size() - 1) << POSITION_BITS;
  }
}
