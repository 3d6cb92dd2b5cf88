package dev.baton.core.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A cursor over an array, which reads or writes numbers as Protobuf's {@code sint64} and {@code
 * fixed32} do. Unlike Protobuf's streams, it can be pointed at another array, so it makes no
 * garbage.
 */
final class Varints {
  static final int MAX_BYTES = 10;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = {};
  private int position;

  Varints at(byte[] array, int start) {
    bytes = array;
    position = start;
    return this;
  }

  int position() {
    return position;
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

  int readFixed() {
    position += Integer.BYTES;
    return (int) INTS.get(bytes, position - Integer.BYTES);
  }

  void write(long value) {
    long zigzag = (value << 1) ^ (value >> 63);
    for (; (zigzag & ~0x7FL) != 0; zigzag >>>= 7) {
      bytes[position++] = (byte) (zigzag | 0x80);
    }
    bytes[position++] = (byte) zigzag;
  }

  void writeFixed(int value) {
    INTS.set(bytes, position, value);
    position += Integer.BYTES;
  }
}
