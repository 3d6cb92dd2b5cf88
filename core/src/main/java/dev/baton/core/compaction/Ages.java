package dev.baton.core.compaction;

import dev.baton.core.model.ClockSteps;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Compact;
import dev.baton.core.state.DataContent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How old a partition's uncleaned chunks and its marks are at least. Clocks that were wrong may
 * have dated some in the future, which would hold up compaction until then. Those age by monotonic
 * time from when this leader first saw them.
 */
final class Ages {
  /** The offset tells apart the things that have one date. */
  private record Date(long offset, long atMs) {}

  private final Map<Date, Long> firstSeenMs = new HashMap<>(0);
  private ClockSteps steps = new ClockSteps(List.of());
  private long wallMs;
  private long steadyMs;

  /**
   * Sets the moment that all ages are as of.
   *
   * @param passedMs a time that has passed by most members' clocks
   */
  void advance(DataContent data, long passedMs, ClockSteps steps, long monotonicMs) {
    this.steps = steps;
    wallMs = passedMs;
    steadyMs = monotonicMs;
    Set<Date> future =
        Stream.concat(
                data.records().chunks().stream().flatMap(it -> Stream.of(oldest(it), youngest(it))),
                data.cleaned().marks().stream().map(Ages::dateOf))
            .filter(date -> steps.redate(date.atMs()) > wallMs || firstSeenMs.containsKey(date))
            .collect(Collectors.toSet());
    firstSeenMs.keySet().retainAll(future);
    future.forEach(date -> firstSeenMs.putIfAbsent(date, steadyMs));
  }

  long ofOldestMs(Chunk chunk) {
    return ageMs(oldest(chunk));
  }

  long ofYoungestMs(Chunk chunk) {
    return ageMs(youngest(chunk));
  }

  long ofMs(Compact.Mark mark) {
    return ageMs(dateOf(mark));
  }

  private long ageMs(Date date) {
    return Math.max(
        wallMs - steps.redate(date.atMs()), steadyMs - firstSeenMs.getOrDefault(date, steadyMs));
  }

  private static Date oldest(Chunk chunk) {
    return new Date(chunk.getFirstOffset(), chunk.getFirstAppendMs());
  }

  private static Date youngest(Chunk chunk) {
    return new Date(chunk.getEndOffset() - 1, chunk.getLastAppendMs());
  }

  private static Date dateOf(Compact.Mark mark) {
    return new Date(mark.getOffset(), mark.getAtMs());
  }
}
