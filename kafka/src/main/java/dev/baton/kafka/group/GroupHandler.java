package dev.baton.kafka.group;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Route;
import dev.baton.groups.AnswerRooms;
import dev.baton.groups.GroupApi;
import dev.baton.groups.request.AnswerRoom;
import dev.baton.groups.request.Asker;
import dev.baton.groups.routing.CoordinatorLocator;
import dev.baton.groups.routing.GroupClient;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.clients.ClientUsage;
import dev.baton.kafka.clients.OffsetFetchErrors;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.rejoin.Rejoins;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.shedding.FragileCommits;
import dev.baton.kafka.shedding.SheddingPolicy;
import dev.baton.kafka.stranding.Detours;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.Lookup;
import dev.baton.kafka.wire.Operations;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/**
 * Hands group requests to {@link GroupApi}, and picks the moment to shed a classic Java member.
 *
 * <p>That client drops its connection when a heartbeat is refused, and fails every asynchronous
 * commit that it has sent since the heartbeat. The client times its heartbeats, and may send each
 * one just before a commit. So its heartbeats are forwarded, and its connection is closed just
 * after a commit's answer instead, which also makes it look its coordinator up.
 *
 * <p>Sarama's heartbeats are forwarded too, and the answer to its next commit sends it on.
 */
public final class GroupHandler {
  /**
   * A member that is closing commits and then leaves. Had it lost its coordinator in between, it
   * would not say so, and would keep its partitions until its session expired. Its application may
   * take any time in between, so it is not closed at all after a commit that came early.
   */
  private static final long LEAVE_MS = 50;

  /** With a heartbeat after it, this fits into the 25 s that a stopping node drains for. */
  private static final long DRAINING_MS = 10_000;

  /** What is left of those 25 s, for Sarama to find its partitions' leaders before it rejoins. */
  private static final long SETTLING_MS = 8_000;

  /** For how long a client that does not read may keep others' large answers waiting. */
  private static final long UNREAD_MS = 10_000;

  /** With a client id of its own, nothing else shows kafkajs. */
  private static final short KAFKAJS_COMMIT_VERSION = 5;

  private record Answer(ApiMessage response, boolean mustReconnect) {}

  private final Mirror mirror;
  private final Scheduler scheduler;
  private final Rejoins rejoins;
  private final Detours detours;
  private final GroupApi groups;
  private final AnswerRooms rooms;
  private long leavingSinceMs = Long.MAX_VALUE;

  /** The groups and rooms belong to the protocol loop. */
  public GroupHandler(
      Mirror mirror, Rejoins rejoins, Detours detours, GroupApi groups, AnswerRooms rooms) {
    this.rejoins = rejoins;
    this.detours = detours;
    this.rooms = rooms;
    this.mirror = mirror;
    this.scheduler = mirror.scheduler();
    this.groups = groups;
  }

