package dev.baton.control.node;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.proto.Standing;
import java.util.Arrays;

/** Puts the longest recent wait of this node's producers in its standing, to steer moves by. */
final class WriteWaits {
  private static final long INTERVAL_MS = 250;
  private static final int INTERVALS_KEPT = 4;

  private final Host host;
  private final Calls calls;
  private final long[] longestMs = new long[INTERVALS_KEPT];
  private int next;

  WriteWaits(Host host, Calls calls) {
    this.host = host;
    this.calls = calls;
  }

  void start() {
    host.scheduler().after(INTERVAL_MS, this::start);
    Standing standing = host.directory().standing();
    // A request has waited for the loop before it is timed.
    longestMs[next] = calls.takeLongestWriteMs() + standing.getLagMs();
    next = (next + 1) % INTERVALS_KEPT;
    int waitMs = (int) Arrays.stream(longestMs).max().orElseThrow();
    if (waitMs != standing.getWriteWaitMs()) {
      host.directory().setStanding(standing.toBuilder().setWriteWaitMs(waitMs));
    }
  }
}
