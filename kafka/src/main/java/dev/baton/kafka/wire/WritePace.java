package dev.baton.kafka.wire;

import dev.baton.core.port.Scheduler;
import java.util.function.DoubleSupplier;

/**
 * Slows one client loop's writes as the stores fall behind. For that loop only.
 *
 * <p>The rate halves with each step of backlog. So the backlog settles wherever the rate equals
 * what the disks can take, whatever that is, and well before a journal would stop every
 * acknowledgement at once. Producers meanwhile gather larger batches, which cost less to store.
 */
final class WritePace {
  /**
   * Below this nothing is held back, so that a burst which the store soon absorbs costs nothing.
   */
  private static final double FREE_BACKLOG = 0.25;

  /** A node's rate there, in {@link Admission#workOf}. It is more than any node can take. */
  private static final double FIRST_WORK_PER_MS = 1_000;

  /** Up to a backlog of 1, where a node is left with 1,000 small writes or 2 MB a second. */
  private static final int HALVINGS = 10;

  private static final long STEP_MS = 2;

  /** A loop that was busy for longer than a step still gets its share. */
  private static final long SAVED_MS = 50;

  private final Scheduler scheduler;
  private final DoubleSupplier backlog;
  private final int loops;
  private double allowance;
  private long refilledAtMs;
  private boolean pacing;
  private boolean wakeDue;

  /** {@code loops} share the node's rate. */
  WritePace(Scheduler scheduler, DoubleSupplier backlog, int loops) {
    this.scheduler = scheduler;
    this.backlog = backlog;
    this.loops = loops;
  }

  /** If the answer is no, {@code wake} runs when it is time to ask again. */
  boolean allows(Runnable wake) {
    double excess = (Math.min(backlog.getAsDouble(), 1) - FREE_BACKLOG) / (1 - FREE_BACKLOG);
    pacing = excess > 0;
    if (!pacing) {
      allowance = 0;
      return true;
    }
    double perMs = FIRST_WORK_PER_MS / loops / Math.pow(2, HALVINGS * excess);
    long nowMs = scheduler.nowMs();
    allowance = Math.min(allowance + perMs * (nowMs - refilledAtMs), perMs * SAVED_MS);
    refilledAtMs = nowMs;
    if (allowance < 0 && !wakeDue) {
      wakeDue = true;
      scheduler.after(
          STEP_MS,
          () -> {
            wakeDue = false;
            wake.run();
          });
    }
    return allowance >= 0;
  }

  void spend(int work) {
    allowance -= pacing ? work * scheduler.scale().traffic() : 0;
  }
}
