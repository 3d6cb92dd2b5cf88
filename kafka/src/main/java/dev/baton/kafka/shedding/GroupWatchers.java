package dev.baton.kafka.shedding;

import dev.baton.core.port.Scheduler;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Usage;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.Map;

/**
 * Moves admin clients that keep asking about groups, such as lag monitors. librdkafka's looks a
 * coordinator up again only when it fails to connect to it with a call waiting: no answer and no
 * close will do. So a watcher that has been dismissed is turned away until its next call is due.
 *
 * <p>A new connection shows only its address, its client id and its library. Any other client that
 * shares all three is turned away too, from a node that leads nothing.
 */
public final class GroupWatchers {
  private static final long MARGIN_MS = 2_000;

  /** With the stay that comes first, this fits into the 25 s that a stopping node drains for. */
  private static final long LONGEST_MS = 12_000;

  /** A node waits for the next call of a watcher that calls about once a minute, or more often. */
  private static final long SLOWEST_PERIOD_MS = 65_000;

  /** Calls for several groups come in a burst, with gaps shorter than this. */
  private static final long CLEARANCE_MS = 50;

  private static final long PATIENCE_MS = 3_000;

  private record Name(InetAddress address, String clientId, String software) {
    Name(Client client) {
      this(client.address(), client.usage().clientId, client.usage().software);
    }
  }

  private final Scheduler scheduler;

  /** Bounded by the connections that the node had {@code LONGEST_MS} ago, or has had since. */
  private final Map<Name, Long> turnedAwayUntilMs = new HashMap<>();

  public GroupWatchers(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Java's admin client looks the coordinator up for each call, and needs no help. */
  static boolean isWatcher(Usage usage) {
    return usage.longestGroupReadGapMs >= 0
        && !usage.changesGroups
        && usage.survivesAClose
        && !usage.isJava;
  }

  /**
   * Whether to put off a close. The watcher's next call must fall in the time for which it is
   * turned away, and must not cross the close, since it would not be retried.
   */
  static boolean shouldWait(Client client, long overdueMs) {
    if (!isWatcher(client.usage())) {
      return false;
    }
    long periodMs = client.usage().longestGroupReadGapMs;
    long quietMs = client.quietMs();
    long nextCallInMs = periodMs - quietMs;
    boolean tooEarly = periodMs <= SLOWEST_PERIOD_MS && nextCallInMs + MARGIN_MS > LONGEST_MS;
    boolean mayCross = Math.min(quietMs, Math.abs(nextCallInMs)) < CLEARANCE_MS;
    return (tooEarly && overdueMs < SLOWEST_PERIOD_MS) || (mayCross && overdueMs < PATIENCE_MS);
  }

  /** For a client that has just said who it is. */
  public boolean turnsAway(Client client) {
    return !turnedAwayUntilMs.isEmpty() && turnedAwayUntilMs.containsKey(new Name(client));
  }

  void dismissed(Client client) {
    if (isWatcher(client.usage())) {
      long spanMs = Math.min(client.usage().longestGroupReadGapMs + MARGIN_MS, LONGEST_MS);
      turnedAwayUntilMs.merge(new Name(client), scheduler.nowMs() + spanMs, Math::max);
    }
  }

  /** Whether any watcher may have yet to call, and find out. */
  boolean isAwaitingAny() {
    return !turnedAwayUntilMs.isEmpty();
  }

  void forgetExpired() {
    turnedAwayUntilMs.values().removeIf(untilMs -> untilMs <= scheduler.nowMs());
  }
}
