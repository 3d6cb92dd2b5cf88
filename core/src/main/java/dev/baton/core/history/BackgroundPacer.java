package dev.baton.core.history;

import dev.baton.core.health.PeerLatencyProbes;
import dev.baton.core.port.Scheduler;
import java.util.function.LongSupplier;

/**
 * Paces all of a node's bulk work on history together, since it shares the disk, the network and
 * the cores with live writes. {@link BackgroundRate} finds how much those writes can bear, and this
 * class divides that among the flows that have work.
 *
 * <pre>
 * while (hasWork() && flow.allows()) { flow.spend(bytes); startStep(); }
 * </pre>
 */
public final class BackgroundPacer {
  /** How often {@link #onInterval} is to be called. */
  public static final long INTERVAL_MS = PeerLatencyProbes.INTERVAL_MS;

  /** How often a flow that is ahead looks again. */
  private static final long STEP_MS = 10;

  /** How long unused allowance is kept. */
  private static final long BURST_MS = 50;

  /** What a flow is for. Flows that have work share the node's rate by these weights. */
  public enum Work {
    /** Copying history that has too few copies. */
    REPAIR(32),
    /** Reading back what has been copied, which a move's release waits for. */
    CHECKING_COPY(32),
    /** Reading history for another node's repair or copy. */
    SERVING(16),
    COPY(16),
    COMPACTION(16),
    VERIFY(4),
    SCRUB(2);

    private final int weight;

    Work(int weight) {
      this.weight = weight;
    }
  }

  private final Scheduler scheduler;
  private final BackgroundRate rate = new BackgroundRate();
  private long interval;
  private int weightAsking;
  private int weightAskingBefore;
  private long spentBytes;
  private boolean heldBack;

  public BackgroundPacer(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * A flow that goes as fast as live writes allow. One that is no longer used needs no closing.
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
   * @param longestWriteMs the longest wait of a producer's batch in it, or zero if there was none
   * @param hasRoom whether the node's loop, disk and links have room to spare
   */
  public void onInterval(long longestWriteMs, boolean hasRoom) {
    rate.onInterval(
        scheduler.wallClockMs(),
        longestWriteMs,
        hasRoom,
        spentBytes * scheduler.scale().traffic() * 1000 / INTERVAL_MS,
        heldBack);
    interval++;
    weightAskingBefore = weightAsking;
    weightAsking = 0;
    spentBytes = 0;
    heldBack = false;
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
      heldBack |= share() < (double) maxBytesPerSecond.getAsLong();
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
    }

    private double share() {
      int weights = Math.max(work.weight, Math.max(weightAsking, weightAskingBefore));
      return rate.bytesPerSecond() * work.weight / weights / scheduler.scale().traffic();
    }

    private double bytesIn(long ms) {
      return Math.min(share(), (double) maxBytesPerSecond.getAsLong()) / 1000 * ms;
    }
  }
}
