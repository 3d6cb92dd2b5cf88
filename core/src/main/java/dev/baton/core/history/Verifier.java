package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Chunk;
import dev.baton.core.state.History;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds holes in the store, and checks stored chunks against the digests in the state. */
final class Verifier {
  /** Where the store lacks some of a history, and where that history then ended or had a gap. */
  record Hole(History history, long offset, long endOffset) {}

  private static final long RETRY_MS = 2_000;

  /** Fewer than the store has readers, so that a consumer's read never waits for a whole chunk. */
  private static final int COPIES_CHECKED_AT_ONCE = 3;

  private final Host host;
  private final HistoryPeers peers;
  private final PacedQueue copyChecks;

  Verifier(Host host, HistoryPeers peers, BackgroundPacer pacer) {
    this.copyChecks =
        new PacedQueue(pacer, BackgroundPacer.Work.CHECKING_COPY, COPIES_CHECKED_AT_ONCE);
    this.host = host;
    this.peers = peers;
  }

  /** The first hole, if any, looking in each history from the offset given for it. */
  @Nullable Hole firstHole(Replica replica, Map<PartitionId, Long> from) {
    for (History history : replica.state().content().histories()) {
      Hole hole = firstHole(host.store(), history, from.getOrDefault(history.key(), 0L));
      if (hole != null) {
        return hole;
      }
    }
    return null;
  }

  static @Nullable Hole firstHole(RecordStore store, History history, long from) {
    long missing = Holes.firstMissing(store, history, from);
    return missing < history.endOffset()
        ? new Hole(history, missing, Math.min(history.endOffset(), history.gapAfter(missing)))
        : null;
  }

  boolean isHeld(HistoryRepair.Piece piece) {
    Chunk chunk = piece.chunk();
    return host.store().firstMissing(piece.key(), chunk.getFirstOffset()) >= chunk.getEndOffset();
  }

  /** As {@link #verify}, for a chunk that has been copied, when live writes leave room for it. */
  void verifyCopy(Replica replica, PartitionId key, Chunk chunk, Consumer<Boolean> passed) {
    host.observer().on(Observer.Event.COPY_CHECKED, replica.id());
    copyChecks.add(
        chunk.getBytes(),
        read -> verify(replica, key, chunk, () -> read.accept(chunk.getBytes()), passed));
  }

  /** Nothing may be copied into the chunk meanwhile. */
  void verify(Replica replica, PartitionId key, Chunk chunk, Consumer<Boolean> passed) {
    verify(replica, key, chunk, () -> {}, passed);
  }

  private void verify(
      Replica replica, PartitionId key, Chunk chunk, Runnable onRead, Consumer<Boolean> passed) {
    host.store()
        .digest(
            key,
            chunk.getFirstOffset(),
            chunk.getEndOffset(),
            digest -> {
              onRead.run();
              if (digest == chunk.getDigest() || isExpired(replica, key, chunk)) {
                passed.accept(true);
              } else if (host.store().firstMissing(key, chunk.getFirstOffset())
                  < chunk.getEndOffset()) {
                // Damage that the store has found costs only its block.
                passed.accept(false);
              } else {
                replace(replica, key, chunk, () -> passed.accept(false));
              }
            });
  }

  /** The digest itself may be what is wrong, so a copy is given up only for a better one. */
  private void replace(Replica replica, PartitionId key, Chunk chunk, Runnable done) {
    host.observer().on(Observer.Event.DIGEST_MISMATCH, replica.id());
    peers.findGoodCopy(
        replica,
        key,
        chunk,
        found -> {
          String outcome =
              found ? "so it is copied again" : "and no node within reach has a better copy";
          host.observer()
              .warn(
                  key
                      + ": the chunk at offset "
                      + chunk.getFirstOffset()
                      + " has a wrong digest, "
                      + outcome);
          if (found) {
            host.store().remove(key, chunk.getFirstOffset(), chunk.getEndOffset());
            done.run();
          } else {
            host.scheduler().after(RETRY_MS, done);
          }
        });
  }

  static boolean isExpired(Replica replica, PartitionId key, Chunk chunk) {
    return replica.isDropped()
        || replica.state().data().hasReplaced(key, chunk)
        || replica.state().content().histories().stream()
            .anyMatch(
                history ->
                    history.key().equals(key) && chunk.getEndOffset() <= history.retainedFrom());
  }
}
