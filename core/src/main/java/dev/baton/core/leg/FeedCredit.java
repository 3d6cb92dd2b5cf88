package dev.baton.core.leg;

import dev.baton.core.codec.AppendMessage;
import dev.baton.core.flow.Credit;
import dev.baton.core.flow.Rank;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the {@link Rank} in which a feed spends its receiver's {@link Credit}, and has it wait.
 * What waits stays in the log.
 *
 * <p>A member is fed as a spare copy while that keeps it up to date. When it does not, the member
 * is passed over, unless the quorum needs it or all members are short. So a lone weak node first
 * does what only it can, and an overload slows writes rather than leave them with two copies.
 */
final class FeedCredit {
  /** What a message costs its receiver beyond its entries, counted in their bytes. */
  private static final int MESSAGE_BYTES = 128;

  private static final long REVIEW_MS = 250;

  /** A member that stays short is still brought back this often, which shows what it lacks. */
  private static final long MAX_LEFT_BEHIND_MS = 30_000;

  private FeedCredit() {}

  /** Votes, the control plane and groups never wait for credit. */
  static boolean appliesTo(Replica replica) {
    return replica.id().isData();
  }

  /** The rank that a feed tries first. */
  static Rank usualRank(Replica replica, Feed feed) {
    if (feed.isBackground) {
      // Consumers may not yet have left the former leader.
      Leadership term = replica.leadership();
      return term != null && term.isNew() ? Rank.SPARE_COPY : Rank.BACKGROUND;
    }
    return feed.toMember && areAllShort(replica, feed) ? Rank.LIVE : Rank.SPARE_COPY;
  }

  /**
   * Where the feed's next run of entries may end. Without credit that is before the next write of a
   * client, so the election or handoff of a quiet partition gets through.
   */
  static long endOfRun(Replica replica, Feed feed, Rank rank, long through, int maxBytes) {
    Log log = replica.persistent().log();
    long room = appliesTo(replica) && !takesOver(replica, feed) ? feed.credit.room(rank) : maxBytes;
    if (room > 0) {
      return log.endOfRun(feed.sentIndex, through, Math.min(room, maxBytes));
    }
    long end = feed.sentIndex;
    while (end < through
        && log.bytes(feed.sentIndex, end) < maxBytes
        && !isClientWrite(log.entry(end + 1).body())) {
      end++;
    }
    return end;
  }

  /** Whether the feed may send a snapshot now. If not, the replica is flushed again in time. */
  static boolean admitsSnapshot(Replica replica, Feed feed) {
    if (!appliesTo(replica) || takesOver(replica, feed) || isNeeded(replica, feed)) {
      return true;
    }
    if (feed.receiver != null && feed.wantedSnapshot < 0 && !feed.isLeftBehind) {
      feed.isLeftBehind = true;
      feed.leftBehindAtMs = replica.host().scheduler().taskMs();
    }
    // It would only fall behind again, with one more hole.
    if (feed.isLeftBehind
        && (feed.toMember || feed.isBackground)
        && (feed.credit.isShort() || feed.credit.isAwaited(Rank.BACKGROUND))
        && replica.host().scheduler().taskMs() - feed.leftBehindAtMs < MAX_LEFT_BEHIND_MS) {
      reviewLater(replica, feed);
      return false;
    }
    Rank rank = usualRank(replica, feed);
    if (feed.credit.room(rank) == 0) {
      await(replica, feed, rank);
      return false;
    }
    return true;
  }

  static void spend(Replica replica, Feed feed, Rank rank, AppendMessage append) {
    if (appliesTo(replica)) {
      long bytes =
          append.snapshot != null
              ? append.snapshot.getSerializedSize()
              : replica.persistent().log().bytes(append.previousIndex, append.lastIndex());
      feed.credit.spend(rank, MESSAGE_BYTES + bytes);
    }
  }

  /** Flushes the replica in the feed's turn. */
  static void await(Replica replica, Feed feed, Rank rank) {
    int bit = 1 << rank.index;
    if ((feed.waitsIn & bit) == 0) {
      feed.waitsIn |= bit;
      Runnable resume =
          () -> {
            feed.waitsIn &= ~bit;
            replica.flush();
          };
      replica.host().stripes().onLoop(() -> feed.credit.whenRoom(rank, resume));
    }
  }

  /** Whether a member that is behind should have live credit. */
  static boolean isLive(Replica replica, Feed member) {
    return member.hasReaders || isNeeded(replica, member);
  }

  /** Whether writes would wait for this feed. */
  private static boolean isNeeded(Replica replica, Feed feed) {
    Leadership term = replica.leadership();
    if (!feed.toMember || term == null) {
      return false;
    }
    if (term.copies().isAwaited()
        || !term.members().isReached(node -> standIn(replica, node, feed))) {
      return true;
    }
    // Nothing tells a partition that the member on which it counts has stalled.
    if (replica.persistent().commitIndex() < term.lastIndex()) {
      reviewLater(replica, feed);
    }
    return false;
  }

  private static boolean areAllShort(Replica replica, Feed feed) {
    if (!feed.credit.isShort() || !replica.host().peers().intake().own().isShort()) {
      return false;
    }
    for (Member member : replica.leg().getMembersList()) {
      Feed other = replica.feeds().to(member.getNode());
      if (other != null && !other.credit.isShort()) {
        return false;
      }
    }
    return true;
  }

  /** The incarnation, if the quorum can count on that node in place of one that is behind. */
  private static @Nullable Member standIn(Replica replica, int node, Feed behind) {
    if (node == replica.host().node()) {
      return replica.host().self();
    }
    Feed other = replica.feeds().to(node);
    long lastIndex = replica.persistent().log().lastIndex();
    boolean isAhead =
        other != null
            && node != behind.node
            && (other.matchIndex == lastIndex
                || (other.sentIndex == lastIndex && !other.credit.isOverdue(Rank.SPARE_COPY)));
    return isAhead ? replica.participant(node) : null;
  }

  /** Whether this replica has a seal for a node that it names, and that writes now wait for. */
  private static boolean takesOver(Replica replica, Feed feed) {
    return replica.leadership() == null && Routes.member(replica.leg(), feed.node) != null;
  }

  private static boolean isClientWrite(Entry.BodyCase body) {
    return body == Entry.BodyCase.RECORDS || body == Entry.BodyCase.COMMIT;
  }

  private static void reviewLater(Replica replica, Feed feed) {
    if (!feed.reviewDue) {
      feed.reviewDue = true;
      replica
          .host()
          .scheduler()
          .after(
              REVIEW_MS,
              () -> {
                feed.reviewDue = false;
                replica.flushSoon();
              });
    }
  }
}
