package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Groups' offsets outlive what happens on a real Kafka, of which Baton is a client. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
class FrontedGroupsIT {
  private static final TopicPartition FIRST = new TopicPartition("t", 0);
  private static final TopicPartition SECOND = new TopicPartition("t", 1);

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final FrontedKafka fronted = new FrontedKafka(kafka, realm);

  @Test
  void unreadCommitsOutliveTheirTopicOnKafkaButNotTheirGroup() throws Exception {
    up();
    TopicPartition other = fronted.createTopic("other", 1).getFirst();
    commit(fronted.direct(), "dormant", Map.of(FIRST, 2L));
    commit(fronted.direct(), "deleted", Map.of(other, 1L));
    fronted.adopt();
    fronted.cut();

    kafka.admin().deleteTopics(List.of("t")).all().get();
    kafka.admin().deleteConsumerGroups(List.of("deleted")).all().get();
    fronted.awaitStatus("it has deleted topic t");
    fronted.assertCommitsOnKafka("dormant", Map.of());
    both.move("release");
    realm.baton("retire", "kafka", "--wait");

    assertThat(commitsOf(fronted.baton(), "dormant")).isEqualTo(Map.of(FIRST, 2L));
    assertThat(commitsOf(fronted.baton(), "deleted")).isEmpty();
  }

  @Test
  void aGroupThatComesToKafkaAfterTheReleaseHoldsTheRetirementBackUntilItIsTaken()
      throws Exception {
    up();
    fronted.adopt();
    fronted.cut();
    both.move("release");

    var settings = fronted.client("shop", fronted.direct());
    settings.putAll(Map.of("group.id", "late", "enable.auto.commit", false));
    var text = new StringDeserializer();
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      consumer.subscribe(List.of("t"));
      Program.await(
          "it is a member",
          () -> consumer.poll(Duration.ofMillis(100)).isEmpty() && isAssigned(consumer));
      consumer.commitSync(Map.of(FIRST, new OffsetAndMetadata(2)));
      assertThat(realm.refusal("retire", "kafka")).contains("'late'");
      fronted.awaitStatus("group 'late'");
    }
    commit(fronted.direct(), "later", Map.of(FIRST, 1L));
    realm.baton("retire", "kafka", "--wait");
    kafka.killAll();

    assertThat(commitsOf(fronted.baton(), "late")).isEqualTo(Map.of(FIRST, 2L));
    assertThat(commitsOf(fronted.baton(), "later")).isEqualTo(Map.of(FIRST, 1L));
  }

  private static boolean isAssigned(KafkaConsumer<?, ?> consumer) {
    return !consumer.assignment().isEmpty();
  }

  @Test
  void leavingAfterALapseKeepsARewind() throws Exception {
    up();
    commit(fronted.direct(), "g", Map.of(FIRST, 2L, SECOND, 1L));
    fronted.adopt();
    commit(fronted.baton(), "g", Map.of(FIRST, 1L));
    var fence =
        new RemoveMembersFromConsumerGroupOptions(List.of(new MemberToRemove("baton-fence")));
    kafka.admin().removeMembersFromConsumerGroup("g", fence).all().get();
    commit(fronted.direct(), "g", Map.of(SECOND, 2L));
    fronted.cut();

    fronted.leaveBaton();

    fronted.assertCommitsOnKafka("g", Map.of(FIRST, 1L, SECOND, 2L));
    var commits = kafka.admin().listConsumerGroupOffsets("g").partitionsToOffsetAndMetadata().get();
    assertThat(commits.get(FIRST).leaderEpoch()).as("Kafka's epoch").contains(0);
  }

  @Test
  void aJoinOfBatonsThatComesAfterItsLeaveIsUndone() throws Exception {
    up();
    fronted.adopt();
    commit(fronted.baton(), "g", Map.of(FIRST, 1L));
    fronted.cut();
    fronted.leaveBaton();

    // This is what a coordinator sends when it wakes from a pause.
    var join =
        new JoinGroupRequestData()
            .setGroupId("g")
            .setGroupInstanceId("baton-fence")
            .setProtocolType("baton")
            .setSessionTimeoutMs(1_800_000)
            .setRebalanceTimeoutMs(1_800_000);
    join.protocols().add(new JoinGroupRequestData.JoinGroupRequestProtocol().setName("baton"));
    try (var client = new RawClient(kafka.address(0))) {
      var joined = (JoinGroupResponseData) client.call(RawClient.Request.of(join, 5));
      assertThat(joined.errorCode()).isZero();
    }

    Program.await(
        "the group is empty",
        () ->
            kafka.admin().listGroups().all().get().stream()
                .anyMatch(it -> it.groupState().orElseThrow().name().equals("EMPTY")));
    fronted.visitOnKafka("g", "t", "classic");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "KAFKA_VERSION", matches = "4.*")
  void afterLeavingAGroupThatOnlyAssignsKeepsTheOffsetsThatItCommits() throws Exception {
    leaveWithAGroupThatOnlyAssigns();
    fronted.awaitNoProblem();
    realm.local("down");

    // Kafka's least retention is a minute. Its expiry takes all offsets, or those that are old.
    Program.await(
        "the offset that is not committed expires",
        () -> {
          Map<TopicPartition, Long> found = commitsOf(fronted.direct(), "assigns");
          assertThat(found).containsEntry(FIRST, 2L);
          commit(fronted.direct(), "assigns", Map.of(FIRST, 2L));
          Thread.sleep(1_000);
          return !found.containsKey(SECOND);
        });
  }

  @Test
  @DisabledIfEnvironmentVariable(named = "KAFKA_VERSION", matches = "4.*")
  void afterLeavingAnOldKafkaTheStatusNamesAGroupThatOnlyAssignsUntilItIsRecreated()
      throws Exception {
    leaveWithAGroupThatOnlyAssigns();
    fronted.awaitStatus("group 'assigns': it only assigns");

    fronted.recreateOnKafka("assigns");

    fronted.awaitNoProblem();
  }

  private void leaveWithAGroupThatOnlyAssigns() throws Exception {
    up("offsets.retention.minutes=1", "offsets.retention.check.interval.ms=500");
    fronted.adopt();
    commit(fronted.direct(), "assigns", Map.of(FIRST, 1L));
    commit(fronted.baton(), "assigns", Map.of(FIRST, 2L, SECOND, 1L));
    fronted.cut();
    fronted.leaveBaton();
  }

  private void up(String... configs) throws Exception {
    fronted.upWithoutLogins(1, configs);
    for (TopicPartition partition : fronted.createTopic("t", 2)) {
      fronted.write("shop", fronted.direct(), partition, "one");
      fronted.write("shop", fronted.direct(), partition, "two");
    }
  }

  private void commit(String bootstrap, String group, Map<TopicPartition, Long> offsets)
      throws Exception {
    var commits = new HashMap<TopicPartition, OffsetAndMetadata>();
    offsets.forEach((partition, it) -> commits.put(partition, new OffsetAndMetadata(it)));
    try (Admin admin = Admin.create(fronted.client("shop", bootstrap))) {
      admin.alterConsumerGroupOffsets(group, commits).all().get();
    }
  }

  private Map<TopicPartition, Long> commitsOf(String bootstrap, String group) throws Exception {
    try (Admin admin = Admin.create(fronted.client("shop", bootstrap))) {
      return FrontedKafka.commitsOf(admin, group);
    }
  }
}
