package dev.baton.kafka.metadata;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.PositionChecks;
import dev.baton.kafka.routing.Redundancy;
import dev.baton.kafka.routing.ShownReplicas;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Each topic's partitions as Metadata shows them, kept until it, a route, its holders or the
 * brokers change. So an answer costs a step for each topic, not for each partition.
 *
 * <p>No topic shows the internal partitions, as clients' patterns would match it. The first
 * partition of the oldest topic stands for them: it is under-replicated while one of them is.
 */
final class TopicViews {
  /**
   * Shared by responses, and never changed.
   *
   * @param absentLeaders leaders that are not among the serving brokers
   */
  record View(
      Topic topic,
      long version,
      List<MetadataResponsePartition> partitions,
      Set<Integer> absentLeaders) {}

  /** A view's partitions for a client from which {@link PositionChecks} hides leader epochs. */
  private record WithoutEpochs(
      View of, long validUntilMs, List<MetadataResponsePartition> partitions) {}

  private static final long GUESS_MS = 3_000;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final Map<Integer, View> views = new HashMap<>();
  private final Map<Integer, WithoutEpochs> epochless = new HashMap<>();
  private Set<PartitionId> lostLeads = Set.of();
  private long servingVersion;
  private long catalogVersion;
  private int oldestTopic;
  private boolean isAnyInternalShort;

  TopicViews(Mirror mirror, MetadataCache metadataCache, Leaders leaders) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.leaders = leaders;
  }

  /** {@code serving} is what the directory last gave. */
  View of(Topic topic, Map<Integer, Endpoint> serving) {
    dropOutdated();
    if (topic.getNumber() == oldestTopic
        && isAnyInternalShort != Redundancy.isAnyInternalShort(mirror)) {
      isAnyInternalShort = !isAnyInternalShort;
      views.remove(oldestTopic);
    }
    long version = leaders.routesVersion(topic) + mirror.holders().version(topic.getNumber());
    View view = views.get(topic.getNumber());
    if (view == null || view.version() != version) {
      view = new View(topic, version, new ArrayList<>(), new HashSet<>());
      boolean lasting = true;
      for (int index = 0; index < topic.getFirstLegsCount(); index++) {
        lasting &= add(view, topic, index, serving);
      }
      if (lasting) {
        views.put(topic.getNumber(), view);
      }
    }
    return view;
  }

  /** The view must be the topic's present one. */
  @SuppressWarnings("ReferenceEquality")
  List<MetadataResponsePartition> withoutEpochs(Topic topic, View view) {
    long nowMs = mirror.scheduler().wallClockMs();
    WithoutEpochs kept = epochless.get(topic.getNumber());
    if (kept != null && kept.of() == view && nowMs < kept.validUntilMs()) {
      return kept.partitions();
    }
    long validUntilMs = Long.MAX_VALUE;
    var partitions = new ArrayList<>(view.partitions());
    for (int index = 0; index < partitions.size(); index++) {
      Route route = mirror.route(new PartitionId(topic.getNumber(), index));
      long shownUntilMs = route == null ? nowMs : PositionChecks.shownUntilMs(topic, route);
      if (nowMs < shownUntilMs) {
        validUntilMs = Math.min(validUntilMs, shownUntilMs);
      } else {
        partitions.set(index, partitions.get(index).duplicate().setLeaderEpoch(-1));
      }
    }
    epochless.put(topic.getNumber(), new WithoutEpochs(view, validUntilMs, partitions));
    return partitions;
  }

  private void dropOutdated() {
    if (servingVersion != metadataCache.servingVersion() || !lostLeads.equals(mirror.lostLeads())) {
      lostLeads = mirror.lostLeads();
      servingVersion = metadataCache.servingVersion();
      views.clear();
    }
    if (catalogVersion != mirror.catalog().version()) {
      catalogVersion = mirror.catalog().version();
      views
          .values()
          .removeIf(it -> !it.topic().equals(mirror.catalog().topic(it.topic().getNumber())));
      int oldest = mirror.catalog().topics().stream().mapToInt(Topic::getNumber).min().orElse(0);
      if (oldest != oldestTopic) {
        oldestTopic = oldest;
        views.remove(oldest);
      }
      epochless.keySet().retainAll(views.keySet());
    }
  }

  /** False if the leader is unknown, which can end without notice. */
  private boolean add(View view, Topic topic, int index, Map<Integer, Endpoint> serving) {
    var id = new PartitionId(topic.getNumber(), index);
    var partition = new MetadataResponsePartition().setPartitionIndex(index);
    view.partitions().add(partition);
    Route route = mirror.route(id);
    // A node answers for an adopted Kafka's partitions only while all its brokers are silent.
    if (route == null
        || route.getUpstream().hasKafkaLeader()
        || mirror.node(route.getLeader()) == null) {
      partition.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()).setLeaderId(-1);
      addReplicas(
          partition,
          topic,
          route == null ? Routes.first(id, topic.getFirstLegs(index)) : route,
          serving);
      return false;
    }
    // Clients give up sooner on "no leader" than on a dead one, so the last known one is named.
    boolean lost = lostLeads.contains(id);
    int leader = lost ? likelySuccessor(route, serving) : route.getLeader();
    partition.setLeaderId(leader).setLeaderEpoch(route.getLeaderEpoch());
    if (!serving.containsKey(leader)) {
      view.absentLeaders().add(leader);
    }
    addReplicas(partition, topic, route, serving);
    return !lost;
  }

  private void addReplicas(
      MetadataResponsePartition partition,
      Topic topic,
      Route route,
      Map<Integer, Endpoint> serving) {
    var shown = new ShownReplicas(mirror, topic, route, partition.leaderId(), serving::containsKey);
    List<Integer> replicas = shown.replicas();
    boolean standsForInternal = topic.getNumber() == oldestTopic && partition.partitionIndex() == 0;
    partition
        .setReplicaNodes(replicas)
        .setIsrNodes(shown.inSyncSet(replicas, standsForInternal && isAnyInternalShort))
        .setOfflineReplicas(replicas.stream().filter(node -> !shown.isOnline(node)).toList());
  }

  /**
   * A successor would be among the members that this node cannot reach. Each is named in turn, as
   * some may be dead. Told of no leader, a client would only ask this node again.
   */
  private int likelySuccessor(Route route, Map<Integer, Endpoint> serving) {
    List<Integer> unreached =
        Routes.nodes(route.getLeg()).stream()
            .filter(node -> node != route.getLeader() && !serving.containsKey(node))
            .filter(node -> mirror.node(node) != null)
            .toList();
    long turn = mirror.scheduler().nowMs() / GUESS_MS;
    return unreached.isEmpty()
        ? route.getLeader()
        : unreached.get(Math.floorMod(turn, unreached.size()));
  }
}
