package dev.baton.control.move;

import dev.baton.control.placement.Survey;
import dev.baton.core.model.PartitionId;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * The partitions that a move has yet to plan, the most urgent first. The group shards are spread
 * evenly among the rest, since each brings a wave of clients, and the end of a move is busy enough.
 */
final class MoveQueue {
  /** Of a partition with a member that is down or slow, and then by its leader's load. */
  enum Urgency {
    AT_RISK,
    FULL_AND_HEAVY,
    FULL,
    HEAVY,
    NONE
  }

  private final Queue<Survey.Item> shards = new ArrayDeque<>();

  /** No queue is empty. */
  private final NavigableMap<Urgency, Queue<Survey.Item>> others = new TreeMap<>();

  private long othersInMove;
  private int size;

  /** Takes each partition of the move, and whether it still waits. */
  void add(Survey.Item item, boolean waits, Urgency urgency) {
    boolean shard = item.id().topic() == PartitionId.GROUPS_TOPIC;
    othersInMove += shard ? 0 : 1;
    if (waits) {
      Urgency rank = item.id().isData() ? urgency : Urgency.NONE;
      (shard ? shards : others.computeIfAbsent(rank, _ -> new ArrayDeque<>())).add(item);
      size++;
    }
  }

  /** All but the group shards, which keep no records. */
  Collection<Survey.Item> partitions() {
    return others.values().stream().flatMap(Queue::stream).toList();
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  Survey.Item remove() {
    long rest = (long) size - shards.size();
    size--;
    boolean shardIsDue = shards.size() * othersInMove >= rest * (PartitionId.GROUP_SHARDS + 1L);
    // The catalog is the last of the others, and goes after everything.
    if (!shards.isEmpty() && (shardIsDue || rest <= 1)) {
      return shards.remove();
    }
    Queue<Survey.Item> first = others.firstEntry().getValue();
    if (first.size() == 1) {
      others.pollFirstEntry();
    }
    return first.remove();
  }
}
