package dev.baton.core.history;

import dev.baton.core.flow.SpareRate;
import dev.baton.core.port.Scheduler;
import java.util.function.LongSupplier;

/**
 * Gives background work what a resource has to spare. {@link SpareRate} finds how much that is, and
 * this class divides it among the flows that have work. A node has one for its loop, its disk and
 * its own connection to the network, and {@link CopyLinks} has one for each way beyond that.
 *
 * <pre>
 * while (hasWork() && flow.allows()) { flow.spend(bytes); startStep(); }
 * </pre>
 */
public final class BackgroundPacer {
  /** How often {@link #onInterval} is to be called. */
  public static final long INTERVAL_MS = SpareRate.INTERVAL_MS;

  /** How often a flow that is ahead looks again. */
  private static final long STEP_MS = 10;

  /** How long unused allowance is kept. */
  private static final long BURST_MS = 50;

  private static final long LATELY_MS = 5_000;

  private static final double LEAST_OF_A_NODE = 1e6;
  private static final double FIRST_OF_A_NODE = 20e6;

  /** A twentieth of the protocol loop, which takes about 2 ms to store a megabyte. */
  private static final double FLOOR_OF_A_LOOP = 25e6;

  /** What a flow is for. Flows that have work share the node's rate by these weights. */
  public enum Work {
    /** Reading back what has been copied, which a move's release waits for. */
    CHECKING_COPY(32),
    /** Reading history for another node's repair or copy. */
    SERVING(16),
    COPY(16),
    COMPACTION(16),
    /** The store's merges and deletions. */
    TIDYING(16),
    /**
     * Consumers that are far behind. They may always read as fast as the node writes, or they would
     * fall further behind until retention took their records.
     */
    CATCHING_UP(32),
    VERIFY(4),
    SCRUB(2);

    private final int weight;

    Work(int weight) {
      this.weight = weight;
    }

    /** The bytes of the others pass only the store's threads and the transfer loop. */
    private boolean usesLoop() {
      return this == COPY || this == COMPACTION;
    }
  }

  private final Scheduler scheduler;
  private final SpareRate rate;
  private final SpareRate loopRate = new SpareRate(FLOOR_OF_A_LOOP, FLOOR_OF_A_LOOP);

  /** Until {@link #onLoopInterval} is first called, the loop sets no limit. */
  private double loopBytesPerSecond = Double.POSITIVE_INFINITY;

  private long spentOnLoopBytes;
  private boolean heldBackByLoop;
  private long interval;
  private long intervalStartMs;
  private int weightAsking;
  private int weightAskingBefore;
  private long spentBytes;
  private boolean heldBack;
  private long heldBackAtMs = Integer.MIN_VALUE;
  private long yieldedAtMs = Integer.MIN_VALUE;

  /** The pacer of a node. */
  public BackgroundPacer(Scheduler scheduler) {
    this(scheduler, new SpareRate(LEAST_OF_A_NODE, FIRST_OF_A_NODE));
  }

  BackgroundPacer(Scheduler scheduler, SpareRate rate) {
    this.scheduler = scheduler;
    this.rate = rate;
    intervalStartMs = scheduler.nowMs();
  }

  /**
   * A flow that takes its share of what is spare. One that is no longer used needs no closing.
   *
   * @param wake runs some time after {@link Flow#allows} has said no
   */
  public Flow flow(Work work, Runnable wake) {
    return flow(work, () -> Long.MAX_VALUE, wake);
  }

  /** The same under a limit of its own, which may change at any time. */
  public Flow flow(Work work, LongSupplier maxBytesPerSecond, Runnable wake) {
    return new Flow(work, maxBytesPerSecond, wake);
  }

  /**
   * Ends an interval.
   *
   * @param queuePercent the queue in front of the resource, which is short at 100
   * @param feedbackMs how long a change of the rate takes to show in that queue
   * @param liveBytes what the resource has carried for live work in the interval
   */
  public void onInterval(int queuePercent, long feedbackMs, long liveBytes) {
    long elapsedMs = Math.max(scheduler.nowMs() - intervalStartMs, INTERVAL_MS);
    intervalStartMs = scheduler.nowMs();
    double perSecond = scheduler.scale().traffic() * 1000.0 / elapsedMs;
    rate.onCarried(spentBytes * perSecond, liveBytes * perSecond);
    // The rate never doubles before the queue can tell, and live writes would pay for going too
    // far. A long link has some that no node counts.
    long doublingMs = liveBytes > 0 || rate.isLongLink() ? 2 * feedbackMs : feedbackMs;
    rate.onInterval(queuePercent, feedbackMs, doublingMs, heldBack);
    heldBackAtMs = heldBack ? intervalStartMs : heldBackAtMs;
    yieldedAtMs = heldBack && wasShortLately() ? intervalStartMs : yieldedAtMs;
    interval++;
    weightAskingBefore = weightAsking;
    weightAsking = 0;
    spentBytes = 0;
    heldBack = false;
  }

