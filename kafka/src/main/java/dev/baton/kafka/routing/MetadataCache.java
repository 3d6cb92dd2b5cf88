package dev.baton.kafka.routing;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import dev.baton.kafka.mirror.Mirror;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Finds the realm's topics and brokers by the names and ids that Kafka clients use. */
public final class MetadataCache {
  /** The second half of Kafka's cluster id: "baton" in ASCII. Clients keep it, so it is fixed. */
  private static final long CLUSTER_ID_SUFFIX = 0x6261746F6EL;

  /** Looking at all nodes takes time, so a large realm's list may be a little older. */
  private static final int NODES_PER_MS_OF_AGE = 16;

  private final Mirror mirror;
  private final Function<Uuid, Optional<String>> placeholders;
  private List<NodeInfo> servingNodes = List.of();
  private Map<Integer, NodeInfo> serving = Map.of();
  private final Map<ListenerInfo, Endpoints> endpoints = new HashMap<>();
  private final AddressChanges addressChanges = new AddressChanges();
  private List<NodeInfo> shedding = List.of();
  private @Nullable NodeInfo successor;
  private long nextLookMs = Long.MIN_VALUE;
  private long servingVersion;

  /** {@code placeholders} names the topics that a retired Kafka has other ids for. */
  public MetadataCache(Mirror mirror, Function<Uuid, Optional<String>> placeholders) {
    this.placeholders = placeholders;
    this.mirror = mirror;
  }

  public String clusterId() {
    String adopted = mirror.catalog().adoptedKafka().getClusterId();
    return adopted.isEmpty()
        ? new Uuid(mirror.catalog().realmId(), CLUSTER_ID_SUFFIX).toString()
        : adopted;
  }

  /** Whether the realm creates a topic when a client first names it. */
  public boolean createsTopics() {
    return Boolean.parseBoolean(
        mirror.catalog().realmConfigs().get(RealmSettings.AUTO_CREATE_TOPICS));
  }

  public Uuid idOf(Topic topic) {
    return TopicIds.of(mirror.catalog(), topic);
  }

  public @Nullable Topic topic(String name) {
    return topic(name, Uuid.ZERO_UUID);
  }

  /** By id where a request gives one, and otherwise by name. */
  public @Nullable Topic topic(@Nullable String name, Uuid id) {
    Topic topic =
        name != null && id.equals(Uuid.ZERO_UUID)
            ? mirror.catalog().topic(name)
            : TopicIds.find(mirror.catalog(), id);
    if (topic == null && mirror.catalog().adoptedKafka().getRetired()) {
      topic = placeholders.apply(id).map(mirror.catalog()::topic).orElse(null);
    }
    return topic == null || topic.getDeleting() ? null : topic;
  }

  public static boolean has(@Nullable Topic topic, int index) {
    return topic != null && TopicIds.has(topic, index);
  }

  public static @Nullable PartitionId partition(@Nullable Topic topic, int index) {
    return topic != null && has(topic, index) ? new PartitionId(topic.getNumber(), index) : null;
  }

  /**
   * The answer for a partition that the catalog does not show. Clients act on "unknown" for good,
   * so without a confirmed catalog they are only told to look again.
   */
  public static Errors missing(boolean catalogConfirmed, @Nullable Topic topic, Uuid askedId) {
    if (!catalogConfirmed) {
      return Errors.NOT_LEADER_OR_FOLLOWER;
    }
    return topic == null && !askedId.equals(Uuid.ZERO_UUID)
        ? Errors.UNKNOWN_TOPIC_ID
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  /** The nodes that serve clients, by id. */
  public Map<Integer, NodeInfo> serving() {
    lookAtNodesIfDue();
    return serving;
  }

  /** For a new consumer. Only a change since a look is known as one. */
  public void noteAddresses() {
    lookAtNodesIfDue();
  }

  /** Whether a client that is told only this node's id may dial an address that it has left. */
  public boolean isReaddressed(int node) {
    lookAtNodesIfDue();
    return node != mirror.self().getId()
        && addressChanges.isRecent(node, mirror.scheduler().nowMs());
  }

  /** Rises whenever {@link #serving} has given something new. */
  public long servingVersion() {
    return servingVersion;
  }

  /** The nodes that were sending their last clients away when {@link #serving} was last asked. */
  public List<NodeInfo> shedding() {
    return shedding;
  }

  /** The nodes' addresses, for a client that has come in this way. */
  public Endpoints endpoints(ListenerInfo used) {
    lookAtNodesIfDue();
    return endpoints.computeIfAbsent(used, it -> new Endpoints(mirror, it, servingNodes));
  }

  /** Every node at which such a client may be awaiting an answer. */
  public List<Endpoint> inUse(ListenerInfo used) {
    Endpoints addresses = endpoints(used);
    var leaving = Stream.concat(shedding.stream(), mirror.stalledBrokers().stream());
    return Stream.concat(addresses.serving().values().stream(), leaving.map(addresses::of))
        .toList();
  }

  /** A serving node that will outlast this one, if this one is being vacated or drained. */
  public @Nullable NodeInfo successor() {
    lookAtNodesIfDue();
    return successor;
  }

  /** Where admin clients send their requests. Any node can serve them, so it need only last. */
  public int controllerId() {
    NodeInfo successor = successor();
    return successor == null ? mirror.self().getId() : successor.getId();
  }

  private void lookAtNodesIfDue() {
    long nowMs = mirror.scheduler().nowMs();
    if (nowMs < nextLookMs) {
      return;
    }
    List<NodeInfo> nodes = mirror.brokers();
    nextLookMs = nowMs + 1 + nodes.size() / NODES_PER_MS_OF_AGE;
    if (!nodes.equals(servingNodes)) {
      var byId = new LinkedHashMap<Integer, NodeInfo>();
      nodes.forEach(node -> byId.put(node.getId(), node));
      servingNodes = List.copyOf(nodes);
      serving = Collections.unmodifiableMap(byId);
      endpoints.clear();
      addressChanges.onServing(nodes, nowMs);
      servingVersion++;
    }
    shedding = mirror.sheddingBrokers();
    successor =
        serving.values().stream()
            .filter(node -> mirror.isSuccessor(node.getId()))
            .findFirst()
            .orElse(null);
  }
}
