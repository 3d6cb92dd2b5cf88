package dev.baton.control.salvage;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Holdings.OffsetRange;
import dev.baton.core.state.Slots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A chunk of which no disk holds some part.
 *
 * @param key the records, the cleaned ones, or a lane of the schedule
 * @param kept the parts that some disk does hold, in order, as the store numbers them
 * @param lost by their true offsets
 */
public record LostRecords(PartitionId key, Chunk chunk, List<Kept> kept, List<OffsetRange> lost) {
  public record Kept(int node, OffsetRange offsetRange) {}

  /**
   * Those that one copy's state knows of, given what all copies have stored. None is lost while a
   * copy is still taking records back.
   */
  public static List<LostRecords> in(Copy reference, List<Copy> copies) {
    if (copies.stream().anyMatch(Copy::getReclaiming)) {
      return List.of();
    }
    return reference.getSpansList().stream()
        .flatMap(
            span ->
                span.getIncompleteList().stream().map(chunk -> of(span.getKey(), chunk, copies)))
        .filter(it -> !it.lost.isEmpty())
        .sorted(Comparator.comparingLong(it -> it.lost.getFirst().getFrom()))
        .toList();
  }

  /** Such as "offsets 5 to 9, 20 to 29", with neighbours joined. Empty if only lanes lost some. */
  public static String describe(List<LostRecords> all) {
    var ranges = new ArrayList<OffsetRange>();
    all.stream()
        .filter(it -> !it.isScheduled())
        .flatMap(it -> it.lost.stream())
        .forEach(
            next -> {
              boolean joins = !ranges.isEmpty() && ranges.getLast().getTo() == next.getFrom();
              ranges.add(joins ? offsetRange(ranges.removeLast().getFrom(), next.getTo()) : next);
            });
    return ranges.isEmpty()
        ? ""
        : ranges.stream()
            .map(it -> it.getFrom() + " to " + (it.getTo() - 1))
            .collect(Collectors.joining(", ", "offsets ", ""));
  }

  public boolean isScheduled() {
    return key.isScheduleLane();
  }

  private static LostRecords of(long key, Chunk chunk, List<Copy> copies) {
    var stored = new ArrayList<Kept>();
    for (Copy copy : copies) {
      copy.getSpansList().stream()
          .filter(span -> span.getKey() == key)
          .forEach(
              span -> span.getStoredList().forEach(it -> stored.add(new Kept(copy.getNode(), it))));
    }
    stored.sort(Comparator.comparingLong(it -> it.offsetRange().getFrom()));
    var kept = new ArrayList<Kept>();
    var lost = new ArrayList<OffsetRange>();
    long offset = chunk.getFirstOffset();
    for (Kept next : stored) {
      long from = Math.max(offset, next.offsetRange().getFrom());
      long to = Math.min(chunk.getEndOffset(), next.offsetRange().getTo());
      if (from < to) {
        lost.add(offsetRange(offset, from));
        kept.add(new Kept(next.node(), offsetRange(from, to)));
        offset = to;
      }
    }
    lost.add(offsetRange(offset, chunk.getEndOffset()));
    lost.removeIf(it -> it.getFrom() == it.getTo());
    if (Slots.isCleaned(chunk)) {
      lost.replaceAll(
          it -> offsetRange(Slots.offset(chunk, it.getFrom()), Slots.offset(chunk, it.getTo())));
    }
    return new LostRecords(PartitionId.unpack(key), chunk, kept, lost);
  }

  private static OffsetRange offsetRange(long from, long to) {
    return OffsetRange.newBuilder().setFrom(from).setTo(to).build();
  }
}
