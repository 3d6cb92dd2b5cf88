package dev.baton.sim.check;

import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.Violation;

/** A lookup by time gives the first retained batch that is late enough, and skips none. */
final class LookupsFindTheFirst {
  /** Asks for the batch with the highest timestamp. */
  private static final long LATEST = Long.MAX_VALUE;

  private final OneDenseOrder order;
  private final LatestSurvives compaction;

  LookupsFindTheFirst(OneDenseOrder order, LatestSurvives compaction) {
    this.compaction = compaction;
    this.order = order;
  }

  void answered(PartitionId partition, long timestamp, long endWhenAsked, Reading reading) {
    Batch found = reading.batches().isEmpty() ? null : reading.batches().getFirst();
    Violation.unless(
        found == null || timestamp == LATEST || found.getMaxTimestamp() >= timestamp,
        this,
        () -> "%s gave too early a batch for time %d".formatted(partition, timestamp));
    long searchedTo = found == null || timestamp == LATEST ? endWhenAsked : found.getBaseOffset();
    long wanted = timestamp != LATEST ? timestamp : found == null ? 0 : found.getMaxTimestamp() + 1;
    order
        .log(partition)
        .headMap(searchedTo)
        .forEach(
            (offset, batch) ->
                Violation.unless(
                    offset + batch.count() <= reading.startOffset()
                        || batch.timestamp() < wanted
                        || compaction.mayBeEmpty(
                            partition,
                            Math.max(offset, reading.startOffset()),
                            offset + batch.count()),
                    this,
                    () ->
                        "%s, asked for time %d, passed over %s at %d with time %d"
                            .formatted(partition, timestamp, batch, offset, batch.timestamp())));
  }
}
