package dev.baton.core.compaction;

import dev.baton.core.leg.Replica;
import dev.baton.core.port.Cleaner;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Compact;
import dev.baton.core.state.Chunks;
import dev.baton.core.state.Slots;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes a pass's next offer: it cleans the oldest chunks that are left into the reserved slots. */
final class Rewriter {
  /** Both the inputs and the offer are on every disk until the swap. */
  private static final long OFFER_BYTES = 48 << 20;

  private static final long OFFER_BYTES_ON_LOW_DISK = 1 << 20;

  /** Bounds the size of the entry. */
  private static final int MAX_INPUTS = 256;

  private final Resources resources;
  private final Replica replica;
  private final Selection selection;
  private final CleaningPass pass;
  private final Merging merging;
  private final Consumer<Compact.Offer> done;
  private final Deque<Chunk> inputs;
  private final Compact.Offer.Builder offer;
  private long roomBytes;
  private int slotsUsed;

  /** Where the chunks that are finished end. */
  private long coveredTo;

  // The chunk that is being written.
  private Chunk.Builder output = Chunk.newBuilder();
  private Cleaner.Tally tally = Cleaner.Tally.NONE;

  Rewriter(
      Resources resources,
      Replica replica,
      Selection selection,
      CleaningPass pass,
      Merging merging,
      Consumer<Compact.Offer> done) {
    this.resources = resources;
    this.replica = replica;
    this.selection = selection;
    this.pass = pass;
    this.merging = merging;
    this.done = done;
    List<Chunk> left =
        replica.state().data().chunksBetween(pass.getDoneTo(), pass.getClean().getEndOffset());
    inputs = new ArrayDeque<>(left.subList(0, Math.min(left.size(), MAX_INPUTS)));
    coveredTo = left.getFirst().getFirstOffset();
    offer = Compact.Offer.newBuilder().setFirstSlot(pass.getFirstSlot());
    boolean low =
        Holders.of(replica.route())
            .map(resources.host.directory()::nodeState)
            .anyMatch(node -> node != null && node.getDiskFilling());
    roomBytes = low ? OFFER_BYTES_ON_LOW_DISK : OFFER_BYTES;
  }

  void next() {
    // One input takes a second slot only if it spans more offsets than a slot does.
    Chunk input = roomBytes > 0 && slotsUsed + 2 <= Slots.RESERVED ? inputs.poll() : null;
    if (input == null) {
      finishOutput();
      done.accept(offer.build());
      return;
    }
    offer.setEndOffset(input.getEndOffset());
    if (!Chunks.isEmpty(output) && !merging.joins(output, input)) {
      finishOutput();
    }
    if (!Slots.isCleaned(input) || isToBeMerged(input)) {
      rewrite(input);
    } else if (selection.keepsAllOf(input, pass.getClean())) {
      keep(input);
    } else {
      rewriteIfItLoses(input);
    }
  }

  private boolean isToBeMerged(Chunk input) {
    Chunk next = inputs.peek();
    return merging.isSmall(input)
        && (!Chunks.isEmpty(output)
            || (next != null
                && (!Slots.isCleaned(next) || merging.isSmall(next))
                && merging.joins(input, next)));
  }

  private void rewriteIfItLoses(Chunk input) {
    selection.tally(
        input,
        pass.getClean(),
        sum -> sum.dropped() > 0,
        sum -> {
          if (sum.dropped() > 0) {
            rewrite(input);
          } else {
            keep(Chunks.counted(input.toBuilder(), sum));
          }
        });
  }

  private void keep(Chunk input) {
    finishOutput();
    offer.addChunks(input);
    coveredTo = input.getEndOffset();
    next();
  }

  private void rewrite(Chunk input) {
    selection.scan(
        input,
        (batches, more) ->
            selection.rewrite(
                input,
                batches,
                pass.getClean(),
                left -> {
                  String failure = left.batches().isEmpty() ? null : write(left, input);
                  if (failure == null) {
                    resources.host.store().whenRoom(more);
                  } else {
                    selection.fail(failure);
                  }
                }),
        this::next);
  }

  /** Gives the cause if it fails. */
  private @Nullable String write(Cleaner.Rewritten left, Chunk input) {
    long end = Chunks.end(left.batches().getLast());
    if (end - output.getFirstOffset() > Slots.MAX_SPAN) {
      finishOutput();
    }
    if (Chunks.isEmpty(output)) {
      // A recovery with no log takes a slot's word that the offsets before its first record are
      // empty.
      long first =
          end - coveredTo <= Slots.MAX_SPAN ? coveredTo : left.batches().getFirst().getBaseOffset();
      if (slotsUsed == Slots.RESERVED || end - first > Slots.MAX_SPAN) {
        return "the chunk at offset " + input.getFirstOffset() + " has too many records to clean";
      }
      output.setFirstOffset(first).setAddress(Slots.start(pass.getFirstSlot() + slotsUsed++));
    }
    if (!pass.equals(replica.state().data().cleaned().pass())) {
      return Pass.OVERTAKEN;
    }
    String noRoom = resources.takeRoom(Chunks.bytes(left.batches()));
    if (noRoom == null) {
      left.batches().forEach(batch -> store(batch, input));
      tally = tally.plus(left.tally());
    }
    return noRoom;
  }

  private void store(Batch batch, Chunk input) {
    long from = Chunks.isEmpty(output) ? output.getFirstOffset() : output.getEndOffset();
    roomBytes -= batch.getPayload().size();
    resources
        .host
        .store()
        .add(replica.id().cleaned(), Chunks.addCleaned(output, from, batch, input));
  }

  private void finishOutput() {
    if (!Chunks.isEmpty(output)) {
      offer.addChunks(Chunks.counted(output, tally));
      coveredTo = output.getEndOffset();
      output = Chunk.newBuilder();
      tally = Cleaner.Tally.NONE;
    }
  }
}
