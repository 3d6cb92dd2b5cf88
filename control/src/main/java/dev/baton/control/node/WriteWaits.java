package dev.baton.control.node;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.Standing;
import java.util.Arrays;

/**
 * Puts the longest recent wait of this node's producers in its standing, to steer moves by, and
 * whether its own load is the lasting cause.
 */
final class WriteWaits {
  private static final long INTERVAL_MS = 250;
  private static final int INTERVALS_KEPT = 4;

  private static final int LONG_WAIT_MS = 500;

  /** Nearly every turn of the loop takes over 100 ms, and a request needs several. */
  private static final int LONG_LAG_MS = 80;

  private static final int FULL_PERCENT = 70;
  private static final long LASTING_MS = 3_000;

  private final Host host;
  private final Calls calls;
  private final long[] longestMs = new long[INTERVALS_KEPT];
  private int next;
  private long copedAtMs;

  WriteWaits(Host host, Calls calls) {
    this.host = host;
    this.calls = calls;
    this.copedAtMs = host.scheduler().nowMs();
  }

  void start() {
    host.scheduler().after(INTERVAL_MS, this::start);
    Standing standing = host.directory().standing();
    // A request has waited for the loop before it is timed.
    longestMs[next] = calls.takeLongestWriteMs() + standing.getLagMs();
    boolean suffers = longestMs[next] >= LONG_WAIT_MS || standing.getLagMs() >= LONG_LAG_MS;
    next = (next + 1) % INTERVALS_KEPT;
    int waitMs = (int) Arrays.stream(longestMs).max().orElseThrow();
    if (waitMs != standing.getWriteWaitMs()) {
      host.directory().setStanding(standing.toBuilder().setWriteWaitMs(waitMs));
    }
    noteOverload(suffers && standing.getBusyPercent() >= FULL_PERCENT);
  }

  private void noteOverload(boolean struggles) {
    long nowMs = host.scheduler().nowMs();
    copedAtMs = struggles ? copedAtMs : nowMs;
    boolean overloaded = nowMs - copedAtMs >= LASTING_MS;
    Standing standing = host.directory().standing();
    if (overloaded != standing.getOverloaded()) {
      host.directory().setStanding(standing.toBuilder().setOverloaded(overloaded));
      host.peers().announceStanding();
      if (overloaded) {
        host.observer()
            .warn("this node is overloaded, so others will lead what they have room for");
      }
    }
  }
}
