package dev.baton.core.model;

import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Lineage;
import dev.baton.core.proto.Timeline;
import java.util.Comparator;
import java.util.Optional;

/**
 * Proves that a log has forked, and says which branch lost committed entries.
 *
 * <p>A log can fork only where members that have restarted elect a leader, as their disks may be
 * old. Each such election is a restart on the log's timeline. Say that one branch has a restart at
 * index 40, and another has committed index 90 without it. Then the first went back to before 40.
 */
public final class Timelines {
  /** A branch that has restarted more often than this since its fork may go unnoticed. */
  static final int MAX_RESTARTS = 16;

  /** The same snapshot can be started twice. Only then does a clock decide, for the first start. */
  private static final Comparator<Timeline.Restart> FURTHEST_BACK_FIRST =
      Comparator.comparingLong(Timeline.Restart::getIndex)
          .thenComparing(Timeline.Restart::getAtMs, Comparator.reverseOrder());

  private Timelines() {}

  /** That of a log which begins, or which a recovery has made up a state for. */
  public static Timeline newEra(Leg first) {
    return Timeline.newBuilder()
        .setEra(first.getMembers(0).getIncarnation() + (first.getNumber() << Integer.SIZE))
        .build();
  }

  public static Timeline with(Timeline timeline, Timeline.Restart restart) {
    Timeline.Builder next = timeline.toBuilder().addRestarts(restart);
    if (next.getRestartsCount() > MAX_RESTARTS) {
      next.setForgottenThrough(next.getRestarts(0).getIndex()).removeRestarts(0);
    }
    return next.build();
  }

  /** Whether the one that has come further is all that there is to know of both. */
  public static boolean agree(Lineage.Log one, Lineage.Log other) {
    return areOfOneEra(one, other) && forkOf(one, other).isEmpty() && forkOf(other, one).isEmpty();
  }

  /** Whether the first branch has restarted without entries that the other had committed. */
  public static boolean wentBack(Lineage.Log branch, Lineage.Log other) {
    Optional<Timeline.Restart> rival = forkOf(other, branch);
    return forkOf(branch, other)
        .filter(fork -> rival.isEmpty() || FURTHEST_BACK_FIRST.compare(fork, rival.get()) < 0)
        .isPresent();
  }

  private static boolean areOfOneEra(Lineage.Log one, Lineage.Log other) {
    return one.getTimeline().getEra() == other.getTimeline().getEra();
  }

  private static Optional<Timeline.Restart> forkOf(Lineage.Log branch, Lineage.Log other) {
    Timeline others = other.getTimeline();
    return branch.getTimeline().getRestartsList().stream()
        .filter(
            restart ->
                areOfOneEra(branch, other)
                    && others.getForgottenThrough() < restart.getIndex()
                    && restart.getIndex() <= other.getReached()
                    && !others.getRestartsList().contains(restart))
        .findFirst();
  }
}
