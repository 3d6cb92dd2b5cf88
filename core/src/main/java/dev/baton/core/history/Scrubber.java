package dev.baton.core.history;

import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import java.util.Iterator;
import java.util.List;

/** Reads all stored history slowly, over and over, so that damage is repaired before it spreads. */
public final class Scrubber {
  private static final long FIRST_PASS_AFTER_MS = 10_000;
  private static final long BETWEEN_PASSES_MS = 3_600_000;
  private static final long BYTES_PER_MS = 8_000;
  private static final long MIN_CHUNK_MS = 20;

  private final Scheduler scheduler;
  private final Replicas replicas;
  private final HistoryRepair historyRepair;

  public Scrubber(Scheduler scheduler, Replicas replicas, HistoryRepair historyRepair) {
    this.scheduler = scheduler;
    this.replicas = replicas;
    this.historyRepair = historyRepair;
  }

  public void start() {
    scheduler.after(FIRST_PASS_AFTER_MS, this::startPass);
  }

  private void startPass() {
    historyRepair.checkLayout();
    nextReplica(replicas.all().stream().map(Replica::id).toList().iterator());
  }

  private void nextReplica(Iterator<PartitionId> partitions) {
    while (partitions.hasNext()) {
      Replica replica = replicas.get(partitions.next());
      List<HistoryRepair.Piece> pieces =
          replica == null ? List.of() : HistoryRepair.pieces(replica).toList();
      if (replica != null && !pieces.isEmpty()) {
        nextPiece(replica, pieces.iterator(), partitions);
        return;
      }
    }
    scheduler.after(BETWEEN_PASSES_MS, this::startPass);
  }

  private void nextPiece(
      Replica replica, Iterator<HistoryRepair.Piece> pieces, Iterator<PartitionId> rest) {
    if (!pieces.hasNext()) {
      nextReplica(rest);
      return;
    }
    HistoryRepair.Piece piece = pieces.next();
    long pauseMs = Math.max(piece.chunk().getBytes() / BYTES_PER_MS, MIN_CHUNK_MS);
    historyRepair.scrub(
        replica, piece, () -> scheduler.after(pauseMs, () -> nextPiece(replica, pieces, rest)));
  }
}
