package dev.baton.core.codec;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.WorkingSets;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import org.jspecify.annotations.Nullable;

/** Decodes the messages from a node's peers, one at a time. */
public final class MessageReader {
  /** Takes each message in the form that its kind has. */
  public interface Receiver {
    void onAppend(Member from, AppendMessage append);

    void onAck(Member from, AckMessage ack);

    /** Any other kind. */
    void onMessage(Member from, PeerMessage message);

    /** The next messages are of the first so many of these packed partitions. It is only a hint. */
    default void prefetch(long[] partitions, int count) {}
  }

  /** Hears where each message of an envelope lies. */
  public interface Scanner {
    /**
     * The bytes are those of the envelope.
     *
     * @param kind the number of its field in a {@link PeerMessage}
     */
    void onMessage(long partition, int kind, int offset, int length);
  }

  private final ProtoReader messages = new ProtoReader();
  private final ProtoReader ahead = new ProtoReader();
  private final long[] coming = new long[WorkingSets.PARTITIONS_AT_ONCE];
  private final ProtoReader fields = new ProtoReader();
  private final ProtoReader body = new ProtoReader();
  private final AppendMessage append = new AppendMessage();
  private final AckMessage ack = new AckMessage();
  private final Receiver receiver;
  private @Nullable ReplicaMessage decoded;
  private PeerMessage other = PeerMessage.getDefaultInstance();

  public MessageReader(Receiver receiver) {
    this.receiver = receiver;
  }

  public void readAll(Member from, EncodedEnvelope envelope) {
    ahead.open(envelope.bytes(), envelope.offset(), envelope.length());
    for (messages.open(envelope.bytes(), envelope.offset(), envelope.length()); messages.next(); ) {
      if (messages.field() == Envelope.MESSAGES_FIELD_NUMBER) {
        if (ahead.position() < messages.position()) {
          lookAhead();
        }
        read(from, envelope.bytes(), messages.offset(), messages.length());
      }
    }
  }

  /** Decodes no message's body. The scanner may have this instance {@link #read} one. */
  public void scan(EncodedEnvelope envelope, Scanner scanner) {
    for (messages.open(envelope.bytes(), envelope.offset(), envelope.length()); messages.next(); ) {
      if (messages.field() == Envelope.MESSAGES_FIELD_NUMBER) {
        long partition = 0;
        int kind = 0;
        for (fields.open(messages); fields.next(); ) {
          switch (fields.field()) {
            case PeerMessage.PARTITION_FIELD_NUMBER -> partition = fields.number();
            case PeerMessage.LEG_FIELD_NUMBER -> {}
            default -> kind = fields.field();
          }
        }
        scanner.onMessage(partition, kind, messages.offset(), messages.length());
      }
    }
  }

  /** Reads one {@link PeerMessage}. */
  public void read(Member from, byte[] bytes, int offset, int length) {
    decode(bytes, offset, length);
    deliver(from);
  }

  /** The first half of {@link #read}. */
  public void decode(byte[] bytes, int offset, int length) {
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
    decoded = message;
    if (message == null) {
      other = ProtoReader.parse(PeerMessage.parser(), bytes, offset, length);
      return;
    }
    message.partition = partition;
    message.leg = leg;
  }

  /** The append or acknowledgement that has just been decoded. */
  public ReplicaMessage decoded() {
    return requireNonNull(decoded);
  }

  /** Passes on what has just been decoded. */
  public void deliver(Member from) {
    switch (decoded) {
      case AppendMessage _ when append.snapshot != null -> deliverSnapshot(from);
      case AppendMessage _ -> receiver.onAppend(from, append);
      case AckMessage _ -> receiver.onAck(from, ack);
      case null -> {
        PeerMessage message = other;
        other = PeerMessage.getDefaultInstance();
        receiver.onMessage(from, message);
      }
    }
  }

  private void lookAhead() {
    int count = 0;
    while (count < coming.length && ahead.next()) {
      if (ahead.field() == Envelope.MESSAGES_FIELD_NUMBER
          && fields.open(ahead).next()
          && fields.field() == PeerMessage.PARTITION_FIELD_NUMBER) {
        coming[count++] = fields.number();
      }
    }
    receiver.prefetch(coming, count);
  }

  /** It may be large, so neither of its forms is kept for longer than it is needed. */
  private void deliverSnapshot(Member from) {
    fields.close();
    body.close();
    receiver.onAppend(from, append);
    append.clear();
  }
}
