package dev.baton.core.compaction;

import dev.baton.core.history.SpanScan;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Cleaner;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.Slots;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of a chunk that no disk has whole to a fresh slot, from any files that hold
 * its offsets. Disks of different moments may have them from before a pass, or after it.
 *
 * <p>Each offset comes from the chunk's own slot if that can be read, else from the latest before
 * it, else as its producer sent it. A later slot comes last, as it may have dropped a record for
 * one that is lost. What no file has stays a hole in the new chunk, for a write-off to list.
 */
public final class ChunkRebuild {
  /** The stores of all nodes. A read that fails is never answered. */
  public interface Stores {
    /** The next batches that one node holds. The first may begin before the address. */
    void read(int node, PartitionId key, long address, Consumer<List<Batch>> done);

    /** The next batches that any node holds, from an offset on. */
    void next(PartitionId key, long offset, Consumer<List<Batch>> done);
  }

  /** One of a node's {@link StoredRuns}. */
  public record Run(int node, Chunk chunk) {}

  /** A run, and what has been read of it. */
  private static final class Source {
    final Run run;
    final Deque<Batch> batches = new ArrayDeque<>();

    /** Nothing before it is of use. */
    long from;

    Source(Run run) {
      this.run = run;
      from = run.chunk().getFirstOffset();
    }
  }

  private final Resources resources;
  private final Replica replica;
  private final Stores stores;
  private final Chunk input;
  private final List<Source> sources;
  private final Chunk.Builder output;
  private final Runnable turn = this::step;
  private final Consumer<Batch> onBatch;
  private final Consumer<Chunk> done;
  private final Consumer<String> failed;
  private Cleaner.@Nullable KeyMap cleaner;
  private Cleaner.Tally tally = Cleaner.Tally.NONE;
  private final SpanScan outcomes = new SpanScan(0);

  /** All before it is written, empty or lost. */
  private long position;

  /** Where the last batch or hole of the output ends. */
  private long writtenTo;

  /**
   * @param onBatch given each batch that is kept, with its true offsets
   */
  public ChunkRebuild(
      Resources resources,
      Replica replica,
      Stores stores,
      List<Run> runs,
      Chunk input,
      Consumer<Batch> onBatch,
      Consumer<Chunk> done,
      Consumer<String> failed) {
    this.resources = resources;
    this.replica = replica;
    this.stores = stores;
    this.input = input;
    this.onBatch = onBatch;
    this.done = done;
    this.failed = failed;
    long own = Slots.slotOf(input);
    sources =
        runs.stream()
            .filter(it -> it.chunk().getFirstOffset() < input.getEndOffset())
            .sorted(
                Comparator.comparing((Run it) -> Slots.slotOf(it.chunk()) > own)
                    .thenComparingLong(it -> Math.abs(Slots.slotOf(it.chunk()) - own)))
            .map(Source::new)
            .collect(Collectors.toCollection(ArrayList::new));
    output = input.toBuilder().clearBytes().clearDigest();
    position = input.getFirstOffset();
    writtenTo = position;
  }

  /** The slot must have been reserved in the log. */
  public void start(long slot) {
    output.setAddress(Slots.start(slot));
    resources.checking.await(turn);
  }

  /** Call it once there is an outcome, or a read has failed. */
  public void close() {
    if (cleaner != null) {
      cleaner.close();
    }
    resources.checking.leave(turn);
  }

  private void step() {
    if (position >= input.getEndOffset()) {
      done.accept(Chunks.counted(output.setEndOffset(writtenTo), tally));
      return;
    }
    sources.removeIf(it -> it.run.chunk().getEndOffset() <= Math.max(position, it.from));
    long limit = input.getEndOffset();
    for (Source source : sources) {
      if (source.from <= position) {
        take(source, limit);
        return;
      }
      limit = Math.min(limit, source.from);
    }
    position = limit;
    writtenTo = limit;
    goOn();
  }

  private void goOn() {
    resources.host.scheduler().soon(this::step);
  }

  /** A better source begins at the limit. */
  private void take(Source source, long limit) {
    source.batches.removeIf(it -> Chunks.end(it) <= position);
    List<Batch> due = source.batches.stream().takeWhile(it -> it.getBaseOffset() < limit).toList();
    if (due.isEmpty()) {
      fill(source);
    } else if (Slots.isCleaned(source.run.chunk())) {
      clean(due, List.of(), limit);
    } else {
      takeCommitted(source, due, limit);
    }
  }

  private void fill(Source source) {
    Chunk run = source.run.chunk();
    stores.read(
        source.run.node(),
        Slots.key(replica.id(), run),
        Slots.address(run, position),
        stored -> {
          List<Batch> batches = Slots.toOffsets(run, stored);
          source.batches.addAll(Digests.intactPrefix(batches));
          if (batches.isEmpty()) {
            source.from = run.getEndOffset();
          } else {
            Batch first = batches.getFirst();
            source.from = source.batches.isEmpty() ? Chunks.end(first) : first.getBaseOffset();
          }
          goOn();
        });
  }

  /**
   * All in a cleaned chunk counts as committed, so a batch whose marker cannot be read counts as
   * lost. Only for an uncleaned chunk does the state know the outcomes that lie beyond it.
   */
  private void takeCommitted(Source source, List<Batch> due, long limit) {
    long from = due.getFirst().getBaseOffset();
    long to = Chunks.end(due.getLast());
    outcomes.skipTo(from);
    due.forEach(outcomes::add);
    boolean isKnown = !Slots.isCleaned(input) && outcomes.position() >= input.getEndOffset();
    if (!isKnown && !outcomes.hasSettledAllBefore(to)) {
      stores.next(
          replica.id(),
          outcomes.position(),
          later -> {
            outcomes.skipTo(later.isEmpty() ? Long.MAX_VALUE : later.getFirst().getBaseOffset());
            later.forEach(outcomes::add);
            goOn();
          });
      return;
    }
    List<Batch> decided = due.stream().takeWhile(it -> !outcomes.isInDoubt(it)).toList();
    if (decided.isEmpty()) {
      source.from = Chunks.end(due.getFirst());
      goOn();
      return;
    }
    var aborted = new ArrayList<>(outcomes.aborted(from, to));
    aborted.addAll(replica.state().data().transactions().aborts().listed(from, to));
    clean(decided, aborted, limit);
  }

  private void clean(List<Batch> batches, List<AbortedTransaction> aborted, long limit) {
    if (cleaner == null) {
      cleaner = resources.cleaner.open(failed);
    }
    var committed = CommittedBatches.of(batches, aborted, input.getEndOffset());
    cleaner.slice(
        committed.batches(),
        position,
        limit,
        part -> {
          Cleaner.Rewritten left = limit == input.getEndOffset() ? committed.complete(part) : part;
          String noRoom = resources.takeRoom(Chunks.bytes(left.batches()));
          if (noRoom != null) {
            failed.accept(noRoom);
            return;
          }
          left.batches().forEach(this::write);
          tally = tally.plus(left.tally());
          position = Math.min(limit, Chunks.end(batches.getLast()));
          resources.host.store().whenRoom(this::goOn);
        });
  }

  private void write(Batch batch) {
    resources
        .host
        .store()
        .add(replica.id().cleaned(), Chunks.addCleaned(output, writtenTo, batch, input));
    writtenTo = Chunks.end(batch);
    onBatch.accept(batch);
  }
}
