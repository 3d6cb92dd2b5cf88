package dev.baton.core.codec;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * Steps through the fields of one encoded message. Unlike {@code CodedInputStream}, it can be
 * pointed at another, and says where a field's bytes lie. Bytes that are no message raise {@link
 * IllegalArgumentException}.
 *
 * <p>The {@code take} methods move on only if the next field is the one that they name, whose
 * number must be under 32. A reader that calls them in the order in which fields are written has no
 * switch to mispredict. It goes round again for any other order, and uses {@link #next} once none
 * matches.
 */
final class ProtoReader {
  private static final byte[] NOTHING = {};
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long CONTINUATION_BITS = 0x8080808080808080L;

  private byte[] bytes = NOTHING;
  private int position;
  private int limit;
  private int tag;

  /** The present field's number, or else the length of its bytes, which end at the position. */
  private long value;

  @SuppressWarnings("ReferenceEquality")
  ProtoReader open(byte[] source, int offset, int length) {
    if (bytes != source) {
      bytes = source; // A store of a reference costs a barrier.
    }
    position = offset;
    limit = offset + length;
    return this;
  }

  void close() {
    open(NOTHING, 0, 0);
  }

  /** Opens the message in another reader's present field. */
  ProtoReader open(ProtoReader outer) {
    return open(outer.bytes, outer.offset(), outer.length());
  }

  /** Moves to the next field, if there is one. */
  boolean next() {
    if (position == limit) {
      return false;
    }
    tag = (int) varint();
    switch (tag & 7) {
      case WIRETYPE_VARINT -> value = varint();
      case WIRETYPE_LENGTH_DELIMITED -> {
        value = varint();
        advance(value);
      }
      case WIRETYPE_FIXED32 -> value = fixed(Integer.BYTES);
      case WIRETYPE_FIXED64 -> value = fixed(Long.BYTES);
      default -> throw malformed();
    }
    return true;
  }

  boolean hasNext() {
    return position < limit;
  }

  long takeNumber(int field, long otherwise) {
    return takeTag(field << 3 | WIRETYPE_VARINT) ? varint() : otherwise;
  }

  int takeInt(int field, int otherwise) {
    return (int) takeNumber(field, otherwise);
  }

  boolean takeFlag(int field, boolean otherwise) {
    return takeNumber(field, otherwise ? 1 : 0) != 0;
  }

  int takeFixed(int field, int otherwise) {
    if (!takeTag(field << 3 | WIRETYPE_FIXED32)) {
      return otherwise;
    }
    advance(Integer.BYTES);
    return (int) INTS.get(bytes, position - Integer.BYTES);
  }

  /** On true, the bytes or the message are the present field. */
  boolean takeBytes(int field) {
    if (!takeTag(field << 3 | WIRETYPE_LENGTH_DELIMITED)) {
      return false;
    }
    tag = field << 3 | WIRETYPE_LENGTH_DELIMITED;
    value = varint();
    advance(value);
    return true;
  }

  int field() {
    return tag >>> 3;
  }

  long number() {
    return value;
  }

  boolean flag() {
    return value != 0;
  }

  /** Where the present field ends. */
  int position() {
    return position;
  }

  byte[] array() {
    return bytes;
  }

  int offset() {
    return position - length();
  }

  int length() {
    if ((tag & 7) != WIRETYPE_LENGTH_DELIMITED) {
      throw malformed();
    }
    return (int) value;
  }

  <M> M message(Parser<M> parser) {
    return parse(parser, bytes, offset(), length());
  }

  /** The list so far, with what a repeated {@code int32} field adds to it, packed or not. */
  List<Integer> appendTo(List<Integer> numbers) {
    var longer = new ArrayList<>(numbers);
    if ((tag & 7) == WIRETYPE_VARINT) {
      longer.add((int) value);
    } else {
      for (var packed = new ProtoReader().open(this); packed.position < packed.limit; ) {
        longer.add((int) packed.varint());
      }
    }
    return longer;
  }

  /** The result's byte strings are copies. */
  static <M> M parse(Parser<M> parser, byte[] source, int offset, int length) {
    try {
      return parser.parseFrom(source, offset, length);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  /** A tag from 128 to 255 is its own low byte, and then a one. */
  private boolean takeTag(int expected) {
    int at = position;
    int end = at + 1 + (expected >>> 7);
    if (end > limit || bytes[at] != (byte) expected || (end - at > 1 && bytes[at + 1] != 1)) {
      return false;
    }
    position = end;
    return true;
  }

  /** One of up to eight bytes is read in one load, with no branch that depends on its size. */
  private long varint() {
    int at = position;
    if (at > bytes.length - Long.BYTES) {
      return varintByBytes();
    }
    long word = (long) LONGS.get(bytes, at);
    long ends = ~word & CONTINUATION_BITS;
    at += 1 + (Long.numberOfTrailingZeros(ends) >>> 3);
    if (ends == 0 || at > limit) {
      return varintByBytes();
    }
    position = at;
    word &= (ends ^ (ends - 1)) & ~CONTINUATION_BITS;
    word = (word & 0x00FF00FF00FF00FFL) | (word & 0xFF00FF00FF00FF00L) >>> 1;
    word = (word & 0x0000FFFF0000FFFFL) | (word & 0xFFFF0000FFFF0000L) >>> 2;
    return (word & 0x00000000FFFFFFFFL) | (word & 0xFFFFFFFF00000000L) >>> 4;
  }

  private long varintByBytes() {
    long result = 0;
    int at = position;
    for (int shift = 0; shift < Long.SIZE && at < limit; shift += 7) {
      byte next = bytes[at++];
      result |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = at;
        return result;
      }
    }
    throw malformed();
  }

  private long fixed(int width) {
    advance(width);
    long result = 0;
    for (int i = 1; i <= width; i++) {
      result = result << Byte.SIZE | (bytes[position - i] & 0xFFL);
    }
    return result;
  }

  private void advance(long length) {
    if (length < 0 || length > limit - position) {
      throw malformed();
    }
    position += (int) length;
  }

  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException("a Protobuf message is malformed");
  }
}