  /** The same for the protocol loop, whose queue slows only the work that passes it. */
  void onLoopInterval(int queuePercent, long feedbackMs) {
    loopRate.onCarried(spentOnLoopBytes * scheduler.scale().traffic() * 1000.0 / INTERVAL_MS, 0);
    loopRate.onInterval(queuePercent, feedbackMs, feedbackMs, heldBackByLoop);
    loopBytesPerSecond = loopRate.bytesPerSecond();
    if (heldBackByLoop && loopRate.calmForMs() < LATELY_MS) {
      yieldedAtMs = scheduler.nowMs();
    }
    spentOnLoopBytes = 0;
    heldBackByLoop = false;
  }

  /** Whether a higher rate would have sped up some work in so long a time. */
  boolean wasHeldBackWithin(long ms) {
    return scheduler.nowMs() - heldBackAtMs < ms;
  }

  /** Whether work has been held back for a queue in the last seconds. */
  boolean hasYieldedLately() {
    return scheduler.nowMs() - yieldedAtMs < LATELY_MS;
  }

  /** Whether a queue has stood in front of the resource in the last seconds. */
  boolean wasShortLately() {
    return rate.calmForMs() < LATELY_MS;
  }

  /** One user's share of the rate. */
  public final class Flow {
    private final Work work;
    private final LongSupplier maxBytesPerSecond;
    private final Runnable wake;
    private double allowance;
    private long refilledAtMs;
    private long askedInInterval = -1;
    private boolean wakeDue;

    private Flow(Work work, LongSupplier maxBytesPerSecond, Runnable wake) {
      this.work = work;
      this.maxBytesPerSecond = maxBytesPerSecond;
      this.wake = wake;
    }

    /** Whether a step may start. If not, the flow is woken to ask again. */
    public boolean allows() {
      if (askedInInterval != interval) {
        askedInInterval = interval;
        weightAsking += work.weight;
      }
      long nowMs = scheduler.nowMs();
      allowance = Math.min(allowance + bytesIn(nowMs - refilledAtMs), bytesIn(BURST_MS));
      refilledAtMs = nowMs;
      if (allowance > 0) {
        return true;
      }
      heldBack |= share() < Math.min(ownLimit(), loopLimit());
      heldBackByLoop |= loopLimit() < Math.min(ownLimit(), share());
      if (!wakeDue) {
        wakeDue = true;
        scheduler.after(
            STEP_MS,
            () -> {
              wakeDue = false;
              wake.run();
            });
      }
      return false;
    }

    /** A size for one step that keeps a slow flow smooth. */
    public int stepBytes(int maxBytes) {
      return (int) Math.min(bytesIn(BURST_MS), scheduler.scale().ofTraffic(maxBytes));
    }

    /** Counts bytes that are read or written. A negative number returns an advance. */
    public void spend(long bytes) {
      allowance -= bytes;
      spentBytes += bytes;
      spentOnLoopBytes += work.usesLoop() ? bytes : 0;
    }

    private double loopLimit() {
      return work.usesLoop()
          ? loopBytesPerSecond / scheduler.scale().traffic()
          : Double.POSITIVE_INFINITY;
    }

    private double ownLimit() {
      return (double) maxBytesPerSecond.getAsLong() / scheduler.scale().traffic();
    }

    private double share() {
      int weights = Math.max(work.weight, Math.max(weightAsking, weightAskingBefore));
      double least = work == Work.CATCHING_UP ? rate.liveBytesPerSecond() : 0;
      return Math.max(least, rate.bytesPerSecond() * work.weight / weights)
          / scheduler.scale().traffic();
    }

    /** What the flow may use in so long a time, at its present rate. */
    double bytesIn(long ms) {
      return Math.min(share(), Math.min(ownLimit(), loopLimit())) / 1000 * ms;
    }
  }
}
