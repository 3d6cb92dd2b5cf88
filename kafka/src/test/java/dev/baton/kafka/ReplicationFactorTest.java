package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.metadata;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.proto.HistoryReport;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Seats;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.NoReassignmentInProgressException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Tools such as Terraform compare the factor with their files, and replace a topic that differs.
 */
class ReplicationFactorTest extends OnFakeRealm {
  @AutoClose
  private final Admin admin = Admin.create(Map.of("bootstrap.servers", realm.old.bootstrap()));

  /** Nodes 1 and 2 serve, and 7 and 8 are down. A fourth member is a stand-in. */
  @ParameterizedTest
  @CsvSource({"1, 2, '', 1", "2, 1 2, 2, 2", "3, 7 1 2, 1 2, 2", "-1, 7 1 2, 1 2, 2"})
  void showsAsManyReplicasAsWereAskedForWithTheLeaderAndTheServingOnesAmongThem(
      int asked, String replicas, String inSync, String minInSync) throws Exception {
    seat(asked, 2, 7, 8, 1, 2);

    assertThat(shown().replicaNodes()).isEqualTo(ids(replicas));
    assertThat(shown().isrNodes()).isEqualTo(ids(inSync));
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    var configs = admin.describeConfigs(List.of(topic)).all().get().get(topic);
    assertThat(configs.get("min.insync.replicas").value()).isEqualTo(minInSync);
  }

  @Test
  void aReplicaIsInSyncOnlyWhileItReportsAllTheHistoryThoughItLeads() throws IOException {
    seat(2, 1, 1, 2);
    var report = HistoryReport.newBuilder().setNode(Member.newBuilder().setNode(1));
    long partition = realm.get(() -> realm.log(TOPIC, 0).route.getPartition());
    assertThat(shown().isrNodes()).containsExactly(1, 2);

    realm.run(() -> realm.holders.apply(report.clone().addLacking(partition).build()));
    assertThat(shown().isrNodes()).containsExactly(2);
    assertThat(shown().offlineReplicas()).isEmpty();

    realm.run(() -> realm.holders.apply(report.clone().addWhole(partition).build()));
    assertThat(shown().isrNodes()).containsExactly(1, 2);
  }

  @Test
  void aSingleReplicaThatStillCopiesIsShownWithTheFormerHolder() throws IOException {
    seat(1, 2, 2);
    var former = Seats.newBuilder().addNodes(1);
    realm.reroute(TOPIC, 0, route -> route.setUnreleased(true).addFormer(former));

    assertThat(shown().replicaNodes()).containsExactly(2, 1);
  }

  @Test
  void aPartitionWithNoKnownLeaderKeepsItsFactor() throws IOException {
    seat(3, 7, 7, 8, 1);

    assertThat(shown().leaderId()).isEqualTo(-1);
    assertThat(shown().replicaNodes()).containsExactly(7, 8, 1);
  }

  @Test
  void aCreationIsAnsweredWithTheFactorAskedForOrRefused() throws Exception {
    var one = admin.createTopics(List.of(new NewTopic("one", 1, (short) 1)));
    var three = admin.createTopics(List.of(new NewTopic("three", 1, (short) 3)));

    assertThat(one.replicationFactor("one").get()).isOne();
    assertThatThrownBy(() -> three.all().get())
        .hasCauseInstanceOf(InvalidReplicationFactorException.class)
        .hasMessageContaining("2 nodes");
  }

  @Test
  void eachReassignmentThatIsRefusedGetsKafkasErrorAndTheCause() throws Exception {
    var changed = new TopicPartition(TOPIC, 0);
    var cancelled = new TopicPartition(TOPIC, 1);
    var missing = new TopicPartition(TOPIC, 2);
    var wider = Optional.of(new NewPartitionReassignment(List.of(1, 2)));

    var results =
        admin
            .alterPartitionReassignments(
                Map.of(changed, wider, cancelled, Optional.empty(), missing, wider))
            .values();

    assertThatThrownBy(() -> results.get(changed).get())
        .hasCauseInstanceOf(InvalidReplicaAssignmentException.class)
        .hasMessageContaining("one node");
    assertThatThrownBy(() -> results.get(cancelled).get())
        .hasCauseInstanceOf(NoReassignmentInProgressException.class);
    assertThatThrownBy(() -> results.get(missing).get())
        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
    assertThat(admin.listPartitionReassignments().reassignments().get()).isEmpty();
  }

  private void seat(int asked, int leader, int... members) {
    var leg = Leg.newBuilder();
    for (int node : members) {
      leg.addMembers(Member.newBuilder().setNode(node));
    }
    realm.run(() -> realm.publish(realm.topic(TOPIC).toBuilder().setReplicas(asked).build()));
    realm.reroute(TOPIC, 0, route -> route.setLeader(leader).setLeg(leg));
  }

  private MetadataResponsePartition shown() throws IOException {
    var response = client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    return response.topics().find(TOPIC).partitions().getFirst();
  }

  private static List<Integer> ids(String text) {
    return List.of(text.split(" ")).stream()
        .filter(id -> !id.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }
}
