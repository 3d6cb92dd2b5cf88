package dev.baton.core.peer;

import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Standing;
import org.jspecify.annotations.Nullable;

/** This node's conversation with one other node. */
final class Link {
  private static final int SILENT_BEATS = 5;

  /**
   * A peer that has said that it is short of CPU gets longer, as a failover would only add work.
   */
  private static final int MAX_SILENT_BEATS = 15;

  private static final int LAG_MS_PER_EXTRA_BEAT = 5;
  NodeInfo info;

  /** The incarnation last heard from, if any. */
  @Nullable Member peer;

  /** The one before it, whose late envelopes must not pass for a restart. */
  long previousIncarnation;

  Standing standing = Standing.getDefaultInstance();
  boolean up;
  long changedAtMs;

  /** Counted in this node's own heartbeats, so that a pause here is not taken for silence there. */
  int silentBeats = MAX_SILENT_BEATS;

  boolean hearsUs;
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
    this.info = info;
    this.changedAtMs = nowMs;
  }

  boolean isHeard() {
    return silentBeats
        < Math.min(SILENT_BEATS + standing.getLagMs() / LAG_MS_PER_EXTRA_BEAT, MAX_SILENT_BEATS);
  }

  void fallSilent() {
    silentBeats = MAX_SILENT_BEATS;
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
