package dev.baton.core.model;

/**
 * Brings what a batch of messages is about to need into the processor's cache.
 *
 * <p>A partition's objects have left the cache by its next message, and on a shared host each miss
 * costs 200 ns. Handling a message meets some fifty of them, one after another. A short pass that
 * only loads those objects has many misses in flight at once. Java has no instruction for that, so
 * each {@code prefetch} method adds up a field of every object, and the sums end here, where the
 * compiler cannot drop them. Such a method changes nothing, so a wrong one only costs time. See
 * journal/waiting-for-memory.md.
 */
public final class Prefetcher {
  /** So many messages' objects fit in the cache beside each other. */
  public static final int BATCH = Integer.getInteger("x.prefetch", 16);

  private static final int CACHE_LINE_BYTES = 64;

  /** The processor fetches the rest of a longer run by itself. */
  private static final int MAX_BYTES = 1 << 10;

  @SuppressWarnings("UnusedVariable")
  private long sum;

  public void keep(long loaded) {
    sum += loaded;
  }

  /** Asking an object for its class loads its first line. */
  public static long all(Object[] objects) {
    long loaded = 0;
    for (Object object : objects) {
      loaded += object.getClass() == Prefetcher.class ? 1 : 0;
    }
    return loaded;
  }

  public static long lines(byte[] bytes, int from, int length) {
    long loaded = 0;
    for (int at = from, end = from + Math.min(length, MAX_BYTES);
        at < end;
        at += CACHE_LINE_BYTES) {
      loaded += bytes[at];
    }
    return length == 0 ? 0 : loaded + bytes[from + length - 1];
  }
}
