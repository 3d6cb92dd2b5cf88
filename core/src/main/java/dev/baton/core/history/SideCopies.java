package dev.baton.core.history;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Chunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Further places at which one replica's long hole is being filled. Each starts in the middle of
 * what is missing, and ends at stored records or at its first failure. The replica's own pass goes
 * over everything all the same, so only that decides what is lost, and when the copy is done.
 */
final class SideCopies {
  private static final int MAX_COPIES = 7;

  /** A short hole is filled by then. */
  private static final int READS_BETWEEN_SPLITS = 8;

  private final List<Copy> running = new ArrayList<>(0);
  private int reads;

  /** Takes each hole that the replica's pass is about to read, and sometimes gives a new copy. */
  Optional<Copy> beforeRead(Verifier.Hole hole, RecordStore store) {
    PartitionId key = hole.history().key();
    // The pass has caught up with these, and both would read the same batches.
    running.removeIf(
        it -> it.hole.history().key().equals(key) && it.hole.offset() <= hole.offset());
    // Until a copy has stored something, the same place would be chosen again.
    if (++reads % READS_BETWEEN_SPLITS != 0
        || running.size() == MAX_COPIES
        || running.stream().anyMatch(it -> it.askedAt <= it.hole.offset())) {
      return Optional.empty();
    }
    Verifier.Hole longest = hole;
    for (Copy copy : running) {
      Verifier.Hole rest = copy.from(store.firstMissing(copy.key(), copy.askedAt));
      longest = lengthOf(rest, store) > lengthOf(longest, store) ? rest : longest;
    }
    return splitOff(longest, longest.offset() + lengthOf(longest, store));
  }

  /** The digests are checked next, and nothing may be copied into a chunk meanwhile. */
  void endAll() {
    running.clear();
  }

  private static long lengthOf(Verifier.Hole hole, RecordStore store) {
    long held = store.firstHeld(hole.history().key(), hole.offset());
    return Math.min(held, hole.endOffset()) - hole.offset();
  }

  /** Only a chunk's start is known to be a boundary between batches. */
  private Optional<Copy> splitOff(Verifier.Hole hole, long end) {
    long[] starts =
        hole.history().chunks().stream()
            .mapToLong(Chunk::getFirstOffset)
            .filter(start -> start > hole.offset() && start < end)
            .toArray();
    if (starts.length < 3) {
      return Optional.empty();
    }
    long middle = starts[starts.length / 2];
    running.add(new Copy(new Verifier.Hole(hole.history(), middle, end)));
    return Optional.of(running.getLast());
  }

  final class Copy {
    private final Verifier.Hole hole;
    private long askedAt = -1;
    private long heldFrom = Long.MAX_VALUE;

    private Copy(Verifier.Hole hole) {
      this.hole = hole;
    }

    boolean hasEnded() {
      return !running.contains(this);
    }

    /** Where to read next, or null once it has ended. */
    Verifier.@Nullable Hole nextHole(RecordStore store) {
      long offset = store.firstMissing(key(), hole.offset());
      if (offset <= askedAt
          || offset >= Math.min(heldFrom, hole.endOffset())
          || hole.history().skipGaps(offset) > offset) {
        running.remove(this);
        return null;
      }
      askedAt = offset;
      heldFrom = store.firstHeld(key(), offset);
      return from(offset);
    }

    private PartitionId key() {
      return hole.history().key();
    }

    private Verifier.Hole from(long offset) {
      return new Verifier.Hole(
          hole.history(), offset, Math.min(hole.endOffset(), hole.history().gapAfter(offset)));
    }
  }
}
