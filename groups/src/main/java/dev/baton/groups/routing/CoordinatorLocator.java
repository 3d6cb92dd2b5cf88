package dev.baton.groups.routing;

import dev.baton.core.api.Broker;
import dev.baton.core.api.RealmView;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Token;
import dev.baton.groups.request.PendingRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Tells clients which node to use for a group, and when to leave this one. */
public final class CoordinatorLocator {
  /** How long shedding waits for a moment at which a client has nothing else in flight. */
  public static final long SHED_PATIENCE_MS = 10_000;

  /** Longer than a client usually takes to ask every broker. */
  public static final long KEEP_LISTING_MS = 2_000;

  /** For how long Java repeats its requests to single brokers, by default. */
  public static final long LONGEST_LISTING_MS = 60_000;

  /** With the 2 s for which the first request was held, this is longer than a failover takes. */
  public static final long OUT_OF_REACH_MS = 1_500;

  private static final short BATCHED_FIND_VERSION = 4;

  private static final List<PartitionId> SHARDS =
      IntStream.range(0, PartitionId.GROUP_SHARDS)
          .mapToObj(index -> new PartitionId(PartitionId.GROUPS_TOPIC, index))
          .toList();

  /** Since when this node has wanted to shed the clients of a shard's term. */
  private record Shedding(int epoch, long sinceMs) {}

  private final Broker broker;
  private final Map<PartitionId, Shedding> shedding = new HashMap<>();

  /** For each shard that this node leads or has led, when that ended. */
  private final Map<PartitionId, Long> ledUntilMs = new HashMap<>();

  /** Since when requests have found no coordinator under each shard's present route. */
  private final Map<PartitionId, Long> missedSinceMs = new HashMap<>();

  private final List<KnownTokens> tokens = SHARDS.stream().map(_ -> new KnownTokens()).toList();

  public CoordinatorLocator(Broker broker) {
    this.broker = broker;
    SHARDS.forEach(this::noteLeader);
    broker.watchRoutes(this::noteLeader);
  }

  public FindCoordinatorResponseData find(FindCoordinatorRequestData request, short version) {
    if (version >= BATCHED_FIND_VERSION) {
      return new FindCoordinatorResponseData()
          .setCoordinators(
              request.coordinatorKeys().stream().map(key -> find(request.keyType(), key)).toList());
    }
    var found = find(request.keyType(), request.key());
    return new FindCoordinatorResponseData()
        .setErrorCode(found.errorCode())
        .setErrorMessage(found.errorMessage())
        .setNodeId(found.nodeId())
        .setHost(found.host())
        .setPort(found.port());
  }

  private FindCoordinatorResponseData.Coordinator find(byte type, String key) {
    if (type == FindCoordinatorRequest.CoordinatorType.SHARE.id()) {
      return refuse(key, Errors.UNSUPPORTED_VERSION, "Baton does not support share groups.");
    } else if (type != FindCoordinatorRequest.CoordinatorType.GROUP.id()
        && type != FindCoordinatorRequest.CoordinatorType.TRANSACTION.id()) {
      return refuse(key, Errors.INVALID_REQUEST, "Unknown coordinator type " + type + ".");
    }
    PartitionId shard = PartitionId.shardOf(key);
    // A failed lookup makes some clients rejoin, so this node stands in for a missing leader.
    NodeInfo node =
        isOutOfReach(shard)
            ? otherNodeToName(shard)
            : Objects.requireNonNullElse(leaderToName(shard), broker.self());
    if (node != null
        && node.getId() == broker.self().getId()
        && type == FindCoordinatorRequest.CoordinatorType.GROUP.id()
        && broker.isIsolated()) {
      // It would hang up on the join. kafka-go then forgets its id, and waits out its old session.
      node = Objects.requireNonNullElse(otherNodeToName(shard), node);
    }
    if (node == null) {
      return refuse(
          key, Errors.COORDINATOR_NOT_AVAILABLE, "This node cannot reach the group's coordinator.");
    }
    return new FindCoordinatorResponseData.Coordinator()
        .setKey(key)
        .setErrorMessage(null)
        .setNodeId(node.getId())
        .setHost(Utils.getHost(node.getKafkaAddress()))
        .setPort(Utils.getPort(node.getKafkaAddress()));
  }

