package dev.baton.sim.world;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.JournalRecord;
import dev.baton.core.proto.Member;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Hears the observers of all nodes. It is called from inside a node, so it must not act on one. */
public interface Witness {
  default void applied(Member by, PartitionId partition, long index, Entry entry) {}

  /** Comes just before a Release is {@link #applied}, with the chunks that each key then has. */
  default void releasing(PartitionId partition, Map<PartitionId, List<Chunk>> retained) {}

  default void leading(Member leader, PartitionId partition, long leg, long term) {}

  /** A leader is about to deliver scheduled messages. */
  default void firing(Member leader, PartitionId partition, long wallClockMs, long trueMs) {}

  /** The core has given its store a batch of a partition or a lane, which it may have had. */
  default void stored(Member by, PartitionId key, Batch batch, boolean isNew) {}

  default void read(Member by, PartitionId key, List<Batch> batches) {}

  default void digesting(Member by, PartitionId key, long fromOffset) {}

  default void removed(Member by, PartitionId key, long fromOffset, long toOffset) {}

  /** A store begins to flush these keys. What this returns is run once it has done so. */
  default Runnable flushing(Member by, Predicate<PartitionId> keys) {
    return () -> {};
  }

  /** A node's journal has this record on disk. */
  default void synced(int node, JournalRecord record) {}

  /** A node has started, and has found this on its disk. */
  default void reopened(int node, RecordStore store, List<JournalRecord> journal) {}

  default void clockSet(int node, long skewMs) {}

  default void sent(Envelope envelope) {}

  default void received(int node, Envelope envelope) {}

  default void on(Member at, Observer.Event event, PartitionId partition) {}

  /** Some disk has only so much room from now on. */
  default void diskLimited() {}
}
