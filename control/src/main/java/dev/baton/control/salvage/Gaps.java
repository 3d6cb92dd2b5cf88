package dev.baton.control.salvage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Holdings.OffsetRange;
import dev.baton.core.proto.Holdings.Span;
import dev.baton.core.proto.Trim;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the history that no survivor holds, in a realm below feature level 4. Offsets must stay
 * dense there, so all before a gap goes too. From that level on, {@link LostRecords} is used.
 */
public final class Gaps {
  private Gaps() {}

  /**
   * The trim after which the copies, the latest of which comes first, hold all that is left.
   *
   * @param stranded whether the leg in force is lost. If not, its own writes are safe, though the
   *     copies may seem to show a gap in them, as each was described at another moment
   */
  public static Trim.Builder trimFor(PartitionId partition, List<Copy> copies, boolean stranded) {
    Trim.Builder trim = Trim.newBuilder().setLost(true);
    if (copies.stream().anyMatch(Copy::getReclaiming)) {
      return trim;
    }
    for (Span latest : copies.getFirst().getSpansList()) {
      long wholeFrom = stranded ? latest.getEnd() : latest.getMovedEnd();
      for (OffsetRange offsetRange : heldLatestFirst(latest.getKey(), copies)) {
        if (offsetRange.getTo() >= wholeFrom) {
          wholeFrom = Math.min(wholeFrom, offsetRange.getFrom());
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

  private static List<OffsetRange> heldLatestFirst(long key, List<Copy> copies) {
    return copies.stream()
        .flatMap(copy -> copy.getSpansList().stream())
        .filter(span -> span.getKey() == key)
        .flatMap(span -> span.getHeldList().stream())
        .sorted(Comparator.comparingLong(OffsetRange::getTo).reversed())
        .toList();
  }
}
