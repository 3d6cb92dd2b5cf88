package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Hot;
import dev.baton.core.proto.Leg;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * A leader's wall clock, held in check by the other members'. Any one of them may be wrong, so each
 * question errs on its own safe side: records are dated late, and times are found to pass late.
 */
final class MemberClocks {
  /** A peer's time is known only as of its last envelope, which may have been long on its way. */
  private static final long MAX_DELAY_MS = 120_000;

  private static final long UNKNOWN = Long.MIN_VALUE;

  private final Host host;
  private final Leg leg;
  @Hot private final long[] timesMs;

  MemberClocks(Host host, Replica replica) {
    this.host = host;
    this.leg = replica.route().getLeg();
    this.timesMs = new long[leg.getMembersCount()];
  }

  /**
   * The time to give a batch that is appended now. Of two members that are up, the later counts.
   */
  long appendMs() {
    long ownMs = host.scheduler().wallClockMs();
    int unknown = read(ownMs);
    long mostMs = timesMs[Math.min(unknown + timesMs.length / 2, timesMs.length - 1)];
    return Math.clamp(ownMs, mostMs, mostMs + MAX_DELAY_MS);
  }

  /** A time that has passed by this node's clock and by most members'. Zero if too few are up. */
  long passedMs() {
    long ownMs = host.scheduler().wallClockMs();
    read(ownMs);
    return Math.max(0, Math.min(ownMs, timesMs[(timesMs.length - 1) / 2]));
  }

  /** Sorts the members' times, and returns how many of them, at the front, are unknown. */
  private int read(long ownMs) {
    int unknown = 0;
    for (int i = 0; i < timesMs.length; i++) {
      OptionalLong aheadMs = host.directory().clockAheadMs(leg.getMembers(i).getNode());
      timesMs[i] = aheadMs.isPresent() ? ownMs + aheadMs.getAsLong() : UNKNOWN;
      unknown += aheadMs.isPresent() ? 0 : 1;
    }
    Arrays.sort(timesMs);
    return unknown;
  }
}
