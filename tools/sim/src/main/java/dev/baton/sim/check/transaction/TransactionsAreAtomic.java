package dev.baton.sim.check.transaction;

import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.world.Violation;

/**
 * A transaction has one outcome: in the answer to its client, in each partition's marker, in its
 * group's offsets and in its scheduled messages. If it commits, all of it appears.
 */
final class TransactionsAreAtomic {
  /** False if that was known. */
  boolean ended(SentTransaction transaction, Outcome outcome, String evidence) {
    if (transaction.outcome == null) {
      transaction.outcome = outcome;
      transaction.evidence = evidence;
      return true;
    }
    Violation.unless(
        transaction.outcome == outcome,
        this,
        () ->
            "%s ended in %s by %s, and in %s by %s"
                .formatted(
                    transaction, transaction.outcome, transaction.evidence, outcome, evidence));
    return false;
  }

  /** Its client has asked for a commit only once every record was acknowledged. */
  void committed(SentRecord record, boolean isStored) {
    Violation.unless(isStored || record.isScheduled(), this, () -> record + " is in no log");
  }
}
