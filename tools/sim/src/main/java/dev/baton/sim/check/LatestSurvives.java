package dev.baton.sim.check;

import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.KeyedPayload.Item;
import dev.baton.sim.world.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A read leaves out a record only if somebody has asked to compact its topic, and it is a tombstone
 * or its key has a later record. No record changes its offset.
 */
public final class LatestSurvives {
  /** Every record that a partition has ever held. */
  private static final class Table {
    final NavigableMap<Long, Item> byOffset = new TreeMap<>();
    final Map<String, Long> latestOffsets = new HashMap<>();
  }

  /** The configs that have been asked for one topic. Any request may have had no effect. */
  private static final class Asked {
    /** Those that no acknowledged request has replaced. */
    final Map<String, String> defaults = new HashMap<>(CleanupPolicy.DEFAULTS);

    final List<Map<String, String>> beforeCompaction = new ArrayList<>(List.of(defaults));
    final List<Map<String, String>> inCompaction = new ArrayList<>();
  }

  private final Map<Integer, Asked> topics = new HashMap<>();
  private final Map<PartitionId, Table> tables = new HashMap<>();
  private final OneDenseOrder order;

  LatestSurvives(OneDenseOrder order) {
    this.order = order;
  }

  /** Gives what to run if the request is acknowledged. */
  Runnable configAsked(int topic, Map<String, String> configs) {
    Asked asked = asked(topic);
    if (configs.getOrDefault(CleanupPolicy.CLEANUP_POLICY, "").contains("compact")) {
      // What the request does not name stays as it was.
      for (Map<String, String> earlier : asked.beforeCompaction) {
        var merged = new HashMap<>(earlier);
        merged.putAll(configs);
        asked.inCompaction.add(merged);
      }
    } else {
      (asked.inCompaction.isEmpty() ? asked.beforeCompaction : asked.inCompaction).add(configs);
    }
    return () -> asked.defaults.keySet().removeAll(configs.keySet());
  }

  public boolean mayBeCompacted(PartitionId partition) {
    return !asked(partition.topic()).inCompaction.isEmpty();
  }

  /** The lowest value of a config that may have been in force during compaction. */
  long leastAsked(PartitionId partition, String config) {
    return asked(partition.topic()).inCompaction.stream()
        .filter(asked -> asked.containsKey(config))
        .mapToLong(asked -> Long.parseLong(asked.get(config)))
        .reduce(Long.MAX_VALUE, Math::min);
  }

  void placed(Sent batch, long offset) {
    Table table = tables.get(batch.partition());
    if (table != null && !table.byOffset.containsKey(offset)) {
      add(table, batch, offset);
    }
  }

  /** Checks a compacted batch, whose count includes the offsets of records that are gone. */
  void shown(PartitionId partition, Batch batch) {
    KeyedPayload payload = KeyedPayload.of(batch);
    Violation.unless(
        mayBeCompacted(partition)
            && payload.left().signum() > 0
            && payload.endOffset() == batch.getBaseOffset() + batch.getCount(),
        this,
        () ->
            "%s shows %s in a batch of offsets %d + %d"
                .formatted(partition, payload.items(), batch.getBaseOffset(), batch.getCount()));
  }

  /**
   * Checks that the batches follow one another, with every record from the offset that must stay.
   */
  void read(PartitionId partition, long offset, long startOffset, List<Batch> batches) {
    long next = offset;
    for (int i = 0; i < batches.size(); i++) {
      List<Item> items = KeyedPayload.of(batches.get(i)).items();
      Violation.unless(
          (i == 0 ? items.getLast() : items.getFirst()).offset() >= next,
          this,
          () -> "a read of %s from %d goes back to %s".formatted(partition, offset, items));
      for (Item item : items) {
        for (Item missing : between(partition, Math.max(next, startOffset), item.offset())) {
          Violation.unless(
              mayGo(partition, missing),
              this,
              () -> "a read of %s from %d lacks %s".formatted(partition, offset, missing));
        }
        next = Math.max(next, item.offset() + 1);
      }
    }
  }

  /** Whether compaction may have removed all records in a range. */
  boolean mayBeEmpty(PartitionId partition, long from, long to) {
    return mayBeCompacted(partition)
        && between(partition, from, to).stream().allMatch(item -> mayGo(partition, item));
  }

  boolean isReplaced(PartitionId partition, Item item) {
    return table(partition).latestOffsets.getOrDefault(item.key(), -1L) > item.offset();
  }

  List<Item> between(PartitionId partition, long from, long to) {
    return from < to ? List.copyOf(table(partition).byOffset.subMap(from, to).values()) : List.of();
  }

  private boolean mayGo(PartitionId partition, Item item) {
    return item.isTombstone() || isReplaced(partition, item);
  }

  private Asked asked(int topic) {
    return topics.computeIfAbsent(topic, _ -> new Asked());
  }

  private Table table(PartitionId partition) {
    return tables.computeIfAbsent(
        partition,
        _ -> {
          var table = new Table();
          order.log(partition).forEach((offset, batch) -> add(table, batch, offset));
          return table;
        });
  }

  private static void add(Table table, Sent batch, long offset) {
    for (Item item : KeyedPayload.whole(batch.payload(), offset, batch.count()).items()) {
      table.byOffset.put(item.offset(), item);
      if (!item.key().isEmpty()) {
        table.latestOffsets.merge(item.key(), item.offset(), Math::max);
      }
    }
  }
}
