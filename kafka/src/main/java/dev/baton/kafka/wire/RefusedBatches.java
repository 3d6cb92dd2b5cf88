package dev.baton.kafka.wire;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Records.Predecessor;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * For each partition, the oldest idempotent batch that a connection was refused and has not sent
 * again.
 *
 * <p>Clients retry a partition's batches from their oldest that has no answer, and answers keep
 * their order. So when that batch comes again, with no earlier one before it, the producer has none
 * earlier. And until it does, later batches have nothing to wait for.
 *
 * <p>A batch that was refused for good is barred in its partition's log. No client has a batch in
 * flight twice, so one that comes again on the connection that was told so was sent after that.
 */
public final class RefusedBatches {
  /** One that is forgotten only costs its producer another try. */
  private static final int MAX_PARTITIONS = 1_024;

  private record Refused(long producer, int epoch, int sequence) {
    Refused(Records batch) {
      this(batch.getProducerId(), batch.getProducerEpoch(), batch.getFirstSequence());
    }

    boolean isOf(Records batch) {
      return producer == batch.getProducerId() && epoch == batch.getProducerEpoch();
    }

    /** Sequences wrap. */
    boolean precedes(Records batch) {
      return isOf(batch) && (batch.getFirstSequence() - sequence) << 1 > 0;
    }
  }

  private record Barred(PartitionId partition, Refused batch) {}

  private final SequencedMap<PartitionId, Refused> oldest = new LinkedHashMap<>();

  /** The index of the entry that bars each batch. */
  private final SequencedMap<Barred, Long> barredAt = new LinkedHashMap<>();

  private boolean hasForgotten;

  public void onBarred(PartitionId partition, Records batch, long index) {
    barredAt.put(new Barred(partition, new Refused(batch)), index);
    if (barredAt.size() > MAX_PARTITIONS) {
      barredAt.pollFirstEntry();
    }
  }

  /** The index of a refusal that this copy of the batch was surely sent after, or zero. */
  public long sentAfterIndex(PartitionId partition, Records batch) {
    return barredAt.isEmpty()
        ? 0
        : barredAt.getOrDefault(new Barred(partition, new Refused(batch)), 0L);
  }

  /** What the connection shows of the batch before this one. */
  public Predecessor onSent(PartitionId partition, Records batch) {
    Refused refused = oldest.isEmpty() ? null : oldest.get(partition);
    if (refused == null) {
      return Predecessor.UNKNOWN;
    }
    if (refused.precedes(batch)) {
      return Predecessor.REFUSED;
    }
    oldest.remove(partition);
    return refused.isOf(batch) && refused.sequence == batch.getFirstSequence()
        ? Predecessor.NONE
        : Predecessor.UNKNOWN;
  }

  public void onRefused(PartitionId partition, Records batch) {
    Refused known = oldest.get(partition);
    if (batch.hasProducerId() && (known == null || !known.precedes(batch))) {
      oldest.put(partition, new Refused(batch));
    }
    if (oldest.size() > MAX_PARTITIONS) {
      oldest.pollFirstEntry();
      hasForgotten = true;
    }
  }

  /** For a batch that will come again, and whose partition is not known. */
  public void onRefusedUnnoted() {
    hasForgotten = true;
  }

  /** Whether the producer surely has no earlier batch to send again on this connection. */
  public boolean isOldest(PartitionId partition, Records batch) {
    Refused refused = oldest.get(partition);
    return !hasForgotten && (refused == null || !refused.precedes(batch));
  }

  /** The refused batch may have been stored through another connection. */
  public void onStored(PartitionId partition, Records batch) {
    if (!barredAt.isEmpty()) {
      barredAt.remove(new Barred(partition, new Refused(batch)));
    }
    Refused refused = oldest.isEmpty() ? null : oldest.get(partition);
    if (refused != null && refused.precedes(batch)) {
      oldest.remove(partition);
    }
  }
}
