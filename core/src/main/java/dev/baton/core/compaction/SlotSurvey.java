package dev.baton.core.compaction;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Cleaner;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleanedState;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.Slots;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Works out a partition's cleaned chunks from a store alone, for a recovery with no log.
 *
 * <p>The store may also hold what a swap has replaced, and an offer that was never swapped in. Each
 * is a sound cleaning of its own offsets. So uncleaned records count where they run on to the end
 * of all slots, and below them each offset is taken from its highest slot.
 */
public final class SlotSurvey {
  private final Resources resources;
  private final RecordStore store;
  private final PartitionId partition;
  private final Runnable turn = this::begin;

  /** What is held of each slot, highest first. They have only their offsets and addresses. */
  private final List<Chunk> runs;

  /** The offsets that uncleaned records, and then higher slots, already speak for. */
  private final List<Chunk> covered = new ArrayList<>();

  private final List<Chunk> found = new ArrayList<>();
  private Consumer<Optional<CleanedState>> done = _ -> {};

  /** It takes the store's cleaned {@link StoredRuns}. */
  public SlotSurvey(
      Resources resources, RecordStore store, PartitionId partition, List<Chunk> runs) {
    this.resources = resources;
    this.store = store;
    this.partition = partition;
    this.runs = runs.reversed();
  }

  /** Where the uncleaned records take over. */
  public long cleanedTo() {
    long end = runs.stream().mapToLong(Chunk::getEndOffset).reduce(0, Math::max);
    long from = store.firstHeld(partition, 0);
    while (from < end && store.firstMissing(partition, from) < end) {
      from = store.firstHeld(partition, store.firstMissing(partition, from));
    }
    return Math.min(from, end);
  }

  /** Reads all slots. Call it once. It gives nothing if the cleaner fails. */
  public void describe(Consumer<Optional<CleanedState>> whenDone) {
    done = whenDone;
    resources.checking.await(turn);
  }

  private void begin() {

    covered.add(
        Chunk.newBuilder().setFirstOffset(cleanedTo()).setEndOffset(Long.MAX_VALUE).build());
    new Reading(runs.iterator()).nextRun();
  }

  /** What turns out to be damaged is not given, and is no longer held. */
  private void read(long address, int maxBytes, Consumer<List<Batch>> done) {
    store.read(
        partition.cleaned(),
        address,
        maxBytes,
        batches -> resources.host.scheduler().soon(() -> done.accept(batches)));
  }

  private final class Reading {
    private final Iterator<Chunk> unread;
    private final Cleaner.KeyMap counter = resources.cleaner.open(this::fail);

    // The chunk that is being described.
    private Chunk.Builder chunk = Chunk.newBuilder();
    private Cleaner.Tally tally = Cleaner.Tally.NONE;

    Reading(Iterator<Chunk> unread) {
      this.unread = unread;
    }

    void nextRun() {
      if (unread.hasNext()) {
        Chunk run = unread.next();
        readOn(run, run.getFirstOffset());
        return;
      }
      found.sort(Comparator.comparingLong(Chunk::getFirstOffset));
      CleanedState state =
          CleanedState.newBuilder()
              .addAllChunks(found)
              .setCleanedTo(covered.getFirst().getFirstOffset())
              .build();
      finish(Optional.of(state));
    }

    private void readOn(Chunk run, long offset) {
      Chunk stored = Slots.asStored(run);
      long from = store.firstHeld(partition.cleaned(), Slots.address(run, offset));
      if (from >= stored.getEndOffset()) {
        finishChunk();
        covered.add(run);
        nextRun();
        return;
      }
      List<Chunk> rivals =
          covered.stream()
              .filter(it -> overlaps(it, run.getFirstOffset(), run.getEndOffset()))
              .toList();
      Predicate<Batch> counts =
          batch ->
              rivals.stream()
                  .noneMatch(it -> overlaps(it, batch.getBaseOffset(), Chunks.end(batch)));
      read(
          from,
          Resources.READ_BYTES,
          got -> {
            List<Batch> batches = Slots.toOffsets(run, got);
            List<Batch> taken =
                batches.stream().dropWhile(counts.negate()).takeWhile(counts).toList();
            if (taken.isEmpty()) {
              readOn(run, batches.isEmpty() ? offset : Chunks.end(batches.getLast()));
            } else {
              counter.tally(taken, 0, part -> take(run, taken, part));
            }
          });
    }

    private void take(Chunk run, List<Batch> batches, Cleaner.Tally part) {
      long first = batches.getFirst().getBaseOffset();
      if (first != chunk.getEndOffset()) {
        finishChunk();
      }
      if (Chunks.isEmpty(chunk)) {
        chunk.setAddress(Slots.address(run, first));
      }
      long nowMs = resources.host.scheduler().wallClockMs();
      Chunk.Builder dates = Chunk.newBuilder().setFirstAppendMs(nowMs).setLastAppendMs(nowMs);
      batches.forEach(batch -> Chunks.add(chunk, batch, dates));
      tally = tally.plus(part);
      readOn(run, chunk.getEndOffset());
    }

    private void finishChunk() {
      if (!Chunks.isEmpty(chunk)) {
        found.add(Chunks.counted(chunk, tally));
      }
      chunk = Chunk.newBuilder();
      tally = Cleaner.Tally.NONE;
    }

    private void fail(String cause) {
      resources.host.observer().warn(partition + ": its cleaned records cannot be read: " + cause);
      finish(Optional.empty());
    }

    private void finish(Optional<CleanedState> result) {
      counter.close();
      resources.checking.leave(turn);
      done.accept(result);
    }

    private static boolean overlaps(Chunk chunk, long from, long to) {
      return from < chunk.getEndOffset() && chunk.getFirstOffset() < to;
    }
  }
}
