package dev.baton.core.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static dev.baton.core.model.Invariants.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes Protobuf's wire format into an array that grows, and that can be used again. */
public final class ProtoWriter {
  /** A nested message's length is filled in at its end, so it is padded to this many bytes. */
  private static final int LENGTH_BYTES = 4;

  private static final int MAX_NESTED_BYTES = (1 << (7 * LENGTH_BYTES)) - 1;
  private static final int MAX_SCALAR_FIELD_BYTES = 15;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private static final int LARGE_BYTES = 4 << 20;

  /** Hears where a part of an array has been copied to. The copy stays in that place. */
  public interface CopyListener {
    void copied(byte[] source, int offset, int length, int at);
  }

  private byte[] bytes;
  private int size;
  private @Nullable ByteBuffer view;
  private int minWatchedBytes = Integer.MAX_VALUE;
  private CopyListener onCopy = (_, _, _, _) -> {};

  public ProtoWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** Tells the listener of each field of at least this size that is copied from an array. */
  public void watchCopies(int minBytes, CopyListener listener) {
    minWatchedBytes = minBytes;
    onCopy = listener;
  }

  /** Good until the next write. */
  public byte[] array() {
    return bytes;
  }

  /** All that has been written, from position 0. It is the same object for as long as the array. */
  @SuppressWarnings({"ByteBufferBackingArray", "ReferenceEquality"}) // It wraps that very array.
  public ByteBuffer buffer() {
    if (view == null || view.array() != bytes) {
      view = ByteBuffer.wrap(bytes);
    }
    return view.clear().limit(size);
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Starts again, in another array. What lies before the offset counts as written. */
  @SuppressWarnings("ReferenceEquality")
  ProtoWriter reset(byte[] array, int offset) {
    if (bytes != array) {
      bytes = array; // A store of a reference costs a barrier.
    }
    size = offset;
    return this;
  }

  /** Leaves out a zero, as Protobuf does. */
  public void number(int field, long value) {
    if (value != 0) {
      optionalNumber(field, value);
    }
  }

  public void optionalNumber(int field, long value) {
    tagAndVarint(field << 3 | WIRETYPE_VARINT, value);
  }

  public void flag(int field, boolean value) {
    number(field, value ? 1 : 0);
  }

  public void bytes(int field, byte[] source, int offset, int length) {
    openField(field, length);
    System.arraycopy(source, offset, bytes, size, length);
    if (length >= minWatchedBytes) {
      onCopy.copied(source, offset, length, size);
    }
    size += length;
  }

  public void bytes(int field, ByteString source) {
    openField(field, source.size());
    source.copyTo(bytes, size);
    size += source.size();
  }

  public void message(int field, MessageLite message) {
    openField(field, message.getSerializedSize());
    fieldsOf(message);
  }

  /** Writes a message's fields as those of the message that is being written. */
  public void fieldsOf(MessageLite message) {
    int length = message.getSerializedSize();
    reserve(length);
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, size, length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    size += length;
  }

  /** Starts a nested message. The result goes to {@link #end}. */
  public int begin(int field) {
    reserve(MAX_SCALAR_FIELD_BYTES);
    varint(field << 3 | WIRETYPE_LENGTH_DELIMITED);
    return skip(LENGTH_BYTES);
  }

  public void end(int begun) {
    int length = size - begun - LENGTH_BYTES;
    check(length <= MAX_NESTED_BYTES, "a nested message is under 256 MiB");
    bytes[begun] = (byte) (length | 0x80);
    bytes[begun + 1] = (byte) (length >>> 7 | 0x80);
    bytes[begun + 2] = (byte) (length >>> 14 | 0x80);
    bytes[begun + 3] = (byte) (length >>> 21);
  }

  /** Leaves room for the caller to fill in, and says where it starts. */
  public int skip(int length) {
    reserve(length);
    size += length;
    return size - length;
  }

  private void openField(int field, int length) {
    reserve(MAX_SCALAR_FIELD_BYTES + length);
    tagAndVarint(field << 3 | WIRETYPE_LENGTH_DELIMITED, length);
  }

  /** A tag of one byte and a number of up to seven take one store, whatever the number's size. */
  private void tagAndVarint(int tag, long value) {
    reserve(MAX_SCALAR_FIELD_BYTES);
    if (tag >= 0x80 || value >>> 49 != 0) {
      varint(tag);
      varint(value);
      return;
    }
    long word = (value & 0x000000000FFFFFFFL) | (value & 0x00FFFFFFF0000000L) << 4;
    word = (word & 0x00003FFF00003FFFL) | (word & 0x0FFFC0000FFFC000L) << 2;
    word = (word & 0x007F007F007F007FL) | (word & 0x3F803F803F803F80L) << 1;
    int bitsBeforeLastByte = (Long.SIZE - 1 - Long.numberOfLeadingZeros(word | 1)) & -Byte.SIZE;
    word |= CONTINUATION_BITS & ((1L << bitsBeforeLastByte) - 1);
    LONGS.set(bytes, size, word << Byte.SIZE | tag);
    size += 2 + bitsBeforeLastByte / Byte.SIZE;
  }

  private void varint(long value) {
    byte[] out = bytes;
    int at = size;
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      out[at++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    out[at] = (byte) rest;
    size = at + 1;
  }

  private void reserve(int more) {
    if (more > bytes.length - size) {
      grow(Math.addExact(size, more));
    }
  }

  private void grow(int needed) {
    // A snapshot is followed by a few bytes, for which it must not be doubled.
    int ahead = needed < LARGE_BYTES ? 2 * size : Math.addExact(needed, needed / 8);
    bytes = Arrays.copyOf(bytes, Math.max(needed, ahead));
  }
}
