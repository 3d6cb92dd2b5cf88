package dev.baton.core.state;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.CleanedState;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a partition's records that compaction has rewritten, and the pass under way. It is
 * immutable, so a change shows as another instance, and partitions that were never compacted share
 * one.
 */
public final class CleanedChunks {
  private static final CleanedChunks NONE =
      new CleanedChunks(CleanedState.getDefaultInstance(), null);

  private final CleanedState state;
  private final @Nullable History stored;
  private final long bytes;

  private CleanedChunks(CleanedState state, @Nullable History stored) {
    this.state = state;
    this.stored = stored;
    this.bytes = stored == null ? 0 : stored.bytes();
  }

  static CleanedChunks of(PartitionId partition, CleanedState state) {
    return state.getNextSlot() == 0 ? NONE : new CleanedChunks(state, inStore(partition, state));
  }

  /**
   * Former and planned members copy no offers, so a swap would leave their copies useless. With
   * none, a pass does not wait for the release, which may be waiting for room on a member's disk.
   */
  public static boolean allowsPass(Route route) {
    return !route.hasPlanned() && route.getFormerCount() == 0;
  }

  /** Whether a pass has ever begun. */
  public boolean exists() {
    return stored != null;
  }

  /** Oldest first, with their true offsets. Each ends at its last record. */
  public List<Chunk> chunks() {
    return state.getChunksList();
  }

  /** Compaction has removed no record from this offset on. */
  public long cleanedTo() {
    return state.getCleanedTo();
  }

  public long bytes() {
    return bytes;
  }

  public @Nullable CleaningPass pass() {
    return state.hasPass() ? state.getPass() : null;
  }

  /** By rising offset. */
  public List<Compact.Mark> marks() {
    return state.getMarksList();
  }

  /** The first chunk that ends after the offset. */
  public @Nullable Chunk chunkAfter(long offset) {
    int low = 0;
    int high = state.getChunksCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (state.getChunks(middle).getEndOffset() > offset) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low < state.getChunksCount() ? state.getChunks(low) : null;
  }

  /**
   * The chunks by address, so that they are copied and verified like any other history. Its gaps
   * are the slots that are finished with, and it ends before those that are reserved.
   */
  public @Nullable History stored() {
    return stored;
  }

  CleanedState state() {
    return state;
  }

  private static History inStore(PartitionId partition, CleanedState state) {
    List<Chunk> chunks =
        state.getChunksList().stream()
            .map(Slots::asStored)
            .sorted(Comparator.comparingLong(Chunk::getFirstOffset))
            .toList();
    long end = Slots.start(state.hasPass() ? state.getPass().getFirstSlot() : state.getNextSlot());
    var gaps = new ArrayList<Gap>();
    for (int i = 0; i < chunks.size(); i++) {
      long from = chunks.get(i).getEndOffset();
      long to = i + 1 < chunks.size() ? chunks.get(i + 1).getFirstOffset() : end;
      if (from < to) {
        gaps.add(Gap.newBuilder().setFrom(from).setTo(to).build());
      }
    }
    return new History(partition.cleaned(), chunks, end, gaps);
  }
}
