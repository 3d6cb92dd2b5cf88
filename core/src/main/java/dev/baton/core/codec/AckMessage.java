package dev.baton.core.codec;

import dev.baton.core.proto.Ack;
import dev.baton.core.proto.PeerMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * An {@link Ack}, whose schema explains the fields. One that has been received is good only during
 * the call that it is passed to. Its lists are never changed in place, so they may be kept.
 */
public final class AckMessage extends ReplicaMessage {
  public static final long NO_SNAPSHOT = -1;

  public long term;
  public long round;
  public long index;
  public boolean refused;
  public long damagedIndex;
  public long wantsSnapshot = NO_SNAPSHOT;
  public List<Ack.Relayed> relayed = List.of();
  public List<Integer> unreached = List.of();

  /** Whether it says no more than its term, round and index. */
  public boolean isPlain() {
    return !refused
        && damagedIndex == 0
        && wantsSnapshot == NO_SNAPSHOT
        && relayed.isEmpty()
        && unreached.isEmpty();
  }

  /** One that may be kept. */
  public AckMessage copy() {
    var copy = new AckMessage();
    copy.partition = partition;
    copy.leg = leg;
    copy.term = term;
    copy.round = round;
    copy.index = index;
    copy.refused = refused;
    copy.damagedIndex = damagedIndex;
    copy.wantsSnapshot = wantsSnapshot;
    copy.relayed = relayed;
    copy.unreached = unreached;
    return copy;
  }

  public AckMessage clear() {
    term = 0;
    round = 0;
    index = 0;
    refused = false;
    damagedIndex = 0;
    wantsSnapshot = NO_SNAPSHOT;
    // A store of a reference costs a barrier.
    if (!relayed.isEmpty() || !unreached.isEmpty()) {
      relayed = List.of();
      unreached = List.of();
    }
    return this;
  }

  @Override
  int kind() {
    return PeerMessage.ACK_FIELD_NUMBER;
  }

  @Override
  void writeBody(ProtoWriter out) {
    out.number(Ack.TERM_FIELD_NUMBER, term);
    out.number(Ack.ROUND_FIELD_NUMBER, round);
    out.number(Ack.INDEX_FIELD_NUMBER, index);
    out.flag(Ack.REFUSED_FIELD_NUMBER, refused);
    if (wantsSnapshot != NO_SNAPSHOT) {
      out.optionalNumber(Ack.WANTS_SNAPSHOT_FIELD_NUMBER, wantsSnapshot);
    }
    for (int i = 0; i < relayed.size(); i++) {
      out.message(Ack.RELAYED_FIELD_NUMBER, relayed.get(i));
    }
    for (int i = 0; i < unreached.size(); i++) {
      out.optionalNumber(Ack.UNREACHED_FIELD_NUMBER, unreached.get(i));
    }
    out.number(Ack.DAMAGED_INDEX_FIELD_NUMBER, damagedIndex);
  }

  void read(ProtoReader in) {
    clear();
    while (in.next()) {
      switch (in.field()) {
        case Ack.TERM_FIELD_NUMBER -> term = in.number();
        case Ack.ROUND_FIELD_NUMBER -> round = in.number();
        case Ack.INDEX_FIELD_NUMBER -> index = in.number();
        case Ack.REFUSED_FIELD_NUMBER -> refused = in.flag();
        case Ack.WANTS_SNAPSHOT_FIELD_NUMBER -> wantsSnapshot = in.number();
        case Ack.RELAYED_FIELD_NUMBER -> {
          relayed = new ArrayList<>(relayed);
          relayed.add(in.message(Ack.Relayed.parser()));
        }
        case Ack.UNREACHED_FIELD_NUMBER -> unreached = in.appendTo(unreached);
        case Ack.DAMAGED_INDEX_FIELD_NUMBER -> damagedIndex = in.number();
        default -> {}
      }
    }
  }
}
