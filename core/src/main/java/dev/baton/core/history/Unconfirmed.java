package dev.baton.core.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When a replica's entries committed, for as long as a receiver has yet to confirm them. It turns
 * the index that the receiver has reached into a lag in time and in records.
 *
 * <p>Writes come in bursts, so nothing is known of those between two marks. A receiver that lacks
 * one of them is taken to lack all, and the first to have followed the earlier mark at once.
 */
final class Unconfirmed {
  /** Stands for a time that is not known, and is before all others. */
  static final long UNKNOWN = Long.MIN_VALUE;

  /** With more, the two closest are merged. So a time is too early by a 30th of the lag at most. */
  private static final int MAX_MARKS = 64;

  /** The entries after the mark before, which all committed after that time. */
  private record Mark(long afterMs, long index, long endOffset) {}

  /**
   * @param sinceMs the receiver has all that committed until then
   * @param records it lacks so many at most
   */
  record Lag(long sinceMs, long records) {}

  private final List<Mark> marks = new ArrayList<>(2);
  private @Nullable Mark confirmed;
  private long completeUntilMs = UNKNOWN;

  /** Notes where the log ends now, and that it has all that committed until that time. */
  void mark(long untilMs, long index, long endOffset) {
    Mark last = marks.isEmpty() ? confirmed : marks.getLast();
    if (last == null || index > last.index()) {
      marks.add(new Mark(completeUntilMs, index, endOffset));
    }
    completeUntilMs = Math.max(completeUntilMs, untilMs);
    if (marks.size() > MAX_MARKS) {
      mergeClosest();
    }
  }

  void confirm(long index) {
    while (!marks.isEmpty() && marks.getFirst().index() <= index) {
      confirmed = marks.removeFirst();
    }
  }

  /** Empty if every mark is confirmed. Records from before the first mark are not counted. */
  Optional<Lag> lag(long endOffset) {
    if (marks.isEmpty()) {
      return Optional.empty();
    }
    Mark next = marks.getFirst();
    Mark had = confirmed == null ? next : confirmed;
    return Optional.of(new Lag(next.afterMs(), endOffset - had.endOffset()));
  }

  /** Whether the marks reach back to a receiver at that index, and so show all of its lag. */
  boolean reachesBackTo(long index) {
    return confirmed != null && confirmed.index() <= index;
  }

  /**
   * Whether the receiver has been seen to keep up. If not, it may lack more than the marks show.
   */
  boolean hasConfirmedAny() {
    return confirmed != null;
  }

  private void mergeClosest() {
    int first = 0;
    for (int i = 1; i + 2 < marks.size(); i++) {
      first = spanOfPair(i) < spanOfPair(first) ? i : first;
    }
    Mark later = marks.remove(first + 1);
    marks.set(first, new Mark(marks.get(first).afterMs(), later.index(), later.endOffset()));
  }

  private double spanOfPair(int first) {
    return (double) marks.get(first + 2).afterMs() - marks.get(first).afterMs();
  }
}
