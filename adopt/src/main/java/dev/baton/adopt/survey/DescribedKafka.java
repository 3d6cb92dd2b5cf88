package dev.baton.adopt.survey;

import dev.baton.adopt.link.KafkaView;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ConfigEntry.ConfigSource;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.FeatureLevelRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.server.common.MetadataVersion;

/**
 * Stands in for a metadata log that cannot be read, so that a check can go on. It has the brokers,
 * topics and configs that an admin client is told. Its metadata.version is made up.
 */
final class DescribedKafka {
  private static final Set<ConfigSource> OF_BROKERS =
      Set.of(ConfigSource.DYNAMIC_BROKER_CONFIG, ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG);

  private final MetadataDelta delta =
      new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();

  private DescribedKafka() {}

  /** It blocks. */
  static KafkaView by(Admin admin, Collection<Node> brokers)
      throws InterruptedException, ExecutionException {
    Set<String> topics = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
    var resources = new ArrayList<ConfigResource>();
    brokers.forEach(it -> resources.add(resourceOf(it)));
    topics.forEach(it -> resources.add(new ConfigResource(ConfigResource.Type.TOPIC, it)));
    Map<ConfigResource, Config> configs = admin.describeConfigs(resources).all().get();

    var kafka = new DescribedKafka();
    kafka.delta.replay(
        new FeatureLevelRecord()
            .setName(MetadataVersion.FEATURE_NAME)
            .setFeatureLevel(MetadataVersion.LATEST_PRODUCTION.featureLevel()));
    brokers.forEach(it -> kafka.add(it, Objects.requireNonNull(configs.get(resourceOf(it)))));
    admin.describeTopics(topics).allTopicNames().get().values().forEach(kafka::add);
    configs.forEach(kafka::add);
    return new KafkaView(kafka.delta.apply(new MetadataProvenance(0, 0, 0, true)), "");
  }

  private static ConfigResource resourceOf(Node broker) {
    return new ConfigResource(ConfigResource.Type.BROKER, broker.idString());
  }

  private void add(Node broker, Config config) {
    var protocols = new HashMap<String, String>();
    items(config, "listener.security.protocol.map")
        .map(it -> it.toUpperCase(Locale.ROOT).split("\\s*:\\s*", 2))
        .forEach(pair -> protocols.put(pair[0], pair[1]));
    List<String> ofControllers = items(config, "controller.listener.names").toList();
    List<String> addresses =
        Stream.of("advertised.listeners", "listeners")
            .map(name -> items(config, name).toList())
            .filter(it -> !it.isEmpty())
            .findFirst()
            .orElse(List.of("PLAINTEXT://:" + broker.port()));
    var record = new RegisterBrokerRecord().setBrokerId(broker.id()).setFenced(false);
    for (String address : addresses) {
      String name = address.substring(0, address.indexOf(':')).toUpperCase(Locale.ROOT);
      String host = Objects.requireNonNullElse(Utils.getHost(address), "");
      if (ofControllers.stream().noneMatch(name::equalsIgnoreCase)) {
        record
            .endPoints()
            .add(
                new RegisterBrokerRecord.BrokerEndpoint()
                    .setName(name)
                    .setHost(host.isEmpty() ? broker.host() : host)
                    .setPort(Integer.parseInt(address.substring(address.lastIndexOf(':') + 1)))
                    .setSecurityProtocol(
                        SecurityProtocol.forName(protocols.getOrDefault(name, name)).id));
      }
    }
    delta.replay(record);
  }

  private static Stream<String> items(Config config, String name) {
    return Stream.ofNullable(config.get(name))
        .flatMap(it -> Stream.ofNullable(it.value()))
        .flatMap(it -> BrokerListener.items(Set.of(it)).stream());
  }

  private void add(TopicDescription topic) {
    // Brokers before 2.8 have none.
    Uuid id = topic.topicId().equals(Uuid.ZERO_UUID) ? Uuid.randomUuid() : topic.topicId();
    delta.replay(new TopicRecord().setName(topic.name()).setTopicId(id));
    topic
        .partitions()
        .forEach(
            it ->
                delta.replay(
                    new PartitionRecord()
                        .setTopicId(id)
                        .setPartitionId(it.partition())
                        .setLeader(it.leader() == null ? -1 : it.leader().id())
                        .setReplicas(it.replicas().stream().map(Node::id).toList())
                        .setIsr(it.isr().stream().map(Node::id).toList())));
  }

  private void add(ConfigResource resource, Config config) {
    for (ConfigEntry entry : config.entries()) {
      boolean isOwn =
          resource.type() == ConfigResource.Type.BROKER
              ? OF_BROKERS.contains(entry.source())
              : entry.source() == ConfigSource.DYNAMIC_TOPIC_CONFIG;
      if (isOwn) {
        delta.replay(
            new ConfigRecord()
                .setResourceType(resource.type().id())
                .setResourceName(resource.name())
                .setName(entry.name())
                .setValue(entry.value()));
      }
    }
  }
}
