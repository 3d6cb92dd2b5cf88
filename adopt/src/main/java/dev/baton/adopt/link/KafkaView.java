package dev.baton.adopt.link;

import static org.apache.kafka.common.internals.Topic.GROUP_METADATA_TOPIC_NAME;
import static org.apache.kafka.common.internals.Topic.isInternal;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.MetadataVersion;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's committed metadata as of one offset of its log. It never changes, and may be old.
 *
 * @param listener the name of the listener at which Baton dials Kafka's brokers
 * @param polled present if a broker's answers stand in for the log
 */
public record KafkaView(MetadataImage image, String listener, Optional<Polled> polled) {
  /** The configs of a topic by which records are deleted. */
  public static final List<String> DELETING_CONFIGS =
      List.of(
          TopicConfig.CLEANUP_POLICY_CONFIG,
          TopicConfig.RETENTION_MS_CONFIG,
          TopicConfig.RETENTION_BYTES_CONFIG,
          TopicConfig.DELETE_RETENTION_MS_CONFIG,
          TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG);

  /** Stands for the class of an authorizer that a broker does not name. */
  public static final String HIDDEN = "(hidden)";

  /** "BatonNod", the upper half of the incarnation id under which every Baton node registers. */
  private static final long BATON_INCARNATION = 0x4261746f6e4e6f64L;

  private static final ConfigResource ALL_BROKERS =
      new ConfigResource(ConfigResource.Type.BROKER, "");

  /** A registered broker, which may be a node of Baton. */
  public record Broker(Node node, long epoch, boolean fenced, boolean isBaton) {}

  public KafkaView(MetadataImage image, String listener) {
    this(image, listener, Optional.empty());
  }

  /** Of the last record that it includes, or -1. */
  public long offset() {
    return image.offset();
  }

  /**
   * What the catalog must note before it takes any of this view, so that no older one is copied.
   */
  public long offsetOnceCopied() {
    return polled.isPresent() ? Polled.offsetOnceCopied(offset()) : offset();
  }

  /** Whether Kafka is known to have deleted a topic that the catalog has. */
  public boolean hasDeleted(Uuid topicId) {
    return polled
        .map(it -> it.gone().contains(topicId))
        .orElse(image.topics().getTopic(topicId) == null);
  }

  public @Nullable KafkaPartition partition(Uuid topicId, int index) {
    TopicImage topic = image.topics().getTopic(topicId);
    PartitionRegistration it = topic == null ? null : topic.partitions().get(index);
    return topic == null || it == null
        ? null
        : new KafkaPartition(
            topic.name(),
            topicId,
            index,
            it.leader,
            it.leaderEpoch,
            it.partitionEpoch,
            Replicas.toList(it.replicas),
            Replicas.toList(it.isr),
            Replicas.toList(it.elr),
            Replicas.toList(it.addingReplicas),
            Replicas.toList(it.removingReplicas));
  }

  public List<KafkaPartition> partitions(TopicImage topic) {
    return topic.partitions().keySet().stream()
        .flatMap(index -> Stream.ofNullable(partition(topic.id(), index)))
        .toList();
  }

  /** Of a topic that has partitions. Replicas that a reassignment is adding do not count. */
  public static int replicationFactor(TopicImage topic) {
    return topic.partitions().values().stream()
        .mapToInt(it -> it.replicas.length - it.addingReplicas.length)
        .max()
        .orElseThrow();
  }

  public @Nullable Broker broker(int id) {
    BrokerRegistration it = image.cluster().broker(id);
    return it == null
        ? null
        : new Broker(
            it.node(listener).orElse(Node.noNode()),
            it.epoch(),
            it.fenced() || it.inControlledShutdown(),
            isBaton(id));
  }

  /** Those that any registered broker has. */
  public Set<String> listenerNames() {
    var names = new TreeSet<String>();
    image.cluster().brokers().values().forEach(it -> names.addAll(it.listeners().keySet()));
    return names;
  }

  public boolean isBaton(int id) {
    BrokerRegistration it = image.cluster().broker(id);
    return it != null && it.incarnationId().getMostSignificantBits() == BATON_INCARNATION;
  }

  public static Uuid incarnationOf(long realmId, int node) {
    return new Uuid(BATON_INCARNATION, realmId ^ node);
  }

  /** Two realms would each take the other's nodes for strays, and undo its cuts. */
  public Optional<Integer> nodeOfAnotherRealm(long realmId) {
    return image.cluster().brokers().values().stream()
        .filter(
            it -> isBaton(it.id()) && !it.incarnationId().equals(incarnationOf(realmId, it.id())))
        .map(BrokerRegistration::id)
        .findFirst();
  }

