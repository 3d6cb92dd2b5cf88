package dev.baton.core.leg;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Throttle;

/** Decides how much a feed may send to a lagging peer, by its {@link Throttle}. */
final class HoldBack {
  /** What a message costs its receiver beyond its entries, counted in their bytes. */
  private static final long MESSAGE_BYTES = 256;

  static final int NO_LIMIT = Integer.MAX_VALUE;

  private HoldBack() {}

  /** The bytes that the feed may send now. With none, the replica is flushed again in time. */
  static int room(Replica replica, Feed feed) {
    Log log = replica.persistent().log();
    boolean idle = feed.sentIndex >= log.lastIndex() && !feed.prompted;
    if (idle || !replica.id().isData() || (feed.toMember && isNeededForQuorum(replica))) {
      return NO_LIMIT;
    }
    boolean awaitsAck =
        feed.receiver != null && feed.windowStart < feed.sentIndex && !feed.prompted;
    if (feed.heldBack || awaitsAck) {
      return 0;
    }
    long from = Math.clamp(feed.sentIndex, log.baseIndex(), log.lastIndex());
    int scale = replica.host().scheduler().scale().traffic();
    long wanted = MESSAGE_BYTES + log.bytes(from, log.lastIndex());
    int room = Math.ceilDiv(feed.throttle.take(wanted * scale), scale);
    if (room == 0) {
      feed.heldBack = true;
      feed.throttle.whenRoom(
          () -> {
            feed.heldBack = false;
            replica.flushSoon();
          });
    }
    return room;
  }

  private static boolean isNeededForQuorum(Replica replica) {
    NodeDirectory directory = replica.host().directory();
    return !Quorum.isReached(
        replica.persistent().leg(),
        node -> directory.throttle(node).isOn() ? null : replica.participant(node));
  }
}
