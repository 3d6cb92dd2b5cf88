package dev.baton.cli.endtoend;

import static dev.baton.cli.endtoend.FrontedKafka.grant;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.endtoend.Applications.Application;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.MemberToRemove;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.InconsistentGroupProtocolException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Applications and their groups, while Baton is a client of a real Kafka with ACLs. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
class FrontedApplicationsIT {
  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final FrontedKafka fronted = new FrontedKafka(kafka, realm);

  @Test
  void aLeaderOfEachSideIsKilledAfterEachStep() throws Exception {
    up(3);
    try (var apps = new Applications(fronted)) {
      fronted.adopt();
      killLeaders(apps, "copying");
      for (Application it : apps.all) {
        it.repoint(fronted.baton());
      }
      killLeaders(apps, "repointed");
      fronted.startMove();
      killLeaders(apps, "fencing");
      both.awaitMove();
      killLeaders(apps, "cut");
      realm.baton("move", "back");
      killLeaders(apps, "returning");
      both.awaitMove();
      fronted.cut();
      realm.baton("move", "report");
      realm.baton("move", "release");
      killLeaders(apps, "releasing");
      both.awaitMove();
      realm.baton("retire", "kafka", "--wait");
      kafka.killAll();

      apps.awaitProgress();
      var _ = apps.assertAllIsRead(fronted.baton());
    }
  }

  private void killLeaders(Applications apps, String step) throws Exception {
    TopicPartition partition = apps.all.get(step.length() % 3).partitions().getFirst();
    int node = fronted.leader(fronted.baton(), partition).id();
    realm.kill(node);
    apps.awaitProgress();
    long atNode = apps.takeWorstWait().toMillis();
    realm.local("start", node);
    realm.awaitHealthy();

    kafka.signal(fronted.leader(fronted.direct(), partition).id(), "KILL");
    apps.awaitProgress();
    kafka.startStopped();
    Program.await("Kafka's replicas are in sync", this::isKafkaInSync);
    System.out.printf(
        "%s: the worst wait was %d ms for a node, and %d ms for a broker%n",
        step, atNode, apps.takeWorstWait().toMillis());
  }

  private boolean isKafkaInSync() throws Exception {
    var names = new ArrayList<>(Applications.NAMES);
    names.add("__consumer_offsets");
    return kafka.admin().describeTopics(names).allTopicNames().get().values().stream()
        .flatMap(it -> it.partitions().stream())
        .allMatch(it -> it.isr().size() == it.replicas().size());
  }

  @Test
  void afterAHoldKafkaAloneHasEveryRecordAndCommit() throws Exception {
    up(3);
    // Their denials take more than one round.
    fronted.create(
        IntStream.range(0, 600)
            .mapToObj(it -> grant("u" + it, AclOperation.WRITE, ResourceType.TOPIC, "shop."))
            .toArray(AclBinding[]::new));
    Set<AclBinding> original = fronted.acls();
    try (var apps = new Applications(fronted)) {
      fronted.adopt();
      for (Application it : apps.all) {
        it.repoint(fronted.baton());
      }
      fronted.cut();
      apps.awaitProgress();
      var commits = new HashMap<String, Map<TopicPartition, Long>>();
      for (Application it : apps.all) {
        commits.put(it.name(), it.group().stop());
      }

      fronted.leaveBaton();

      assertThat(fronted.acls()).isEqualTo(original);
      apps.all.forEach(it -> it.writer().repoint(fronted.direct()));
      realm.local("down");
      for (Application it : apps.all) {
        fronted.assertCommitsOnKafka(it.name(), commits.get(it.name()));
        assertThat(kafka.admin().describeConsumerGroups(List.of(it.name())).all().get())
            .allSatisfy((_, group) -> assertThat(group.members()).isEmpty());
        it.group().start(fronted.direct());
      }
      apps.awaitProgress();
      var _ = apps.assertAllIsRead(fronted.direct());
    }
  }