  public void serve(Exchange exchange, ApiMessage request) {
    Client client = exchange.client();
    ClientProfile profile = client.profile();
    long nowMs = scheduler.nowMs();
    profile.sentGroupRequest(exchange.header().apiKey(), nowMs);
    if (request instanceof JoinGroupRequestData join) {
      profile.sentJoin(join.memberId(), exchange.version());
      profile.uncommitted().onJoin();
      profile.uncommitted().lookups().onJoin(join);
    }
    noteMembership(profile.usage(), request, nowMs);
    Route elsewhere = routeElsewhere(request);
    boolean isStranded = elsewhere != null && detours.keeps(client, elsewhere);
    long sparedMs = isStranded ? Asker.FOR_GOOD : sparedMs(client, request, nowMs);
    AnswerRoom room = AnswerRooms.small();
    var asker = askerOf(exchange, request, sparedMs, room);
    GroupClient sender = client.groupClient();
    RequestHeader header = exchange.header().toKafka();
    exchange.<Answer>ask(
        mirror,
        (_, done) ->
            groups.handle(
                sender,
                asker,
                header,
                request,
                response -> done.accept(new Answer(response, sender.mustReconnect()))),
        answer -> {
          if (room.isExceeded()) {
            askInTurn(exchange, request, AnswerRooms.Size.MEDIUM);
            return;
          }
          ApiMessage response = answer.response();
          if (request instanceof OffsetCommitRequestData commit
              && profile.has(Trait.REJOINS_TO_FOLLOW)) {
            profile.uncommitted().onCommitted(commit, (OffsetCommitResponseData) response);
          }
          if (request instanceof OffsetCommitRequestData commit
              && followsByCommits(profile)
              && !isStranded
              && GroupApi.isServedElsewhere(mirror, commit.groupId())) {
            failStored((OffsetCommitResponseData) response, Errors.NOT_COORDINATOR.code());
            sentAway(client, request);
          } else if (response instanceof OffsetCommitResponseData results
              && profile.has(Trait.RETRIES_BY_FIRST_PARTITION)) {
            failWhole(results);
          }
          if (isSentAway(response)) {
            sentAway(client, request);
          }
          if (response instanceof FindCoordinatorResponseData found) {
            address(client, (FindCoordinatorRequestData) request, found);
          }
          tell(exchange, request, response);
          if (answer.mustReconnect()) {
            client.closeAfterAnswers();
          } else if (request instanceof OffsetCommitRequestData commit && !isStranded) {
            committed(client, commit.groupId());

          } else if (isSentAway(response) && profile.has(Trait.REUSES_COORDINATOR_CONNECTION)) {
            closeOnceAbandoned(client);
          }
        });
  }

  /**
   * For the requests by which a member is sent on: the group's route, if it is served elsewhere.
   */
  private @Nullable Route routeElsewhere(ApiMessage request) {
    String group =
        switch (request) {
          case HeartbeatRequestData it -> it.groupId();
          case ConsumerGroupHeartbeatRequestData it -> it.groupId();
          case OffsetCommitRequestData it -> it.groupId();
          default -> null;
        };
    return group == null
        ? null
        : CoordinatorLocator.routeElsewhere(mirror, PartitionId.shardOf(group));
  }

  private void sentAway(Client client, ApiMessage request) {
    client.profile().usage().left();
    Route elsewhere = routeElsewhere(request);
    if (elsewhere != null) {
      detours.refused(client, elsewhere);
    }
  }

  private void address(
      Client client, FindCoordinatorRequestData request, FindCoordinatorResponseData found) {
    readdress(found, detours.endpointsFor(client)::known);
    var standIns = detours.standInsFor(client, Lookup.COORDINATOR);
    if (standIns == null) {
      // A producer dials its coordinator without refreshing its metadata.
      if (request.keyType() != CoordinatorType.TRANSACTION.id() && namesSuccessor(found)) {
        client.profile().toldOfSuccessor();
      }
      return;
    }
    boolean needsOwnId = client.profile().has(Trait.KEEPS_COORDINATORS_ADDRESS);
    readdress(
        found,
        id -> {
          Endpoint standIn = standIns.apply(id);
          return standIn != null && needsOwnId
              ? detours.endpointsFor(client).ownerOf(standIn)
              : standIn;
        });
  }

  private static void readdress(
      FindCoordinatorResponseData found, IntFunction<@Nullable Endpoint> addresses) {
    Endpoint sole = addresses.apply(found.nodeId());
    if (sole != null) {
      found.setNodeId(sole.id()).setHost(sole.host()).setPort(sole.port());
    }
    for (var coordinator : found.coordinators()) {
      Endpoint node = addresses.apply(coordinator.nodeId());
      if (node != null) {
        coordinator.setNodeId(node.id()).setHost(node.host()).setPort(node.port());
      }
    }
  }

  private static void noteMembership(ClientUsage usage, ApiMessage request, long nowMs) {
    switch (request) {
      case HeartbeatRequestData it -> usage.isMember(it.groupId(), it.memberId(), nowMs);
      case SyncGroupRequestData it -> usage.isMember(it.groupId(), it.memberId(), nowMs);
      case ConsumerGroupHeartbeatRequestData it ->
          usage.isMember(it.groupId(), it.memberId(), nowMs);
      case LeaveGroupRequestData _ -> usage.left();
      default -> {}
    }
  }

