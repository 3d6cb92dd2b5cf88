package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.api.DiskUsage;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.proto.Status;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.AlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.AlterReplicaLogDirsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsRequestData.DescribableLogDirTopic;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdminTest extends OnFakeRealm {
  @AutoClose
  private final Admin admin = Admin.create(Map.of("bootstrap.servers", realm.old.bootstrap()));

  private void create(NewTopic topic) throws Exception {
    admin.createTopics(List.of(topic)).all().get();
  }

  private void alter(AlterConfigOp.OpType operation, String name, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), operation);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    admin.incrementalAlterConfigs(Map.of(topic, List.of(change))).all().get();
  }

  private ConfigEntry config(String topic, String name) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    return admin.describeConfigs(List.of(resource)).all().get().get(resource).get(name);
  }

  @Test
  void createsGrowsAndDeletesATopic() throws Exception {
    var configs = Map.of("retention.ms", " 1000", "cleanup.policy", "delete");
    create(new NewTopic("a", 3, (short) 1).configs(configs));
    admin.createPartitions(Map.of("a", NewPartitions.increaseTo(5))).all().get();

    assertThat(admin.describeTopics(List.of("a")).allTopicNames().get().get("a").partitions())
        .hasSize(5);
    assertThat(config("a", "retention.ms").value()).isEqualTo("1000");
    assertThat(admin.describeCluster().nodes().get()).hasSize(2);

    admin.deleteTopics(List.of("a")).all().get();
    assertThat(admin.listTopics().names().get()).containsExactly(TOPIC);
  }

  @Test
  void hasTheClientTryAgainWhileTheCatalogHasNoLeader() throws Exception {
    realm.old.leaderlessCreations.set(2);
    create(new NewTopic("a", 1, (short) 1));
    assertThat(realm.old.leaderlessCreations).hasValue(-1);
    assertThat(admin.listTopics().names().get()).contains("a");
  }

  @Test
  void refusesTooManyPartitionsInOneRequestBeforePlacingAny() throws Exception {
    var topics = IntStream.range(0, 11).mapToObj(i -> new NewTopic("t" + i, 10_000, (short) 3));
    assertThatThrownBy(() -> admin.createTopics(topics.toList()).all().get())
        .hasCauseInstanceOf(PolicyViolationException.class);
    assertThat(admin.listTopics().names().get()).containsExactly(TOPIC);
  }

  @Test
  void refusesWithKafkasErrors() {
    assertThatThrownBy(() -> create(new NewTopic(TOPIC, 1, (short) 1)))
        .hasCauseInstanceOf(TopicExistsException.class);
    assertThatThrownBy(() -> create(new NewTopic("a/b", 1, (short) 1)))
        .hasCauseInstanceOf(InvalidTopicException.class);
    assertThatThrownBy(() -> create(new NewTopic("a", 0, (short) 1)))
        .hasCauseInstanceOf(InvalidPartitionsException.class);
    assertThatThrownBy(() -> create(new NewTopic("a", 1, (short) 9)))
        .hasCauseInstanceOf(InvalidReplicationFactorException.class);
    assertThatThrownBy(
            () -> admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(2))).all().get())
        .hasCauseInstanceOf(InvalidPartitionsException.class);
    assertThatThrownBy(() -> admin.deleteTopics(List.of("a")).all().get())
        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "cleanup.policy, shrink",
    "compression.type, none",
    "compression.gzip.level, 0",
    "remote.storage.enable, true",
    "unclean.leader.election.enable, true",
    "message.timestamp.type, logappendtime",
    "min.insync.replicas, 4",
    "message.timestamp.after.max.ms, -1",
    "segment.ms, 0",
    "preallocate, perhaps",
    "retention.ms, soon",
    "retention.ms, -2"
  })
  void refusesAConfigThatItWouldNotHonour(String name, String value) {
    assertThatThrownBy(() -> create(new NewTopic("a", 1, (short) 1).configs(Map.of(name, value))))
        .hasCauseInstanceOf(InvalidConfigurationException.class)
        .hasMessageContaining(name);
    assertThatThrownBy(() -> alter(AlterConfigOp.OpType.SET, name, value))
        .hasCauseInstanceOf(InvalidConfigurationException.class);
    assertThat(realm.get(() -> realm.topic("a"))).isNull();
  }

  @Test
  void aGroupWithATopicsNameDoesNotSpoilTheTopicsChange() throws Exception {
    var change =
        List.of(new AlterConfigOp(new ConfigEntry("retention.ms", "5"), AlterConfigOp.OpType.SET));
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    var group = new ConfigResource(ConfigResource.Type.GROUP, TOPIC);

    var results = admin.incrementalAlterConfigs(Map.of(topic, change, group, change)).values();

    results.get(topic).get();
    assertThatThrownBy(results.get(group)::get)
        .hasCauseInstanceOf(InvalidConfigurationException.class);
    assertThat(config(TOPIC, "retention.ms").value()).isEqualTo("5");
  }

  @Test
  void theOlderAlterResetsWhatItLeavesOut() throws Exception {
    alter(AlterConfigOp.OpType.SET, "max.message.bytes", "500");
    var request = new AlterConfigsRequestData();
    for (var type : List.of(ConfigResource.Type.TOPIC, ConfigResource.Type.GROUP)) {
      var resource = new AlterConfigsResource().setResourceType(type.id()).setResourceName(TOPIC);
      resource.configs().add(new AlterableConfig().setName("retention.ms").setValue("5"));
      request.resources().add(resource);
    }

    assertThat(client.call(request, 2, AlterConfigsResponseData.class).responses())
        .extracting(result -> Errors.forCode(result.errorCode()))
        .containsExactly(Errors.NONE, Errors.INVALID_CONFIG);
    assertThat(config(TOPIC, "retention.ms").value()).isEqualTo("5");
    assertThat(config(TOPIC, "max.message.bytes").isDefault()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "BROKER, '', NONE",
    "BROKER, 9, INVALID_REQUEST",
    "BROKER, one, INVALID_REQUEST",
    "GROUP, '', INVALID_REQUEST",
    "BROKER_LOGGER, 1, INVALID_REQUEST"
  })
  void describesNoConfigsWhereThereAreNone(ConfigResource.Type type, String name, Errors error)
      throws Exception {
    var resource = new DescribeConfigsResource().setResourceType(type.id()).setResourceName(name);
    var request = new DescribeConfigsRequestData().setResources(List.of(resource));

    var result = client.call(request, 4, DescribeConfigsResponseData.class).results().getFirst();

    assertThat(Errors.forCode(result.errorCode())).isEqualTo(error);
    assertThat(result.configs()).isEmpty();
  }

  @Test
  void actsOnAnAlteredConfig() throws Exception {
    alter(AlterConfigOp.OpType.SET, "max.message.bytes", "500");
    assertThat(config(TOPIC, "max.message.bytes").isDefault()).isFalse();
    assertThat(write(client, 0, batch(500)).errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());

    alter(AlterConfigOp.OpType.DELETE, "max.message.bytes", "");
    assertThat(config(TOPIC, "max.message.bytes").isDefault()).isTrue();
    assertThat(write(client, 0, batch(500)).errorCode()).isZero();
  }

  @Test
  void keepsConfigsThatOnlyTuneKafkasFiles() throws Exception {
    var ofStreamsRepartitions =
        Map.of(
            "cleanup.policy", "delete",
            "segment.bytes", "52428800",
            "retention.ms", "-1",
            "message.timestamp.type", "CreateTime");
    create(new NewTopic("a", 1, (short) 1).configs(ofStreamsRepartitions));
    alter(AlterConfigOp.OpType.SET, "min.cleanable.dirty.ratio", " 0.01");

    assertThat(config("a", "segment.bytes").value()).isEqualTo("52428800");
    assertThat(config(TOPIC, "min.cleanable.dirty.ratio").value()).isEqualTo("0.01");
    assertThat(config(TOPIC, "segment.bytes").isDefault()).isTrue();
  }

  @Test
  void describesANodesDisk() throws Exception {
    var held =
        List.of(new DiskUsage.Partition(TOPIC, 0, 70, 0), new DiskUsage.Partition(TOPIC, 1, 5, 3));
    realm.old.diskUsage = new DiskUsage(new DiskSpace(400, 1_000), held);

    var folder = admin.describeLogDirs(List.of(1)).allDescriptions().get().get(1).get("data.dir");
    assertThat(folder.usableBytes()).hasValue(400);
    assertThat(folder.totalBytes()).hasValue(1_000);
    assertThat(folder.replicaInfos()).hasSize(2);
    assertThat(folder.replicaInfos().get(new TopicPartition(TOPIC, 1)).offsetLag()).isEqualTo(3);
    assertThat(folder.replicaInfos().get(new TopicPartition(TOPIC, 0)).size()).isEqualTo(70);

    var request = new DescribeLogDirsRequestData();
    request.topics().add(new DescribableLogDirTopic().setTopic(TOPIC).setPartitions(List.of(1, 9)));
    var answer = client.call(request, 1, DescribeLogDirsResponseData.class);
    assertThat(answer.results().getFirst().topics().getFirst().partitions())
        .extracting(partition -> partition.partitionSize())
        .containsExactly(5L);
  }

  @Test
  void aStandInPassesNoDiskOffAsAnotherNodes() throws Exception {
    realm.run(realm.fresh::dropDefaultListener);

    var answer =
        client.call(new DescribeLogDirsRequestData(), 1, DescribeLogDirsResponseData.class);

    assertThat(answer.results().getFirst().errorCode())
        .isEqualTo(Errors.BROKER_NOT_AVAILABLE.code());
  }

  @Test
  @ExpectedToFail("an admin client does not say which node it has dialled")
  void aStandInDescribesTheDiskOfTheNodeThatWasDialled() throws Exception {
    realm.run(realm.fresh::dropDefaultListener);

    try (var late =
        Admin.create(Map.<String, Object>of("bootstrap.servers", realm.old.bootstrap()))) {
      var folders = late.describeLogDirs(List.of(2)).allDescriptions().get().get(2);
      assertThat(folders.get("data.dir").error()).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"data.dir, NONE", "/other, LOG_DIR_NOT_FOUND"})
  void aReplicaCanBeSentOnlyToTheFolderThatItIsIn(String path, Errors error) throws Exception {
    var answer =
        client.call(Samples.moveToFolder(path, TOPIC), 2, AlterReplicaLogDirsResponseData.class);

    assertThat(answer.results().getFirst().partitions())
        .map(it -> Errors.forCode(it.errorCode()))
        .containsExactly(error, Errors.REPLICA_NOT_AVAILABLE);
  }

  @Test
  void recordsWhoDeletesATopicAndDeletesNothingOffTheRecord() throws Exception {
    var settings =
        Map.<String, Object>of("bootstrap.servers", realm.old.bootstrap(), "client.id", "a\"b");
    realm.old.auditStatus = realm.fresh.auditStatus = Status.OUTCOME_UNKNOWN;
    var request = new DeleteTopicsRequestData().setTopicNames(List.of(TOPIC));
    assertThat(client.call(request, 5, DeleteTopicsResponseData.class).responses())
        .extracting(result -> Errors.forCode(result.errorCode()))
        .containsExactly(Errors.REQUEST_TIMED_OUT);
    assertThat(realm.get(() -> realm.topic(TOPIC))).isNotNull();

    realm.old.auditStatus = realm.fresh.auditStatus = Status.OK;
    try (var named = Admin.create(settings)) {
      named.deleteTopics(List.of(TOPIC)).all().get();
    }
    String entry = "ANONYMOUS 127.0.0.1 {\"topic\":\"orders\",\"clientId\":\"a?b\"} ";
    assertThat(realm.get(() -> List.copyOf(realm.old.audited)))
        .map(
            it ->
                String.join(
                    " ", it.getOperator(), it.getHost(), it.getBody(), it.getOutcome().name()))
        .containsExactly(entry + "UNKNOWN", entry + "DONE");
  }

  @Test
  void aNodeThatIsDownStillCountsTowardsANewTopicsReplicas() throws Exception {
    realm.run(() -> realm.fresh.serving = false);

    create(new NewTopic("a", 1, (short) 2).configs(Map.of("min.insync.replicas", "2")));

    assertThat(realm.get(() -> realm.topic("a").getConfigsMap()))
        .containsEntry("min.insync.replicas", "2");
  }

  @Test
  void aRepeatedResourceIsDescribedOnce() throws Exception {
    var topic =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(TOPIC);
    var request = new DescribeConfigsRequestData().setResources(Collections.nCopies(1_000, topic));

    assertThat(client.call(request, 4, DescribeConfigsResponseData.class).results()).hasSize(1);
  }
}
