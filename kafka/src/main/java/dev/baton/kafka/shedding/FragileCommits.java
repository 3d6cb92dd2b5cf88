package dev.baton.kafka.shedding;

import dev.baton.groups.routing.CoordinatorLocator;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;

/** How long to keep a classic member whose commit in flight would fail if it were sent away. */
public final class FragileCommits {
  /** An application that is busy leaves the socket to a thread that looks every 100 ms. */
  public static final long NOTICE_MS = 200;

  /** Less than a leaving node waits for any client. */
  public static final long BUSY_NODE_MS = 60_000;

  private FragileCommits() {}

  public static boolean areMadeBy(ClientProfile profile) {
    return profile.isClassicMember() && profile.has(Trait.FRAGILE_COMMITS);
  }

  /**
   * While a busy node answers late, even a member that commits seldom always has a commit in
   * flight. It is given the time for that to pass. One that never pauses must lose a commit in any
   * case.
   */
  public static long sparedMs(ClientProfile profile, long nowMs) {
    if (!areMadeBy(profile) || profile.commits().hasStopped(nowMs)) {
      return 0;
    }
    return profile.commits().leavesRoomFor(NOTICE_MS)
        ? BUSY_NODE_MS
        : CoordinatorLocator.SHED_PATIENCE_MS;
  }
}
