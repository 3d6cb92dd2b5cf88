package dev.baton.core.lineage;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.Lineage;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;

/** One run of another node, with what it last said of its past and how it was judged for that. */
final class Peer {
  final Member member;
  final NodeInfo info;
  final LineageStamps.Receiver receiver;
  Lineage lineage = Lineage.getDefaultInstance();
  NodeState state = NodeState.getDefaultInstance();
  Standing standing = Standing.CLEAR;

  /** This node's, in the peer's eyes. */
  Standing ownStanding = Standing.CLEAR;

  boolean ignored;
  boolean wasTrusted;
  long heardAtMs;
  long greetedAtMs = Long.MIN_VALUE;
  long prevailsSinceMs = Long.MAX_VALUE;
  private ByteString encoded = ByteString.EMPTY;

  Peer(Member member, NodeInfo info, LineageStamps.Receiver receiver) {
    this.member = member;
    this.info = info;
    this.receiver = receiver;
  }

  /** Returns whether the peer must be judged again. */
  boolean hear(Envelope header, long nowMs) {
    NodeState before = state;
    state = header.getNodeState();
    heardAtMs = nowMs;
    if (!header.getLineage().isEmpty() && !header.getLineage().equals(encoded)) {
      encoded = header.getLineage();
      lineage = parse(encoded);
      return true;
    }
    return before.getStage() != state.getStage()
        || before.getRealmId() != state.getRealmId()
        || before.getEnlistedAtVersion() != state.getEnlistedAtVersion();
  }

  /** Whether this node would have to make way for it. */
  boolean prevails() {
    return ownStanding.yieldsTo(standing) && Standing.isRunning(state);
  }

  /** Of two peers, the one against which less speaks, or else the one with the later catalog. */
  Peer orSounder(Peer other) {
    Standing own = Standing.of(info, lineage, other.lineage);
    Standing others = Standing.of(other.info, other.lineage, lineage);
    boolean isBehind = lineage.getRoster().getVersion() < other.lineage.getRoster().getVersion();
    return own.yieldsTo(others) || (isBehind && !others.yieldsTo(own)) ? other : this;
  }

  String whyIgnored() {
    if (!standing.equals(Standing.CLEAR)) {
      return "it " + standing.describe();
    }
    return lineage.hasSupersededBy()
        ? "node " + lineage.getSupersededBy().getId() + " has superseded it"
        : "it shows that this node " + ownStanding.describe();
  }

  RealmStatus.Problem asProblem() {
    return new RealmStatus.Problem(
        "node " + info.getId(),
        (lineage.hasSupersededBy() ? "it is superseded: " : "it is ignored: ") + whyIgnored(),
        "stop one side. Its nodes can join the other with empty data folders");
  }

  private static Lineage parse(ByteString encoded) {
    try {
      return Lineage.parseFrom(encoded);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
