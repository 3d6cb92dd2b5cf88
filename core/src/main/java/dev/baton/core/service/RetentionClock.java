package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.peer.Peers;
import dev.baton.core.proto.NodeState;
import java.util.Objects;

/**
 * The wall clock by which records age. It is the leader's, held in check by the other members'. One
 * that was days ahead would expire records at once, and one that was days behind would date them so
 * that the next leader did.
 */
final class RetentionClock {
  private static final long MINUTE_MS = 60_000;

  /** Node states give whole minutes, and a clock that is this close needs no correction. */
  private static final long TOLERANCE_MS = 2 * MINUTE_MS;

  /** Long waits are taken in steps, in case a clock is set meanwhile. */
  private static final long MAX_WAIT_MS = 3_600_000;

  private final Host host;
  private final Replica replica;
  private long comparedInMinute;
  private long behindByMs;
  private long waitInDoubtMs = Peers.HEARTBEAT_MS;

  RetentionClock(Host host, Replica replica) {
    this.host = host;
    this.replica = replica;
  }

  /** The time to give a batch that is appended now. */
  long appendMs() {
    long ownMs = host.scheduler().wallClockMs();
    if (ownMs / MINUTE_MS != comparedInMinute) {
      comparedInMinute = ownMs / MINUTE_MS;
      long lagMs = medianMs(ownMs) - ownMs;
      behindByMs = lagMs > TOLERANCE_MS ? lagMs : 0;
    }
    return ownMs + behindByMs;
  }

  /** The time at which to judge what has expired. */
  long expiryMs() {
    long ownMs = host.scheduler().wallClockMs();
    return Math.min(ownMs, medianMs(ownMs) + TOLERANCE_MS);
  }

  /** How long to wait at most. Where clocks differ, the others may only just have been set too. */
  long nextLookMs() {
    boolean agree = expiryMs() >= host.scheduler().wallClockMs() - MINUTE_MS;
    waitInDoubtMs = agree ? Peers.HEARTBEAT_MS : Math.min(2 * waitInDoubtMs, MAX_WAIT_MS);
    return agree ? MAX_WAIT_MS : waitInDoubtMs;
  }

  /** Of the members that are up, and of two the earlier. Release 0.1.0 does not give its time. */
  private long medianMs(long ownMs) {
    long[] times =
        replica.route().getLeg().getMembersList().stream()
            .mapToLong(it -> it.getNode() == host.node() ? ownMs : timeOn(it.getNode()))
            .filter(ms -> ms != 0)
            .sorted()
            .toArray();
    return times.length == 0 ? ownMs : times[(times.length - 1) / 2];
  }

  private long timeOn(int node) {
    return Objects.requireNonNullElse(
                host.directory().nodeState(node), NodeState.getDefaultInstance())
            .getWallClockMinutes()
        * MINUTE_MS;
  }
}
