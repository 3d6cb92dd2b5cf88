package dev.baton.core.history;

import dev.baton.core.leg.Replica;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.ChunkCopied;
import dev.baton.core.proto.Route;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the holes that a member has in what was written since its partition moved here. The
 * source's disks do not count for those records, so they are repaired ahead of the move's own copy,
 * which may take hours or be paused.
 *
 * <p>It goes on with the chunks that the leader has just copied. Once that has the whole partition,
 * it would have to read them from its disk for each follower.
 */
final class RecentHoles {
  private final Replica replica;
  private final RecordStore store;

  /** Its owner may add to it meanwhile. */
  private final Deque<ChunkCopied> atLeader;

  /** No holder could fill the holes before this offset. */
  private long passedOver;

  RecentHoles(Replica replica, RecordStore store, Deque<ChunkCopied> atLeader) {
    this.atLeader = atLeader;
    this.replica = replica;
    this.store = store;
  }

  Verifier.@Nullable Hole next() {
    Verifier.Hole hole = sinceSeal();
    while (hole == null && !atLeader.isEmpty()) {
      ChunkCopied chunk = atLeader.getFirst();
      History records = replica.state().data().records();
      hole = Verifier.firstHole(store, records, chunk.getFirstOffset());
      if (hole == null || hole.offset() >= chunk.getEndOffset()) {
        atLeader.removeFirst();
        hole = null;
      }
    }
    return hole;
  }

  private Verifier.@Nullable Hole sinceSeal() {
    if (!isArriving()) {
      return null;
    }
    DataContent data = replica.state().data();
    long sealOffset = data.crossings().sealOffset();
    return sealOffset == 0
        ? null
        : Verifier.firstHole(store, data.records(), Math.max(sealOffset, passedOver));
  }

  void passOver(long endOffset) {
    passedOver = Math.max(passedOver, endOffset);
    atLeader.clear();
  }

  boolean hasPassedOver() {
    return passedOver > 0;
  }

  private boolean isArriving() {
    Route route = replica.route();
    return replica.id().isData()
        && replica.mayTakePart()
        && route.getFormerList().stream()
            .anyMatch(seats -> !seats.getCluster().equals(route.getLeg().getCluster()));
  }
}
