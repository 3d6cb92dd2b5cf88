package dev.baton.core.leg;

import dev.baton.core.model.HeapShare;

/**
 * Bounds the committed entries that are kept for slow receivers, which otherwise get a snapshot.
 *
 * <p>All of a node's partitions share one room. As it fills, the receivers that have filled it are
 * given up first. If all were, one weak node would leave holes in the copies of every other.
 */
final class LogRoom {
  private static final long PARTITION_BYTES = 32 << 20;

  /** The rest of the room is for members, which no former member or standby must cost. */
  private static final double BACKGROUND_SHARE = 0.25;

  /** The rest is for receivers that keep up. */
  private static final double LAGGARDS_SHARE = 0.75;

  private LogRoom() {}

  /** Whether no committed entry may be kept, whoever lacks it. */
  static boolean isFull(Replica replica) {
    return partitionUse(replica) > 1 || nodeUse(replica) > 1;
  }

  /** Whether entries are still kept for this feed. */
  static boolean keepsFor(Replica replica, Feed feed) {
    if (feed.isLeftBehind || (feed.isBackground && partitionUse(replica) > BACKGROUND_SHARE)) {
      return false;
    }
    return nodeUse(replica) <= (feed.isBackground ? BACKGROUND_SHARE : LAGGARDS_SHARE)
        || keepsUp(replica, feed);
  }

  private static boolean keepsUp(Replica replica, Feed feed) {
    long nowMs = replica.host().scheduler().taskMs();
    if (feed.windowStart >= feed.owedIndex) {
      feed.owedIndex = replica.persistent().commitIndex();
      feed.owedSinceMs = nowMs;
    }
    return nowMs - feed.owedSinceMs <= FeedCredit.LONG_LAP_MS;
  }

  private static double partitionUse(Replica replica) {
    Log log = replica.persistent().log();
    return (double) log.bytes(log.baseIndex(), replica.persistent().commitIndex())
        / PARTITION_BYTES;
  }

  private static double nodeUse(Replica replica) {
    Host host = replica.host();
    long room = host.memory().limit(HeapShare.LOG_ENTRIES);
    return (double) replica.entryBytesOnNode() / host.scheduler().scale().ofTraffic(room);
  }
}
