package dev.baton.core.service;

import dev.baton.core.port.Scheduler;
import java.util.function.LongPredicate;

/**
 * Lets clients' deletions of records take turns with compaction. A Trim of a pass's inputs ends it,
 * so steady deletions would end them all. Once one has, the next ones wait for the following pass.
 */
final class Deletions {
  /** Clients wait for 30 s. */
  private static final long MAX_WAIT_MS = 20_000;

  private static final int MAX_WAITING = 1_000;
  private static final long LOOK_MS = 100;

  private final Scheduler scheduler;
  private final LongPredicate wouldEndPass;
  private boolean hasEndedPass;
  private boolean sparesPass;
  private int waiting;

  Deletions(Scheduler scheduler, LongPredicate wouldEndPass) {
    this.scheduler = scheduler;
    this.wouldEndPass = wouldEndPass;
  }

  void onPassBegun() {
    sparesPass = hasEndedPass;
    hasEndedPass = false;
  }

  /** Past either limit, the deletion goes ahead of the pass. */
  void inTurn(long beforeOffset, Runnable trim) {
    inTurn(beforeOffset, scheduler.nowMs() + MAX_WAIT_MS, trim);
  }

  private void inTurn(long beforeOffset, long latestMs, Runnable trim) {
    boolean endsPass = wouldEndPass.test(beforeOffset);
    if (endsPass && sparesPass && waiting < MAX_WAITING && scheduler.nowMs() < latestMs) {
      waiting++;
      scheduler.after(
          LOOK_MS,
          () -> {
            waiting--;
            inTurn(beforeOffset, latestMs, trim);
          });
    } else {
      hasEndedPass |= endsPass;
      trim.run();
    }
  }
}
