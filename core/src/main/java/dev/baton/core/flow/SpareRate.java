package dev.baton.core.flow;

/**
 * Finds how many bytes a second a resource has to spare, from the queue in front of it. The rate
 * falls while a queue stands. Otherwise it rises, and the faster the longer there has been none.
 *
 * <p>Each change is by a factor. So many users of one resource, who know nothing of each other,
 * together act as one does. See journal/background-pace.md.
 */
public final class SpareRate {
  /** How often {@link #onInterval} is to be called. */
  public static final long INTERVAL_MS = 100;

  /**
   * Of the live work, or of the most background work that the resource has been seen to carry. So
   * moves and repairs always end.
   */
  private static final double FLOOR_SHARE = 0.05;

  /** What it carries in a shorter time may only have filled a buffer. */
  private static final double CARRIED_OVER_MS = 10_000;

  private static final double LIVE_OVER_MS = 2_000;
  private static final double USED_OVER_MS = 400;

  // A queue at its limit keeps the most of the rate, and a longer one less.
  private static final double MOST_KEPT = 0.85;
  private static final double LEAST_KEPT = 0.5;
  private static final double LEAST_KEPT_AT_PERCENT = 400;

  /** With no queue, a rate has doubled this long after its last fall. */
  private static final double FIRST_DOUBLING_MS = 2_000;

  /** On a long link, after so many delays of the feedback. It then overshoots by a few percent. */
  private static final double FEEDBACKS_TO_DOUBLE = 11;

  /** A rate that nothing uses has not been shown to be spare. */
  private static final double KEPT_WHILE_UNUSED = 0.95;

  private final double leastBytesPerSecond;
  private final double firstBytesPerSecond;
  private final boolean isLongLink;
  private boolean givesWayAtOnce;
  private double bytesPerSecond;

  /** For the queue that stands now. */
  private boolean hasFallen;

  private double keptOfLastPeak = 1;

  /** By this factor a rate may still rise as fast as it did at first. */
  private double quickRise = 1;

  private int lastQueuePercent;
  private double used;
  private double live;
  private double carried;
  private double mostCarried;
  private double calmForMs = Double.POSITIVE_INFINITY;
  private double sinceFallMs = Double.POSITIVE_INFINITY;

  /**
   * @param leastBytesPerSecond the floor of a resource that has carried next to nothing
   * @param firstBytesPerSecond where new work starts, if there is no queue at all
   */
  public SpareRate(double leastBytesPerSecond, double firstBytesPerSecond) {
    this(leastBytesPerSecond, firstBytesPerSecond, false);
  }

  /**
   * @param isLongLink there the least excess makes a long queue before the rate can fall. So the
   *     length of a queue counts only once it has outlasted a fall
   */
  public SpareRate(double leastBytesPerSecond, double firstBytesPerSecond, boolean isLongLink) {
    this.isLongLink = isLongLink;
    this.leastBytesPerSecond = leastBytesPerSecond;
    this.firstBytesPerSecond = firstBytesPerSecond;
    bytesPerSecond = firstBytesPerSecond;
  }

  /** For work that has no end, and so had better leave a long link unused than cost a packet. */
  public void setGivesWayAtOnce(boolean atOnce) {
    givesWayAtOnce = atOnce;
  }

  public double bytesPerSecond() {
    return bytesPerSecond;
  }

  /** For a change in the room that is known before the queue can show it. */
  public void setBytesPerSecond(double rate) {
    bytesPerSecond = Math.max(rate, leastBytesPerSecond);
  }

  public boolean isLongLink() {
    return isLongLink;
  }

  public double liveBytesPerSecond() {
    return live;
  }

  /** For how long no queue has stood. */
  public double calmForMs() {
    return calmForMs;
  }

  /** Notes the rates of background and of live work in an interval. */
  public void onCarried(double backgroundBytesPerSecond, double liveBytesPerSecond) {
    used += (backgroundBytesPerSecond - used) * INTERVAL_MS / USED_OVER_MS;
    live += (liveBytesPerSecond - live) * INTERVAL_MS / LIVE_OVER_MS;
    carried += (backgroundBytesPerSecond - carried) * INTERVAL_MS / CARRIED_OVER_MS;
    mostCarried = Math.max(mostCarried, carried);
  }

  /**
   * Ends an interval.
   *
   * @param queuePercent at 100 the resource is short
   * @param feedbackMs how long a change of the rate takes to show in the queue
   * @param doublingMs the least time in which the rate may double
   * @param heldBack whether some work would have gone faster at a higher rate
   */
  public void onInterval(int queuePercent, long feedbackMs, long doublingMs, boolean heldBack) {
    sinceFallMs += INTERVAL_MS;
    if (isLongLink && !givesWayAtOnce && queuePercent >= 100 && lastQueuePercent < 100) {
      // A burst of clients' packets, or a late heartbeat, is gone by the next interval.
      lastQueuePercent = 100;
      return;
    }
    if (queuePercent >= 100) {
      calmForMs = 0;
      // A queue that shrinks shows that the rate is low enough.
      if (sinceFallMs >= feedbackMs && queuePercent >= lastQueuePercent) {
        sinceFallMs = 0;
        keptOfLastPeak = hasFallen ? keptOfLastPeak : 1;
        // Work in large steps may seem to use nothing between them.
        double inUse = Math.clamp(used, bytesPerSecond / 2, bytesPerSecond);
        double kept = isLongLink && !givesWayAtOnce && !hasFallen ? MOST_KEPT : kept(queuePercent);
        bytesPerSecond = (heldBack ? bytesPerSecond : inUse) * kept;
        hasFallen = true;
        keptOfLastPeak *= kept;
      }
    } else {
      calmForMs += INTERVAL_MS;
      if (hasFallen && isLongLink && !givesWayAtOnce) {
        // Part of the fall served only to empty the queue. The room lies between this rate and the
        // one that made it, so it goes quickly to the middle, as BIC TCP does.
        quickRise = (1 + 1 / keptOfLastPeak) / 2;
      }
      hasFallen = false;
      double quick = Math.min(quickRise, StrictMath.pow(2, (double) INTERVAL_MS / doublingMs));
      quickRise /= quick;
      double risen = bytesPerSecond * Math.max(quick, rise(queuePercent, feedbackMs, doublingMs));
      double shownSpare = Math.max(firstBytesPerSecond * (100 - queuePercent) / 100, 2 * used);
      bytesPerSecond =
          heldBack
              ? risen
              : Math.max(Math.min(risen, shownSpare), bytesPerSecond * KEPT_WHILE_UNUSED);
    }
    lastQueuePercent = queuePercent;
    bytesPerSecond =
        Math.max(
            bytesPerSecond,
            Math.max(leastBytesPerSecond, FLOOR_SHARE * Math.max(live, mostCarried)));
  }

  private static double kept(int queuePercent) {
    double beyond = Math.min(1, (queuePercent - 100) / (LEAST_KEPT_AT_PERCENT - 100));
    return MOST_KEPT - beyond * (MOST_KEPT - LEAST_KEPT);
  }

  private double rise(int queuePercent, long feedbackMs, long doublingMs) {
    double firstDoublingMs = isLongLink ? FEEDBACKS_TO_DOUBLE * feedbackMs : FIRST_DOUBLING_MS;
    double doublingsPerMs =
        Math.min(2 * calmForMs / (firstDoublingMs * firstDoublingMs), 1.0 / doublingMs);
    return StrictMath.pow(2, doublingsPerMs * INTERVAL_MS * (100 - queuePercent) / 100);
  }
}
