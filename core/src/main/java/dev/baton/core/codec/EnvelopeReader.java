package dev.baton.core.codec;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeState;
import java.util.Arrays;

/**
 * Decodes the envelopes of one connection. Each repeats its sender and the sender's {@link
 * NodeState}, which changes a few times a second. So those are parsed only when their bytes differ
 * from the last envelope's.
 */
public final class EnvelopeReader {
  private final ProtoReader in = new ProtoReader();
  private final LastParsed<Member> sender = new LastParsed<>(Member.parser());
  private final LastParsed<NodeState> nodeState = new LastParsed<>(NodeState.parser());

  /**
   * Finds the messages, which every build writes side by side, and parses the rest.
   *
   * @throws IllegalArgumentException if the bytes are no envelope
   */
  public EncodedEnvelope read(byte[] bytes, int size) {
    Envelope.Builder header = Envelope.newBuilder();
    int start = size;
    int end = size;
    int unparsedFrom = 0;
    in.open(bytes, 0, size);
    for (int at = 0; in.next(); at = in.position()) {
      switch (in.field()) {
        case Envelope.MESSAGES_FIELD_NUMBER -> {
          if (start < size && at != end) {
            throw new IllegalArgumentException("an envelope's messages are scattered");
          }
          start = Math.min(start, at);
          end = in.position();
        }
        case Envelope.FROM_FIELD_NUMBER -> header.mergeFrom(sender.read(in));
        case Envelope.NODE_STATE_FIELD_NUMBER -> header.mergeNodeState(nodeState.read(in));
        default -> {
          continue;
        }
      }
      merge(header, bytes, unparsedFrom, at);
      unparsedFrom = in.position();
    }
    merge(header, bytes, unparsedFrom, size);
    in.close();
    return new EncodedEnvelope(header.build(), bytes, start, end - start);
  }

  private static void merge(Envelope.Builder header, byte[] bytes, int from, int to) {
    if (from == to) {
      return;
    }
    try {
      header.mergeFrom(bytes, from, to - from);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static final class LastParsed<M> {
    private final Parser<M> parser;
    private byte[] bytes = {};
    private M message;

    LastParsed(Parser<M> parser) {
      this.parser = parser;
      message = ProtoReader.parse(parser, bytes, 0, 0);
    }

    M read(ProtoReader in) {
      if (!Arrays.equals(bytes, 0, bytes.length, in.array(), in.offset(), in.position())) {
        message = in.message(parser);
        bytes = Arrays.copyOfRange(in.array(), in.offset(), in.position());
      }
      return message;
    }
  }
}