  /** Kafka's own that are not fenced. */
  public List<Node> liveBrokers() {
    return image.cluster().brokers().values().stream()
        .filter(it -> !it.fenced() && !isBaton(it.id()))
        .flatMap(it -> it.node(listener).stream())
        .toList();
  }

  /** Of the {@link #liveBrokers}. Each start of a broker gets a new one. */
  public Set<Long> liveEpochs() {
    return liveBrokers().stream()
        .map(it -> image.cluster().broker(it.id()).epoch())
        .collect(Collectors.toSet());
  }

  /** Whether a read that crosses a coordinator's resignation can be told of no offset. */
  public boolean hasOldCoordinator() {
    return image.features().metadataVersionOrThrow().isLessThan(MetadataVersion.IBP_4_0_IV0);
  }

  /** For each release that Kafka's brokers run, whether it takes an ACL's host for a CIDR range. */
  public Set<Boolean> matchesRanges() {
    if (polled.isPresent()) {
      return Set.of(true, false); // Brokers do not tell a client their release.
    }
    MetadataVersion least = image.features().metadataVersionOrThrow();
    Set<Boolean> found =
        image.cluster().brokers().values().stream()
            .filter(it -> !isBaton(it.id()))
            .flatMap(
                it -> Stream.ofNullable(it.supportedFeatures().get(MetadataVersion.FEATURE_NAME)))
            .map(
                levels ->
                    Stream.of(MetadataVersion.VERSIONS)
                        .anyMatch(
                            it -> it.isCidrAclSupported() && it.featureLevel() <= levels.max()))
            .collect(Collectors.toSet());
    return found.isEmpty() ? Set.of(least.isCidrAclSupported()) : found;
  }

  /** The configs that are set for that broker or for all, without those of its file. */
  public Map<String, String> brokerConfigs(int id) {
    var configs = new HashMap<>(image.configs().configMapForResource(ALL_BROKERS));
    var own = new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(id));
    configs.putAll(image.configs().configMapForResource(own));
    return configs;
  }

  /** It looks at every partition. */
  public boolean hasReplicaOn(IntPredicate broker) {
    return image.topics().topicsById().values().stream()
        .flatMap(topic -> topic.partitions().values().stream())
        .anyMatch(partition -> IntStream.of(partition.replicas).anyMatch(broker));
  }

  /** Any with records or groups of which Kafka's own brokers keep a replica. */
  public Optional<String> topicOnOwnBrokers() {
    return image.topics().topicsById().values().stream()
        .filter(it -> !isInternal(it.name()) || it.name().equals(GROUP_METADATA_TOPIC_NAME))
        .filter(it -> !isOnBatonAlone(it))
        .map(TopicImage::name)
        .findFirst();
  }

  public boolean isOnBatonAlone(TopicImage topic) {
    return topic.partitions().values().stream()
        .flatMapToInt(it -> IntStream.of(it.replicas))
        .allMatch(this::isBaton);
  }

  /** The configs that are set on the topic itself. */
  public Map<String, String> configs(String topic) {
    return image
        .configs()
        .configMapForResource(new ConfigResource(ConfigResource.Type.TOPIC, topic));
  }

  /** By group, for those that have any. */
  public Map<String, Map<String, String>> groupConfigs() {
    var all = new TreeMap<String, Map<String, String>>();
    image.configs().resourceData().keySet().stream()
        .filter(it -> it.type() == ConfigResource.Type.GROUP)
        .forEach(it -> all.put(it.name(), image.configs().configMapForResource(it)));
    return all;
  }

  /** By the metadata log, which lacks what the controllers' own files set. */
  public boolean allowsUncleanElection(String topic) {
    return Boolean.parseBoolean(
        config(topic, TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false"));
  }

  /** By the metadata log, which has it whenever Kafka keeps eligible leader replicas. */
  public int minInSync(String topic) {
    return Integer.parseInt(config(topic, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "1"));
  }

  /** Leaves out the image, which has users' keys. */
  @Override
  public String toString() {
    return "Kafka's metadata at offset " + offset();
  }

  private String config(String topic, String name, String otherwise) {
    String shared = image.configs().configMapForResource(ALL_BROKERS).getOrDefault(name, otherwise);
    return configs(topic).getOrDefault(name, shared).strip();
  }
}
