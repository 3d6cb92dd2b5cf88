package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kafka's admin client places a partition. Of the four nodes, 1001 and 1004 share a zone. */
class ReassignmentIT {
  private static final TopicPartition PARTITION = new TopicPartition("parcels", 0);

  @RegisterExtension final TestRealm realm = new TestRealm();
  @AutoClose private Admin admin;

  @Test
  void aPartitionGoesWhereItIsSentAndKeepsItsRecords() throws Exception {
    realm.up("main", 4);
    Map<String, Object> config = Map.of("bootstrap.servers", realm.bootstrap("main"));
    admin = Admin.create(config);
    admin
        .createTopics(List.of(new NewTopic("parcels", Map.of(0, List.of(1002, 1001)))))
        .all()
        .get();
    assertThat(replicas(0)).containsExactly(1002, 1001);

    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("parcels", "first")).get();
      assertRefused("share a zone", 1001, 1004);
      assertRefused("no node 7", 1001, 7);

      reassign(1004, 1003, 1002);
      Program.await(
          "it is done", () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
      Program.await("it shows", () -> replicas(0).equals(List.of(1004, 1003, 1002)));
      producer.send(new ProducerRecord<>("parcels", "second")).get();

      reassign(1003, 1002, 1004);
      admin.electLeaders(ElectionType.PREFERRED, Set.of(PARTITION)).partitions().get();
      Program.await("the first replica leads", () -> described(0).leader().id() == 1003);
      producer.send(new ProducerRecord<>("parcels", "third")).get();
    }

    assertThat(
            admin
                .describeProducers(List.of(PARTITION))
                .all()
                .get()
                .get(PARTITION)
                .activeProducers())
        .map(ProducerState::lastSequence)
        .containsExactly(2);
    var quorum = admin.describeMetadataQuorum().quorumInfo().get();
    assertThat(quorum.voters())
        .filteredOn(voter -> voter.logEndOffset() >= quorum.highWatermark())
        .hasSizeBetween(2, 3);
    assertThat(
            Program.run("kcat", "-C", "-e", "-b", realm.bootstrap("main"), "-t", "parcels").lines())
        .containsExactly("first", "second", "third");

    var second = NewPartitions.increaseTo(2, List.of(List.of(1001, 1003, 1002)));
    admin.createPartitions(Map.of("parcels", second)).all().get();
    Program.await("it has grown", () -> partitions().size() == 2);
    assertRefused("one replication factor", 1003, 1002);
    realm.assertUnharmed();
  }

  private void assertRefused(String cause, Integer... nodes) {
    assertThatThrownBy(() -> reassign(nodes))
        .hasCauseInstanceOf(InvalidReplicaAssignmentException.class)
        .hasMessageContaining(cause);
  }

  private void reassign(Integer... nodes) throws Exception {
    var target = Optional.of(new NewPartitionReassignment(List.of(nodes)));
    admin.alterPartitionReassignments(Map.of(PARTITION, target)).all().get();
  }

  private List<Integer> replicas(int index) throws Exception {
    return described(index).replicas().stream().map(Node::id).toList();
  }

  private TopicPartitionInfo described(int index) throws Exception {
    return partitions().get(index);
  }

  private List<TopicPartitionInfo> partitions() throws Exception {
    return admin
        .describeTopics(List.of("parcels"))
        .allTopicNames()
        .get()
        .get("parcels")
        .partitions();
  }
}
