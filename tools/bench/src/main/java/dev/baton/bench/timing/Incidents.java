package dev.baton.bench.timing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts things that an application would notice, and keeps the first of each kind. Thread-safe.
 */
public final class Incidents {
  public record Incident(
      String kind,
      boolean inWarmUp,
      long count,
      long firstAtEpochMs,
      long lastAtEpochMs,
      String firstDetail) {
    private Incident plus(Incident other) {
      Incident first = other.firstAtEpochMs < firstAtEpochMs ? other : this;
      return new Incident(
          kind,
          inWarmUp,
          count + other.count,
          first.firstAtEpochMs,
          Math.max(lastAtEpochMs, other.lastAtEpochMs),
          first.firstDetail);
    }
  }

  private record Key(String kind, boolean inWarmUp) {}

  private final RunClock clock;
  private final Map<Key, Incident> byKind = new LinkedHashMap<>();

  public Incidents(RunClock clock) {
    this.clock = clock;
  }

  /** Kinds must come from a small set. What varies goes in the detail. */
  public synchronized void add(String kind, String detail) {
    long now = clock.nowNanos();
    boolean inWarmUp = !clock.isTimed(now);
    long atEpochMs = clock.toEpochMs(now);
    byKind.merge(
        new Key(kind, inWarmUp),
        new Incident(kind, inWarmUp, 1, atEpochMs, atEpochMs, detail),
        Incident::plus);
  }

  /** Joins the incidents of each kind, as seen by several processes. */
  public static List<Incident> merge(List<Incident> seen) {
    Map<Key, Incident> all = new LinkedHashMap<>();
    seen.forEach(each -> all.merge(new Key(each.kind(), each.inWarmUp()), each, Incident::plus));
    return List.copyOf(all.values());
  }

  public synchronized List<Incident> list() {
    return List.copyOf(byKind.values());
  }

  public static long countAfterWarmUp(List<Incident> seen) {
    return seen.stream().filter(each -> !each.inWarmUp()).mapToLong(Incident::count).sum();
  }
}
