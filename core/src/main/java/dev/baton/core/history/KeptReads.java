package dev.baton.core.history;

import dev.baton.core.codec.PackedBatches;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;
import dev.baton.core.state.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Gives a copy what consumers have read over a scarce link, so that it crosses neither for the copy
 * nor for the next consumer. Like {@link SideCopies}, it adds only while a copy is under way, as
 * the digests are checked after that.
 */
final class KeptReads {
  /** Each read that continues no stored records starts a file, and consumers may seek anywhere. */
  private static final int MAX_STARTS_IN_A_COPY = 16;

  private static final class Copy {
    final Replica replica;
    final BiConsumer<Verifier.Hole, PackedBatches> add;
    int starts;

    Copy(Replica replica, BiConsumer<Verifier.Hole, PackedBatches> add) {
      this.replica = replica;
      this.add = add;
    }
  }

  private final Host host;
  private final Map<PartitionId, Copy> copies = new HashMap<>();
  private boolean awaitsRoom;

  KeptReads(Host host) {
    this.host = host;
  }

  void begin(Replica replica, BiConsumer<Verifier.Hole, PackedBatches> add) {
    copies.put(replica.id(), new Copy(replica, add));
  }

  void end(Replica replica) {
    copies.computeIfPresent(replica.id(), (_, copy) -> copy.replica.equals(replica) ? null : copy);
  }

  void onRead(PartitionId key, List<Batch> batches) {
    Copy copy = copies.get(key);
    if (copy == null
        || awaitsRoom
        || host.directory().nodeState().getDiskLow()
        || !HistoryRepair.keepsHistory(host, copy.replica)) {
      return;
    }
    History history = copy.replica.state().data().records();
    long offset = batches.getFirst().getBaseOffset();
    long end = Math.min(history.endOffset(), history.gapAfter(offset));
    if (offset >= end
        || history.skipGaps(offset) > offset
        || host.store().firstMissing(key, offset) > offset) {
      return;
    }
    boolean continues = offset > 0 && host.store().firstMissing(key, offset - 1) == offset;
    if (continues || copy.starts++ < MAX_STARTS_IN_A_COPY) {
      copy.add.accept(new Verifier.Hole(history, offset, end), PackedBatches.of(batches));
      awaitsRoom = true;
      host.store().whenRoom(() -> awaitsRoom = false);
    }
  }
}
