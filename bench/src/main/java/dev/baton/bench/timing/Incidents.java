package dev.baton.bench.timing;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts things that an application would notice, and keeps the first of each kind. Thread-safe.
 */
public final class Incidents {
  public record Incident(
      String kind, boolean inWarmUp, long count, long firstAtEpochMs, String firstDetail) {}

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
    byKind.merge(
        new Key(kind, inWarmUp),
        new Incident(kind, inWarmUp, 1, clock.toEpochMs(now), detail),
        (first, _) ->
            new Incident(
                kind, inWarmUp, first.count() + 1, first.firstAtEpochMs(), first.firstDetail()));
  }

  public synchronized List<Incident> list() {
    return List.copyOf(byKind.values());
  }

  public long countAfterWarmUp() {
    return list().stream().filter(each -> !each.inWarmUp()).mapToLong(Incident::count).sum();
  }
}
