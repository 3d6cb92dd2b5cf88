package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The partitions whose leader epoch a connection was told to forget, and has not been told anew.
 *
 * <p>librdkafka keeps the epoch of a deleted topic, and ignores every lower one. A leader hint with
 * no epoch erases it. Its next fetch then looks like anyone's, although its position may be in the
 * deleted topic. So that fetch gets a second hint, whose epoch makes it validate the position.
 */
final class EpochErasures {
  /** The refresh that follows the first hint nearly always does the second's work. */
  private static final int MAX_PARTITIONS = 1_024;

  private final SequencedSet<PartitionId> erased = new LinkedHashSet<>(0);

  void add(PartitionId partition) {
    erased.add(partition);
    if (erased.size() > MAX_PARTITIONS) {
      erased.removeFirst();
    }
  }

  /** Whether the second hint is owed. It is owed only once. */
  boolean take(PartitionId partition) {
    return !erased.isEmpty() && erased.remove(partition);
  }
}
