package dev.baton.adopt;

import com.google.protobuf.ByteString;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.api.Access;
import dev.baton.core.api.Catalog;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.AccessState;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.AccessTable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.FeatureLevelRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.metadata.UnfenceBrokerRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.server.common.MetadataVersion;

/** A Kafka cluster of one broker, as its metadata log and configs show it, and an empty catalog. */
public final class BothSides implements Catalog {
  public final Map<String, String> brokerConfigs = new HashMap<>();
  public final Map<Integer, Map<String, String>> brokers = new HashMap<>(Map.of(0, brokerConfigs));
  public final Map<String, String> controllerConfigs = new HashMap<>();
  public final List<Topic> topics = new ArrayList<>();
  public final Map<String, String> realmConfigs = new HashMap<>();
  public final AccessTable access = new AccessTable(AccessState.getDefaultInstance());
  public final AdoptedKafka.Builder adopted = AdoptedKafka.newBuilder().setClusterId("theirs");
  public long version;
  public int featureLevel = FeatureLevel.LATEST;
  private MetadataImage image = MetadataImage.EMPTY;

  public BothSides() {
    setVersion(MetadataVersion.LATEST_PRODUCTION);
    register(0, new Uuid(1, 1), SecurityProtocol.PLAINTEXT);
  }

  public void log(ApiMessage record) {
    MetadataDelta delta = new MetadataDelta.Builder().setImage(image).build();
    delta.replay(record);
    image = delta.apply(new MetadataProvenance(image.offset() + 1, 1, 0, true));
  }

  public void setVersion(MetadataVersion version) {
    log(
        new FeatureLevelRecord()
            .setName(MetadataVersion.FEATURE_NAME)
            .setFeatureLevel(version.featureLevel()));
  }

  public void register(int id, Uuid incarnation, SecurityProtocol protocol) {
    var broker =
        new RegisterBrokerRecord()
            .setBrokerId(id)
            .setIncarnationId(incarnation)
            .setBrokerEpoch(image.offset() + 1);
    broker
        .endPoints()
        .add(
            new RegisterBrokerRecord.BrokerEndpoint()
                .setName("CLIENTS")
                .setHost("localhost")
                .setSecurityProtocol(protocol.id));
    log(broker);
  }

  /** Starts one of Kafka's own brokers, or starts it again. */
  public void start(int id) {
    register(id, new Uuid(1, image.offset()), SecurityProtocol.PLAINTEXT);
    unfence(id);
  }

  public void unfence(int id) {
    log(new UnfenceBrokerRecord().setId(id).setEpoch(image.cluster().broker(id).epoch()));
  }

  public void useAcls() {
    brokerConfigs.put(
        "authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer");
  }

  public Uuid createInKafka(String name) {
    var id = new Uuid(7, image.offset());
    log(new TopicRecord().setName(name).setTopicId(id));
    addPartition(id, 0);
    return id;
  }

  public void addPartition(Uuid topic, int index) {
    log(
        new PartitionRecord()
            .setTopicId(topic)
            .setPartitionId(index)
            .setLeaderEpoch(0)
            .setReplicas(List.of(0))
            .setIsr(List.of(0)));
  }

  public void configureInKafka(String topic, String name, String value) {
    configureInKafka(new ConfigResource(ConfigResource.Type.TOPIC, topic), name, value);
  }

  public void configureInKafka(ConfigResource resource, String name, String value) {
    log(
        new ConfigRecord()
            .setResourceType(resource.type().id())
            .setResourceName(resource.name())
            .setName(name)
            .setValue(value));
  }

  public KafkaView view() {
    return new KafkaView(image, "CLIENTS");
  }

  public ServerConfigs configs() {
    return new ServerConfigs(brokers, Map.of(0, controllerConfigs));
  }

  @Override
  public long realmId() {
    return 42;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public Collection<Topic> topics() {
    return topics;
  }

  @Override
  public Topic topic(String name) {
    return find(it -> it.getName().equals(name));
  }

  @Override
  public Topic topic(int number) {
    return find(it -> it.getNumber() == number);
  }

  @Override
  public Topic topicWithKafkaId(ByteString id) {
    return find(it -> it.getKafkaId().equals(id));
  }

  @Override
  public Map<String, String> realmConfigs() {
    return realmConfigs;
  }

  @Override
  public AdoptedKafka adoptedKafka() {
    return adopted.build();
  }

  @Override
  public Access access() {
    return access;
  }

  @Override
  public int featureLevel() {
    return featureLevel;
  }

  private Topic find(Predicate<Topic> wanted) {
    return topics.stream().filter(wanted).findFirst().orElse(null);
  }
}
