package dev.baton.kafka.fetch;

import dev.baton.core.api.Broker;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Status;
import dev.baton.kafka.mirror.OutgoingBatch;
import java.util.List;

/** A {@link Broker.Reading}, whose batches may also come from a {@link Tail}. */
record Found(
    Status status,
    List<? extends OutgoingBatch> batches,
    long startOffset,
    long endOffset,
    long stableOffset,
    List<AbortedTransaction> aborted) {
  static Found of(Broker.Reading read) {
    return new Found(
        read.status(),
        read.batches().stream().map(OutgoingBatch.Stored::new).toList(),
        read.startOffset(),
        read.endOffset(),
        read.stableOffset(),
        read.aborted());
  }
}
