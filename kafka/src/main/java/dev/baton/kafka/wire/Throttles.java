package dev.baton.kafka.wire;

import dev.baton.core.api.Catalog;
import dev.baton.kafka.metrics.LoopCounters;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.quota.QuotaKind;
import dev.baton.kafka.quota.QuotaTable;
import dev.baton.kafka.quota.TokenBucket;
import dev.baton.kafka.quota.TokenBuckets;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the {@link Throttle}s of one client loop share. */
public final class Throttles {
  private static final long LOG_MS = 10_000;

  private final Mirror mirror;
  private final TokenBuckets buckets;
  private final LoopCounters counters;
  private final LongSupplier nanos;
  private final BooleanSupplier hasJustLostLead;
  private final RefusalLog log = new RefusalLog(Throttles.class);
  private @Nullable Catalog catalog;
  private Map<String, String> configs = Map.of();
  private QuotaTable table = QuotaTable.in(configs);
  private long nextLogMs = Long.MIN_VALUE;

  /** {@code hasJustLostLead} says whether producers may still be turning to another leader. */
  public Throttles(
      Mirror mirror,
      TokenBuckets buckets,
      LoopCounters counters,
      LongSupplier nanos,
      BooleanSupplier hasJustLostLead) {
    this.mirror = mirror;
    this.buckets = buckets;
    this.counters = counters;
    this.nanos = nanos;
    this.hasJustLostLead = hasJustLostLead;
  }

  boolean areAnySet() {
    return !table().values().isEmpty();
  }

  @SuppressWarnings("ReferenceEquality") // The mirror keeps a snapshot until something changes.
  QuotaTable table() {
    Catalog latest = mirror.catalog();
    if (latest != catalog) {
      catalog = latest;
      table = latest.realmConfigs().equals(configs) ? table : QuotaTable.in(latest.realmConfigs());
      configs = latest.realmConfigs();
    }
    return table;
  }

  @Nullable TokenBucket bucketOf(QuotaTable.@Nullable Limit limit) {
    return limit == null ? null : buckets.of(limit, nowMs());
  }

  /** Whether producers are being sent on, so that their unread batches could be overtaken. */
  boolean areProducersLeaving() {
    return hasJustLostLead.getAsBoolean() || mirror.isAboutToStop();
  }

  /** Whether another cluster may be watching for its clients to arrive here. */
  boolean mayBeAwaitingClients() {
    return Stream.concat(mirror.brokers().stream(), mirror.sheddingBrokers().stream())
        .anyMatch(node -> !node.getCluster().equals(mirror.self().getCluster()));
  }

  void report(QuotaKind kind, Client client, long throttleMs) {
    counters.countThrottle(kind);
    if (nowMs() >= nextLogMs) {
      nextLogMs = nowMs() + LOG_MS;
      log.warn("Throttling %s for %d ms by %s".formatted(client.describe(), throttleMs, kind.key));
    }
  }

  long nowMs() {
    return mirror.scheduler().nowMs();
  }

  long nanos() {
    return nanos.getAsLong();
  }
}
