package dev.baton.core.leg;

import dev.baton.core.model.Routes;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;

/**
 * Sees that the next members catch up when a move goes back or a leader is drained, however little
 * room there is. They have live credit, and while they are far behind, the partition takes one
 * write for each two that they store. Any other handoff just waits for room.
 */
final class UrgentHandoff {
  /** From the first lap of this length until the seal, writes are slowed. */
  private static final long LONG_LAP_MS = 300;

  /** Writes do not wait for members that have stopped. */
  private static final long STOPPED_MS = 2_000;

  /** Shadows that are further behind skip ahead, and copy the rest later like any history. */
  private static final long SKIP_AFTER_MS = 3_000;

  private static final long RECHECK_MS = 10;

  private final Replica replica;
  private final Leg next;
  private long lapIndex;
  private long lapStartMs;
  private boolean slows;
  private long storedIndex;
  private long storedAtMs;
  private double allowedIndex;
  private boolean hasSkipped;

  UrgentHandoff(Replica replica, Leg next) {
    this.replica = replica;
    this.next = next;
    lapIndex = replica.persistent().commitIndex();
    lapStartMs = replica.host().scheduler().nowMs();
    storedIndex = storedIndex();
    storedAtMs = lapStartMs;
  }

  static boolean isCalledFor(Replica replica, Leg next) {
    Host host = replica.host();
    return replica.id().isData()
        && (host.directory().duties().of(host.node()) != Duty.IN_SERVICE
            || (!next.getCluster().equals(host.cluster())
                && Routes.otherHolders(replica.route()).contains(next.getMembers(0).getNode())));
  }

  /** How long the next write should wait before it asks again, or zero. */
  long writeWaitMs() {
    long nowMs = replica.host().scheduler().nowMs();
    long lastIndex = replica.persistent().log().lastIndex();
    long commitIndex = replica.persistent().commitIndex();
    long stored = Math.max(storedIndex, storedIndex());
    allowedIndex += (stored - storedIndex) / 2.0;
    storedAtMs = stored > storedIndex ? nowMs : storedAtMs;
    storedIndex = stored;
    slows |= stored < lapIndex && nowMs - lapStartMs > LONG_LAP_MS;
    if (stored >= lapIndex) {
      lapIndex = commitIndex;
      lapStartMs = nowMs;
      hasSkipped = false;
    } else if (nowMs - lapStartMs > SKIP_AFTER_MS && !hasSkipped) {
      hasSkipped = true;
      next.getMembersList().forEach(member -> replica.feeds().skipAhead(member.getNode()));
    }
    if (stored >= commitIndex || !slows || nowMs - storedAtMs > STOPPED_MS) {
      allowedIndex = (double) lastIndex + 1;
      return 0;
    }
    // A snapshot is no sign of room.
    allowedIndex = Math.min(allowedIndex, lastIndex + (commitIndex - stored) / 2.0 + 1);
    return allowedIndex >= lastIndex + 1 ? 0 : RECHECK_MS;
  }

  /** How far the next leader and a majority have the log, which is what a seal needs. */
  private long storedIndex() {
    long[] stored = next.getMembersList().stream().mapToLong(this::storedBy).sorted().toArray();
    return Math.min(storedBy(next.getMembers(0)), stored[(stored.length - 1) / 2]);
  }

  private long storedBy(Member member) {
    return member.getNode() == replica.host().node()
        ? replica.persistent().commitIndex()
        : replica.feeds().storedIndex(member);
  }
}
