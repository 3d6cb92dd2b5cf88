package dev.baton.sim.check.transaction;

import dev.baton.sim.world.Violation;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Whichever replica answers, and wherever a {@code read_committed} reader starts, it gets exactly
 * the committed records. It passes nothing that is open, and retention takes none of that.
 */
final class ReadersSeeOnlyCommits {
  /** A reader went from one offset to another, and gave its application these records. */
  void read(OneKafkaLog log, long from, long to, Map<Long, SentRecord> got, boolean compacted) {
    stableAt(log, to);
    got.forEach((offset, record) -> log.placed(record, offset));
    log.records
        .subMap(from, to)
        .forEach(
            (offset, record) -> {
              if (got.containsKey(offset)) {
                demand(
                    record.isCommitted(),
                    log,
                    () -> "got the aborted " + record + " at " + offset + ", reading from " + from);
              } else {
                demand(
                    !record.isCommitted() || (compacted && log.mayBeCleaned(offset, record)),
                    log,
                    () -> "skipped " + record + " at " + offset + ", reading from " + from);
              }
            });
  }

  /** A reader was told of this last stable offset, or log start. */
  void stableAt(OneKafkaLog log, long offset) {
    demand(
        offset <= log.stableOffset(),
        log,
        () ->
            "was let go on to %d, past the stable offset %d".formatted(offset, log.stableOffset()));
  }

  /** A reader of a whole compacted partition ends with each key's latest committed value. */
  void builtTable(OneKafkaLog log, Collection<SentRecord> got) {
    var expected = table(log.records.values().stream().filter(SentRecord::isCommitted).toList());
    demand(table(got).equals(expected), log, () -> "ends with " + table(got) + ", not " + expected);
  }

  private static Map<String, Integer> table(Collection<SentRecord> records) {
    var table = new TreeMap<String, Integer>();
    records.forEach(it -> table.compute(it.key(), (_, _) -> it.tombstone() ? null : it.number()));
    return table;
  }

  private void demand(boolean holds, OneKafkaLog log, Supplier<String> otherwise) {
    Violation.unless(holds, this, () -> "a reader of " + log.partition + " " + otherwise.get());
  }
}
