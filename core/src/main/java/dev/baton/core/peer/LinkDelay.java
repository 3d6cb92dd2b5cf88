package dev.baton.core.peer;

import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.NodeState;
import org.agrona.collections.LongArrayQueue;

/**
 * Times the round trips of a link's envelopes, to find the queue on the way to the peer and back.
 * Other connections that share a part of that way add to it, whoever owns them.
 */
public final class LinkDelay {
  /** Well below the buffer of most routers, so that the queue shows before packets are lost. */
  private static final long LIMIT_MS = 25;

  /** A link that is watched has a round trip in every heartbeat. */
  private static final long SLICE_MS = Peers.HEARTBEAT_MS / 2;

  /** A second of a link at its busiest. With more on their way, none is timed. */
  private static final int MAX_UNCONFIRMED = 1_000;

  private final QueueDelay queue = new QueueDelay(SLICE_MS, LIMIT_MS);

  /** Its waits include the difference between two clocks, which the shortest has too. */
  private final QueueDelay fromPeer = new QueueDelay(SLICE_MS, LIMIT_MS);

  /** Of the envelopes up to {@link #sentSequence}. */
  private final LongArrayQueue sendTimesMs = new LongArrayQueue();

  private long sentSequence;
  private long confirmedSequence;
  private long confirmedSentAtMs = Long.MIN_VALUE;

  /** The queue as a percentage of the one at which the link is short. */
  public int percent() {
    return queue.percent();
  }

  /** The same for the way from the peer alone. Drifting clocks never make it exceed the whole. */
  public int percentFromPeer() {
    return Math.min(fromPeer.percent(), queue.percent());
  }

  /**
   * How much of such a percentage a late loop at one end explains, as it reads its sockets late.
   */
  public static int percentOfLoop(NodeState node) {
    return (int) (100L * node.getLagMs() / LIMIT_MS);
  }

  /** The round trip with no queue. */
  public long roundTripMs() {
    return queue.baseMs();
  }

  /** What the queues that stand now add to that. */
  long queueMs() {
    return queue.percent() * LIMIT_MS / 100;
  }

  /** Whether the peer has answered an envelope that left at that time or later. */
  public boolean hasAnsweredSince(long sentAtMs) {
    return confirmedSentAtMs >= sentAtMs;
  }

  boolean isTimed() {
    return queue.hasWaits();
  }

  /** Whether {@link #percent} is up to date. That of a link at rest is not. */
  public boolean isFresh(long nowMs) {
    return queue.silentForMs(nowMs) < 4 * Peers.HEARTBEAT_MS;
  }

  void onSending(long sequence, long nowMs) {
    if (sendTimesMs.size() == MAX_UNCONFIRMED) {
      sendTimesMs.pollLong();
    }
    sendTimesMs.addLong(nowMs);
    sentSequence = sequence;
  }

  /**
   * The peer says for how long it has had the first envelope that it newly confirms.
   *
   * @param wasUp if not, the peer may have missed that envelope
   */
  void onReceived(Envelope envelope, boolean wasUp, long nowMs) {
    fromPeer.add(nowMs - envelope.getWallClockMs(), nowMs);
    long confirmed = Math.min(envelope.getConfirmsSequence(), sentSequence);
    boolean timed = wasUp && envelope.hasConfirmDelayMs();
    for (long next = sentSequence - sendTimesMs.size() + 1; next <= confirmed; next++) {
      confirmedSentAtMs = sendTimesMs.pollLong();
      long tripMs = nowMs - confirmedSentAtMs - envelope.getConfirmDelayMs();
      if (timed && next == confirmedSequence + 1 && tripMs >= -1) {
        queue.add(Math.max(tripMs, 0), nowMs);
      }
    }
    confirmedSequence = Math.max(confirmedSequence, confirmed);
  }
}
