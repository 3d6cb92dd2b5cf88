package dev.baton.kafka.metadata;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.routing.Leaders;
import dev.baton.kafka.routing.MetadataCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Each topic's partitions as Metadata shows them, kept until a route or the brokers change. So an
 * answer costs a step for each topic, not for each partition.
 */
final class TopicViews {
  /**
   * Shared by responses, and never changed.
   *
   * @param absentLeaders leaders that are not among the serving brokers
   */
  record View(
      long routesVersion, List<MetadataResponsePartition> partitions, Set<Integer> absentLeaders) {}

  private final Mirror broker;
  private final MetadataCache metadataCache;
  private final Leaders leaders;
  private final Map<Integer, View> views = new HashMap<>();
  private long servingVersion;
  private long catalogVersion;

  TopicViews(Mirror broker, MetadataCache metadataCache, Leaders leaders) {
    this.broker = broker;
    this.metadataCache = metadataCache;
    this.leaders = leaders;
  }

  /** {@code serving} is what the directory last gave. */
  View of(Topic topic, Map<Integer, Endpoint> serving) {
    dropOutdated();
    long routesVersion = leaders.routesVersion(topic);
    View view = views.get(topic.getNumber());
    if (view == null || view.routesVersion() != routesVersion) {
      view = new View(routesVersion, new ArrayList<>(), new HashSet<>());
      boolean lasting = true;
      for (int index = 0; index < topic.getFirstLegsCount(); index++) {
        lasting &= add(view, new PartitionId(topic.getNumber(), index), serving);
      }
      if (lasting) {
        views.put(topic.getNumber(), view);
      }
    }
    return view;
  }

  private void dropOutdated() {
    if (servingVersion != metadataCache.servingVersion()) {
      servingVersion = metadataCache.servingVersion();
      views.clear();
    }
    if (catalogVersion != broker.catalog().version()) {
      catalogVersion = broker.catalog().version();
      views.keySet().removeIf(number -> broker.catalog().topic(number) == null);
    }
  }

  /** False if the leader is unknown, which can end without notice. */
  private boolean add(View view, PartitionId id, Map<Integer, Endpoint> serving) {
    var partition = new MetadataResponsePartition().setPartitionIndex(id.index());
    view.partitions().add(partition);
    Route route = broker.route(id);
    if (route == null || broker.node(route.getLeader()) == null) {
      partition.setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()).setLeaderId(-1);
      return false;
    }
    // Clients give up sooner on "no leader" than on a dead one, so the last known one is named.
    partition.setLeaderId(route.getLeader()).setLeaderEpoch(route.getLeaderEpoch());
    if (!serving.containsKey(route.getLeader())) {
      view.absentLeaders().add(route.getLeader());
    }
    for (Member member : route.getLeg().getMembersList()) {
      Integer node = member.getNode();
      boolean up = node == route.getLeader() || serving.containsKey(node);
      partition.replicaNodes().add(node);
      (up ? partition.isrNodes() : partition.offlineReplicas()).add(node);
    }
    return true;
  }
}
