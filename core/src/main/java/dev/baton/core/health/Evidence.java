package dev.baton.core.health;

import dev.baton.core.peer.Starvation;
import dev.baton.core.proto.NodeState;

/**
 * How much a wait says against a peer. The same 200 ms come from a node that gets no CPU, whose
 * clients wait for seconds, and from one that is hard at work, whose load would only slow its heirs
 * in turn. What its loop gets done tells them apart.
 */
enum Evidence {
  /** Its loop is late, yet hardly runs. Any heir does better. */
  STARVED(80, 5),

  /** It has little to do, and so has its heir. Its disk or its link is to blame. */
  IDLE(120, 3),

  /** It has work, and its loop keeps up with that. Its disk or its link does not. */
  OBSTRUCTED(400, 4),

  /** Its disk has stalled, but its heir is full and would soon wait as long. One stall is borne. */
  STALLED(400, 2),

  /** It or its heir is busy, or cold. Only a long and lasting wait is worth a handoff. */
  WORKING(1_000, 1),

  /** Its load explains any wait, and is too much to hand over whole. The balancer sheds a part. */
  LOADED(Long.MAX_VALUE, 0);

  private static final int WORKING_PERCENT = 25;
  private static final int UNHURRIED_PERCENT = 35;
  private static final int PUNCTUAL_LAG_MS = 20;
  private static final int LOADED_PERCENT = 50;
  private static final int FULL_PERCENT = 90;
  static final long FALLING_BEHIND_MS = 400;

  /** A wait up to this long is not late. */
  final long allowedMs;

  private final int points;

  Evidence(long allowedMs, int points) {
    this.allowedMs = allowedMs;
    this.points = points;
  }

  /** What a late interval adds to a {@link Suspicion}. */
  int points(long waitMs) {
    return this == STARVED && waitMs >= FALLING_BEHIND_MS ? 2 * points : points;
  }

  /** Load does not explain a loop that hardly runs, or a stalled disk. */
  static boolean mayComeFromLoad(NodeState peer, int diskMs) {
    return !Starvation.isShortOfCpu(peer) && diskMs < OBSTRUCTED.allowedMs;
  }

  /**
   * The judge shares partitions with the peer, so it may inherit up to half of the peer's work.
   *
   * @param diskMs how long the peer's syncs take
   * @param inherited whether the peer may be carrying another node's leaders
   */
  static Evidence against(NodeState peer, NodeState judge, int diskMs, boolean inherited) {
    int busy = peer.getBusyPercent();
    if (Starvation.isShortOfCpu(peer)) {
      return STARVED;
    }
    if (Math.max(busy, judge.getBusyPercent()) < WORKING_PERCENT) {
      return IDLE;
    }
    boolean hasRoom = judge.getBusyPercent() + busy / 2 <= FULL_PERCENT;
    if (peer.getLagMs() < PUNCTUAL_LAG_MS && busy < UNHURRIED_PERCENT) {
      return OBSTRUCTED;
    }
    if (peer.getLagMs() < PUNCTUAL_LAG_MS && diskMs >= OBSTRUCTED.allowedMs) {
      return hasRoom ? OBSTRUCTED : STALLED;
    }
    return busy < LOADED_PERCENT || (hasRoom && !inherited) ? WORKING : LOADED;
  }
}
