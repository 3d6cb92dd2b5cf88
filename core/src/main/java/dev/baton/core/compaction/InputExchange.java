package dev.baton.core.compaction;

import dev.baton.core.compaction.Sweeper.Range;
import dev.baton.core.history.HistoryPeers;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Chunk;
import dev.baton.core.state.Slots;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * Frees a low disk that has missed swaps, and still holds their inputs. It copies the outputs one
 * at a time, oldest first, and frees the inputs that end before the first chunk that is lacking. So
 * no live record leaves the disk, and room for one chunk is enough.
 */
final class InputExchange {
  private final Resources resources;
  private final HistoryPeers peers;
  private final Replica replica;
  private final RecordStore store;
  private final Supplier<List<Range>> unlisted;
  private final Consumer<List<Range>> free;

  /** No state lists the inputs, so only the store knows their offsets. */
  private final StoredRuns runs;

  InputExchange(
      Resources resources,
      HistoryPeers peers,
      Replica replica,
      Supplier<List<Range>> unlisted,
      Consumer<List<Range>> free) {
    this.resources = resources;
    this.peers = peers;
    this.replica = replica;
    this.store = resources.host.store();
    this.unlisted = unlisted;
    this.free = free;
    this.runs = new StoredRuns(resources);
  }

  /** Frees some inputs, or else copies an output, or does nothing. */
  void step(Runnable done) {
    runs.cleaned(store, replica.id(), slots -> step(slots, done));
  }

  private void step(List<Chunk> slots, Runnable done) {
    Chunk lacking =
        replica.state().data().chunks().stream().dropWhile(this::isHeld).findFirst().orElse(null);
    if (lacking == null) {
      done.run();
      return;
    }
    List<Range> replaced = unlisted.get();
    List<Chunk> inputs =
        slots.stream().filter(run -> replaced.stream().anyMatch(rangeOf(run)::isWithin)).toList();
    var spent = new ArrayList<Range>();
    inputs.stream()
        .filter(it -> it.getEndOffset() <= lacking.getFirstOffset())
        .forEach(it -> spent.add(rangeOf(it)));
    Range uncleaned = replaced.getFirst();
    findBatchStart(
        Math.min(uncleaned.to(), lacking.getFirstOffset()),
        end -> {
          spent.add(new Range(replica.id(), 0, end));
          if (spent.stream().anyMatch(it -> it.isHeldIn(store))) {
            free.accept(spent);
            done.run();
          } else if ((!inputs.isEmpty() || uncleaned.isHeldIn(store)) && mayCopy(lacking)) {
            copy(lacking, done);
          } else {
            done.run();
          }
        });
  }

  /** A cleaned chunk may begin inside a batch as its producer sent it. */
  private void findBatchStart(long offset, LongConsumer done) {
    if (store.firstHeld(replica.id(), 0) >= offset) {
      done.accept(0);
    } else {
      store.read(
          replica.id(),
          offset,
          1,
          batches -> done.accept(batches.isEmpty() ? offset : batches.getFirst().getBaseOffset()));
    }
  }

  /** Part of a chunk would free nothing, and take the room of a smaller one from a later pass. */
  private boolean mayCopy(Chunk output) {
    return isWanted(output) && resources.hasRoomToExchange(output.getBytes());
  }

  private void copy(Chunk output, Runnable done) {
    PartitionId key = replica.id().cleaned();
    Chunk stored = Slots.asStored(output);
    long from = store.firstMissing(key, stored.getFirstOffset());
    var hole = new Range(key, from, Math.min(store.firstHeld(key, from), stored.getEndOffset()));
    new ChunkCopy(
            resources,
            peers,
            replica,
            List.of(stored),
            () -> isWanted(output),
            resources::takeRoomToExchange,
            outcome -> {
              boolean isOfNoUse = outcome == ChunkCopy.Outcome.WRONG_DIGEST || !isListed(output);
              if (isOfNoUse && !replica.isDropped() && hole.isHeldIn(store)) {
                store.remove(key, hole.from(), hole.to());
              }
              done.run();
            })
        .start();
  }

  private boolean isWanted(Chunk output) {
    return !replica.isDropped()
        && isListed(output)
        && Holders.of(replica.route()).anyMatch(node -> node == resources.host.node());
  }

  private boolean isListed(Chunk output) {
    Chunk listed = replica.state().data().cleaned().chunkAfter(output.getFirstOffset());
    return listed != null && rangeOf(listed).equals(rangeOf(output));
  }

  private boolean isHeld(Chunk chunk) {
    Range range = rangeOf(chunk);
    return store.firstMissing(range.key(), range.from()) >= range.to();
  }

  private Range rangeOf(Chunk chunk) {
    Chunk stored = Slots.asStored(chunk);
    return new Range(
        Slots.key(replica.id(), chunk), stored.getFirstOffset(), stored.getEndOffset());
  }
}
