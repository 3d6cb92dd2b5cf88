package dev.baton.core.stripe;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.DataThreads;
import dev.baton.core.port.Journal;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Forks and joins the protocol loop.
 *
 * <p>In a turn, the loop only queues data partitions' calls, appends, acknowledgements and finished
 * syncs, each in its partition's {@link Stripe}. Then it <em>forks</em>: the {@link DataThreads}
 * run the stripes, and nothing else of the core runs until all have ended. So forked code may read
 * whatever partitions share, with no lock and no copy, and all other code may use any replica.
 *
 * <p>Forked code may write only what belongs to its partition or its stripe. What it gives the
 * journal, the store, the links, the scheduler and the observer is kept {@link PerStripe}, and any
 * other change goes through {@link #onLoop}. A step that could elect, seal or take a snapshot
 * declines to run forked. After the join the loop passes on what was kept, then runs those actions,
 * and then the declined steps. Each partition's effects so keep the order that one thread gives.
 */
public final class Stripes {

  private final DataThreads threads;
  private final Scheduler loop;
  private final Stripe[] stripes;
  private final List<Runnable> preparations = new ArrayList<>();
  private final List<Runnable> merges = new ArrayList<>();
  private final List<Runnable> cleanUps = new ArrayList<>();
  private int queuedSteps;
  private boolean due;
  private boolean running;
  private boolean forked;

  public Stripes(DataThreads threads, Scheduler loop) {
    this.threads = threads;
    this.loop = loop;
    stripes = new Stripe[threads.stripes()];
    Arrays.setAll(stripes, number -> new Stripe(this, number));
  }

  /** Zero if the loop works alone. */
  public int count() {
    return stripes.length;
  }

  /** Null for a partition whose work the loop does at once, by itself. */
  public @Nullable Stripe of(PartitionId partition) {
    if (stripes.length == 0 || !partition.isData()) {
      return null;
    }
    // Leaders are dealt out in turn, so a plain remainder would give a node's all to a few stripes.
    long hash = (partition.hashCode() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE;
    return stripes[(int) ((hash * stripes.length) >>> Integer.SIZE)];
  }

  public boolean isForked() {
    return forked;
  }

  /** For code that changes what partitions share, and that forked code could reach by mistake. */
  public void checkNotForked() {
    check(!forked, "only the loop by itself changes what partitions share");
  }

  /** Runs the action now or, if the loop is forked, just after the join. */
  public void onLoop(Runnable action) {
    if (forked) {
      stripes[threads.currentStripe()].leaveToLoop(action);
    } else {
      action.run();
    }
  }

  public int queuedSteps() {
    return queuedSteps;
  }

  /**
   * Runs the queued steps now, for an event that must not overtake them. The caller must not be in
   * the middle of a replica's work.
   */
  public void runQueued() {
    if (queuedSteps == 0 || running) {
      return;
    }
    running = true;
    int steps = queuedSteps;
    queuedSteps = 0;
    if (threads.isWorthForking(steps)) {
      forkAndJoin(steps);
    } else {
      for (Stripe stripe : stripes) {
        stripe.runAlone();
      }
    }
    cleanUps.forEach(Runnable::run);
    running = false;
  }

  /** The loop's scheduler, made fit for forked code. */
  public Scheduler scheduler() {
    return count() == 0 ? loop : new StripedScheduler(this, loop);
  }

  /** The journal, made fit for forked code. */
  public Journal wrap(Journal journal) {
    return count() == 0 ? journal : new StripedJournal(this, journal);
  }

  /** The observer, made fit for forked code. */
  public Observer wrap(Observer observer) {
    return count() == 0 ? observer : new StripedObserver(this, observer);
  }

  /** Merges run first thing after a join, in the order of these calls, and touch no replica. */
  public void afterEachJoin(Runnable merge) {
    merges.add(merge);
  }

  /** The action runs whenever all the steps that were queued have, forked or not. */
  public void afterEachRun(Runnable cleanUp) {
    cleanUps.add(cleanUp);
  }

  int current() {
    return threads.currentStripe();
  }

  void beforeEachFork(Runnable preparation) {
    preparations.add(preparation);
  }

  void onAdded(Stripe stripe) {
    if (forked) {
      check(stripe.number() == current(), "forked code queues steps only in its own stripe");
      return;
    }
    queuedSteps++;
    if (!due) {
      due = true;
      threads.afterTurn(loop, this::endTurn);
    }
  }

  private void endTurn() {
    due = false;
    runQueued();
  }

  private void forkAndJoin(int steps) {
    preparations.forEach(Runnable::run);
    forked = true;
    try {
      threads.forkAndJoin(steps, number -> stripes[number].runForked());
    } finally {
      forked = false;
    }
    merges.forEach(Runnable::run);
    for (Stripe stripe : stripes) {
      stripe.runActions();
    }
    for (Stripe stripe : stripes) {
      stripe.runDeclined();
    }
  }
}
