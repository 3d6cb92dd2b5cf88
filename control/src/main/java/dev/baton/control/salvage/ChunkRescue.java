package dev.baton.control.salvage;

import static java.util.Objects.requireNonNull;

import dev.baton.core.compaction.ChunkRebuild;
import dev.baton.core.compaction.Resources;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Digests;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.Inquiry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.WriteOff;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import dev.baton.core.state.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A leader's last search before it writes off the holes of a chunk. Replicas count only what their
 * states list, but other files may have those records.
 *
 * <pre>
 * a store that is set aside has some     take them, and give up nothing
 * they lie before or after a pass        rebuild the chunk, and give up nothing
 * neither                                write them off
 * </pre>
 *
 * <p>What the first two leave missing is listed by the next round, before that gives it up.
 */
final class ChunkRescue {
  private final Host host;
  private final Resources compaction;
  private final Replica replica;
  private final Leadership term;
  private final WriteOff order;
  private final PartitionId key;
  private final HolderStores stores;
  private final Consumer<Finding.Builder> done;

  /** As the store numbers them. */
  private final List<Gap> holes;

  private final List<Batch> found = new ArrayList<>();
  private @Nullable ChunkRebuild rebuild;
  private boolean hasFilledAHole;

  /**
   * @param done it has complied if the holes are written off
   */
  ChunkRescue(
      Host host,
      Resources compaction,
      Replica replica,
      Inquiry.GiveUp request,
      Salvager.Asker asker,
      Consumer<Finding.Builder> done) {
    this.host = host;
    this.compaction = compaction;
    this.replica = replica;
    this.done = done;
    term = requireNonNull(replica.leadership());
    order = request.getWriteOff();
    key = PartitionId.unpack(order.getKey());
    stores = new HolderStores(replica.id(), request.getHoldersList(), asker, this::fail);
    holes = History.gapsAround(order.getKeptList(), order.getChunk());
  }

  void run() {
    gather(order.getChunk().getFirstOffset());
  }

  private void gather(long address) {
    Gap hole = holes.stream().filter(it -> it.getTo() > address).findFirst().orElse(null);
    if (hole == null) {
      if (found.isEmpty() || contradictsTheDigest()) {
        searchOtherPasses();
      } else {
        keepWhatWasFound();
      }
      return;
    }
    stores.next(
        key,
        Math.max(address, hole.getFrom()),
        batches -> {
          batches.stream()
              .filter(it -> Chunks.end(it) <= hole.getTo() && Digests.isIntact(it))
              .forEach(found::add);
          long reached =
              batches.isEmpty()
                  ? hole.getTo()
                  : Math.min(hole.getTo(), Chunks.end(batches.getLast()));
          host.scheduler().soon(() -> gather(reached));
        });
  }

  /** Only a whole chunk can. Its store then has records that a recovery has overruled. */
  private boolean contradictsTheDigest() {
    long missing = holes.stream().mapToLong(it -> it.getTo() - it.getFrom()).sum();
    long digest =
        order.getKeptList().stream().mapToLong(Chunk::getDigest).sum()
            + found.stream().mapToLong(it -> Digests.of(it, it.getChecksum())).sum();
    return found.stream().mapToLong(Batch::getCount).sum() == missing
        && digest != order.getChunk().getDigest();
  }

  private void keepWhatWasFound() {
    String noRoom = compaction.takeRoom(Chunks.bytes(found));
    if (noRoom != null) {
      fail(noRoom);
      return;
    }
    for (Batch batch : found) {
      if (term.takesWrites()
          && host.store().firstHeld(key, batch.getBaseOffset()) >= Chunks.end(batch)) {
        host.store().add(key, batch);
      }
    }
    host.store().flush(() -> finish(false));
  }

