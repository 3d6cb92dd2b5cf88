package dev.baton.sim.check.transaction;

import dev.baton.sim.check.transaction.SentTransaction.Input;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * No two committed transactions process the same input, whatever zombies do. A group's offset is
 * never behind one that a client has been told of.
 */
final class InputsCountOnce {
  private record Source(String group, TopicPartition partition) {}

  private final Map<Source, Map<Long, SentTransaction>> processed = new HashMap<>();
  private final Map<Source, Long> told = new HashMap<>();

  void committed(SentTransaction transaction, Input input) {
    var byOffset = processedOf(input.group(), input.partition());
    for (long offset = input.from(); offset < input.to(); offset++) {
      SentTransaction other = byOffset.put(offset, transaction);
      Violation.unless(
          other == null,
          this,
          () -> "%s and %s both committed, and share %s".formatted(other, transaction, input));
    }
  }

  void told(String group, TopicPartition partition, long offset) {
    told.merge(new Source(group, partition), offset, Math::max);
  }

  long highestTold(String group, TopicPartition partition) {
    return told.getOrDefault(new Source(group, partition), 0L);
  }

  void fetched(String group, TopicPartition partition, long offset, long toldWhenAsked) {
    Violation.unless(
        offset >= toldWhenAsked,
        this,
        () ->
            "%s is back at %d of %s, after %d".formatted(group, offset, partition, toldWhenAsked));
    told(group, partition, offset);
  }

  /** Once nothing is open, the offset counts exactly the inputs of committed transactions. */
  void settledAt(String group, TopicPartition partition, long offset) {
    int count = processedOf(group, partition).size();
    Violation.unless(
        count == offset,
        this,
        () -> "%s ends at %d of %s, but processed %d".formatted(group, offset, partition, count));
  }

  private Map<Long, SentTransaction> processedOf(String group, TopicPartition partition) {
    return processed.computeIfAbsent(new Source(group, partition), _ -> new HashMap<>());
  }
}