  private static FindCoordinatorResponseData.Coordinator refuse(
      String key, Errors error, String cause) {
    return FindCoordinatorResponse.prepareCoordinatorResponse(error, key, Node.noNode())
        .setErrorMessage(cause);
  }

  /**
   * For how long after a change a shard is listed by two nodes, so that no listing lacks it. Java
   * drops repeated groups, but other listings would show them.
   */
  public static long overlapMs(GroupClient client, ApiMessage listing) {
    return client.isJava() && listing instanceof ListGroupsRequestData
        ? LONGEST_LISTING_MS
        : KEEP_LISTING_MS;
  }

  /**
   * The shards whose groups this node may have to list. A client asks the brokers that one node
   * named, that node among them. So each node answers for the shards whose leader it does not name.
   * If it leaves out another member, that may be the leader by now. A new broker counts as left
   * out, as the client may have been named the brokers just before.
   */
  public List<PartitionId> shardsToAsk(Set<Integer> newBrokers, long overlapMs) {
    return SHARDS.stream()
        .filter(shard -> lists(shard, newBrokers, overlapMs) || hasUnnamedMember(shard, newBrokers))
        .toList();
  }

  /**
   * Whether a node that is no broker must name itself all the same, since {@link #shardsToAsk}
   * counts on it: it leaves out a shard's leader, or a member that it does not hear and that may
   * lead.
   */
  public static boolean isNeededInListings(RealmView realm) {
    return SHARDS.stream()
        .map(realm::route)
        .filter(Objects::nonNull)
        .anyMatch(
            route ->
                realm.broker(route.getLeader()) == null
                    || Routes.nodes(route.getLeg()).stream()
                        .anyMatch(it -> realm.broker(it) == null && !realm.holders().hears(it)));
  }

  /**
   * Whether this node lists the shard's groups. A leader that has just handed over does too, as the
   * client may have asked its successor a moment too early.
   */
  public boolean lists(PartitionId shard, Set<Integer> newBrokers, long overlapMs) {
    NodeInfo leader = servingLeader(shard);
    Route route = broker.route(shard);
    long nowMs = broker.scheduler().nowMs();
    return leader == null
        || route == null
        || leader.getId() == broker.self().getId()
        || newBrokers.contains(leader.getId())
        || tokens(shard).latestEpoch() > route.getLeaderEpoch()
        || nowMs - overlapMs < ledUntilMs.getOrDefault(shard, Long.MIN_VALUE);
  }

  private boolean hasUnnamedMember(PartitionId shard, Set<Integer> newBrokers) {
    Route route = broker.route(shard);
    return route != null
        && route.getLeg().getMembersList().stream()
            .anyMatch(
                it -> broker.broker(it.getNode()) == null || newBrokers.contains(it.getNode()));
  }

  /** The shard's coordinator, if it is on this node and takes requests. */
  PendingRequest.@Nullable Handler localCoordinator(PartitionId shard) {
    if (broker.coordinator(shard) instanceof PendingRequest.Handler coordinator) {
      tokens(shard).runs(coordinator.term());
      onReached(shard);
      return coordinator;
    }
    return null;
  }

  /** An answer that came round a broken link is no reason for clients to stay here. */
  void onAnswered(PartitionId shard) {
    if (leaderToName(shard) == null) {
      onMissed(shard);
    } else {
      onReached(shard);
    }
  }

  private void onReached(PartitionId shard) {
    if (!missedSinceMs.isEmpty()) {
      missedSinceMs.remove(shard);
    }
  }

  /** A request has waited for the shard's coordinator in vain. */
  void onMissed(PartitionId shard) {
    missedSinceMs.putIfAbsent(shard, broker.scheduler().nowMs());
  }

  /** Whether this node is no way to the coordinator, so that clients must not wait here. */
  boolean isOutOfReach(PartitionId shard) {
    Long sinceMs = missedSinceMs.get(shard);
    return sinceMs != null
        && broker.scheduler().nowMs() - sinceMs >= OUT_OF_REACH_MS
        && broker.coordinator(shard) == null;
  }

