package dev.baton.core.model;

import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Lineage;
import dev.baton.core.proto.Timeline;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Proves that a log has forked, and says which branch lost committed entries.
 *
 * <p>A log can fork only where members that have restarted elect a leader, as their disks may be
 * old. Each such election is a restart on the log's timeline. Say that one branch has a restart at
 * index 40, and another has committed index 90 without it. Then the first went back to before 40.
 */
public final class Timelines {
  /** So many of the latest are kept, and as many of the older ones. */
  static final int MAX_RESTARTS = 16;

  /** A node itself remembers so many, and sends them with its lineage. */
  static final int MAX_REMEMBERED = 500;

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

  public static Timeline with(Timeline timeline, Timeline.Restart restart, boolean keepsOlder) {
    Timeline.Builder next = timeline.toBuilder().addRestarts(restart);
    if (next.getRestartsCount() > MAX_RESTARTS) {
      if (keepsOlder) {
        thin(next.addOlder(next.getRestarts(0)), restart.getAtMs());
      }
      next.setForgottenThrough(next.getRestarts(0).getIndex()).removeRestarts(0);
    }
    return next.build();
  }

  /** A fork is the first of a row of restarts, so the one goes that came soonest, for its age. */
  private static void thin(Timeline.Builder timeline, long nowMs) {
    if (timeline.getOlderCount() > MAX_RESTARTS) {
      long[] at = timeline.getOlderList().stream().mapToLong(Timeline.Restart::getAtMs).toArray();
      IntStream.range(1, at.length)
          .boxed()
          .min(
              Comparator.comparingDouble(
                  i -> Math.abs(at[i] - at[i - 1]) / (Math.abs(nowMs - at[i]) + 1.0)))
          .ifPresent(timeline::removeOlder);
    }
  }

  /** Of two that {@link #agree}: the further one, with the restarts that only the other lists. */
  public static Lineage.Log merged(Lineage.Log known, Lineage.Log heard) {
    boolean isNews = heard.getReached() > known.getReached();
    Lineage.Log further = isNews ? heard : known;
    Lineage.Log earlier = isNews ? known : heard;
    long forgottenThrough = further.getTimeline().getForgottenThrough();
    if (earlier.getTimeline().getForgottenThrough() >= forgottenThrough
        || earlier.getReached() < forgottenThrough
        || further.getTimeline().getRestartsCount() >= MAX_REMEMBERED) {
      return further;
    }
    List<Timeline.Restart> all =
        Stream.concat(
                earlier.getTimeline().getRestartsList().stream()
                    .filter(it -> it.getIndex() <= forgottenThrough),
                further.getTimeline().getRestartsList().stream())
            .toList();
    int dropped = Math.max(0, all.size() - MAX_REMEMBERED);
    long through =
        dropped == 0
            ? earlier.getTimeline().getForgottenThrough()
            : all.get(dropped - 1).getIndex();
    Timeline.Builder timeline =
        further.getTimeline().toBuilder()
            .setForgottenThrough(through)
            .clearRestarts()
            .addAllRestarts(all.subList(dropped, all.size()));
    return further.toBuilder().setTimeline(timeline).build();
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
    var listed = new HashSet<>(others.getRestartsList());
    return Stream.concat(
            branch.getTimeline().getOlderList().stream(),
            branch.getTimeline().getRestartsList().stream())
        .filter(
            restart ->
                areOfOneEra(branch, other)
                    && others.getForgottenThrough() < restart.getIndex()
                    && restart.getIndex() <= other.getReached()
                    && !listed.contains(restart))
        .findFirst();
  }
}
