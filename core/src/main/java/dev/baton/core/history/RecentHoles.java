package dev.baton.core.history;

import dev.baton.core.leg.Replica;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Route;
import dev.baton.core.state.DataContent;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the holes that a member has in what was written since its partition moved here. The
 * source's disks do not count for those records, so they are repaired ahead of the move's own copy,
 * which may take hours or be paused.
 */
final class RecentHoles {
  private final Replica replica;
  private final RecordStore store;

  /** No holder could fill the holes before this offset. */
  private long passedOver;

  RecentHoles(Replica replica, RecordStore store) {
    this.replica = replica;
    this.store = store;
  }

  Verifier.@Nullable Hole next() {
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
    passedOver = endOffset;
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
