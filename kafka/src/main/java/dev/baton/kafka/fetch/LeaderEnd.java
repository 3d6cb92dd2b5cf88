package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Reply;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;

/**
 * Where a partition ends, for a node that forwards fetches to its leader. The leader sends that
 * node nothing, so it is asked: often while the end moves, and ever more seldom while it does not.
 */
final class LeaderEnd {
  private static final long SHORTEST_GAP_MS = 50;

  /** A record can wait this long for a forwarded consumer. */
  private static final long LONGEST_GAP_MS = 400;

  /** Long enough for every consumer that waits here to be sent to the leader instead. */
  private static final long AFTER_FAILURE_MS = 5_000;

  private final Mirror mirror;
  private final PartitionId partition;
  private final Runnable onChange;
  private long startOffset = -1;
  private long endOffset = -1;
  private long stableOffset = -1;
  private long gapMs;
  private long untilMs;
  private long failedAtMs = ClientProfile.NEVER;
  private boolean following;

  LeaderEnd(Mirror mirror, PartitionId partition, Runnable onChange) {
    this.mirror = mirror;
    this.partition = partition;
    this.onChange = onChange;
  }

  static long stableOffsetOf(Reply barrier) {
    return barrier.hasStableOffset() ? barrier.getStableOffset() : barrier.getOffset();
  }

  long startOffset() {
    return startOffset;
  }

  /** -1 unless it is being followed. */
  long endOffset() {
    return endOffset;
  }

  /** Likewise. */
  long stableOffset() {
    return stableOffset;
  }

  boolean hasJustFailed() {
    return mirror.scheduler().nowMs() - failedAtMs < AFTER_FAILURE_MS;
  }

  /** Takes the end of this node's replica too, which stays known when that is deleted. */
  void follow(long forMs, long replicaEndOffset, long replicaStableOffset) {
    untilMs = mirror.scheduler().nowMs() + forMs;
    endOffset = Math.max(endOffset, replicaEndOffset);
    stableOffset = Math.max(stableOffset, replicaStableOffset);
    if (!following) {
      following = true;
      ask();
    }
  }

  private void ask() {
    if (mirror.scheduler().nowMs() < untilMs) {
      mirror.call(partition, Requests.BARRIER, this::onBounds);
    } else {
      stop();
    }
  }

  private void onBounds(Reply bounds) {
    if (!Replies.isOk(bounds)) {
      failedAtMs = mirror.scheduler().nowMs();
      stop();
      return;
    }
    long stable = stableOffsetOf(bounds);
    boolean hasMoved = bounds.getOffset() > endOffset || stable > stableOffset;
    gapMs = Math.clamp(hasMoved ? 0 : 2 * gapMs, SHORTEST_GAP_MS, LONGEST_GAP_MS);
    mirror.scheduler().after(gapMs, this::ask);
    startOffset = bounds.getStartOffset();
    if (hasMoved) {
      endOffset = Math.max(endOffset, bounds.getOffset());
      stableOffset = Math.max(stableOffset, stable);
      onChange.run();
    }
  }

  private void stop() {
    following = false;
    endOffset = -1;
    stableOffset = -1;
    onChange.run();
  }
}
