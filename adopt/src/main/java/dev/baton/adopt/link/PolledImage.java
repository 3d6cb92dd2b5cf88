package dev.baton.adopt.link;

import static org.apache.kafka.common.config.ConfigResource.Type.BROKER;
import static org.apache.kafka.common.config.ConfigResource.Type.TOPIC;
import static org.apache.kafka.server.config.ServerTopicConfigSynonyms.ALL_TOPIC_CONFIG_SYNONYMS;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeAclsResponseData;
import org.apache.kafka.common.message.DescribeClientQuotasResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.FeatureLevelRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeAclsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAclWithId;
import org.apache.kafka.server.common.MetadataVersion;
import org.jspecify.annotations.Nullable;

/**
 * Puts a broker's answers into the form that Kafka's metadata log would give them, so that one code
 * compares either with the catalog. The image's metadata.version is made up.
 */
final class PolledImage {
  /** The name under which it has each broker's one address. */
  static final String LISTENER = "DIALLED";

  private static final String AUTHORIZER = "authorizer.class.name";

  private final MetadataDelta delta =
      new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
  private final Map<String, String> ofBroker = new HashMap<>();
  private final Map<String, String> unreadable = new TreeMap<>();

  private PolledImage() {}

  static KafkaView of(KafkaPoll.Answers answers, long offset) {
    return new PolledImage().build(answers, offset);
  }

  /** It shares the view's parts, so that the two compare at once. */
  static KafkaView repeat(KafkaView view, long offset) {
    MetadataDelta nothing = new MetadataDelta.Builder().setImage(view.image()).build();
    return new KafkaView(nothing.apply(at(offset)), LISTENER, view.polled());
  }

  private static MetadataProvenance at(long offset) {
    return new MetadataProvenance(offset, 0, 0, true);
  }

  private KafkaView build(KafkaPoll.Answers answers, long offset) {
    delta.replay(
        new FeatureLevelRecord()
            .setName(MetadataVersion.FEATURE_NAME)
            .setFeatureLevel(MetadataVersion.LATEST_PRODUCTION.featureLevel()));
    MetadataResponseData metadata = answers.metadata();
    metadata.brokers().forEach(this::addBroker);
    for (DescribeConfigsResourceResult config : answers.configs().ofBroker().configs()) {
      boolean isSecret =
          config.isSensitive() && config.configSource() != ConfigSource.DEFAULT_CONFIG.id();
      Optional.ofNullable(isSecret ? "" : config.value())
          .ifPresent(value -> ofBroker.put(config.name(), value));
    }
    Optional<String> unreadableAcls = addAcls(answers.acls());
    ofBroker.forEach((name, value) -> configure(BROKER, "" + answers.informant(), name, value));
    metadata.topics().forEach(it -> addTopic(it, answers.configs().ofTopics().get(it.name())));
    answers.absences().hidden().forEach(it -> unreadable.put(it, lacks("Describe", "it")));
    addQuotas(answers.configs().quotas());
    Node controller =
        Optional.ofNullable(metadata.brokers().find(metadata.controllerId()))
            .map(it -> new Node(it.nodeId(), it.host(), it.port()))
            .orElse(Node.noNode());
    return new KafkaView(
        delta.apply(at(offset)),
        LISTENER,
        Optional.of(
            new Polled(
                answers.informant(),
                controller,
                answers.absences().gone(),
                unreadable,
                unreadableAcls,
                answers.refusesByDefault())));
  }

  private void addBroker(MetadataResponseData.MetadataResponseBroker broker) {
    var record = new RegisterBrokerRecord().setBrokerId(broker.nodeId()).setFenced(false);
    record
        .endPoints()
        .add(
            new RegisterBrokerRecord.BrokerEndpoint()
                .setName(LISTENER)
                .setHost(broker.host())
                .setPort(broker.port()));
    delta.replay(record);
  }

