package dev.baton.core.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * When a replica's entries committed, for as long as a receiver has yet to confirm them. It turns
 * the index that the receiver has reached into a lag in time and in records.
 */
final class Unconfirmed {
  /** With more, neighbours are merged in pairs, and the writes within one are taken to be even. */
  private static final int MAX_MARKS = 32;

  /** The entries after the mark before, which were first seen from one time to the other. */
  private record Mark(long fromMs, long toMs, long index, long endOffset) {}

  /**
   * @param sinceMs when the oldest entry that the receiver lacks was first seen
   */
  record Lag(long sinceMs, long records) {}

  private final List<Mark> marks = new ArrayList<>(2);
  private @Nullable Mark confirmed;

  /** Notes where the log ends now. */
  void mark(long nowMs, long index, long endOffset) {
    Mark last = marks.isEmpty() ? confirmed : marks.getLast();
    if (last != null && index <= last.index()) {
      return;
    }
    if (marks.size() == MAX_MARKS) {
      for (int i = 0; i < marks.size(); i++) {
        Mark later = marks.remove(i + 1);
        marks.set(
            i, new Mark(marks.get(i).fromMs(), later.toMs(), later.index(), later.endOffset()));
      }
    }
    marks.add(new Mark(nowMs, nowMs, index, endOffset));
  }

  void confirm(long index) {
    while (!marks.isEmpty() && marks.getFirst().index() <= index) {
      confirmed = marks.removeFirst();
    }
  }

  /**
   * Empty if every mark is confirmed. Records from before the first mark are not counted.
   *
   * @param index the last that was confirmed
   */
  Optional<Lag> lag(long index, long endOffset) {
    if (marks.isEmpty()) {
      return Optional.empty();
    }
    Mark next = marks.getFirst();
    if (confirmed == null) {
      return Optional.of(new Lag(next.fromMs(), endOffset - next.endOffset()));
    }
    double done =
        Math.max(0, index - confirmed.index()) / (double) (next.index() - confirmed.index());
    long offset =
        confirmed.endOffset() + (long) (done * (next.endOffset() - confirmed.endOffset()));
    return Optional.of(
        new Lag(next.fromMs() + (long) (done * (next.toMs() - next.fromMs())), endOffset - offset));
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
}