  @Test
  void groupsWithoutMembersMoveAtACommitOrTheReleaseAndALapseIsReported() throws Exception {
    up(1, "group.initial.rebalance.delay.ms=3000", "group.max.session.timeout.ms=300000");
    TopicPartition partition = fronted.createTopic("shop.orders", 1).getFirst();
    try (Admin direct = Admin.create(fronted.client("shop", fronted.direct()))) {
      commit(direct, "assigns", partition, 1);
      List<String> dormant = IntStream.range(0, 200).mapToObj(it -> "dormant" + it).toList();
      for (String group : dormant) {
        commit(direct, group, partition, 2);
      }
      fronted.adopt();
      try (Admin baton = Admin.create(fronted.client("shop", fronted.baton()))) {
        assertThat(committed(baton, "assigns", partition)).isOne();
        commit(direct, "assigns", partition, 3);
        assertThat(committed(baton, "assigns", partition)).isEqualTo(3);

        commit(baton, "assigns", partition, 5);
        assertThatThrownBy(() -> commit(direct, "assigns", partition, 4))
            .hasCauseInstanceOf(UnknownMemberIdException.class);

        var fence =
            new RemoveMembersFromConsumerGroupOptions(List.of(new MemberToRemove("baton-fence")));
        direct.removeMembersFromConsumerGroup("assigns", fence).all().get();
        commit(direct, "assigns", partition, 4);
        fronted.awaitStatus("someone has committed on Kafka");
        assertThatThrownBy(() -> fronted.visitOnKafka("assigns", partition.topic(), "classic"))
            .isInstanceOf(InconsistentGroupProtocolException.class);

        for (String group : dormant) {
          commit(direct, group, partition, 6);
        }
        fronted.cut();
        fronted.releaseAndRetire();
        kafka.killAll();

        assertThat(committed(baton, "assigns", partition)).isEqualTo(5);
        for (String group : dormant) {
          assertThat(committed(baton, group, partition)).isEqualTo(6);
        }
      }
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "KAFKA_VERSION", matches = "4.*")
  void aGroupOfKip848MembersIsRestartedInTurnAndALateOneIsRefused() throws Exception {
    up(
        1,
        "group.consumer.heartbeat.interval.ms=500",
        "group.consumer.min.heartbeat.interval.ms=500");
    List<TopicPartition> partitions = fronted.createTopic("shop.orders", 2);
    var settings = new HashMap<>(fronted.login("shop"));
    settings.put("group.protocol", "consumer");
    try (var writer = new CountingWriter(fronted.direct(), fronted.login("shop"), partitions);
        var group = new CountingGroup("billing", fronted.direct(), settings, partitions)) {
      group.awaitProgress();
      fronted.adopt();

      new Application("billing", partitions, writer, group).repoint(fronted.baton());

      assertThatThrownBy(() -> fronted.visitOnKafka("billing", "shop.orders", "consumer"))
          .hasStackTraceContaining("does not use the consumer embedded protocol");
      Map<TopicPartition, Long> commits = group.stop();
      fronted.cut();
      fronted.leaveBaton();
      fronted.assertCommitsOnKafka("billing", commits);
      group.start(fronted.direct());
      group.awaitProgress();
    }
  }

  @Test
  void aTopicWithoutAclsStaysOpenToAllButDirectWriters() throws Exception {
    String everyone = "allow.everyone.if.no.acl.found=true";
    fronted.upWithAcls(1, everyone);
    TopicPartition partition = fronted.createTopic("bare", 1).getFirst();
    fronted.createTopic("guarded", 1);
    fronted.create(
        grant("baton", AclOperation.ALL, ResourceType.TOPIC, "guarded"),
        grant("shop", AclOperation.WRITE, ResourceType.TOPIC, "guarded"));
    Set<AclBinding> original = fronted.acls();
    fronted.adopt(everyone);

    fronted.cut();

    assertThat(fronted.write("stray", fronted.baton(), partition, "repointed")).isZero();
    assertThatThrownBy(() -> fronted.write("stray", fronted.direct(), partition, "direct"))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
    assertThatThrownBy(
            () -> fronted.write("stray", fronted.baton(), new TopicPartition("guarded", 0), "no"))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
    fronted.visitOnKafka("reader", partition.topic(), "classic");

    fronted.leaveBaton();

    assertThat(fronted.acls()).isEqualTo(original);
    assertThat(fronted.write("stray", fronted.direct(), partition, "direct")).isOne();
  }

  @Test
  void batonShutsTopicsWithoutAclsOnceKafkaDoes() throws Exception {
    String everyone = "allow.everyone.if.no.acl.found=";
    fronted.upWithAcls(1, everyone + true);
    TopicPartition partition = fronted.createTopic("bare", 1).getFirst();
    fronted.create(grant("baton", AclOperation.ALL, ResourceType.CLUSTER, "kafka-cluster"));
    Set<AclBinding> original = fronted.acls();
    fronted.adopt(everyone + true);
    fronted.cut();
    assertThat(fronted.write("stray", fronted.baton(), partition, "open")).isZero();

    kafka.killAll();
    Path config = kafka.dir().resolve("0/server.properties");
    Files.writeString(config, Files.readString(config).replace(everyone + true, everyone + false));
    kafka.startStopped();

    Program.await("the fence grants nothing", () -> fronted.acls().equals(original));
    fronted.awaitStatus("Baton's file has allow.everyone.if.no.acl.found=true");
    assertThatThrownBy(() -> fronted.write("stray", fronted.baton(), partition, "shut"))
        .hasCauseInstanceOf(TopicAuthorizationException.class);
  }

  private void up(int brokers, String... configs) throws Exception {
    fronted.upWithAcls(brokers, configs);
    fronted.grantBatonItsRights();
    Applications.grantRights(fronted);
  }

  private static void commit(Admin admin, String group, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    admin
        .alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset)))
        .all()
        .get();
  }

  private static long committed(Admin admin, String group, TopicPartition partition)
      throws ExecutionException, InterruptedException {
    return admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .get(partition)
        .offset();
  }
}
