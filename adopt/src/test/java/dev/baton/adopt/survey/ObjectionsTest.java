package dev.baton.adopt.survey;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.link.KafkaView;
import dev.baton.adopt.link.Polled;
import dev.baton.core.api.MovePlan;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.core.proto.Topic;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.metadata.authorizer.StandardAcl;
import org.apache.kafka.metadata.authorizer.StandardAclWithId;
import org.apache.kafka.server.common.MetadataVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectionsTest {
  private final BothSides sides = new BothSides();
  private OwnListeners listeners =
      new OwnListeners(List.of(listener("default", "PLAINTEXT")), Map.of());
  private List<Integer> nodes = List.of(11, 12, 13);

  @Test
  void aPlainClusterPassesWithOurOwnNodesRegistered() {
    sides.register(11, KafkaView.incarnationOf(sides.realmId(), 11), SecurityProtocol.PLAINTEXT);
    assertThat(blockers()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "IBP_3_7_IV4, IBP_3_7_IV4, , ",
    "IBP_4_1_IV1, IBP_3_8_IV0, , ",
    "IBP_3_9_IV0, IBP_3_6_IV2, , metadata.version is at 3.6",
    "IBP_3_6_IV2, IBP_3_6_IV2, , broker 1 is at 3.6",
    "IBP_3_9_IV0, IBP_3_8_IV0, true, ",
    "IBP_3_8_IV0, IBP_3_8_IV0, true, early preview",
    "IBP_4_0_IV3, IBP_3_9_IV0, false, ",
    "IBP_4_0_IV3, IBP_4_0_IV3, false, old group coordinator"
  })
  void bothTheJarsAndTheMetadataVersionMustBeTested(
      MetadataVersion jars, MetadataVersion level, String newCoordinator, String refusal) {
    registerBrokerAt(jars.featureLevel());
    sides.setVersion(level);
    if (newCoordinator != null) {
      sides.brokerConfigs.put("group.coordinator.new.enable", newCoordinator);
    }

    if (refusal == null) {
      assertThat(blockers()).isEmpty();
    } else {
      assertThat(blockers()).contains(refusal);
    }
  }

  @Test
  void aLaterReleaseIsRefused() {
    registerBrokerAt((short) 999);
    assertThat(blockers()).contains("broker 1 is at level 999");
  }

  @Test
  void anOldMetadataVersionIsNamedThoughItHidesTheConfigs() {
    sides.setVersion(MetadataVersion.IBP_3_5_IV2);
    sides.brokers.clear();
    assertThat(blockers()).contains("is at 3.5", "kafka-features.sh upgrade");
  }

  @Test
  void segmentsMayBeAsSmallAsEarlierReleasesAllow() {
    sides.createInKafka("orders");
    sides.topics.add(Topic.newBuilder().setName("orders").setReplicas(3).build());
    sides.configureInKafka("orders", "segment.bytes", "14");
    sides.brokerConfigs.put("log.segment.bytes", "1024");
    assertThat(blockers()).isEmpty();
  }

  @Test
  void nodesMustBeThreeWithIdsOfTheirOwn() {
    nodes = List.of(0, 12, 13);
    assertThat(blockers()).contains("Kafka has a node 0 too");
    nodes = List.of(11, 12);
    assertThat(blockers()).contains("at least 3 nodes");
  }

  @Test
  void aSecondRealmIsRefused() {
    sides.register(11, KafkaView.incarnationOf(777, 11), SecurityProtocol.PLAINTEXT);
    assertThat(blockers()).contains("another realm");
  }

  @Test
  void aMigrationFromZooKeeperMustBeFinished() {
    sides.controllerConfigs.put("zookeeper.metadata.migration.enable", "true");
    assertThat(blockers()).contains("controller 0 still writes to ZooKeeper");
  }

  @Test
  void uncleanElectionsInAControllersFileAreRefused() {
    sides.controllerConfigs.put("unclean.leader.election.enable", "true");
    assertThat(blockers()).contains("controller 0 has unclean.leader.election.enable on");
  }

  @ParameterizedTest
  @CsvSource({
    "unclean.leader.election.enable, true",
    "remote.storage.enable, true",
    "min.insync.replicas, 4",
    "vendor.tiering, on"
  })
  void aTopicsConfigIsRefusedByName(String name, String value) {
    sides.createInKafka("orders");
    sides.topics.add(Topic.newBuilder().setName("orders").setReplicas(3).build());
    assertThat(blockers()).isEmpty();
    sides.configureInKafka("orders", name, value);
    assertThat(blockers()).contains("topic orders", name);
  }

  @ParameterizedTest
  @CsvSource({
    "group.min.session.timeout.ms, 6000, 5999",
    "group.max.session.timeout.ms, 1800000, 1800001",
    "offset.metadata.max.bytes, 4096, 4097",
    "transaction.max.timeout.ms, 3600000, 3600001",
    "group.consumer.assignors, 'uniform,range', 'range,com.example.Sticky'"
  })
  void brokersMayAdmitNoClientThatBatonWouldRefuse(String name, String fit, String unfit) {
    sides.brokerConfigs.put(name, fit);
    assertThat(blockers()).isEmpty();

    sides.brokerConfigs.put(name, unfit);
    assertThat(blockers()).contains(name);
  }

  @Test
  void brokersMustAgreeOnRetention() {
    sides.brokerConfigs.put("log.retention.hours", "1");
    sides.brokers.put(1, Map.of("log.retention.hours", "1", "log.retention.minutes", "5"));
    assertThat(blockers()).contains("retention.ms: [300000, 3600000]");
  }

  @Test
  void aListenerOfAnotherProtocolIsRefused() {
    sides.register(1, new Uuid(1, 2), SecurityProtocol.SSL);
    assertThat(blockers()).contains("CLIENTS is SSL");
  }

  @Test
  void theControllersListenerMayHaveALoginThatBatonLacks() {
    listeners =
        new OwnListeners(
            List.of(listener("default", "PLAINTEXT"), listener("clients", "SSL")), Map.of());
    sides.register(0, new Uuid(1, 1), SecurityProtocol.SSL);
    sides.brokerConfigs.put("listener.name.controller.ssl.client.auth", "required");

    assertThat(blockers()).isEmpty();
  }

  @Test
  void everyGroupConfigThatBatonLacksIsNamed() {
    sides.configureInKafka(
        new ConfigResource(ConfigResource.Type.GROUP, "fit"),
        "consumer.session.timeout.ms",
        "50000");
    assertThat(blockers()).isEmpty();

    for (String group : List.of("one", "other")) {
      sides.configureInKafka(
          new ConfigResource(ConfigResource.Type.GROUP, group),
          "consumer.heartbeat.interval.ms",
          "6000");
    }
    assertThat(blockers())
        .contains("group 'one'", "group 'other'", "consumer.heartbeat.interval.ms");
  }

  @Test
  void asAClientADenialMustNameAUser() {
    var topic = new ResourcePattern(ResourceType.TOPIC, "t", PatternType.LITERAL);
    for (String principal : List.of("User:ann", "Group:interns")) {
      var entry = new AccessControlEntry(principal, "*", AclOperation.READ, AclPermissionType.DENY);
      var acl = StandardAcl.fromAclBinding(new AclBinding(topic, entry));
      sides.log(new StandardAclWithId(new Uuid(1, principal.length()), acl).toRecord());
    }
    var polled = new Polled(0, Node.noNode(), Set.of(), Map.of(), Optional.empty(), false);
    assertThat(blockers(new KafkaView(sides.view().image(), "CLIENTS", Optional.of(polled))))
        .contains("Group:interns")
        .doesNotContain("User:ann");
  }

  private static ListenerInfo listener(String name, String protocol, String... mechanisms) {
    return ListenerInfo.newBuilder()
        .setName(name)
        .setProtocol(protocol)
        .addAllMechanisms(List.of(mechanisms))
        .build();
  }

  private void registerBrokerAt(short level) {
    var broker = new RegisterBrokerRecord().setBrokerId(1);
    broker
        .features()
        .add(
            new RegisterBrokerRecord.BrokerFeature()
                .setName(MetadataVersion.FEATURE_NAME)
                .setMaxSupportedVersion(level));
    sides.log(broker);
  }

  private String blockers() {
    return blockers(sides.view());
  }

  private String blockers(KafkaView view) {
    var objections = new Objections(view, sides.configs(), listeners, sides, nodes);
    return Stream.concat(
            objections.toCluster().stream(), Stream.of(objections.toTopics(sides.topics)))
        .filter(it -> it.result() == MovePlan.Result.BLOCKED)
        .map(MovePlan.Check::detail)
        .collect(Collectors.joining("\n"));
  }
}
