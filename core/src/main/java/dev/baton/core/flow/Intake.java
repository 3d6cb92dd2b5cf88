package dev.baton.core.flow;

import dev.baton.core.port.Journal;
import dev.baton.core.port.Scheduler;
import dev.baton.core.stripe.Stripes;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongConsumer;

/**
 * Returns credit to all who feed this node, in the order in which their lots came. A lot is done
 * once the loop has taken it up, the journal has synced it, and the {@link StorePace} allows. So
 * whichever of link, loop, disk and store is short, every feeder sees the same queue.
 *
 * <p>The feeders' windows bound that queue.
 */
public final class Intake {
  private static final long PACE_STEP_MS = 5;

  /**
   * Where entries are larger than windows, each peer has one out, which would outweigh the port.
   */
  private static final int OWN_EXTRA_ENTRIES = 2;

  private record Lot(LongConsumer feeder, long number, long bytes) {}

  private final Scheduler scheduler;
  private final Stripes stripes;
  private final Journal journal;
  private final StorePace pace;
  private final Queue<Lot> lots = new ArrayDeque<>();
  private int divisor;
  private Credit own;
  private long ownLots;

  // Counts of all lots so far.
  private long taken;
  private long synced;
  private long done;

  private boolean syncDue;
  private boolean stepDue;

  public Intake(Scheduler scheduler, Stripes stripes, Journal journal) {
    this.scheduler = scheduler;
    this.stripes = stripes;
    this.journal = journal;
    pace = new StorePace(scheduler.scale());
    divisor = scheduler.scale().traffic();
    own = newOwnCredit();
  }

  /** Lets a simulator's few bytes use up their credit. Call it before the node starts. */
  public void shrinkWindows(int times) {
    divisor *= times;
    own = newOwnCredit();
  }

  /** See {@link Journal#backlog}. */
  public double backlog() {
    return journal.backlog();
  }

  /** For what this node feeds a peer. */
  public Credit newCredit() {
    return new Credit(scheduler, stripes, divisor, 0);
  }

  private Credit newOwnCredit() {
    return new Credit(scheduler, stripes, divisor, OWN_EXTRA_ENTRIES);
  }

  /** That of this node's own leaders, which spend it with {@link #spendOwn}. */
  public Credit own() {
    return own;
  }

  public void spendOwn(long bytes) {
    if (stripes.isForked()) {
      stripes.onLoop(() -> spendOwn(bytes));
    } else {
      own.spend(Rank.LIVE, bytes);
      syncSoon();
    }
  }

  /** A lot's entries have been delivered. The feeder is given its number once it is done. */
  public void take(LongConsumer feeder, long number, long bytes) {
    add(new Lot(feeder, number, bytes));
    syncSoon();
  }

  private void add(Lot lot) {
    lots.add(lot);
    taken++;
  }

  private void syncSoon() {
    if (!syncDue) {
      syncDue = true;
      scheduler.soon(this::sync);
    }
  }

  private void sync() {
    // Entries that wait for a fork are not in the journal yet.
    stripes.runQueued();
    syncDue = false;
    long ownBytes = own.closeLot(++ownLots);
    if (ownBytes > 0) {
      add(new Lot(number -> own.onReturned(number, 0), ownLots, ownBytes));
    }
    long through = taken;
    journal.whenDurable(
        () -> {
          synced = through;
          finishLots();
        });
  }

  private void finishLots() {
    pace.refill(journal.backlog(), scheduler.nowMs());
    for (; done < synced && pace.allows(); done++) {
      Lot lot = lots.remove();
      pace.spend(lot.bytes);
      lot.feeder.accept(lot.number);
    }
    if (done < synced && !stepDue) {
      stepDue = true;
      scheduler.after(
          PACE_STEP_MS,
          () -> {
            stepDue = false;
            finishLots();
          });
    }
  }
}
