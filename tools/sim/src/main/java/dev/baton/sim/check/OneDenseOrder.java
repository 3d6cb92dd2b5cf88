package dev.baton.sim.check;

import com.google.protobuf.ByteString;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.KeyedPayload;
import dev.baton.sim.world.Trace;
import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * All stores, acknowledgements and reads agree on one order: one batch at each offset, one offset
 * for each batch, no gap within a read, and no batch that nobody sent.
 */
final class OneDenseOrder {
  private final Map<ByteString, Sent> sent = new HashMap<>();
  private final Map<ByteString, Long> offsets = new HashMap<>();
  private final Map<PartitionId, TreeMap<Long, Sent>> logs = new HashMap<>();
  private final Set<PartitionId> mayLeap = new HashSet<>();

  void allowLeap(PartitionId partition) {
    mayLeap.add(partition);
  }

  void sent(Sent batch) {
    sent.put(batch.payload(), batch);
  }

  void placed(Sent batch, long offset) {
    Long known = offsets.putIfAbsent(batch.payload(), offset);
    if (known != null) {
      Violation.unless(
          known == offset,
          this,
          () -> "%s has %s at both %d and %d".formatted(batch.partition(), batch, known, offset));
      return;
    }
    var log = log(batch.partition());
    var before = log.lowerEntry(offset + batch.count());
    if (before != null) {
      Violation.unless(
          before.getKey() + before.getValue().count() <= offset,
          this,
          () ->
              "%s has %s at %d, which overlaps %s at %d"
                  .formatted(batch.partition(), batch, offset, before.getValue(), before.getKey()));
    }
    log.put(offset, batch);
  }

  /** Every batch that the partition has ever held, by offset. */
  NavigableMap<Long, Sent> log(PartitionId partition) {
    return logs.computeIfAbsent(partition, _ -> new TreeMap<>());
  }

  long end(PartitionId partition) {
    var last = log(partition).lastEntry();
    return last == null ? 0 : last.getKey() + last.getValue().count();
  }

  /** Checks that the batches hold the offset and then follow one another. */
  void dense(PartitionId partition, long offset, List<Batch> batches) {
    for (int i = 0; i < batches.size(); i++) {
      Batch batch = batches.get(i);
      long base = batch.getBaseOffset();
      Violation.unless(
          i == 0
              ? (base <= offset || isLeap(partition, offset, base))
                  && offset < base + batch.getCount()
              : base == batches.get(i - 1).getBaseOffset() + batches.get(i - 1).getCount(),
          this,
          () -> "a read of %s from %d is not dense at %d".formatted(partition, offset, base));
    }
  }

  private boolean isLeap(PartitionId partition, long from, long to) {
    return mayLeap.contains(partition)
        && to >= 1_000_000_000_000L
        && to % RecoveryJumps.OFFSETS_PER_SECOND == 0
        && log(partition).subMap(from, to).isEmpty();
  }

  void intact(PartitionId partition, Batch batch) {
    Violation.unless(
        !Garbling.isGarbled(batch),
        this,
        () -> "%s served a damaged batch at %d".formatted(partition, batch.getBaseOffset()));
  }

  /** A compacted batch as it was first stored. */
  Batch beforeCompaction(Batch batch) {
    KeyedPayload payload = KeyedPayload.of(batch);
    Batch.Builder whole =
        batch.toBuilder().setBaseOffset(payload.origin()).setPayload(payload.sent());
    Sent original = sent.get(Garbling.original(whole.build()));
    return whole.setCount(original == null ? 0 : original.count()).build();
  }

  /** Finds who sent a batch that was read. */
  Sent identify(PartitionId partition, Batch batch) {
    Sent original = sent.get(Garbling.original(batch));
    if (original == null
        || !original.partition().equals(partition)
        || original.timestamp() != batch.getMaxTimestamp()
        || original.count() != batch.getCount()) {
      throw new Violation(
          "OneDenseOrder", "nobody sent {%s} to %s".formatted(Trace.text(batch), partition));
    }
    return original;
  }
}
