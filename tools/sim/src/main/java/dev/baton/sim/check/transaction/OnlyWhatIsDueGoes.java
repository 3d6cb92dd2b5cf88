package dev.baton.sim.check.transaction;

import dev.baton.sim.check.WrongClocks;
import dev.baton.sim.world.Violation;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * One partition's start passes a committed record only if it was deleted, has been kept for its
 * retention, or may be compacted away.
 */
final class OnlyWhatIsDueGoes {
  private final OneKafkaLog log;
  private final Map<String, String> configs;
  private final WrongClocks clocks;
  private final LongSupplier wallClockMs;
  private long mayStartAt;
  private long deletedTo;

  OnlyWhatIsDueGoes(
      OneKafkaLog log, Map<String, String> configs, WrongClocks clocks, LongSupplier wallClockMs) {
    this.log = log;
    this.configs = configs;
    this.clocks = clocks;
    this.wallClockMs = wallClockMs;
  }

  boolean compacts() {
    return policy().contains("compact");
  }

  boolean deletes() {
    return policy().contains("delete");
  }

  /** Whether a reader that took so long from the start to the end has each key's latest value. */
  boolean showsTableWithin(long ms) {
    return !(deletes() && mayStartAt > 0) && !hasPassed("delete.retention.ms", ms);
  }

  /** Gives what to run if the request is acknowledged. */
  Runnable deletionAsked(long beforeOffset) {
    mayStartAt = Math.max(mayStartAt, beforeOffset);
    return () -> deletedTo = Math.max(deletedTo, beforeOffset);
  }

  long deletedTo() {
    return deletedTo;
  }

  void startsAt(long start) {
    if (start > mayStartAt) {
      log.records
          .subMap(mayStartAt, start)
          .forEach(
              (offset, record) ->
                  Violation.unless(
                      mayGo(offset, record),
                      this,
                      () -> "%s starts at %d, past %s".formatted(log.partition, start, record)));
      mayStartAt = start;
    }
  }

  private boolean mayGo(long offset, SentRecord record) {
    long ageMs = wallClockMs.getAsLong() - Math.max(record.madeMs(), record.dueMs());
    return !record.isCommitted()
        || (deletes() && hasPassed("retention.ms", ageMs))
        || (compacts() && log.mayBeCleaned(offset, record));
  }

  /** No run lasts as long as a default. */
  private boolean hasPassed(String config, long ms) {
    String limit = configs.get(config);
    return limit != null && ms + clocks.earlyMs() + clocks.backdatedMs() >= Long.parseLong(limit);
  }

  private String policy() {
    return configs.getOrDefault("cleanup.policy", "delete");
  }
}
