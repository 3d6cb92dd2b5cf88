package dev.baton.kafka.fetch;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.PositionChecks;
import dev.baton.kafka.routing.ShownRacks;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.Exchange;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for each partition of one {@link LongPoll}, whether this node serves it, holds it for a
 * moment, or refuses it and sends the consumer elsewhere.
 */
final class FetchRouting {
  /** How soon to look again at a partition that is in the middle of a change. */
  static final long RETRY_MS = 20;

  /**
   * By then a node that has stood still knows whether it was deposed, and has sent consumers on.
   */
  private static final long DOUBT_AFTER_STALL_MS = 5_000;

  /** Older clients expect records only from the leader. */
  private static final short FIRST_FOLLOWER_VERSION = 11;

  private final LongPoll poll;
  private final LongPoll.Context context;
  private final Mirror mirror;
  private final Redirects redirects;
  private final Exchange exchange;
  private final FetchSession session;
  private final EpochHints epochHints;
  private final boolean readCommitted;
  private final String zone;
  private final boolean followsStall;
  private Set<Cursor> awaitingLeases = Set.of();
  private int referrals;

  FetchRouting(
      LongPoll poll,
      LongPoll.Context context,
      Exchange exchange,
      FetchSession session,
      EpochHints epochHints,
      FetchMessage request) {
    this.readCommitted = request.readsCommitted();
    this.zone = ReadReplicas.zoneOf(exchange, request);
    this.poll = poll;
    this.context = context;
    this.mirror = context.mirror();
    this.redirects = context.redirects();
    this.exchange = exchange;
    this.session = session;
    this.epochHints = epochHints;
    this.followsStall = context.stalls().anyWithin(DOUBT_AFTER_STALL_MS);
  }

