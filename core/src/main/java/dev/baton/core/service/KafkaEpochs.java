package dev.baton.core.service;

import dev.baton.core.api.SourceKafka.Truncated;
import dev.baton.core.model.Adoptions;
import dev.baton.core.proto.KafkaBatch;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Where Kafka's last leader epochs end in what this leader has read. An unclean election can take a
 * whole epoch, and its winner may have more of the one before than was ever committed.
 */
final class KafkaEpochs {
  private static final int MAX_EPOCHS = 16;

  private final NavigableMap<Integer, Long> ends = new TreeMap<>();

  KafkaEpochs(long readTo, int lastEpoch) {
    ends.put(lastEpoch, readTo);
  }

  void onRead(List<KafkaBatch> batches) {
    batches.forEach(it -> ends.put(it.getLeaderEpoch(), Adoptions.endOf(it)));
    while (ends.size() > MAX_EPOCHS) {
      ends.pollFirstEntry();
    }
  }

  /** What Kafka still has of all that was read. */
  Truncated keptOf(Truncated theirs) {
    long keptTo = Math.min(theirs.endOffset(), ends.getOrDefault(theirs.epoch(), 0L));
    return keptTo > 0 ? new Truncated(theirs.epoch(), keptTo) : Truncated.UNTOLD;
  }
}
