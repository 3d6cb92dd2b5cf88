package dev.baton.core.leg;

import dev.baton.core.peer.Directory;
import dev.baton.core.peer.Throttle;

/** Decides whether a feed to a lagging peer waits for its {@link Throttle}. */
final class HoldBack {
  /** What a message costs its receiver beyond its entries, counted in their bytes. */
  private static final long MESSAGE_BYTES = 256;

  /** No feed sends more before it is answered. */
  private static final long MAX_BYTES = 4 << 20;

  private HoldBack() {}

  /** If so, the replica is flushed again once there is room. */
  static boolean applies(Replica replica, Feed feed) {
    Log log = replica.ledger().log();
    boolean idle = feed.sentIndex >= log.lastIndex() && !feed.prompted;
    if (idle || !replica.id().isData() || (feed.toMember && isNeededForQuorum(replica))) {
      return false;
    }
    if (feed.heldBack) {
      return true;
    }
    long bytes =
        log.bytes(Math.clamp(feed.sentIndex, log.baseIndex(), log.lastIndex()), log.lastIndex());
    if (feed.throttle.admits(MESSAGE_BYTES + Math.min(bytes, MAX_BYTES))) {
      return false;
    }
    feed.heldBack = true;
    feed.throttle.whenRoom(
        () -> {
          feed.heldBack = false;
          replica.flushSoon();
        });
    return true;
  }

  private static boolean isNeededForQuorum(Replica replica) {
    Directory directory = replica.host().directory();
    return !Quorum.isReached(
        replica.ledger().leg(),
        node -> directory.throttle(node).isOn() ? null : replica.participant(node));
  }
}
