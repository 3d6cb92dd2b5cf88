package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;

/** The leader epochs that one connection of librdkafka has been told, or is yet to be told. */
final class EpochHints {
  /** Of each kind. A refresh follows any hint, and nearly always does the others' work. */
  private static final int MAX_PARTITIONS = 1_024;

  private final SequencedSet<PartitionId> erased = new LinkedHashSet<>(0);
  private final Map<PartitionId, Integer> unheeded = new HashMap<>(0);

  /**
   * librdkafka keeps the epoch of a deleted topic, and ignores every lower one. A leader hint with
   * no epoch erases it. Its next fetch then looks like anyone's, although its position may be in
   * the deleted topic. So that fetch gets a second hint, whose epoch makes it validate the
   * position.
   */
  void erase(PartitionId partition) {
    erased.add(partition);
    if (erased.size() > MAX_PARTITIONS) {
      erased.removeFirst();
    }
  }

  /** Whether the second hint is owed. It is owed only once. */
  boolean takeErased(PartitionId partition) {
    return !erased.isEmpty() && erased.remove(partition);
  }

  /**
   * Whether a fetch that names an older epoch is to be told the present one. It is told only once,
   * so that a consumer whose Metadata lags is still served.
   */
  boolean takeNews(PartitionId partition, int named, int present) {
    if (named < 0 || named >= present) {
      unheeded.remove(partition);
      return false;
    }
    return unheeded.size() < MAX_PARTITIONS
        && !Objects.equals(unheeded.put(partition, present), present);
  }
}
