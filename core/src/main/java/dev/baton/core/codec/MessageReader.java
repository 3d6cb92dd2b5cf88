package dev.baton.core.codec;

import dev.baton.core.model.Prefetcher;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;

/** Decodes the messages from a node's peers, one at a time. */
public final class MessageReader {
  /** Takes each message in the form that its kind has. */
  public interface Receiver {
    void onAppend(Member from, AppendMessage append);

    void onAck(Member from, AckMessage ack);

    /** Messages for these packed partitions are coming. See {@link Prefetcher}. */
    default void prefetch(long[] partitions, int count) {}

    /** Any other kind. */
    void onMessage(Member from, PeerMessage message);
  }

  private final ProtoReader messages = new ProtoReader();
  private final ProtoReader fields = new ProtoReader();
  private final ProtoReader body = new ProtoReader();
  private final AppendMessage append = new AppendMessage();
  private final AckMessage ack = new AckMessage();
  private final Receiver receiver;

  // The next few messages.
  private final long[] partitions = new long[Math.max(Prefetcher.BATCH, 1)];
  private final int[] offsets = new int[partitions.length];
  private final int[] lengths = new int[partitions.length];

  public MessageReader(Receiver receiver) {
    this.receiver = receiver;
  }

  public void readAll(Member from, EncodedEnvelope envelope) {
    messages.open(envelope.bytes(), envelope.offset(), envelope.length());
    for (int count = findNextFew(); count > 0; count = findNextFew()) {
      if (Prefetcher.BATCH > 0) receiver.prefetch(partitions, count);
      for (int i = 0; i < count; i++) {
        read(from, envelope.bytes(), offsets[i], lengths[i]);
      }
    }
  }

  /** Reads one {@link PeerMessage}. */
  public void read(Member from, byte[] bytes, int offset, int length) {
    long partition = 0;
    long leg = 0;
    ReplicaMessage message = null;
    for (fields.open(bytes, offset, length); fields.next(); ) {
      switch (fields.field()) {
        case PeerMessage.PARTITION_FIELD_NUMBER -> partition = fields.number();
        case PeerMessage.LEG_FIELD_NUMBER -> leg = fields.number();
        case PeerMessage.APPEND_FIELD_NUMBER -> {
          append.read(body.open(fields));
          message = append;
        }
        case PeerMessage.ACK_FIELD_NUMBER -> {
          ack.read(body.open(fields));
          message = ack;
        }
        default -> {}
      }
    }
    if (message == null) {
      receiver.onMessage(from, ProtoReader.parse(PeerMessage.parser(), bytes, offset, length));
      return;
    }
    message.partition = partition;
    message.leg = leg;
    switch (message) {
      case AppendMessage _ -> receiver.onAppend(from, append);
      case AckMessage _ -> receiver.onAck(from, ack);
    }
  }

  private int findNextFew() {
    int count = 0;
    for (; count < partitions.length && messages.next(); count++) {
      offsets[count] = messages.offset();
      lengths[count] = messages.length();
      boolean named =
          fields.open(messages).next() && fields.field() == PeerMessage.PARTITION_FIELD_NUMBER;
      partitions[count] = named ? fields.number() : 0;
    }
    return count;
  }
}
