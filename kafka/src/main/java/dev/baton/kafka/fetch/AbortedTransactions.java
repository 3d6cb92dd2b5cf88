package dev.baton.kafka.fetch;

import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.kafka.mirror.OutgoingBatch;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The list by which a {@code read_committed} consumer skips aborted records. */
final class AbortedTransactions {
  private AbortedTransactions() {}

  /**
   * Those that have a batch or their marker among these batches, in the order in which they first
   * appear. Other libraries sort the list, but kafkajs takes up one item at each record, and in any
   * other order would deliver aborted records.
   */
  static List<AbortedTransaction> among(
      List<OutgoingBatch> batches, List<AbortedTransaction> aborted) {
    var byProducer = new HashMap<Long, NavigableMap<Long, AbortedTransaction>>();
    for (AbortedTransaction each : aborted) {
      byProducer
          .computeIfAbsent(each.getProducerId(), _ -> new TreeMap<>())
          .put(each.getMarkerOffset(), each);
    }
    var found = new LinkedHashSet<AbortedTransaction>();
    for (OutgoingBatch batch : batches) {
      long producerId = batch.longAt(SplitBatches.PRODUCER_AT);
      // A compacted batch also spans the removed records before it, so only its end is its own.
      long lastOffset = batch.endOffset() - 1;
      var next =
          byProducer
              .getOrDefault(producerId, Collections.emptyNavigableMap())
              .ceilingEntry(lastOffset);
      if (next != null && next.getValue().getFirstOffset() <= lastOffset) {
        found.add(next.getValue());
      }
    }
    return List.copyOf(found);
  }
}
