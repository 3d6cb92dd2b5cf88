package dev.baton.core.history;

import dev.baton.core.history.HistoryRepair.Piece;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Flushes and checks the chunks of one long copy a few at a time, as they fill. They are then read
 * back from the page cache. After the whole copy they would have to come from the disk, which is
 * what limits a move. The last few, and any that fail, are left to the check that follows the copy.
 */
final class TrailingChecks {
  /** Up to 64 MiB, so that the copies under way keep under a gigabyte of the cache in use. */
  private static final int CHUNKS_IN_A_ROUND = 4;

  private final Host host;
  private final Verifier verifier;
  private final Replica replica;
  private final BiConsumer<Piece, Boolean> onChecked;
  private final Map<PartitionId, NavigableMap<Long, Piece>> unfilled = new HashMap<>(0);
  private List<Piece> filled = new ArrayList<>(0);
  private boolean checking;
  private @Nullable Runnable onEnd;

  /** The listener hears of each chunk that has been checked, and whether it has passed. */
  TrailingChecks(
      Host host, Verifier verifier, Replica replica, BiConsumer<Piece, Boolean> onChecked) {
    this.host = host;
    this.verifier = verifier;
    this.replica = replica;
    this.onChecked = onChecked;
    HistoryRepair.pieces(replica)
        .filter(piece -> piece.chunk().getClosed() && !verifier.isHeld(piece))
        .forEach(
            piece ->
                unfilled
                    .computeIfAbsent(piece.key(), _ -> new TreeMap<>())
                    .put(piece.chunk().getEndOffset(), piece));
  }

  /** Says that records have been added from this offset on. */
  void onAdded(PartitionId key, long fromOffset) {
    NavigableMap<Long, Piece> byEnd = unfilled.get(key);
    if (byEnd != null) {
      long heldTo = host.store().firstMissing(key, fromOffset);
      byEnd
          .subMap(fromOffset, false, heldTo, true)
          .values()
          .removeIf(piece -> verifier.isHeld(piece) && filled.add(piece));
      next();
    }
  }

  /** Runs the action once no check is under way, as the next copy may go into the same chunks. */
  void end(Runnable done) {
    onEnd = done;
    next();
  }

  private void next() {
    if (checking) {
      return;
    }
    boolean isDue =
        onEnd == null ? filled.size() >= CHUNKS_IN_A_ROUND : !filled.isEmpty() && leavesHoles();
    if (isDue) {
      List<Piece> round = filled;
      filled = new ArrayList<>();
      checking = true;
      host.store().flush(HistoryRepair.keys(replica), () -> check(round.iterator()));
    } else if (onEnd != null) {
      onEnd.run();
    }
  }

  /** If so, the check that follows the whole copy may be far off. */
  private boolean leavesHoles() {
    return !unfilled.values().stream().allMatch(Map::isEmpty);
  }

  private void check(Iterator<Piece> round) {
    while (round.hasNext()) {
      Piece piece = round.next();
      if (verifier.isHeld(piece)) {
        verifier.verifyCopy(
            replica,
            piece.key(),
            piece.chunk(),
            good -> {
              onChecked.accept(piece, good);
              check(round);
            });
        return;
      }
    }
    checking = false;
    next();
  }
}
