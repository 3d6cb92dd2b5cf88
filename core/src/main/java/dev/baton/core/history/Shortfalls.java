package dev.baton.core.history;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Shortfall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The history that this node has asked every holder for in vain, as a leader. It is announced in
 * the node's state, so that any node's status can tell the operator.
 */
final class Shortfalls {
  /** The state travels in every envelope. */
  private static final int MAX_KEPT = 16;

  /** A single try also fails when a link is reset. */
  private static final long BELIEVED_AFTER_MS = 3_000;

  /** Tries are repeated much more often, so the history is no longer wanted here. */
  private static final long FORGOTTEN_AFTER_MS = 2_000;

  private static final long REVIEW_MS = 500;

  private record Tries(long endOffset, long firstMs, long lastMs) {}

  private final Host host;
  private final Map<PartitionId, Tries> byKey = new LinkedHashMap<>();
  private boolean reviewing;

  Shortfalls(Host host) {
    this.host = host;
  }

  /** No holder could fill some hole before {@code endOffset} in that history. */
  void onFailedTry(Replica replica, PartitionId key, long endOffset) {
    Tries earlier = byKey.get(key);
    if (replica.leadership() == null
        || (earlier == null && byKey.size() == MAX_KEPT)
        || isDeleted(replica, key, endOffset)) {
      return;
    }
    if (!reviewing) {
      reviewing = true;
      host.scheduler().after(REVIEW_MS, this::review);
    }
    long nowMs = host.scheduler().nowMs();
    byKey.put(key, new Tries(endOffset, earlier == null ? nowMs : earlier.firstMs(), nowMs));
  }

  /** The remedy for a shortfall gives up data, so it is withdrawn at once. */
  void onCopied(PartitionId key) {
    if (byKey.remove(key) != null) {
      announce();
    }
  }

  /** A chunk is kept whole, and so is its hole, even if those records have been deleted. */
  private boolean isDeleted(Replica replica, PartitionId key, long endOffset) {
    return key.equals(replica.id())
        && host.store().firstMissing(key, replica.state().data().startOffset()) >= endOffset;
  }

  private void review() {
    long nowMs = host.scheduler().nowMs();
    byKey.values().removeIf(tries -> nowMs - tries.lastMs() > FORGOTTEN_AFTER_MS);
    announce();
    reviewing = !byKey.isEmpty();
    if (reviewing) {
      host.scheduler().after(REVIEW_MS, this::review);
    }
  }

  private void announce() {
    List<Shortfall> believed =
        byKey.entrySet().stream()
            .filter(it -> it.getValue().lastMs() - it.getValue().firstMs() >= BELIEVED_AFTER_MS)
            .map(
                it ->
                    Shortfall.newBuilder()
                        .setKey(it.getKey().packed())
                        .setEndOffset(it.getValue().endOffset())
                        .build())
            .toList();
    host.directory()
        .setNodeState(
            host.directory().nodeState().toBuilder().clearShortfalls().addAllShortfalls(believed));
  }
}
