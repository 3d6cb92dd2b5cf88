package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.ShownReplicas;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Reads within a zone (KIP-392). A leader refers a consumer to the follower in its {@code
 * client.rack}, which serves it while it holds its {@link FollowerLease}, and else refuses it. The
 * leader then serves the consumer itself for a while, so it need not know how its followers fare.
 */
final class ReadReplicas {
  static final int NONE = -1;

  /**
   * Java sends it from 3.5. An older one may stay for 5 minutes with a follower that refuses it.
   */
  private static final short FIRST_VERSION = 15;

  /** librdkafka pauses a partition that is referred again any sooner. */
  private static final long REFERRAL_GAP_MS = 61_000;

  /** Past this, further consumers stay with the leader until some have lapsed. */
  private static final int MAX_REFERRALS = 50_000;

  private record Referral(long connection, PartitionId partition) {}

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final ReferredConsumers referred;

  /** Oldest first. */
  private final SequencedMap<Referral, Long> referredAtMs = new LinkedHashMap<>();

  ReadReplicas(Mirror mirror, MetadataCache metadataCache, Leaders leaders) {
    this.metadataCache = metadataCache;
    this.mirror = mirror;
    this.leaders = leaders;
    this.referred = new ReferredConsumers(mirror);
  }

  /**
   * Empty unless the consumer names one, and is Java or librdkafka. Only of those two is it known
   * how they leave a follower that refuses them, or that Metadata no longer lists.
   */
  static String zoneOf(Exchange exchange, FetchMessage request) {
    ClientProfile profile = exchange.client().profile();
    return !request.rack.isEmpty()
            && exchange.version() >= FIRST_VERSION
            && (profile.has(Trait.KEEPS_UNLISTED_BROKERS)
                || profile.has(Trait.DROPS_UNLISTED_BROKERS))
        ? request.rack
        : "";
  }

  /**
   * How many of a fetch's partitions stay with this leader. librdkafka asks for Metadata where it
   * last sent anything. Were that only its follower, and that froze, it would wait there for 60 s.
   */
  static int partitionsToKeep(Client client) {
    return client.profile().has(Trait.DROPS_UNLISTED_BROKERS) ? 1 : 0;
  }

  /** For a partition that is led here: the follower to which the consumer now goes, or NONE. */
  int refer(Client client, String zone, PartitionId partition, Route route) {
    if (zone.equals(mirror.self().getZone()) || !isSettled(partition, route)) {
      return NONE;
    }
    long nowMs = mirror.scheduler().nowMs();
    while (!referredAtMs.isEmpty()
        && nowMs - referredAtMs.firstEntry().getValue() >= REFERRAL_GAP_MS) {
      referredAtMs.pollFirstEntry();
    }
    var referral = new Referral(client.id(), partition);
    if (referredAtMs.size() == MAX_REFERRALS || referredAtMs.containsKey(referral)) {
      return NONE;
    }
    int follower = followerIn(zone, partition, route);
    if (follower == NONE
        || metadataCache.isReaddressed(follower)
        || metadataCache.endpoints(client.usedListener()).lacking().contains(follower)) {
      return NONE;
    }
    referredAtMs.put(referral, nowMs);
    referred.add(client, follower);
    return follower;
  }

  /** For a partition that is led elsewhere. */
  FollowerLease.State leaseHere(String zone, Tail tail, Route route) {
    int self = mirror.self().getId();
    return isBrokerIn(zone, self)
            && !mirror.isDraining()
            && Routes.nodes(route.getLeg()).contains(self)
            && tail.endOffset() >= 0
        ? tail.lease().state()
        : FollowerLease.State.NONE;
  }

  /** Around a handoff, a consumer would only change nodes twice, or not know the follower yet. */
  private boolean isSettled(PartitionId partition, Route route) {
    return !route.hasUpstream()
        && (route.getPlanned().getNodesCount() == 0 || route.getCopyPaused())
        && (leaders.formerLeaders(partition).isEmpty()
            || mirror.scheduler().nowMs() - leaders.leaderSinceMs(partition)
                >= Leaders.NEWCOMERS_MS);
  }

  /** Java fetches only from a replica that Metadata shows. */
  private int followerIn(String zone, PartitionId partition, Route route) {
    Topic topic = mirror.catalog().topic(partition.topic());
    if (topic == null) {
      return NONE;
    }
    for (int node : ShownReplicas.of(mirror, topic, route).replicas()) {
      if (isBrokerIn(zone, node) && Routes.member(route.getLeg(), node) != null) {
        return node;
      }
    }
    return NONE;
  }

  private boolean isBrokerIn(String zone, int node) {
    NodeInfo broker = mirror.broker(node);
    return broker != null && broker.getZone().equals(zone);
  }
}
