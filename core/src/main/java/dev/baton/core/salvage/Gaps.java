package dev.baton.core.salvage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Holdings.Span;
import dev.baton.core.proto.Trim;
import java.util.Comparator;
import java.util.List;

/** Finds the history that no survivor holds. Offsets are dense, so all before a gap goes too. */
public final class Gaps {
  private Gaps() {}

  /** The trim after which the copies, the latest of which comes first, hold all that is left. */
  public static Trim.Builder trimFor(PartitionId partition, List<Copy> copies) {
    Trim.Builder trim = Trim.newBuilder().setLost(true);
    for (Span latest : copies.getFirst().getSpansList()) {
      List<Span> spans =
          copies.stream()
              .flatMap(copy -> copy.getSpansList().stream())
              .filter(span -> span.getKey() == latest.getKey())
              .sorted(Comparator.comparingLong(Span::getEnd).reversed())
              .toList();
      long wholeFrom = latest.getEnd();
      for (Span span : spans) {
        if (span.getEnd() >= wholeFrom) {
          wholeFrom = Math.min(wholeFrom, span.getWholeFrom());
        }
      }
      if (wholeFrom <= latest.getStart()) {
        continue;
      }
      if (latest.getKey() == partition.packed()) {
        trim.setBeforeOffset(wholeFrom);
      } else {
        trim.putLanesBefore(latest.getKey(), wholeFrom);
      }
    }
    return trim;
  }
}