  private void searchOtherPasses() {
    if (key.isScheduleLane() || !order.getChunk().getClosed()) {
      writeOff();
      return;
    }
    stores.runs(
        runs -> {
          if (runs.stream().noneMatch(it -> mayFillAHole(it.chunk()))) {
            writeOff();
          } else {
            rebuildNext(runs);
          }
        });
  }

  private boolean mayFillAHole(Chunk run) {
    return Slots.slotOf(run) != Slots.slotOf(order.getChunk())
        && overlapsAHole(run.getFirstOffset(), run.getEndOffset());
  }

  private boolean overlapsAHole(long fromOffset, long toOffset) {
    long shift = Slots.offset(order.getChunk(), 0);
    return holes.stream()
        .anyMatch(it -> it.getFrom() + shift < toOffset && fromOffset < it.getTo() + shift);
  }

  /** Cleaned chunks come first, so the uncleaned ones before this one are rebuilt too. */
  private void rebuildNext(List<ChunkRebuild.Run> runs) {
    DataContent data = replica.state().data();
    Chunk wanted =
        data.chunks().stream()
            .filter(it -> Slots.asStored(it).equals(order.getChunk()))
            .findAny()
            .orElse(null);
    if (wanted == null) {
      finish(false);
      return;
    }
    Chunk input = Slots.isCleaned(wanted) ? wanted : requireNonNull(data.records().first());
    if (!Slots.isCleaned(input) && input.getEndOffset() > data.stableOffset()) {
      fail("a transaction is still open among its lost records");
    } else if (input.getEndOffset() - input.getFirstOffset() > Slots.MAX_SPAN) {
      writeOff();
    } else {
      var next =
          new ChunkRebuild(
              compaction,
              replica,
              stores,
              runs,
              input,
              batch -> hasFilledAHole |= overlapsAHole(Chunks.end(batch) - 1, Chunks.end(batch)),
              output -> onRebuilt(input, output, input.equals(wanted) ? null : runs),
              this::fail);
      rebuild = next;
      propose(entryOf(Compact.Rebuild.newBuilder()), reply -> next.start(reply.getOffset()));
    }
  }

  /**
   * @param runs null if it is the chunk that has the holes
   */
  private void onRebuilt(Chunk input, Chunk output, @Nullable List<ChunkRebuild.Run> runs) {
    requireNonNull(rebuild).close();
    if (runs == null && !hasFilledAHole) {
      writeOff();
      return;
    }
    Entry.Builder swap = entryOf(Compact.Rebuild.newBuilder().setInput(input).setOutput(output));
    Runnable next = runs == null ? () -> finish(false) : () -> rebuildNext(runs);
    host.store().flush(() -> propose(swap, _ -> next.run()));
  }

  private void writeOff() {
    propose(
        Entry.newBuilder().setFeatureLevel(FeatureLevel.FENCES).setWriteOff(order),
        _ -> finish(true));
  }

  private static Entry.Builder entryOf(Compact.Rebuild.Builder step) {
    return Entry.newBuilder()
        .setFeatureLevel(FeatureLevel.REBUILT_CHUNKS)
        .setCompact(Compact.newBuilder().setRebuild(step));
  }

  /** The search may have taken long, and a disk may have turned up meanwhile. */
  private void propose(Entry.Builder entry, Consumer<Reply> next) {
    if (!term.takesWrites()
        || holes.stream().anyMatch(it -> host.store().firstHeld(key, it.getFrom()) < it.getTo())) {
      finish(false);
      return;
    }
    term.propose(
        entry,
        reply ->
            host.scheduler()
                .soon(Replies.isOk(reply) ? () -> next.accept(reply) : () -> finish(false)));
  }

  private void finish(boolean writtenOff) {
    done.accept(Finding.newBuilder().setComplied(writtenOff));
  }

  private void fail(String cause) {

    if (rebuild != null) {
      rebuild.close();
    }
    done.accept(Finding.newBuilder().setObstacle(Finding.Obstacle.newBuilder().setCause(cause)));
  }
}
