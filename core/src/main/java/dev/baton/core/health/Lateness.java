package dev.baton.core.health;

import dev.baton.core.model.Room;
import dev.baton.core.peer.Shortage;
import dev.baton.core.peer.Starvation;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Suspect;

/**
 * Whether one neighbour has made this node wait for longer than its work explains, and lastingly.
 */
final class Lateness {
  /** What is borne from an idle peer. A collector's pause may last that long. */
  private static final long IDLE_MS = 120;

  private static final long STARVED_MS = 80;

  /** The same 300 ms come from a node with no CPU, and from one whose load would slow any heir. */
  private static final long MS_PER_BUSY_PERCENT = 8;

  /** No load explains a sync that takes this much longer than two turns of its loop. */
  private static final long LONGEST_SYNC_MS = 400;

  /** With the wait before it is late, this is longer than a busy disk stalls at a time. */
  private static final long LASTING_MS = 800;

  /** Longer than the largest record takes on a link of 100 Mbit/s. */
  private static final long LASTING_IN_ONE_ROUND_TRIP_MS = 1_200;

  /** A link that loses packets is late only now and then. */
  private static final long PROMPT_FOR_MS = 700;

  private long sinceMs = Long.MAX_VALUE;
  private long lastMs;

  static boolean isLate(NodeState peer, RoundTrips trips) {
    long borneMs =
        Starvation.isShortOfCpu(peer)
            ? STARVED_MS
            : IDLE_MS + MS_PER_BUSY_PERCENT * peer.getBusyPercent();
    return trips.waitMs() > borneMs
        || trips.diskMs() - 2 * trips.recentRoundTripMs() > LONGEST_SYNC_MS;
  }

  /** A late loop is late with its syncs too, but by no more than two of its turns. */
  static Suspect.Cause cause(NodeState peer, RoundTrips trips) {
    if (Starvation.isShortOfCpu(peer)) {
      return Suspect.Cause.CPU;
    }
    boolean loopIsFull = Shortage.of(peer, Room.Resource.LOOP);
    if (trips.diskMs() > (loopIsFull ? 2 : 1) * trips.recentRoundTripMs()) {
      return Suspect.Cause.DISK;
    }
    return loopIsFull ? Suspect.Cause.CPU : Suspect.Cause.LINK;
  }

  /**
   * Notes an interval in which the peer was late, and says whether that has lasted.
   *
   * @param heard whether anything has come from it. One silence, however long, is not slowness
   */
  boolean onLate(NodeState peer, RoundTrips trips, boolean heard, long nowMs) {
    if (!isRecent(nowMs)) {
      sinceMs = Long.MAX_VALUE;
    }
    lastMs = nowMs;
    if (heard) {
      sinceMs = Math.min(sinceMs, nowMs);
    }
    long lateForMs = nowMs - sinceMs;
    long lastingMs = trips.roundTripMs() >= lateForMs ? LASTING_IN_ONE_ROUND_TRIP_MS : LASTING_MS;
    return heard && (Starvation.isLastinglyShortOfCpu(peer) || lateForMs >= lastingMs);
  }

  boolean isRecent(long nowMs) {
    return nowMs - lastMs <= PROMPT_FOR_MS;
  }
}