  /** False if there is no news, or if the partition has been refused or put off. */
  boolean shouldRead(Cursor cursor, Tail tail, long offset) {
    Route route = requireNonNull(tail.route());
    PartitionId partition = tail.partition;
    long endOffset = tail.endOffset();
    if (!awaitingLeases.isEmpty()) {
      awaitingLeases.remove(cursor);
    }
    if (redirects.isLedHere(route) && mirror.lostLeads().contains(partition)) {
      poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, null);
      return false;
    }
    if (Routes.hasKafkasEpochs(route) && awaitsKafka(cursor, route)) {
      return false;
    }
    if (cursor.leaderEpoch > route.getLeaderEpoch()) {
      meetLaterEpoch(cursor, partition, route);
      return false;
    }
    if (refuseUnvalidated(cursor, partition, route)) {
      return false;
    }
    if (mayHaveSleptThroughBreak(cursor, partition, route)) {
      poll.refuse(cursor, Errors.FENCED_LEADER_EPOCH, leaderOf(route));
      return false;
    }
    if (epochHints.takeErased(partition)) {
      poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, leaderOf(route));
      return false;
    }
    if (!zone.isEmpty() && refers(cursor, tail, route)) {
      return false;
    }
    FollowerLease.State lease =
        zone.isEmpty() || redirects.isLedHere(route) || tail.abandonedReads > 0
            ? FollowerLease.State.NONE
            : context.readReplicas().leaseHere(zone, tail, route);
    if (lease == FollowerLease.State.AWAITED) {
      awaitLease(cursor, tail);
      return false;
    }
    if (!redirects.isLedHere(route)
        && lease == FollowerLease.State.NONE
        && (isForwarded(cursor, tail, route)
            ? awaitsRecords(cursor, tail)
            : shed(cursor, partition, route, endOffset >= 0))) {
      return false;
    }
    if (endOffset < 0) {
      holdOrRefuse(cursor, partition);
    } else if ((redirects.isLedHere(route) || lease != FollowerLease.State.NONE)
        && mustLearnEpoch(cursor, partition, route)) {
      poll.refuse(cursor, Errors.FENCED_LEADER_EPOCH, leaderOf(route));
    } else if (mayHaveMissedDeletion(tail)
        || replicaLease(tail, offset) == FollowerLease.State.AWAITED) {
      awaitLease(cursor, tail);
    } else if (offset < 0) {
      poll.refuse(cursor, Errors.OFFSET_OUT_OF_RANGE, null);
    } else if (offset < endOffset
        && poll.startedAtMs() < context.rejoins().pausedUntilMs(exchange)) {
      withhold(cursor);
    } else if (offset < endOffset && exchange.fetchQuotaBytes() == 0) {
      noteEnd(cursor);
      session.revisit(cursor, RETRY_MS);
      poll.makeDue();
    } else {
      return offset != endOffset
          || cursor.endOffset != endOffset
          || cursor.stableOffset < tail.stableOffset();
    }
    return false;
  }

  /** A fetch does not show how old its position is, and only a new connection's can be so old. */
  private boolean mayHaveSleptThroughBreak(Cursor cursor, PartitionId partition, Route route) {
    if (cursor.endOffset >= 0
        || !redirects.isLedHere(route)
        || !PositionChecks.isJava4(exchange.client().profile(), exchange.version())) {
      return false;
    }
    Topic topic = mirror.catalog().topic(partition.topic());
    return topic != null
        && PositionChecks.hasBreak(topic, route)
        && epochHints.takePrompt(partition, cursor.leaderEpoch, mirror.scheduler().nowMs());
  }

  /** Any later refresh would tell it, and the likeliest cause of one is the leader's death. */
  private boolean mustLearnEpoch(Cursor cursor, PartitionId partition, Route route) {
    return route.getOpen()
        && exchange.client().profile().has(Trait.HANGS_IF_VALIDATOR_LEAVES)
        && epochHints.takeNews(partition, cursor.leaderEpoch, route.getLeaderEpoch());
  }

  private Redirect leaderOf(Route route) {
    Redirect leader = redirects.of(exchange.client(), route);
    return leader == null ? redirects.here(exchange.client(), route.getLeaderEpoch()) : leader;
  }

  /** Whether this node's replica lacks the records at that offset, or may not serve them. */
  boolean readsAtLeader(Tail tail, long offset) {
    return replicaLease(tail, offset) != FollowerLease.State.HELD;
  }

  /** A leader waits only for leases before it acknowledges a deletion, whomever a node serves. */
  private FollowerLease.State replicaLease(Tail tail, long offset) {
    if (tail.isOnlyAtLeader(offset, readCommitted)) {
      return FollowerLease.State.NONE;
    }
    if (offset >= tail.readableEnd(readCommitted) || leads(tail)) {
      return FollowerLease.State.HELD;
    }
    return tail.abandonedReads > 0 ? FollowerLease.State.NONE : tail.lease().state();
  }

  boolean leads(Tail tail) {
    Route route = tail.route();
    return route != null
        && redirects.isLedHere(route)
        && namesThisRun(route)
        && !mirror.lostLeads().contains(tail.partition);
  }

  /** A leader that has restarted may not know that its last entries committed, or may lack them. */
  private boolean namesThisRun(Route route) {
    Member seated = Routes.member(route.getLeg(), route.getLeader());
    return seated == null || seated.getIncarnation() == mirror.incarnation();
  }

  /**
   * A hint's endpoint would replace the rack that Metadata has given the node, or left out. A bare
   * id may lead to an old address, and a consumer that gets no hint at all refreshes its metadata.
   */
  void addHint(FetchAnswer.Share share, Redirect redirect) {
    share.omitsEndpoint = ShownRacks.mayBeLeftOut(exchange.client().profile(), mirror.catalog());
    boolean misleads =
        share.omitsEndpoint && context.metadataCache().isReaddressed(redirect.leader().id());
    share.redirect = misleads ? null : redirect;
    Tail tail = share.cursor.tail;
    redirects.sent(exchange.client(), tail == null ? null : tail.route(), redirect);
  }

  /** An answer now would have to refuse a partition that can be served in a moment. */
  boolean awaitsLease() {
    return !awaitingLeases.isEmpty()
        && mirror.scheduler().nowMs() - poll.startedAtMs() < FollowerLease.CHECK_MS;
  }

  private void awaitLease(Cursor cursor, Tail tail) {
    tail.lease().want();
    awaitingLeases = awaitingLeases.isEmpty() ? new HashSet<>() : awaitingLeases;
    awaitingLeases.add(cursor);
    session.revisit(cursor, RETRY_MS);
  }

  /** A new leader waits for its predecessor to step down, which one that stands still cannot do. */
  private boolean mayHaveMissedDeletion(Tail tail) {
    return followsStall
        && tail.startOffset() >= 0
        && context.stalls().anyWithin(Math.min(tail.lease().ageMs(), DOUBT_AFTER_STALL_MS));
  }

  /** librdkafka drops records that come with a referral, so a share that has begun goes on. */
  private boolean refers(Cursor cursor, Tail tail, Route route) {
    if (!redirects.isLedHere(route)
        || session.size() - referrals <= ReadReplicas.partitionsToKeep(exchange.client())
        || cursor.offset < 0
        || cursor.offset > tail.endOffset()
        || (cursor.share != null && cursor.share.bytes > 0)) {
      return false;
    }
    int follower = context.readReplicas().refer(exchange.client(), zone, tail.partition, route);
    if (follower != ReadReplicas.NONE) {
      noteEnd(cursor);
      referrals++;
      poll.refer(cursor, follower);
    }
    return follower != ReadReplicas.NONE;
  }

  /**
   * Holds a consumer that has heard of Kafka's election before this node, and sends one back to
   * Kafka that is still here after the partition has gone back.
   */
  private boolean awaitsKafka(Cursor cursor, Route route) {
    Upstream.Phase phase = route.getUpstream().getPhase();
    boolean isEarly = cursor.leaderEpoch > route.getLeaderEpoch() || phase == Upstream.Phase.PROVED;
    if (isEarly && phase != Upstream.Phase.BROKEN) {
      session.revisit(cursor, RETRY_MS);
      return true;
    }
    if (phase == Upstream.Phase.SHADOWING || phase == Upstream.Phase.BROKEN) {
      poll.refuse(
          cursor, Errors.NOT_LEADER_OR_FOLLOWER, redirects.toKafka(exchange.client(), route));
      return true;
    }
    return false;
  }

  /** A consumer whose position may be in records that are gone learns the epoch, and validates. */
  boolean refuseUnvalidated(Cursor cursor, PartitionId partition, Route route) {
    Topic topic =
        cursor.leaderEpoch < route.getLeaderEpoch()
            ? mirror.catalog().topic(partition.topic())
            : null;
    boolean isDue =
        topic != null
            && PositionChecks.hasBreak(topic, route)
            && PositionChecks.isDue(
                exchange.client().profile(),
                exchange.version(),
                cursor.leaderEpoch,
                topic,
                route,
                mirror.scheduler().wallClockMs());
    if (isDue) {
      boolean hints = cursor.leaderEpoch < 0 && redirects.isLedHere(route);
      poll.refuse(
          cursor,
          Errors.FENCED_LEADER_EPOCH,
          hints ? redirects.here(exchange.client(), route.getLeaderEpoch()) : null);
    }
    return isDue;
  }

  /** The poll ends with the pause, and a consumer that is still there asks again. */
  private void withhold(Cursor cursor) {
    long leftMs = context.rejoins().pausedUntilMs(exchange) - mirror.scheduler().nowMs();
    noteEnd(cursor);
    session.revisit(cursor, Math.max(leftMs, RETRY_MS));
    if (leftMs <= 0) {
      poll.makeDue();
    }
  }

  /** Binds the cursor if need be. Null, with the refusal made, if the partition does not exist. */
  @Nullable Tail tailOf(Cursor cursor) {
    if (cursor.tail == null) {
      Cursor.TopicKey key = cursor.key.topic();
      Topic topic = context.metadataCache().topic(key.name(), key.id());
      PartitionId partition = MetadataCache.partition(topic, cursor.key.index());
      if (partition == null) {
        poll.refuse(
            cursor, MetadataCache.missing(exchange.isCatalogConfirmed(), topic, key.id()), null);
        return null;
      }
      session.bind(cursor, partition);
      exchange.client().profile().usage().uses(partition.topic());
    }
    Route route = requireNonNull(cursor.tail).route();
    if (route == null || route.getDeleted()) {
      session.unbind(cursor);
      poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, null);
      return null;
    }
    return cursor.tail;
  }

  /**
   * Either this node has yet to hear of a change, or the consumer's position is in a deleted topic
   * of this name. So it gets no records. A refresh makes it validate its position.
   */
  private void meetLaterEpoch(Cursor cursor, PartitionId partition, Route route) {
    boolean ledHere = redirects.isLedHere(route);
    if (ledHere && !route.getOpen()) {
      holdOrRefuse(cursor, partition);
    } else if (!ledHere && redirects.isWorthServing(partition, route)) {
      noteEnd(cursor);
      session.revisit(cursor, RETRY_MS);
    } else if (exchange.client().profile().has(Trait.KEEPS_EPOCH_OF_DELETED_TOPIC)) {
      epochHints.erase(partition);
      poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, redirects.here(exchange.client(), -1));
    } else {
      poll.refuse(
          cursor, ledHere ? Errors.UNKNOWN_LEADER_EPOCH : Errors.NOT_LEADER_OR_FOLLOWER, null);
    }
  }

  /**
   * Whether an answer leaves out a partition of which this node knows nothing yet. A refusal would
   * make kafkajs rejoin its group, and fetch again the records that it is handling.
   */
  boolean mayLeaveOut(Cursor cursor) {
    Tail tail = cursor.tail;
    Route route = tail == null ? null : tail.route();
    return tail != null
        && route != null
        && !redirects.isLedHere(route)
        && exchange.client().profile().rejoinsIfFetchIsRefused()
        && isForwarded(cursor, tail, route);
  }

  /** kafkajs has no session and no leader epoch. Gaps that a recovery left need a replica. */
  private boolean isForwarded(Cursor cursor, Tail tail, Route route) {
    if (cursor.failedAtLeader || route.getRecovered() || !tail.reachesLeader()) {
      return false;
    }
    return redirects.keepsStranded(exchange.client(), route)
        || (!session.isLasting()
            && cursor.leaderEpoch < 0
            && context.rejoins().keepsFetcher(exchange));
  }

  /**
   * Records that come while a forwarded poll waits only end it. kafkajs may have refreshed its
   * metadata meanwhile, and would handle them twice if the leader sent them too.
   */
  private boolean awaitsRecords(Cursor cursor, Tail tail) {
    tail.followLeader();
    session.revisit(cursor, Tail.FOLLOW_MS / 2);
    if (tail.endOffset() < 0) {
      return true;
    }
    boolean hasRecords = cursor.offset < tail.readableEnd(readCommitted);
    if (cursor.hasWaited && !session.isLasting() && hasRecords) {
      noteEnd(cursor);
      poll.makeDue();
      return true;
    }
    cursor.hasWaited = !hasRecords && cursor.offset <= tail.endOffset();
    return false;
  }

  /** Sends the consumer to the leader when its turn comes, or at once if we cannot serve it. */
  private boolean shed(Cursor cursor, PartitionId partition, Route route, boolean hasReplica) {
    Redirect redirect = redirects.of(exchange.client(), route);
    // kafka-python delivers a record twice if both the old and the new leader answer with it.
    if (exchange.version() < FIRST_FOLLOWER_VERSION) {
      poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, redirect);
      return true;
    }
    if (redirect == null && !redirects.isWorthServing(partition, route)) {
      poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, null);
      return true;
    }
    if (redirect == null) {
      // The leader may join the serving brokers, and no watch reports that.
      session.revisit(cursor, 10 * RETRY_MS);
      return false;
    }
    long dueInMs = redirects.consumerDueInMs(partition, exchange.client());
    if (hasReplica && dueInMs > 0) {
      session.revisit(cursor, dueInMs);
      return false;
    }
    poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, redirect);
    return true;
  }

  private void holdOrRefuse(Cursor cursor, PartitionId partition) {
    if (redirects.isWorthHolding(partition)) {
      session.revisit(cursor, RETRY_MS);
    } else {
      poll.refuse(cursor, Errors.NOT_LEADER_OR_FOLLOWER, null);
    }
  }

  /** A partition for which there was no room still tells its consumer how far behind it is. */
  void noteEnd(Cursor cursor) {
    Tail tail = tailOf(cursor);
    if (tail != null && tail.endOffset() >= cursor.offset) {
      cursor.endOffset = tail.endOffset();
      cursor.stableOffset = tail.stableOffset();
    }
  }
}
