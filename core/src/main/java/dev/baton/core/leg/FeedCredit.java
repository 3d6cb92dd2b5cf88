package dev.baton.core.leg;

import dev.baton.core.codec.AppendMessage;
import dev.baton.core.flow.Credit;
import dev.baton.core.flow.Rank;
import dev.baton.core.model.Room;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.port.Observer;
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

  /** A receiver that stays short is brought back this often, and no more often. */
  private static final long MAX_LEFT_BEHIND_MS = 30_000;

  /** A receiver that has been behind for so long is told, and then counts as out of sync. */
  private static final long MAX_LAG_MS = 5_000;

  /** A member that is sent entries later than this would hold up writes if the quorum needed it. */
  static final long LONG_LAP_MS = 1_000;

  private FeedCredit() {}

  /** Votes, the control plane and groups never wait for credit. */
  static boolean appliesTo(Replica replica) {
    return replica.id().isData();
  }

  /** The rank that a feed tries first. */
  static Rank usualRank(Replica replica, Feed feed) {
    Leadership term = replica.leadership();
    if (feed.isBackground) {
      // Consumers may not yet have left the former leader.
      return term != null && term.isNew() ? Rank.SPARE_COPY : Rank.BACKGROUND;
    }
    boolean isLive =
        term != null
            && (term.hasUrgentHandoff()
                || (feed.toMember && areAllShort(replica, term.members(), feed)));
    return isLive ? Rank.LIVE : Rank.SPARE_COPY;
  }

  /**
   * Where the feed's next run of entries may end. Without credit that is before the next write of a
   * client, so the election or handoff of a quiet partition gets through.
   */
  static long endOfRun(Replica replica, Feed feed, Rank rank, long through, int maxBytes) {
    if (rank == Rank.BACKGROUND && yieldsToTheCopy(replica, feed)) {
      leaveBehind(replica, feed);
      return feed.sentIndex;
    }
    Log log = replica.persistent().log();
    long room = appliesTo(replica) && !takesOver(replica, feed) ? feed.credit.room(rank) : maxBytes;
    if (room > 0) {
      return log.endOfRun(feed.sentIndex, through, Math.min(room, maxBytes));
    }
    long end = feed.sentIndex;
    while (end < through
        && !replica.persistent().hasOnlyClientWrites()
        && log.bytes(feed.sentIndex, end) < maxBytes
        && !isClientWrite(log.entry(end + 1).body())) {
      end++;
    }
    return end;
  }

  /** Whether the feed may send a snapshot now. If not, the replica is flushed again in time. */
  static boolean admitsSnapshot(Replica replica, Feed feed) {
    if (!appliesTo(replica)
        || takesOver(replica, feed)
        || isNeeded(replica, feed, replica.persistent().commitIndex(), Rank.LIVE)) {
      return true;
    }
    if (feed.receiver != null && feed.wantedSnapshot < 0 && !feed.isLeftBehind) {
      leaveBehind(replica, feed);
      watchLag(replica, feed);
    }
    if (feed.isLeftBehind && !isAwaitedByHandoff(replica, feed) && wouldFallAgain(replica, feed)) {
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

  private static boolean isAwaitedByHandoff(Replica replica, Feed feed) {
    Leadership term = replica.leadership();
    return feed.toMember ? term != null && term.isHandingOff() : !feed.isBackground;
  }

  /** Each snapshot leaves one more hole, which then has to be copied. */
  private static boolean wouldFallAgain(Replica replica, Feed feed) {
    long longAgoMs = replica.host().scheduler().taskMs() - MAX_LEFT_BEHIND_MS;
    return feed.broughtBackAtMs > longAgoMs
        || yieldsToTheCopy(replica, feed)
        || (feed.leftBehindAtMs > longAgoMs
            && (feed.credit.isShort() || feed.credit.isAwaited(Rank.BACKGROUND)));
  }

  /**
   * A former member's disk shows no queue to its feeders until its store is far behind. By then
   * they have taken the room of its own writes, and that of the copy which ends the handoff.
   */
  private static boolean yieldsToTheCopy(Replica replica, Feed feed) {
    return feed.isBackground
        && replica.route().getUnreleased()
        && replica.host().directory().usualRoom(feed.node).disk() < Room.RESERVE;
  }

  static void spend(Replica replica, Feed feed, Rank rank, AppendMessage append) {
    if (appliesTo(replica)) {
      long bytes =
          append.snapshot != null
              ? append.snapshot.getSerializedSize()
              : replica.persistent().log().bytes(append.previousIndex, append.lastIndex());
      feed.credit.spend(rank, MESSAGE_BYTES + bytes);
      if (feed.lapIndex != 0 && feed.sentIndex >= feed.lapIndex) {
        feed.lastLapWasLong = isLapLong(replica, feed);
        feed.lapIndex = 0;
        if (feed.sentIndex < replica.persistent().commitIndex()) {
          startLap(replica, feed);
        } else {
          feed.lastLapWasLong = false;
        }
      }
    }
  }

  /** Flushes the replica in the feed's turn. */
  static void await(Replica replica, Feed feed, Rank rank) {
    if (feed.lapIndex == 0) {
      startLap(replica, feed);
    }
    int bit = 1 << rank.index;
    if ((feed.waitsIn & bit) == 0) {
      feed.waitsIn |= bit;
      replica.report(Observer.Event.AWAITED_CREDIT);
      watchLag(replica, feed);
      Runnable resume =
          () -> {
            feed.waitsIn &= ~bit;
            replica.flush();
          };
      replica.host().stripes().onLoop(() -> feed.credit.whenRoom(rank, resume));
    }
  }

  /** Whether the receiver is far behind what has committed, for want of credit. */
  static boolean lags(Replica replica, Feed feed) {
    return feed.sentIndex < replica.persistent().commitIndex()
        && (feed.isLeftBehind
            || (feed.lapIndex != 0 && (feed.lastLapWasLong || isLapLong(replica, feed))));
  }

  private static void startLap(Replica replica, Feed feed) {
    feed.lapIndex = replica.persistent().log().lastIndex();
    feed.lapStartMs = replica.host().scheduler().taskMs();
  }

  private static boolean isLapLong(Replica replica, Feed feed) {
    return replica.host().scheduler().taskMs() - feed.lapStartMs > LONG_LAP_MS;
  }

  /** Whether a member that is behind should have live credit. */
  static boolean isLive(Replica replica, Feed member) {
    return member.hasReaders
        || outlastsAnother(replica, member)
        || isNeeded(replica, member, replica.persistent().log().lastIndex(), Rank.SPARE_COPY);
  }

  /** The quorum will need it once a drained member stops, so it catches up before that. */
  private static boolean outlastsAnother(Replica replica, Feed feed) {
    NodeDirectory directory = replica.host().directory();
    Leadership term = replica.leadership();
    for (int i = 0; term != null && i < term.members().size(); i++) {
      if (directory.isDraining(term.members().node(i))) {
        return !directory.isDraining(feed.node);
      }
    }
    return false;
  }

  /**
   * Whether writes would wait for this feed. Other members are counted on if they have been sent
   * the log through an index, and are not overdue in a rank.
   */
  private static boolean isNeeded(Replica replica, Feed feed, long index, Rank rank) {
    Leadership term = replica.leadership();
    if (!feed.toMember || term == null) {
      return false;
    }
    if (term.copies().isAwaited()
        || !term.members()
            .isReached(node -> node == feed.node ? null : ifAhead(replica, node, index, rank))) {
      return true;
    }
    // Nothing tells a partition that the member on which it counts has stalled.
    if (replica.persistent().commitIndex() < term.lastIndex()) {
      reviewLater(replica, feed);
    }
    return false;
  }

  private static boolean areAllShort(Replica replica, Quorum members, Feed feed) {
    if (!feed.credit.isShort() || !replica.host().peers().intake().own().isShort()) {
      return false;
    }
    for (int i = 0; i < members.size(); i++) {
      Feed other = replica.feeds().to(members.node(i));
      if (other != null && !other.credit.isShort()) {
        return false;
      }
    }
    return true;
  }

  private static @Nullable Member ifAhead(Replica replica, int node, long index, Rank rank) {
    if (node == replica.host().node()) {
      return replica.host().self();
    }
    Feed feed = replica.feeds().to(node);
    boolean isAhead =
        feed != null
            && (feed.matchIndex == replica.persistent().log().lastIndex()
                || (feed.sentIndex >= index && !feed.credit.isOverdue(rank)));
    return isAhead ? replica.participant(node) : null;
  }

  /** Whether this replica has a seal for a node that it names, and that writes now wait for. */
  private static boolean takesOver(Replica replica, Feed feed) {
    return replica.leadership() == null && Routes.member(replica.leg(), feed.node) != null;
  }

  private static boolean isClientWrite(Entry.BodyCase body) {
    return body == Entry.BodyCase.RECORDS || body == Entry.BodyCase.COMMIT;
  }

  private static void watchLag(Replica replica, Feed feed) {
    if (!feed.lagIsWatched) {
      feed.lagIsWatched = true;
      long index = replica.persistent().commitIndex();
      replica
          .host()
          .scheduler()
          .after(
              MAX_LAG_MS,
              () -> {
                feed.lagIsWatched = false;
                if (feed.sentIndex < index) {
                  onLongLag(replica, feed);
                }
                if (feed.waitsIn != 0) {
                  watchLag(replica, feed);
                }
              });
    }
  }

  /**
   * A former member that cannot keep up would keep its link or disk full. The copy of the history,
   * which ends the handoff, would then never find room.
   */
  private static void onLongLag(Replica replica, Feed feed) {
    replica.takeResets();
    replica.feeds().tellOfLag(feed);
    if (feed.isBackground && replica.route().getUnreleased() && !feed.isLeftBehind) {
      leaveBehind(replica, feed);
      feed.broughtBackAtMs = feed.leftBehindAtMs;
    }
  }

  private static void leaveBehind(Replica replica, Feed feed) {
    feed.isLeftBehind = true;
    feed.leftBehindAtMs = replica.host().scheduler().taskMs();
    replica.report(Observer.Event.LEFT_BEHIND);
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
