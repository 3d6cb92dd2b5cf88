package dev.baton.sim.check.transaction;

import dev.baton.sim.check.WrongClocks;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A transaction's records appear in the order produced. A scheduled one appears no sooner than its
 * time, and behind those that were produced before it and are due no later.
 */
final class OrderAndTimesAreKept {
  /** A scheduled message outside any transaction, and the first record made after its answer. */
  private record Accepted(SentRecord record, int nextNumber) {}

  private final WrongClocks clocks;
  private final LongSupplier wallClockMs;
  private final List<Accepted> accepted = new ArrayList<>();

  /** These must not appear any more. If one is owed, another check fails. */
  private final Map<SentRecord, SentRecord> passedBy = new HashMap<>();

  OrderAndTimesAreKept(WrongClocks clocks, LongSupplier wallClockMs) {
    this.clocks = clocks;
    this.wallClockMs = wallClockMs;
  }

  void accepted(SentRecord record, int nextNumber) {
    accepted.add(new Accepted(record, nextNumber));
  }

  Stream<SentRecord> accepted() {
    return accepted.stream().map(Accepted::record);
  }

  void appended(OneKafkaLog log, SentRecord record) {
    long earlyMs = record.dueMs() - wallClockMs.getAsLong();
    Violation.unless(
        earlyMs <= clocks.earlyMs(), this, () -> record + " appeared " + earlyMs + " ms early");
    SentRecord ahead = passedBy.remove(record);
    Violation.unless(
        ahead == null, this, () -> ahead + " passed " + record + " in " + log.partition);
    madeBefore(record)
        .filter(it -> log.isHomeOf(it) && !log.has(it) && it.dueMs() <= record.dueMs())
        .forEach(it -> passedBy.put(it, record));
  }

  private Stream<SentRecord> madeBefore(SentRecord record) {
    SentTransaction transaction = record.transaction();
    List<SentRecord> together = transaction == null ? List.of() : transaction.records;
    return Stream.concat(
        accepted.stream().filter(it -> it.nextNumber() <= record.number()).map(Accepted::record),
        together.stream().filter(it -> it.number() < record.number()));
  }
}