  /** A topic that has only just been made or deleted is left out, with no cause. */
  private void addTopic(MetadataResponseTopic topic, @Nullable DescribeConfigsResult configs) {
    if (topic.partitions().isEmpty() || configs == null) {
      return;
    }
    if (topic.topicId().equals(Uuid.ZERO_UUID)) {
      unreadable.put(
          topic.name(),
          "it has no id, so Baton could not tell it from a later topic of that name; run Kafka with inter.broker.protocol.version 2.8 or later");
    } else if (configs.errorCode() == Errors.TOPIC_AUTHORIZATION_FAILED.code()) {
      unreadable.put(topic.name(), lacks("DescribeConfigs", "it"));
    } else if (configs.errorCode() == Errors.NONE.code()) {
      delta.replay(new TopicRecord().setName(topic.name()).setTopicId(topic.topicId()));
      for (var partition : topic.partitions()) {
        delta.replay(
            new PartitionRecord()
                .setTopicId(topic.topicId())
                .setPartitionId(partition.partitionIndex())
                .setLeader(partition.leaderId())
                .setLeaderEpoch(partition.leaderEpoch())
                .setReplicas(partition.replicaNodes())
                .setIsr(partition.isrNodes()));
      }
      configs.configs().stream()
          .filter(it -> it.value() != null)
          .filter(it -> it.configSource() == ConfigSource.TOPIC_CONFIG.id() || isHiddenDefault(it))
          .forEach(it -> configure(TOPIC, topic.name(), it.name(), it.value()));
    }
  }

  /**
   * A topic must keep its records as long as on Kafka. So it takes for its own a value that it
   * inherits from a config which the broker does not show.
   */
  private boolean isHiddenDefault(DescribeConfigsResourceResult config) {
    var synonyms = ALL_TOPIC_CONFIG_SYNONYMS.get(config.name());
    return synonyms != null
        && synonyms.stream().noneMatch(it -> ofBroker.containsKey(it.name()))
        && (config.configSource() != ConfigSource.DEFAULT_CONFIG.id()
            || KafkaView.DELETING_CONFIGS.contains(config.name()));
  }

  private void configure(ConfigResource.Type type, String resource, String name, String value) {
    delta.replay(
        new ConfigRecord()
            .setResourceType(type.id())
            .setResourceName(resource)
            .setName(name)
            .setValue(value));
  }

  /** The answer also shows whether there is an authorizer, where the broker's configs do not. */
  private Optional<String> addAcls(DescribeAclsResponseData answer) {
    Errors error = Errors.forCode(answer.errorCode());
    if (error == Errors.SECURITY_DISABLED) {
      ofBroker.put(AUTHORIZER, "");
      return Optional.empty();
    }
    ofBroker.merge(AUTHORIZER, KafkaView.HIDDEN, (shown, it) -> shown.isBlank() ? it : shown);
    for (AclBinding acl : DescribeAclsResponse.aclBindings(answer.resources())) {
      UUID id = UUID.nameUUIDFromBytes(acl.toString().getBytes(StandardCharsets.UTF_8));
      delta.replay(
          new StandardAclWithId(
                  new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits()),
                  StandardAcl.fromAclBinding(acl))
              .toRecord());
    }
    return switch (error) {
      case NONE -> Optional.empty();
      case CLUSTER_AUTHORIZATION_FAILED -> Optional.of(lacks("Describe", "the cluster"));
      default -> Optional.of(error.message());
    };
  }

  private static String lacks(String operation, String resource) {
    return "Baton's user lacks %s on %s; allow that with kafka-acls.sh"
        .formatted(operation, resource);
  }

  private void addQuotas(DescribeClientQuotasResponseData answer) {
    for (var entry : Optional.ofNullable(answer.entries()).orElse(List.of())) {
      List<ClientQuotaRecord.EntityData> entity =
          entry.entity().stream()
              .map(
                  it ->
                      new ClientQuotaRecord.EntityData()
                          .setEntityType(it.entityType())
                          .setEntityName(it.entityName()))
              .toList();
      for (var quota : entry.values()) {
        delta.replay(
            new ClientQuotaRecord().setEntity(entity).setKey(quota.key()).setValue(quota.value()));
      }
    }
  }
}
