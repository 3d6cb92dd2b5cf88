package dev.baton.control.move;

import dev.baton.control.placement.Survey;
import dev.baton.core.model.PartitionId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The partitions that a move has yet to plan, in their order. Those that are pressing come first.
 * The group shards are spread evenly among the rest, since each brings a wave of clients, and the
 * end of a move is busy enough.
 */
final class MoveQueue {
  private final Queue<Survey.Item> shards = new ArrayDeque<>();
  private final Queue<Survey.Item> pressing = new ArrayDeque<>();
  private final Queue<Survey.Item> others = new ArrayDeque<>();
  private long othersInMove;

  /** Takes each partition of the move, and whether it still waits. */
  void add(Survey.Item item, boolean waits, boolean isPressing) {
    boolean shard = item.id().topic() == PartitionId.GROUPS_TOPIC;
    othersInMove += shard ? 0 : 1;
    if (waits) {
      (shard ? shards : isPressing && item.id().isData() ? pressing : others).add(item);
    }
  }

  /** All but the group shards, which keep no records. */
  Collection<Survey.Item> partitions() {
    return Stream.concat(pressing.stream(), others.stream()).toList();
  }

  boolean isEmpty() {
    return shards.isEmpty() && pressing.isEmpty() && others.isEmpty();
  }

  Survey.Item remove() {
    long rest = (long) pressing.size() + others.size();
    boolean shardIsDue = shards.size() * othersInMove >= rest * (PartitionId.GROUP_SHARDS + 1L);
    // The catalog is the last of the others, and goes after everything.
    return !shards.isEmpty() && (shardIsDue || rest <= 1)
        ? shards.remove()
        : (pressing.isEmpty() ? others : pressing).remove();
  }
}
