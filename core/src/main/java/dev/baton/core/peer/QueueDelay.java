package dev.baton.core.peer;

/**
 * Finds how long a queue has stood in front of a resource, from the waits of the work that passes
 * it: the shortest recent wait, less the shortest ever. A burst or a pause lengthens only some of
 * the recent waits, so it does not count.
 *
 * <p>A path or a disk may also become slower for good. That differs from a queue in that the waits
 * are steady, so only steady waits can raise the shortest.
 */
public final class QueueDelay {
  private static final long STEADY_FOR_MS = 10_000;

  /** Waits are steady if their mean is no further than this above the least of them. */
  private static final long STEADY_WITHIN_MS = 4;

  private static final long NONE = Long.MAX_VALUE;

  private final long sliceMs;
  private final long limitMs;

  /** The shortest wait with no queue. */
  private long baseMs = NONE;

  private long sliceEndMs;
  private long leastInSliceMs = NONE;
  private long leastBeforeMs = NONE;

  // Of the slices since the last look at whether waits are steady.
  private long periodEndMs;
  private long leastInPeriodMs = NONE;
  private long sumInPeriodMs;
  private int slicesInPeriod;

  /**
   * @param sliceMs a queue counts once it has stood for between one and two of these
   * @param limitMs the queue at which the resource is short
   */
  public QueueDelay(long sliceMs, long limitMs) {
    this.sliceMs = sliceMs;
    this.limitMs = limitMs;
  }

  public void add(long waitMs, long nowMs) {
    if (nowMs >= sliceEndMs) {
      endSlice(nowMs);
    }
    baseMs = Math.min(baseMs, waitMs);
    leastInSliceMs = Math.min(leastInSliceMs, waitMs);
  }

  /** The queue as a percentage of its limit. */
  public int percent() {
    long recentMs = Math.min(leastInSliceMs, leastBeforeMs);
    return recentMs == NONE ? 0 : Math.clamp(100 * (recentMs - baseMs) / limitMs, 0, 10_000);
  }

  boolean hasWaits() {
    return baseMs != NONE;
  }

  /** Zero until there has been a wait. */
  public long baseMs() {
    return baseMs == NONE ? 0 : baseMs;
  }

  /** For how long no wait has been added, less up to one slice. */
  public long silentForMs(long nowMs) {
    return Math.max(0, nowMs - sliceEndMs);
  }

  private void endSlice(long nowMs) {
    if (leastInSliceMs != NONE) {
      leastInPeriodMs = Math.min(leastInPeriodMs, leastInSliceMs);
      sumInPeriodMs += leastInSliceMs;
      slicesInPeriod++;
    }
    leastBeforeMs = leastInSliceMs;
    leastInSliceMs = NONE;
    sliceEndMs = nowMs + sliceMs;
    if (nowMs >= periodEndMs) {
      if (isSlowerForGood()) {
        baseMs = leastInPeriodMs;
      }
      periodEndMs = nowMs + STEADY_FOR_MS;
      leastInPeriodMs = NONE;
      sumInPeriodMs = 0;
      slicesInPeriod = 0;
    }
  }

  /** Background work may keep a queue steady below its limit, but never above. */
  private boolean isSlowerForGood() {
    return slicesInPeriod > STEADY_FOR_MS / sliceMs / 4
        && leastInPeriodMs - baseMs >= limitMs
        && sumInPeriodMs / slicesInPeriod - leastInPeriodMs <= STEADY_WITHIN_MS;
  }
}
