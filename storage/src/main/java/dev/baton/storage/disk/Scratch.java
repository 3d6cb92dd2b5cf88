package dev.baton.storage.disk;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;

/**
 * Native memory that one thread uses over and over. Bytes that only pass through, to or from the
 * kernel or zstd, then cost no extra copy and leave the collector nothing to do.
 */
public final class Scratch {
  private static final int MAX_KEPT_BYTES = 16 << 20;

  private ByteBuffer kept = ByteBuffer.allocateDirect(0);

  /**
   * Anything larger is rare, and is left to the collector. It is used again until then, as nothing
   * says that a collection is due.
   */
  private WeakReference<ByteBuffer> lent = new WeakReference<>(kept);

  /** An empty buffer with this limit, which is good until the next call. */
  public ByteBuffer take(int bytes) {
    if (bytes > MAX_KEPT_BYTES) {
      ByteBuffer large = lent.get();
      if (large == null || large.capacity() < bytes) {
        large = NativeMemory.allocate(Math.clamp(bytes + bytes / 4L, bytes, Integer.MAX_VALUE - 8));
        lent = new WeakReference<>(large);
      }
      return large.clear().limit(bytes);
    }
    if (bytes > kept.capacity()) {
      kept =
          NativeMemory.allocate(
              Math.clamp(Integer.highestOneBit(bytes - 1) * 2L, bytes, MAX_KEPT_BYTES));
    }
    return kept.clear().limit(bytes);
  }

  /** Like {@link #take}, but the result starts with the first bytes of the one before. */
  public ByteBuffer grow(ByteBuffer taken, int keptBytes, int bytes) {
    return bytes <= taken.capacity() ? taken.limit(bytes) : take(bytes).put(0, taken, 0, keptBytes);
  }
}
