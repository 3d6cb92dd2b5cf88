package dev.baton.core.state;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleanedState;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.WriteOff;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * How entries change a partition's cleaned chunks.
 *
 * <pre>
 * idle      --Clean-->  reserved   the window is fixed, and the leader may fill some slots
 * reserved  --Offer-->  offered    new chunks are named, but are not history yet
 * offered   --Swap-->   reserved   they replace their inputs; idle if those ended the window
 * any       --Stop-->   idle       so do Open, Plan, Seal, WriteOff, Rebuild, and a Trim of inputs
 * </pre>
 */
record CompactionFold(DataContent data) {
  private static final int MAX_MARKS = 16;
  private static final Reply OVERTAKEN = Replies.refused("its records or its members have changed");

  Reply apply(Compact entry, Route route, long index) {
    return switch (entry.getStepCase()) {
      case CUT -> data.records().cut(entry.getCut()) ? Replies.OK : OVERTAKEN;
      case CLEAN -> clean(entry.getClean(), route, index);
      case OFFER -> offer(entry.getOffer());
      case SWAP -> swap(entry.getSwap());
      case MARK -> mark(entry.getMark());
      case STOP -> endPass();
      case REBUILD ->
          entry.getRebuild().hasInput() ? rebuild(entry.getRebuild()) : reserveOne(index);
      case STEP_NOT_SET -> throw new IllegalStateException("cannot fold " + entry);
    };
  }

  /** Its slots are never reserved again, as a deposed leader may have written to them. */
  Reply endPass() {
    return state().hasPass() ? set(state().toBuilder().clearPass()) : Replies.OK;
  }

  /** Call this before the other chunks are dropped. */
  void dropBefore(long offset) {
    if (!data.cleaned().exists()) {
      return;
    }
    if (!data.chunksBetween(state().getPass().getDoneTo(), offset).isEmpty()) {
      endPass();
    }
    set(replacing(0, offset, List.of()));
  }

  /**
   * The store counts only for the slots that this state has yet to reach. It may lack a listed
   * chunk, as its node takes those back once it hears of this state, and may still hold the dead
   * slot that the chunk replaced.
   */
  void skipTo(CleanedState found) {
    History known = data.cleaned().stored();
    List<Chunk> later =
        found.getChunksList().stream()
            .filter(it -> known == null || it.getAddress() >= known.endOffset())
            .toList();
    Stream<Chunk> unreplaced =
        state().getChunksList().stream()
            .filter(
                own ->
                    later.stream()
                        .noneMatch(
                            it ->
                                it.getFirstOffset() < own.getEndOffset()
                                    && own.getFirstOffset() < it.getEndOffset()));
    List<Chunk> all =
        Stream.concat(unreplaced, later.stream())
            .sorted(Comparator.comparingLong(Chunk::getFirstOffset))
            .toList();
    data.crossings().compact(data.chunks(), all);
    data.records().dropBefore(found.getCleanedTo());
    long slot = 1 + all.stream().mapToLong(Slots::slotOf).reduce(state().getNextSlot(), Math::max);
    set(found.toBuilder().clearChunks().addAllChunks(all).setNextSlot(slot));
  }

  /** Puts the kept parts of a cleaned chunk in its place, and gives the offsets that are lost. */
  List<Gap> writeOff(WriteOff order) {
    Chunk seen = order.getChunk();
    Chunk whole = data.cleaned().chunkAfter(seen.getOffsetAtAddress());
    if (whole == null || !Slots.asStored(whole).equals(seen)) {
      return List.of();
    }
    var parts = new ArrayList<Chunk>();
    for (Chunk kept : order.getKeptList()) {
      long from = Slots.offset(seen, kept.getFirstOffset());
      long to = Slots.offset(seen, kept.getEndOffset());
      long span = whole.getEndOffset() - whole.getFirstOffset();
      parts.add(
          History.partOf(whole, from, to, kept.getDigest()).toBuilder()
              .setAddress(kept.getFirstOffset())
              .setRecords(whole.getRecords() * (to - from) / span)
              .build());
    }
    set(replacing(whole.getFirstOffset(), whole.getEndOffset(), parts));
    return History.gapsAround(parts, whole);
  }

  private Reply reserveOne(long index) {
    long slot = freeSlot(index);
    set(state().toBuilder().clearPass().setNextSlot(slot + 1));
    return Reply.newBuilder().setOffset(slot).build();
  }

  private Reply rebuild(Compact.Rebuild step) {
    Chunk input = step.getInput();
    if (!state().getChunksList().contains(input) && !input.equals(data.records().first())) {
      return OVERTAKEN;
    }
    Chunk output = step.getOutput();
    List<Chunk> outputs =
        output.getFirstOffset() < output.getEndOffset() ? List.of(output) : List.of();
    long end = input.getEndOffset();
    set(swapped(input.getFirstOffset(), end, outputs).clearPass());
    if (end == data.endOffset() && output.getEndOffset() < end) {
      // A consumer must be able to reach the end.
      data.records().lose(History.gapsAround(outputs, input), state().getChunksList());
      data.records().dropBefore(data.startOffset());
    }
    return Replies.OK;
  }

