package dev.baton.core.compaction;

import static java.util.Objects.requireNonNull;

import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.state.CleanedChunks;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import java.util.HashMap;
import java.util.Map;

/**
 * Frees the records that a compacted partition's state no longer lists.
 *
 * <p>It waits until that state is in this node's own journal. Others can commit a swap first, and a
 * recovery from this node after a crash would then need the inputs. It leaves alone the slots that
 * its state has yet to reach: a restart replays to an older state than the store may have.
 */
final class Sweeper {
  private record Listed(CleanedChunks cleaned, long retainedFrom) {}

  private final RecordStore store;
  private final Map<PartitionId, Listed> swept = new HashMap<>();

  Sweeper(RecordStore store) {
    this.store = store;
  }

  void sweep(Replica replica) {
    DataContent data = replica.state().data();
    var listed = new Listed(data.cleaned(), data.records().retainedFrom());
    if (!listed.equals(swept.put(replica.id(), listed))) {
      replica.whenStateIsDurable(() -> remove(replica, listed));
    }
  }

  void forget(PartitionId partition) {
    swept.remove(partition);
  }

  private void remove(Replica replica, Listed listed) {
    if (replica.isDropped()) {
      return;
    }
    History slots = requireNonNull(listed.cleaned().stored());
    remove(replica.id(), 0, Math.max(listed.retainedFrom(), listed.cleaned().cleanedTo()));
    remove(slots.key(), 0, slots.retainedFrom());
    slots.gaps().forEach(gap -> remove(slots.key(), gap.getFrom(), gap.getTo()));
  }

  private void remove(PartitionId key, long from, long to) {
    if (store.firstHeld(key, from) < to) {
      store.remove(key, from, to);
    }
  }
}