  /**
   * Asks again in a larger room, which is held until the answer is written. So that it waits for no
   * other request meanwhile, it is taken only once the connection's earlier ones are answered, and
   * the request passes its later ones by.
   */
  private void askInTurn(Exchange exchange, ApiMessage request, AnswerRooms.Size size) {
    if (!exchange.isNextToBeAnswered()) {
      exchange.whenNextToBeAnswered(() -> askInTurn(exchange, request, size));
      return;
    }
    mirror.<AnswerRoom>ask(
        (_, done) -> rooms.take(size, done), room -> askIn(room, size, exchange, request));
  }

  private void askIn(
      AnswerRoom room, AnswerRooms.Size size, Exchange exchange, ApiMessage request) {
    Client client = exchange.client();
    Runnable release = () -> mirror.ask((_, _) -> rooms.release(size), _ -> {});
    exchange.whenWritten(release);
    if (client.isClosed()) {
      exchange.finish();
      return;
    }
    var asker = askerOf(exchange, request, 0, room);
    GroupClient sender = client.groupClient().apart();
    RequestHeader header = exchange.header().toKafka();
    exchange.<ApiMessage>ask(
        mirror,
        (_, done) -> groups.handle(sender, asker, header, request, done),
        response -> {
          if (room.isExceeded() && size != AnswerRooms.Size.LARGE) {
            exchange.whenWritten(() -> {});
            release.run();
            askInTurn(exchange, request, AnswerRooms.Size.LARGE);
            return;
          }
          Scheduler.Timer unread = scheduler.after(UNREAD_MS, client::closeNow);
          exchange.whenWritten(
              () -> {
                unread.cancel();
                release.run();
              });
          tell(exchange, request, response);
        });
  }

  private void tell(Exchange exchange, ApiMessage request, ApiMessage response) {
    if (response instanceof OffsetFetchResponseData commits) {
      ClientProfile profile = exchange.client().profile();
      if (profile.has(Trait.REJOINS_TO_FOLLOW)) {
        profile.uncommitted().onTold(commits);
      }
      exchange.answer(OffsetFetchErrors.adapt(profile, request, commits));
    } else if (request instanceof HeartbeatRequestData beat && isSentAway(response)) {
      rejoins.beforeSendingAway(
          exchange.client(), PartitionId.shardOf(beat.groupId()), () -> exchange.answer(response));
    } else {
      exchange.answer(Operations.allowAll(request, response));
    }
  }

  private long sparedMs(Client client, ApiMessage request, long nowMs) {
    ClientProfile profile = client.profile();
    long heartbeatsMs =
        followsByCommits(profile)
            ? commitAwaitedMs(nowMs)
            : FragileCommits.sparedMs(profile, nowMs);
    if (request instanceof OffsetCommitRequestData) {
      return profile.has(Trait.COMMITS_LIKE_ADMIN) ? Long.MAX_VALUE : 0;
    }
    boolean isKept =
        request instanceof HeartbeatRequestData beat
            && GroupApi.isServedElsewhere(mirror, beat.groupId())
            && rejoins.keepsMember(client);
    return isKept ? Long.MAX_VALUE : heartbeatsMs;
  }

  private Asker askerOf(Exchange exchange, ApiMessage request, long sparedMs, AnswerRoom room) {
    Set<Integer> newBrokers =
        request instanceof ListGroupsRequestData || request instanceof ListTransactionsRequestData
            ? unaskedBrokers(exchange.client(), request)
            : Set.of();
    ClientProfile profile = exchange.client().profile();
    boolean mayRejoin = profile.has(Trait.REJOINS_TO_FOLLOW);
    boolean commits = request instanceof OffsetCommitRequestData;
    return new Asker(
        exchange,
        sparedMs,
        room,
        newBrokers,
        !commits && profile.hasRejoined() && rejoins.mayBeForced(exchange.client()),
        profile.isKnownAdmin(),
        commits && mayRejoin && exchange.version() == KAFKAJS_COMMIT_VERSION,
        mayRejoin);
  }

