package dev.baton.core.leg;

import dev.baton.core.codec.AppendMessage;
import dev.baton.core.model.HeapShare;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds what all of a node's replicas together queue on its links. A node with an empty disk wants
 * every snapshot at once, and one that lags would be queued a window of entries by each partition.
 */
final class LinkRoom {
  /** Enough to keep a link's window for bulk full. */
  private static final long SNAPSHOT_BYTES_ON_LINK = 2 << 20;

  private final Host host;
  private final long maxSnapshotBytes;
  private final LinkTurns entries;
  private final LinkTurns snapshots;
  private final Map<Integer, Long> snapshotBytesByNode = new HashMap<>();
  private long snapshotBytes;

  LinkRoom(Host host) {
    this.host = host;
    maxSnapshotBytes = host.memory().limit(HeapShare.SNAPSHOTS);
    entries = new LinkTurns(host.scheduler(), node -> !host.peers().isBackedUp(node));
    snapshots = new LinkTurns(host.scheduler(), this::hasRoomForSnapshot);
  }

  LinkTurns entries() {
    return entries;
  }

  LinkTurns snapshots() {
    return snapshots;
  }

  /** A snapshot counts until it has left. */
  void onQueued(int node, AppendMessage append) {
    if (append.snapshot != null) {
      long size = append.snapshot.getSerializedSize();
      add(node, size);
      host.peers().whenBulkSent(node, () -> add(node, -size));
    }
  }

  private boolean hasRoomForSnapshot(int node) {
    return snapshotBytes < maxSnapshotBytes
        && snapshotBytesByNode.getOrDefault(node, 0L) < SNAPSHOT_BYTES_ON_LINK;
  }

  private void add(int node, long size) {
    snapshotBytes += size;
    snapshotBytesByNode.merge(node, size, Long::sum);
  }
}
