package dev.baton.sim.check.transaction;

import dev.baton.sim.check.transaction.SentTransaction.Outcome;
import dev.baton.sim.world.Violation;
import java.util.function.LongSupplier;

/**
 * Nothing commits unless its client asked. Nothing else aborts or fails unless its timeout has
 * passed in true time, or an InitProducerId may have fenced it. So no move, failover or wrong clock
 * aborts a transaction.
 */
final class NothingEndsUnasked {
  private final LongSupplier nowMs;

  NothingEndsUnasked(LongSupplier nowMs) {
    this.nowMs = nowMs;
  }

  void ended(SentTransaction transaction, Outcome outcome) {
    Violation.unless(
        transaction.asked.contains(outcome) || (outcome == Outcome.ABORT && mayFail(transaction)),
        this,
        () -> "%s ended in %s by %s".formatted(transaction, outcome, transaction.evidence));
  }

  void failed(SentTransaction transaction, String error) {
    Violation.unless(mayFail(transaction), this, () -> transaction + " failed with " + error);
  }

  private boolean mayFail(SentTransaction transaction) {
    return nowMs.getAsLong() >= transaction.timesOutAtMs || transaction.mayBeFenced.getAsBoolean();
  }
}