  /** Those that a client which asks every broker may miss, so that others must answer for them. */
  private Set<Integer> unaskedBrokers(Client client, ApiMessage listing) {
    long overlapMs = CoordinatorLocator.overlapMs(client.groupClient(), listing);
    var unasked = new HashSet<>(mirror.latelyUnnamed(overlapMs));
    unasked.addAll(detours.hiddenFrom(client));
    return unasked;
  }

  private static boolean followsByCommits(ClientProfile profile) {
    return profile.isClassicMember() && profile.has(Trait.FOLLOWS_BY_COMMITS);
  }

  /**
   * A member that commits nothing must rejoin in the end, but only if this node is to go. Its group
   * may have left long before, so the wait also runs from when the node began to hand over.
   */
  private long commitAwaitedMs(long nowMs) {
    if (!mirror.isDraining() && !mirror.isVacating()) {
      leavingSinceMs = Long.MAX_VALUE;
      return Long.MAX_VALUE;
    }
    leavingSinceMs = Math.min(leavingSinceMs, nowMs);
    long waitMs =
        (mirror.isDraining() ? DRAINING_MS : FragileCommits.BUSY_NODE_MS)
            + (rejoins.areLeadersSettling() ? SETTLING_MS : 0);
    return nowMs - leavingSinceMs < waitMs ? Long.MAX_VALUE : waitMs;
  }

  /** Kafka gives a coordinator's error to all partitions, but here each is stored by itself. */
  private static void failWhole(OffsetCommitResponseData response) {
    resultsOf(response)
        .map(OffsetCommitResponsePartition::errorCode)
        .filter(
            code ->
                code == Errors.COORDINATOR_LOAD_IN_PROGRESS.code()
                    || code == Errors.NOT_COORDINATOR.code())
        .findFirst()
        .ifPresent(code -> failStored(response, code));
  }

  /** The commit has been stored, in case the client does not repeat it. */
  private static void failStored(OffsetCommitResponseData response, short code) {
    resultsOf(response)
        .filter(partition -> partition.errorCode() == Errors.NONE.code())
        .forEach(partition -> partition.setErrorCode(code));
  }

  private static Stream<OffsetCommitResponsePartition> resultsOf(
      OffsetCommitResponseData response) {
    return response.topics().stream().flatMap(topic -> topic.partitions().stream());
  }

  private void committed(Client client, String group) {
    if (FragileCommits.areMadeBy(client.profile())
        && !client.profile().commits().cameEarly()
        && GroupApi.isServedElsewhere(mirror, group)) {
      scheduler.after(LEAVE_MS, () -> closeBetweenCommits(client));
    }
  }

  private void closeBetweenCommits(Client client) {
    if (client.profile().commits().isClearFor(FragileCommits.NOTICE_MS, scheduler.nowMs())) {
      client.closeIfQuiet();
    }
  }

  /** Were the group to come back, a commit by so old a connection would be refused as late. */
  private void closeOnceAbandoned(Client client) {
    GroupClient sender = client.groupClient();
    mirror.<Boolean>ask(
        (_, done) -> done.accept(sender.wasSentAway()),
        stillAway -> {
          if (stillAway && !client.isClosed()) {
            closeWhenLongQuiet(client);
          }
        });
  }

  private void closeWhenLongQuiet(Client client) {
    long leftMs = SheddingPolicy.LONG_QUIET_MS - client.quietMs();
    if (leftMs <= 0) {
      client.closeIfQuiet();
    } else {
      scheduler.after(leftMs, () -> closeOnceAbandoned(client));
    }
  }

  private static boolean isSentAway(ApiMessage response) {
    short notCoordinator = Errors.NOT_COORDINATOR.code();
    return switch (response) {
      case HeartbeatResponseData beat -> beat.errorCode() == notCoordinator;
      case ConsumerGroupHeartbeatResponseData beat -> beat.errorCode() == notCoordinator;
      default -> false;
    };
  }

  /** An admin client that is given a broker it does not know refreshes its metadata. */
  private boolean namesSuccessor(FindCoordinatorResponseData found) {
    return found.coordinators().isEmpty()
        ? mirror.isSuccessor(found.nodeId())
        : found.coordinators().stream().anyMatch(each -> mirror.isSuccessor(each.nodeId()));
  }
}
