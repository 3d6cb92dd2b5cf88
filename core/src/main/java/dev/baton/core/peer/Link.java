package dev.baton.core.peer;

import dev.baton.core.flow.Credit;
import dev.baton.core.flow.Returns;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** This node's conversation with one other node. */
public final class Link {
  private static final int EARLIER_RUNS_KEPT = 16;

  /** A node that stays up for less than this has not got over its outage. */
  private static final long STEADY_MS = 60_000;

  public NodeInfo info;

  /** The incarnation last heard from, if any. */
  public @Nullable Member peer;

  /**
   * The last envelope had from each recent incarnation. A late one can pass for a restart when the
   * node is down, and must even then not be delivered twice.
   */
  private final SequencedMap<Member, Long> receivedFromEarlier = new LinkedHashMap<>(0);

  public NodeState nodeState = NodeState.getDefaultInstance();
  public boolean up;
  public long changedAtMs;

  /** The time that it has been down since it was last steady, up to {@link #changedAtMs}. */
  private long earlierDownMs;

  final HeartbeatTimer heartbeatTimer = new HeartbeatTimer();

  /** For what this node feeds the peer. Most links never need it. */
  @Nullable Credit credit;

  /** For what the peer's present run has fed this node. */
  Returns returns = new Returns();

  final SendPace pace = new SendPace();
  public final LinkDelay delay = new LinkDelay();
  final PeerClock clock = new PeerClock();
  final JournalWitness witness = new JournalWitness();

  /** Whether it stopped being heard because its connection closed. */
  boolean closed;

  boolean hearsUs;
  boolean wantsIntroductions;
  long sentSequence;
  public long receivedSequence;

  /** How often part of an unfinished envelope has come. */
  public long receivedParts;

  int gapsInBeat;
  long resets;
  long peerResets;

  /** Received since this node last sent anything, and so not yet confirmed. */
  long unconfirmedBytes;

  final Outbox outbox;
  final Reassembler pieces = new Reassembler();
  boolean flushDue;

  /** Whether that flush must not wait for the link's {@link SendPace}. */
  boolean flushIsUrgent;

  Link(NodeInfo info, long nowMs, Outbox outbox) {
    this.outbox = outbox;

    this.info = info;
    this.changedAtMs = nowMs;
  }

  void noteChange(long nowMs) {
    if (up) {
      earlierDownMs += nowMs - changedAtMs;
    } else if (nowMs - changedAtMs >= STEADY_MS) {
      earlierDownMs = 0;
    }
    changedAtMs = nowMs;
  }

  long outageMs(long nowMs) {
    return up ? 0 : earlierDownMs + nowMs - changedAtMs;
  }

  public int node() {
    return info.getId();
  }

  boolean isHeard() {
    return heartbeatTimer.isHeard();
  }

  /** Whether this is the run before the present one, whose late envelopes are no restart. */
  boolean isPrevious(Member incarnation) {
    return !receivedFromEarlier.isEmpty()
        && receivedFromEarlier.lastEntry().getKey().equals(incarnation);
  }

  long lastReceivedFrom(Member incarnation) {
    return incarnation.equals(peer)
        ? receivedSequence
        : receivedFromEarlier.getOrDefault(incarnation, 0L);
  }

  void meet(Member incarnation) {
    long received = lastReceivedFrom(incarnation);
    if (peer != null) {
      receivedFromEarlier.putLast(peer, receivedSequence);
    }
    if (receivedFromEarlier.size() > EARLIER_RUNS_KEPT) {
      receivedFromEarlier.pollFirstEntry();
    }

    peer = incarnation;
    hearsUs = false;
    receivedSequence = received;
    peerResets = 0;
    outbox.clear();
    returns = new Returns();
    pace.onPeerRestarted();
  }
}
