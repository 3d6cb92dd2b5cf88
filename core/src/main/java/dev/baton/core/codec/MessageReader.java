package dev.baton.core.codec;

import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;

/** Decodes the messages from a node's peers, one at a time. */
public final class MessageReader {
  /** Takes each message in the form that its kind has. */
  public interface Receiver { default void prefetch(long[] p,int c){}
    void onAppend(Member from, AppendMessage append);

    void onAck(Member from, AckMessage ack);

    /** Any other kind. */
    void onMessage(Member from, PeerMessage message);
  }

  private final ProtoReader messages = new ProtoReader();
  private final ProtoReader fields = new ProtoReader();
  private final ProtoReader body = new ProtoReader();
  private final AppendMessage append = new AppendMessage();
  private final AckMessage ack = new AckMessage();
  private final Receiver receiver;

  public MessageReader(Receiver receiver) {
    this.receiver = receiver;
  }

final long[] ps=new long[64]; final int[] os=new int[64], ls=new int[64]; static final int B=Integer.getInteger("x.pf",16);
public void readAll(Member from, EncodedEnvelope envelope) { messages.open(envelope.bytes(), envelope.offset(), envelope.length());
 while(true){ int c=0; for(;c<Math.max(B,1)&&messages.next();){ if(messages.field()!=Envelope.MESSAGES_FIELD_NUMBER) continue; os[c]=messages.offset(); ls[c]=messages.length(); ps[c++]=B>0&&fields.open(messages).next()&&fields.field()==PeerMessage.PARTITION_FIELD_NUMBER?fields.number():0; }
 if(c==0) return; if(B>0) receiver.prefetch(ps,c); for(int i=0;i<c;i++) read(from,envelope.bytes(),os[i],ls[i]); } }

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
}
