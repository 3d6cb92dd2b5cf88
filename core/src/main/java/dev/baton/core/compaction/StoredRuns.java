package dev.baton.core.compaction;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Chunk;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.Slots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Finds which of a partition's offsets a store holds, cleaned or not, with no state to list them. A
 * run is given as a chunk that has only its offsets and its address.
 */
public final class StoredRuns {
  private record Slot(RecordStore store, PartitionId partition, long number) {}

  private final Resources resources;

  /** From address to offset. Each takes a read, and all of them may outlast whoever asked. */
  private final Map<Slot, Long> shifts = new HashMap<>();

  public StoredRuns(Resources resources) {
    this.resources = resources;
  }

  public static List<Chunk> uncleaned(RecordStore store, PartitionId key) {
    var runs = new ArrayList<Chunk>();
    for (long from = store.firstHeld(key, 0); from < Long.MAX_VALUE; ) {
      long to = store.firstMissing(key, from);
      runs.add(Chunk.newBuilder().setFirstOffset(from).setEndOffset(to).build());
      from = store.firstHeld(key, to);
    }
    return runs;
  }

  /** Gives what is held of each slot, lowest first. */
  public void cleaned(RecordStore store, PartitionId partition, Consumer<List<Chunk>> done) {
    locate(store, partition, 0, new ArrayList<>(), done);
  }

  private void locate(
      RecordStore store,
      PartitionId partition,
      long address,
      List<Chunk> runs,
      Consumer<List<Chunk>> done) {
    PartitionId key = partition.cleaned();
    for (long next = store.firstHeld(key, address); next < Long.MAX_VALUE; ) {
      long from = next;
      Chunk.Builder run = Chunk.newBuilder().setAddress(from);
      var slot = new Slot(store, partition, Slots.slotOf(run));
      Long shift = shifts.get(slot);
      if (shift == null) {
        learnShift(slot, from, () -> locate(store, partition, from, runs, done));
        return;
      }
      long to = store.firstMissing(key, from);
      runs.add(run.setFirstOffset(from + shift).setEndOffset(to + shift).build());
      next = store.firstHeld(key, to);
    }
    done.accept(runs);
  }

  /** What turns out to be damaged is not given, and is no longer held. */
  private void learnShift(Slot slot, long address, Runnable done) {
    slot.store()
        .read(
            slot.partition().cleaned(),
            address,
            1,
            batches -> {
              batches.forEach(
                  it ->
                      shifts.put(
                          slot, resources.cleaner.endOffsetOf(it.getPayload()) - Chunks.end(it)));
              resources.host.scheduler().soon(done);
            });
  }
}
