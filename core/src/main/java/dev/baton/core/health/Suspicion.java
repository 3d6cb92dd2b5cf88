package dev.baton.core.health;

/**
 * One node's opinion of whether a peer is slow, from whether it was late in each interval.
 *
 * <pre>
 * trusted    --late for 0.4 to 2 s, by the {@link Evidence}, or often-->  suspected
 * suspected  --prompt for 3 s, and then through its probation-->          trusted
 * </pre>
 *
 * A node that is slow only under load looks well once it leads nothing. So each relapse makes the
 * probation four times as long.
 */
final class Suspicion {
  private static final int POINTS_TO_SUSPECT = 20;
  private static final int MAX_POINTS = 30;

  /** One pause, however long, is not slowness. If it lasts, the link goes down. */
  private static final int MAX_POINTS_FOR_A_PAUSE = 10;

  private static final long FIRST_PROBATION_MS = 2_000;
  private static final long LAST_PROBATION_MS = 600_000;
  private static final int RELAPSE_FACTOR = 4;

  private int points;
  private boolean inFirstSilence;
  private boolean suspected;
  private long probationMs;
  private long lastDoubtMs;

  boolean isSuspected() {
    return suspected;
  }

  boolean isOnProbation() {
    return suspected && points == 0;
  }

  boolean hasDoubts() {
    return suspected || points > 0;
  }

  /**
   * @param heard whether anything at all has come from the peer in the interval
   * @param added the points that it counts for, where a prompt interval takes one away
   */
  void onLate(boolean heard, int added, long nowMs) {
    inFirstSilence = points == 0 || (inFirstSilence && !heard);
    if (!inFirstSilence || points < MAX_POINTS_FOR_A_PAUSE) {
      points = Math.min(points + added, MAX_POINTS);
    }
    if (points >= POINTS_TO_SUSPECT && !suspected) {
      suspected = true;
      boolean relapse = probationMs > 0 && nowMs - lastDoubtMs < 2 * LAST_PROBATION_MS;
      probationMs =
          relapse ? Math.min(probationMs * RELAPSE_FACTOR, LAST_PROBATION_MS) : FIRST_PROBATION_MS;
    }
    if (points >= POINTS_TO_SUSPECT) {
      lastDoubtMs = nowMs;
    }
  }

  /** Time in which its link was down is no proof that it has recovered. */
  void onUpSince(long sinceMs) {
    if (suspected) {
      lastDoubtMs = Math.max(lastDoubtMs, sinceMs);
    }
  }

  /** {@code caughtUp} says whether the peer is being sent all that there is for it. */
  void onPrompt(boolean caughtUp, long nowMs) {
    inFirstSilence = false;
    points = Math.max(points - 1, 0);
    long cleanMs = MAX_POINTS * PeerLatencyProbes.INTERVAL_MS + probationMs;
    suspected &= points > 0 || !caughtUp || nowMs - lastDoubtMs < cleanMs;
  }
}
