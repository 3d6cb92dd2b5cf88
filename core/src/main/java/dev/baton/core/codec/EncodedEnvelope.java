package dev.baton.core.codec;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.proto.Envelope;
import java.util.Arrays;

/**
 * An {@link Envelope} whose messages are still bytes. They are lent for the length of a call.
 *
 * @param header all its other fields
 * @param bytes holds its {@code messages} fields, with their tags
 */
@SuppressWarnings("ArrayRecordComponent") // A view, which is never compared.
public record EncodedEnvelope(Envelope header, byte[] bytes, int offset, int length) {
  private static final byte[] NO_MESSAGES = {};

  public static EncodedEnvelope empty(Envelope header) {
    return new EncodedEnvelope(header, NO_MESSAGES, 0, 0);
  }

  public static EncodedEnvelope of(Envelope whole) {
    return read(whole.toByteArray(), whole.getSerializedSize());
  }

  /**
   * Finds the messages, which every build writes side by side, and parses the rest.
   *
   * @throws IllegalArgumentException if the bytes are no envelope
   */
  public static EncodedEnvelope read(byte[] bytes, int size) {
    int start = size;
    int end = size;
    var in = new ProtoReader().open(bytes, 0, size);
    for (int at = 0; in.next(); at = in.position()) {
      if (in.field() == Envelope.MESSAGES_FIELD_NUMBER) {
        if (start < size && at != end) {
          throw new IllegalArgumentException("an envelope's messages are scattered");
        }
        start = Math.min(start, at);
        end = in.position();
      }
    }
    try {
      Envelope.Builder header = Envelope.newBuilder().mergeFrom(bytes, 0, start);
      if (end < size) {
        header.mergeFrom(bytes, end, size - end);
      }
      return new EncodedEnvelope(header.build(), bytes, start, end - start);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  public int size() {
    return header.getSerializedSize() + length;
  }

  /** One that may be kept. */
  public EncodedEnvelope copy() {
    return new EncodedEnvelope(
        header, Arrays.copyOfRange(bytes, offset, offset + length), 0, length);
  }

  /** A copy, in the generated form. */
  public Envelope parse() {
    return length == 0
        ? header
        : header.toBuilder()
            .mergeFrom(ProtoReader.parse(Envelope.parser(), bytes, offset, length))
            .build();
  }
}
