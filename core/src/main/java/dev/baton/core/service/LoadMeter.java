package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Weigh;
import org.jspecify.annotations.Nullable;

/**
 * Logs how busy a partition is, so that leaders can be spread by load. The weight is in the route,
 * and so is known everywhere and outlasts a handoff.
 *
 * <p>Most partitions are light: they weigh one, and cost no entry and no timer. A busy one's weight
 * changes only when its load has doubled or halved.
 */
final class LoadMeter {
  private static final long WINDOW_MS = 30_000;

  /** Load is counted in bytes, and a request costs about as much as this many of them. */
  private static final long REQUEST_COST = 16 << 10;

  /** One unit of weight: 32 requests a second, or half a megabyte. */
  private static final long UNIT_COST = 32 * REQUEST_COST * WINDOW_MS / 1000;

  private static final int LEAST_BUSY_WEIGHT = 8;
  private static final int MAX_WEIGHT = 1 << 12;

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private long cost;
  private long sinceMs;
  private Scheduler.@Nullable Timer windowEnd;

  LoadMeter(Host host, Replica replica, Leadership term) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    startWindow(Routes.weight(replica.route()));
    term.whenEnded(
        () -> {
          if (windowEnd != null) {
            windowEnd.cancel();
          }
        });
  }

  void onRequest(int bytes) {
    cost += REQUEST_COST + bytes;
    if (cost >= LEAST_BUSY_WEIGHT * UNIT_COST && windowEnd == null) {
      long leftMs = sinceMs + WINDOW_MS - host.scheduler().nowMs();
      windowEnd = host.scheduler().after(Math.max(0, leftMs), this::weigh);
    }
  }

  private void weigh() {
    long elapsedMs = Math.max(WINDOW_MS, host.scheduler().nowMs() - sinceMs);
    int measured = Math.clamp(cost / UNIT_COST * WINDOW_MS / elapsedMs, 1, MAX_WEIGHT);
    int weight = Routes.weight(replica.route());
    boolean changed = measured >= Math.max(2 * weight, LEAST_BUSY_WEIGHT) || 2 * measured <= weight;
    if (changed) {
      weight = measured < LEAST_BUSY_WEIGHT ? 1 : measured;
      term.propose(
          Entry.newBuilder()
              .setFeatureLevel(FeatureLevel.WEIGHTS)
              .setWeigh(Weigh.newBuilder().setWeight(weight)),
          _ -> {});
    }
    startWindow(weight);
  }

  /** A busy partition is weighed again even if it falls silent. */
  private void startWindow(int weight) {
    cost = 0;
    sinceMs = host.scheduler().nowMs();
    windowEnd = weight > 1 ? host.scheduler().after(WINDOW_MS, this::weigh) : null;
  }
}
