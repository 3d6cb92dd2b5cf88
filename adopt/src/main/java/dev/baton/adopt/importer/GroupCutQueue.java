package dev.baton.adopt.importer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a few {@link GroupCut}s at once. One that is blocked goes to the back of the queue. */
final class GroupCutQueue {
  /** Each holds up to {@link OffsetsLog#MAX_BYTES}. */
  static final int AT_ONCE = 4;

  private final IntFunction<GroupCut> starter;
  private final Map<Integer, GroupCut> running = new HashMap<>();

  /** The obstacles of those that have given up their turn, in that order. */
  private final Map<Integer, String> postponed = new LinkedHashMap<>();

  GroupCutQueue(IntFunction<GroupCut> starter) {
    this.starter = starter;
  }

  @Nullable GroupCut running(int partition) {
    return running.get(partition);
  }

  Optional<String> obstacle() {
    return Stream.concat(
            running.values().stream().flatMap(cut -> cut.obstacle().stream()),
            postponed.values().stream())
        .findFirst();
  }

  /** A partition whose groups are closed, as by another node's cut, does not wait its turn. */
  void advance(List<Integer> left, IntPredicate isClosed) {
    for (var cut : Map.copyOf(running).entrySet()) {
      int partition = cut.getKey();
      Optional<String> obstacle = cut.getValue().obstacle();
      boolean yields = obstacle.isPresent() && left.size() > AT_ONCE && !isClosed.test(partition);
      if (yields || !left.contains(partition)) {
        cut.getValue().stop();
        running.remove(partition);
        obstacle.ifPresent(it -> postponed.put(partition, it));
      }
    }
    postponed.keySet().retainAll(left);
    var queue = new ArrayList<>(left);
    queue.removeAll(postponed.keySet());
    queue.addAll(postponed.keySet());
    for (int partition : queue) {
      if (running.size() < AT_ONCE || isClosed.test(partition)) {
        running.computeIfAbsent(partition, starter::apply);
        postponed.remove(partition);
      }
    }
  }

  void stop() {
    running.values().forEach(GroupCut::stop);
    running.clear();
    postponed.clear();
  }
}
