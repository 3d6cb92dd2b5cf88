package dev.baton.control.maintenance;

import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Holdings.OffsetRange;
import dev.baton.core.proto.Holdings.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The offsets of one history that some copies do not have between them. */
record Lacking(long key, List<Range> ranges) {
  record Range(long from, long to) {}

  /** All of the leader's history, but for what a node that answered later knows to have expired. */
  static Lacking of(Span history, List<Copy> copies) {
    long start =
        spans(history.getKey(), copies)
            .mapToLong(Span::getStart)
            .reduce(history.getStart(), Math::max);
    return new Lacking(
        history.getKey(),
        start < history.getEnd() ? List.of(new Range(start, history.getEnd())) : List.of());
  }

  Lacking unlessIn(List<Copy> copies) {
    List<Range> left = ranges;
    // Release 0.1.0 lists only the whole chunks that it holds.
    for (OffsetRange had :
        spans(key, copies)
            .flatMap(it -> Stream.concat(it.getStoredList().stream(), it.getHeldList().stream()))
            .toList()) {
      left = without(left, had);
    }
    return new Lacking(key, left);
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  boolean isPartlyIn(List<Copy> copies) {
    return !unlessIn(copies).equals(this);
  }

  private static Stream<Span> spans(long key, List<Copy> copies) {
    return copies.stream()
        .flatMap(it -> it.getSpansList().stream())
        .filter(it -> it.getKey() == key);
  }

  private static List<Range> without(List<Range> ranges, OffsetRange had) {
    var left = new ArrayList<Range>();
    for (Range range : ranges) {
      if (range.from() < had.getFrom()) {
        left.add(new Range(range.from(), Math.min(range.to(), had.getFrom())));
      }
      if (range.to() > had.getTo()) {
        left.add(new Range(Math.max(range.from(), had.getTo()), range.to()));
      }
    }
    return left;
  }
}