  private long freeSlot(long index) {
    return Math.max(state().getNextSlot(), Slots.lowestAt(index));
  }

  private Reply clean(Compact.Clean clean, Route route, long index) {
    if (!CleanedChunks.allowsPass(route) || !endsChunk(0, clean.getEndOffset())) {
      return OVERTAKEN;
    }
    long slot = freeSlot(index);
    if (slot + Slots.RESERVED > Slots.MAX_SLOT) {
      return Replies.refused("it has used up its addresses for cleaned records");
    }
    var pass = CleaningPass.newBuilder().setIndex(index).setClean(clean);
    return set(reserving(slot, state().toBuilder().setPass(pass)));
  }

  /** Its inputs begin where the last swap ended, so an older value always goes before a newer. */
  private Reply offer(Compact.Offer offer) {
    CleaningPass pass = state().getPass();
    if (!state().hasPass()
        || pass.hasOffer()
        || offer.getFirstSlot() != pass.getFirstSlot()
        || offer.getEndOffset() > pass.getClean().getEndOffset()
        || !endsChunk(pass.getDoneTo(), offer.getEndOffset())) {
      return OVERTAKEN;
    }
    return set(state().toBuilder().setPass(pass.toBuilder().setOffer(offer)));
  }

  private Reply swap(Compact.Swap swap) {
    CleaningPass pass = state().getPass();
    if (!pass.hasOffer() || swap.getFirstSlot() != pass.getFirstSlot()) {
      return OVERTAKEN;
    }
    List<Chunk> outputs = pass.getOffer().getChunksList();
    long end = pass.getOffer().getEndOffset();

    // The leader has written to no slot that its offer leaves out.
    long slot =
        1 + outputs.stream().mapToLong(Slots::slotOf).reduce(pass.getFirstSlot(), Math::max);
    CleanedState.Builder next = swapped(pass.getDoneTo(), end, outputs);
    if (end == pass.getClean().getEndOffset() || slot + Slots.RESERVED > Slots.MAX_SLOT) {
      return set(next.clearPass().setNextSlot(slot));
    }
    next.getPassBuilder().clearOffer().setDoneTo(end);
    return set(reserving(slot, next));
  }

  /** Drops the uncleaned ones among the inputs, and gives the next state of the cleaned. */
  private CleanedState.Builder swapped(long from, long end, List<Chunk> outputs) {
    data.crossings().compact(data.chunksBetween(from, end), outputs);
    data.records().dropChunksBefore(end);
    data.dropSpentAborts();
    return replacing(from, end, outputs).setCleanedTo(Math.max(state().getCleanedTo(), end));
  }

  /** Leaving a mark out only keeps its tombstones until the next, so the closest one goes. */
  private Reply mark(Compact.Mark mark) {
    CleanedState.Builder next = state().toBuilder().addMarks(mark);
    if (next.getMarksCount() > MAX_MARKS) {
      next.removeMarks(
          IntStream.range(1, MAX_MARKS)
              .boxed()
              .min(
                  Comparator.comparingLong(
                      i -> next.getMarks(i + 1).getAtMs() - next.getMarks(i - 1).getAtMs()))
              .orElseThrow());
    }
    return set(next);
  }

  private boolean endsChunk(long from, long to) {
    List<Chunk> chunks = data.chunksBetween(from, to);
    return !chunks.isEmpty()
        && chunks.getLast().getEndOffset() == to
        && chunks.getLast().getClosed();
  }

  private CleanedState.Builder replacing(long from, long to, List<Chunk> others) {
    List<Chunk> all = state().getChunksList();
    return state().toBuilder()
        .clearChunks()
        .addAllChunks(all.stream().filter(it -> it.getEndOffset() <= from).toList())
        .addAllChunks(others)
        .addAllChunks(all.stream().filter(it -> it.getEndOffset() > to).toList());
  }

  /** Marks below the pass's horizon have served, as a later one has come of age too. */
  private static CleanedState.Builder reserving(long slot, CleanedState.Builder next) {
    long horizon = next.getPassBuilder().setFirstSlot(slot).getClean().getTombstonesBefore();
    while (next.getMarksCount() > 0 && next.getMarks(0).getOffset() < horizon) {
      next.removeMarks(0);
    }
    return next.setNextSlot(slot + Slots.RESERVED);
  }

  private CleanedState state() {
    return data.cleaned().state();
  }

  private Reply set(CleanedState.Builder next) {
    data.setCleaned(next.build());
    return Replies.OK;
  }
}
