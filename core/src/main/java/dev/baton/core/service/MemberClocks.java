package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Quorum;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.model.Hot;
import dev.baton.core.peer.NodeDirectory;
import java.util.Arrays;

/**
 * A leader's wall clock, held in check by the other members'. Any one of them may be wrong, so each
 * question errs on its own safe side: records are dated late, and times are found to pass late.
 */
final class MemberClocks {
  /** A peer's time is known only as of its last envelope, which may have been long on its way. */
  static final long MAX_DELAY_MS = 120_000;

  /** Timestamps wait for a clock that is set back by no more than this, as for a leap second. */
  private static final long MAX_STANDSTILL_MS = 1_000;

  private final Host host;
  private final Quorum members;
  @Hot private final long[] lastRead;
  private final RealmClock realm;
  private long lastTimestampMs;

  MemberClocks(Host host, Quorum members, RealmClock realm) {
    this.realm = realm;
    this.host = host;
    this.members = members;
    this.lastRead = new long[members.size()];
  }

  /**
   * The date from which a batch that is appended now ages. Of two members that are up, the later
   * counts.
   */
  long appendMs() {
    return appendMs(host.scheduler().nowMs());
  }

  /** The same, for a caller that has just read the monotonic time. */
  long appendMs(long nowMs) {
    long ownMs = host.scheduler().wallClockMs();
    long[] timesMs = read(ownMs, nowMs);
    int unknown = countUnknown(timesMs);
    long mostMs = timesMs[Math.min(unknown + timesMs.length / 2, timesMs.length - 1)];
    return Math.clamp(ownMs, mostMs, mostMs + MAX_DELAY_MS);
  }

  /**
   * The timestamp that clients see on what is appended now: the leader's time, unless most of the
   * members that are up contradict it. Within a term it falls only if clocks are set far back.
   */
  long timestampMs() {
    long ownMs = host.scheduler().wallClockMs();
    long[] timesMs = read(ownMs, host.scheduler().nowMs());
    int ends = countUnknown(timesMs) + timesMs.length;
    long nowMs = Math.clamp(ownMs, timesMs[(ends - 1) / 2], timesMs[ends / 2] + MAX_DELAY_MS);
    if (nowMs > lastTimestampMs || lastTimestampMs - nowMs > MAX_STANDSTILL_MS) {
      lastTimestampMs = nowMs;
    }
    return lastTimestampMs;
  }

  /** A time that has passed by this node's clock and by most members'. Zero if too few are up. */
  long passedMs() {
    long nowMs = host.scheduler().nowMs();
    long ownMs = host.scheduler().wallClockMs();
    long[] timesMs = read(ownMs, nowMs);
    return Math.max(0, Math.min(ownMs, timesMs[(timesMs.length - 1) / 2]));
  }

  /** The time up to which records have aged, from their dates as {@link #steps} corrects them. */
  long agedToMs() {
    return Math.min(passedMs(), realm.nowMs());
  }

  /** Ask after {@link #agedToMs}, as the clocks may jump in between. */
  ClockSteps steps() {
    return realm.steps(members);
  }

  /** Just after a start they may include an outage that a witness has yet to disprove. */
  boolean areStepsFinal() {
    return !realm.isStarting();
  }

  private static int countUnknown(long[] timesMs) {
    int unknown = 0;
    while (timesMs[unknown] == NodeDirectory.UNKNOWN_TIME) {
      unknown++;
    }
    return unknown;
  }

  /**
   * The members' times in order, until the next call. Unknown ones come first, and the leader's own
   * is known.
   */
  private long[] read(long ownMs, long nowMs) {
    long[] timesMs = lastRead;
    for (int i = 0; i < timesMs.length; i++) {
      timesMs[i] = host.directory().wallClockMs(members.node(i), ownMs, nowMs);
    }
    Arrays.sort(timesMs);
    return timesMs;
  }
}
