package dev.baton.control.move;

import dev.baton.core.model.CutWindow;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * When the next partition may be told to go back to an adopted Kafka. It closes its writes as soon
 * as it is told, and they stay closed while Kafka is busy with those before it.
 *
 * <p>Partitions go in groups, with a rest between. A follower of Kafka's that hears of an election
 * before the new leader pauses for a second, and a write that waits for it holds up its whole
 * connection. In a steady stream of elections, a producer's next writes then meet the next pause.
 *
 * <p>Once one partition of a topic has been told, the others follow at once, whatever the pace, as
 * the envoy hands them back together.
 */
final class ReturnPace {
  /** A partition whose replicas on Kafka are down must not hold up the others for longer. */
  static final long STUCK_MS = 10_000;

  /** Kafka's default {@code replica.fetch.backoff.ms}, and time for producers to catch up. */
  static final long REST_MS = 1_300;

  /** A group is what one round of the controller admits. */
  private static final long GROUP_MS = 40;

  private static final long SLOW_MS = 1_000;

  /** For so long the move's rate is saved up for the next group. */
  private static final long BURST_MS = 2_000;

  private static final class Return {
    final long toldAtMs;
    OptionalLong closedAtMs = OptionalLong.empty();

    Return(long toldAtMs) {
      this.toldAtMs = toldAtMs;
    }
  }

  private record Together(int topic, int group) {}

  private final Function<PartitionId, @Nullable Route> routes;
  private final CutWindow window = new CutWindow(SLOW_MS);
  private final Map<PartitionId, Return> underWay = new LinkedHashMap<>();
  private final Set<Together> begun = new HashSet<>();
  private double nextAtMs = Double.NEGATIVE_INFINITY;
  private long groupEndsAtMs = Long.MIN_VALUE;
  private long restsUntilMs = Long.MIN_VALUE;
  private long reviewedAtMs = Long.MIN_VALUE;

  ReturnPace(Function<PartitionId, @Nullable Route> routes) {
    this.routes = routes;
  }

  boolean admit(PartitionId partition, int perSecond, long nowMs) {
    if (nowMs != reviewedAtMs) {
      reviewedAtMs = nowMs;
      underWay.entrySet().removeIf(it -> review(it.getKey(), it.getValue(), nowMs));
      if (underWay.isEmpty()) {
        begun.clear();
      }
    }
    var together = new Together(partition.topic(), CutWindow.groupOf(partition.index()));
    if (!begun.contains(together) && !hasRoom(nowMs)) {
      return false;
    }
    begun.add(together);
    nextAtMs = Math.max(nextAtMs, (double) nowMs - BURST_MS) + 1000.0 / perSecond;
    underWay.put(partition, new Return(nowMs));
    return true;
  }

  private boolean hasRoom(long nowMs) {
    if (nextAtMs > nowMs) {
      return false;
    }
    if (underWay.isEmpty() && nowMs >= restsUntilMs) {
      groupEndsAtMs = nowMs + GROUP_MS;
    }
    return nowMs < groupEndsAtMs && underWay.size() < window.size();
  }

  /**
   * Returns whether it is over. A busy broker takes a partition up long after Kafka's metadata
   * names it, so that is only once Baton has copied from it again.
   */
  private boolean review(PartitionId partition, Return it, long nowMs) {
    Route route = routes.apply(partition);
    if (route == null) {
      return true;
    }
    Upstream upstream = route.getUpstream();
    long closedMs = nowMs - it.closedAtMs.orElse(nowMs);
    if (upstream.getPhase() == Upstream.Phase.RETURNED) {
      it.closedAtMs = OptionalLong.of(nowMs - closedMs);
      window.noteStillClosed(it.toldAtMs, closedMs, nowMs);
    } else if (it.closedAtMs.isPresent()) {
      it.closedAtMs = OptionalLong.empty();
      window.noteReopened(closedMs);
      restsUntilMs = nowMs + REST_MS;
    }
    return (upstream.getPhase() == Upstream.Phase.SHADOWING && upstream.getCaughtUp())
        || nowMs - it.toldAtMs >= STUCK_MS;
  }
}
