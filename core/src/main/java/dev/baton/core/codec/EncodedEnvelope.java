package dev.baton.core.codec;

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
    return new EnvelopeReader().read(whole.toByteArray(), whole.getSerializedSize());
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
