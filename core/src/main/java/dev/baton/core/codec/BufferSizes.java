package dev.baton.core.codec;

/**
 * The sizes of pooled arrays, each known by the bits of a power of two. The collector gives a large
 * array whole regions, which are powers of two as well. So a large one leaves room for its header,
 * or it would take a region more.
 */
public final class BufferSizes {
  static final int SMALLEST_BITS = 8;

  /** A larger array has just the size that is wanted, and is not used again. */
  static final int LARGEST_BITS = 22;

  /** Half of the smallest region. */
  private static final int LARGE_BITS = 19;

  private static final int HEADER_BYTES = 32;

  private BufferSizes() {}

  /** The length of the array that a pool gives for so many bytes. */
  public static int capacityFor(int bytes) {
    int bits = bitsFor(bytes);
    return bits > LARGEST_BITS ? bytes : capacity(bits);
  }

  /** Of the smallest size that holds so many bytes, or else more than {@link #LARGEST_BITS}. */
  static int bitsFor(int bytes) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(bytes - 1, 0));
    return bits <= LARGEST_BITS && capacity(bits) < bytes
        ? bits + 1
        : Math.max(bits, SMALLEST_BITS);
  }

  static int capacity(int bits) {
    return (1 << bits) - (bits >= LARGE_BITS ? HEADER_BYTES : 0);
  }
}
