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
 */
final class ProtoReader {
  private static final byte[] NOTHING = {};
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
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
    if (position <= bytes.length - 1 - Long.BYTES && nextIfShort()) {
      return true;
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

  /**
   * Nearly every field has a tag of one byte, and then a number or length of under eight. Those are
   * read in one load, with no branch that depends on their size.
   */
  private boolean nextIfShort() {
    int first = bytes[position];
    long word = (long) LONGS.get(bytes, position + 1);
    long ends = ~word & CONTINUATION_BITS;
    // Only varints and lengths have neither of the wire type's outer bits.
    if ((first & 0x85) != 0 || ends == 0) {
      return false;
    }
    word &= (ends ^ (ends - 1)) & ~CONTINUATION_BITS;
    word = (word & 0x00FF00FF00FF00FFL) | (word & 0xFF00FF00FF00FF00L) >>> 1;
    word = (word & 0x0000FFFF0000FFFFL) | (word & 0xFFFF0000FFFF0000L) >>> 2;
    word = (word & 0x00000000FFFFFFFFL) | (word & 0xFFFFFFFF00000000L) >>> 4;
    tag = first;
    value = word;
    advance(
        2 + (Long.numberOfTrailingZeros(ends) >>> 3) + ((first & 7) == WIRETYPE_VARINT ? 0 : word));
    return true;
  }

  private long varint() {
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
