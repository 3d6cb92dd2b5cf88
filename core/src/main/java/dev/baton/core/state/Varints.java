package dev.baton.core.state;

import java.util.Arrays;

/**
 * A cursor that reads or writes signed numbers, as Protobuf's {@code sint64} encodes them. Unlike
 * Protobuf's streams, it writes over an existing array and grows it only if it must.
 */
final class Varints {
  /** An array takes a 12-byte header and is padded to 8, so lengths of 4, 12, 20... waste none. */
  private static final int ALIGNMENT = 8;

  private byte[] bytes;
  private int position;

  Varints(byte[] bytes) {
    this.bytes = bytes;
  }

  long read() {
    long zigzag = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[position++];
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
  }

  int readInt() {
    return (int) read();
  }

  void write(long value) {
    long zigzag = (value << 1) ^ (value >> 63);
    for (; (zigzag & ~0x7FL) != 0; zigzag >>>= 7) {
      put((byte) (zigzag | 0x80));
    }
    put((byte) zigzag);
  }

  /** What was written, and some slack. It is the original array unless that is a poor fit. */
  byte[] written() {
    return bytes.length - position < 2 * ALIGNMENT ? bytes : Arrays.copyOf(bytes, fit(position));
  }

  private void put(byte value) {
    if (position == bytes.length) {
      bytes = Arrays.copyOf(bytes, fit(position + 1));
    }
    bytes[position++] = value;
  }

  private static int fit(int length) {
    return length + Math.floorMod(ALIGNMENT / 2 - length, ALIGNMENT);
  }
}
