package dev.baton.core.health;

import dev.baton.core.model.Headroom;
import dev.baton.core.peer.Starvation;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Suspect;

/**
 * What one interval's wait says against a peer. The same 200 ms come from a node that gets no CPU,
 * whose clients wait for seconds, and from one that is hard at work, whose load would only slow its
 * heirs in turn. So a wait counts only beyond what the load of the two nodes explains.
 *
 * @param points what it adds to a {@link Suspicion}. Zero if the peer was not late
 */
record Evidence(Suspect.Cause cause, int points) {
  /** The least that an interval counts against a peer that serves nobody. */
  private static final int HOPELESS_POINTS = 5;

  /** A verdict then takes 2 s of such waits, in which one burst's queue has time to drain. */
  private static final int POSSIBLE_BURST_POINTS = 1;

  /** A shorter wait harms nobody, and a collector's pause may last that long. */
  static final long MIN_LATE_MS = 80;

  /** What is borne from an idle peer. */
  private static final long IDLE_MS = 120;

  /** No load explains a sync that takes this long, and a starved node then no longer catches up. */
  static final long FALLING_BEHIND_MS = 400;

  /** Worth a handoff even from a peer that is full of work, if it lasts and the work fits. */
  private static final long LONGEST_MS = 1_000;

  private static final int PLENTY_OF_CPU_PERCENT = 50;
  private static final int HOPELESS_TIMES_THE_USUAL = 8;

  /** The judge shares partitions with the peer, so it may inherit up to half of the peer's work. */
  static Evidence against(NodeState peer, NodeState judge, long roundTripMs, long syncMs) {
    long waitMs = roundTripMs + syncMs;
    if (Starvation.isShortOfCpu(peer)) {
      int points = waitMs >= FALLING_BEHIND_MS ? 10 : waitMs > MIN_LATE_MS ? 5 : 0;
      return new Evidence(Suspect.Cause.CPU, points);
    }
    int peerCpu = Headroom.of(peer).cpu();
    int judgeCpu = Headroom.of(judge).cpu();
    boolean fits = judgeCpu - peer.getBusyPercent() / 2 > Headroom.RESERVE;
    if (peerCpu == 0) {
      // A late loop is late with its syncs and replies too, so those say nothing.
      return new Evidence(Suspect.Cause.CPU, fits && waitMs > LONGEST_MS ? 1 : 0);
    }
    double bearableMs = Math.min(explainedMs(judgeCpu), FALLING_BEHIND_MS);
    boolean late = syncMs > bearableMs || waitMs > Math.max(bearableMs, explainedMs(peerCpu));
    return new Evidence(
        syncMs > roundTripMs ? Suspect.Cause.DISK : Suspect.Cause.LINK,
        late ? (fits ? 3 : 2) : fits && waitMs > LONGEST_MS ? 1 : 0);
  }

  /**
   * Whether the peer serves nobody, for a cause that is its own.
   *
   * @param usualMs what the judge has lately waited for its other peers
   */
  static boolean isHopeless(NodeState peer, NodeState judge, RoundTrips trips, long usualMs) {
    if (Starvation.isShortOfCpu(judge)) {
      return false;
    }
    if (Starvation.hasAlmostNoCpu(peer)) {
      // On a crowded host each node has little CPU at times, but not for long, or beside much here.
      return Starvation.isLasting(peer) || judge.getBusyPercent() >= PLENTY_OF_CPU_PERCENT;
    }
    // Slow disks stall at different times, and the judge's would do no better for long.
    long waitMs = Headroom.of(judge).disk() > 0 ? trips.waitMs() : trips.roundTripMs();
    return Headroom.of(peer).cpu() > 0
        && waitMs >= Math.max(LONGEST_MS, HOPELESS_TIMES_THE_USUAL * usualMs);
  }

  /**
   * What the interval counts for if the peer {@link #isHopeless}. Among nodes that are out of
   * packets, pacing keeps the usual wait so short that one burst can make any of them stand out.
   */
  int pointsIfHopeless(NodeState judge) {
    return cause == Suspect.Cause.LINK && judge.getOutOfPackets()
        ? POSSIBLE_BURST_POINTS
        : Math.max(points, HOPELESS_POINTS);
  }

  /** As in any queue, waits grow ever faster as room runs out: 480 ms with half of it left. */
  private static double explainedMs(int freePercent) {
    double free = freePercent / 100.0;
    return IDLE_MS / (free * free);
  }
}
