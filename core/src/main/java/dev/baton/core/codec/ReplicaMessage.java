package dev.baton.core.codec;

import dev.baton.core.proto.PeerMessage;

/** A {@link PeerMessage} of one of the two kinds that replication sends for every entry. */
public abstract sealed class ReplicaMessage permits AppendMessage, AckMessage {
  /** Packed, as {@code PartitionId.packed} gives it. */
  public long partition;

  /** The sender's leg. */
  public long leg;

  /** Writes the fields of the {@link PeerMessage}. */
  public final void writeTo(ProtoWriter out) {
    out.number(PeerMessage.PARTITION_FIELD_NUMBER, partition);
    out.number(PeerMessage.LEG_FIELD_NUMBER, leg);
    int body = out.begin(kind());
    writeBody(out);
    out.end(body);
  }

  /** The number of its field in a {@link PeerMessage}. */
  abstract int kind();

  abstract void writeBody(ProtoWriter out);
}