  /**
   * Clients may reach a leader that this node cannot. If the route is out of date, which it is if
   * it names this node, another member knows better. They take turns, as any of them may be dead.
   */
  private @Nullable NodeInfo otherNodeToName(PartitionId shard) {
    Route route = broker.route(shard);
    if (route == null) {
      return null;
    }
    NodeInfo serving = servingLeader(shard);
    int self = broker.self().getId();
    if (serving != null && serving.getId() != self) {
      return serving;
    }
    List<NodeInfo> others =
        IntStream.concat(
                IntStream.of(route.getLeader()),
                route.getLeg().getMembersList().stream().mapToInt(Member::getNode))
            .filter(node -> node != self)
            .distinct()
            .mapToObj(broker::node)
            .filter(Objects::nonNull)
            .toList();
    long turn =
        (broker.scheduler().nowMs() - missedSinceMs.getOrDefault(shard, 0L)) / SHED_PATIENCE_MS;
    return others.isEmpty() ? null : others.get((int) (turn % others.size()));
  }

  /** The latest token that this node knew of at that time. */
  Token tokenAt(PartitionId shard, long atMs) {
    if (broker.coordinator(shard) instanceof PendingRequest.Handler coordinator) {
      tokens(shard).runs(coordinator.term());
    }
    return tokens(shard).at(atMs);
  }

  KnownTokens tokens(PartitionId shard) {
    return tokens.get(shard.index());
  }

  /**
   * Whether to send a member to the shard's leader now. A Java client that is sent away drops its
   * connection, and fails what it had in flight, so a busy one is spared for a while.
   */
  boolean shouldShed(PartitionId shard, long sparedMs) {
    Route route = routeElsewhere(broker, shard);
    if (route == null) {
      return false;
    }
    long nowMs = broker.scheduler().nowMs();
    Shedding current = shedding.get(shard);
    if (current == null || current.epoch() != route.getLeaderEpoch()) {
      current = new Shedding(route.getLeaderEpoch(), nowMs);
      shedding.put(shard, current);
    }
    return nowMs - current.sinceMs() >= sparedMs;
  }

  /** The shard's route, if it leads to another node that is ready for clients. */
  public static @Nullable Route routeElsewhere(RealmView realm, PartitionId shard) {
    Route route = realm.route(shard);
    boolean elsewhere =
        route != null
            && route.getOpen()
            && route.getLeader() != realm.self().getId()
            && realm.broker(route.getLeader()) != null
            && !isNamedByKafka(realm);
    return elsewhere ? route : null;
  }

  /**
   * Whether a client that is sent away would come back. An adopted Kafka's brokers name the leader
   * of a partition of {@code __consumer_offsets}, whose groups belong to all shards. They cease to
   * name a node that leads no shard.
   */
  static boolean isNamedByKafka(RealmView realm) {
    return Adoptions.mayNameCoordinators(realm.catalog().adoptedKafka())
        && !realm.isDraining()
        && !realm.isVacating();
  }

  /** Whether the shard has left this node or its cluster, which is about to be switched off. */
  boolean hasLeftForGood(PartitionId shard) {
    NodeInfo leader = broker.isVacating() || broker.isDraining() ? servingLeader(shard) : null;
    return leader != null && broker.isSuccessor(leader.getId());
  }

  private void noteLeader(PartitionId partition) {
    Route route = partition.topic() == PartitionId.GROUPS_TOPIC ? broker.route(partition) : null;
    if (route == null) {
      return;
    }
    onReached(partition);
    Token termStart = Token.newBuilder().setShardEpoch(route.getLeaderEpoch()).build();
    tokens(partition).hear(termStart, broker.scheduler().nowMs());
    if (route.getLeader() == broker.self().getId()) {
      ledUntilMs.put(partition, Long.MAX_VALUE);
    } else {
      long nowMs = broker.scheduler().nowMs();
      ledUntilMs.computeIfPresent(partition, (_, earlier) -> Math.min(earlier, nowMs));
    }
  }

  /**
   * A drained node leads nothing, so a route that names it is out of date. But it has forwarded the
   * member's last commit, and can vouch for the next, which this node cannot.
   */
  private @Nullable NodeInfo leaderToName(PartitionId shard) {
    NodeInfo serving = servingLeader(shard);
    Route route = broker.route(shard);
    if (serving != null || route == null || broker.isSilent(route.getLeader())) {
      return serving;
    }
    return broker.sheddingBrokers().stream()
        .filter(node -> node.getId() == route.getLeader())
        .findAny()
        .orElse(null);
  }

  private @Nullable NodeInfo servingLeader(PartitionId shard) {
    Route route = broker.route(shard);
    return route == null ? null : broker.broker(route.getLeader());
  }
}
