package dev.baton.core.peer;

import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Standing;
import org.jspecify.annotations.Nullable;

/** This node's conversation with one other node. */
final class Link {
  final int node;
  NodeInfo info;

  /** The incarnation last heard from, if any. */
  @Nullable Member peer;

  /** The one before it, whose late envelopes must not pass for a restart. */
  long previousIncarnation;

  Standing standing = Standing.getDefaultInstance();
  boolean up;
  long changedAtMs;

  final Pulse pulse = new Pulse();
  boolean hearsUs;
  boolean wantsIntroductions;
  long sentSequence;
  long receivedSequence;
  int gapsInBeat;
  long resets;
  long peerResets;

  /** Received since this node last sent anything, and so not yet confirmed. */
  long unconfirmedBytes;

  final Outbox outbox = new Outbox();
  final Pieces pieces = new Pieces();
  boolean flushDue;

  Link(NodeInfo info, long nowMs) {
    this.node = info.getId();
    this.info = info;
    this.changedAtMs = nowMs;
  }

  boolean isHeard() {
    return pulse.isHeard();
  }

  void meet(Member incarnation) {
    previousIncarnation = peer == null ? 0 : peer.getIncarnation();
    peer = incarnation;
    hearsUs = false;
    receivedSequence = 0;
    peerResets = 0;
    outbox.clear();
  }
}
