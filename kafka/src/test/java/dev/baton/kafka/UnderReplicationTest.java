package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.metadata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.HistoryReport;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Nodes 1 and 2 serve. Nodes 3 to 5 are up, but are no brokers, so a short list leaves them out.
 */
class UnderReplicationTest extends OnFakeRealm {
  private static final PartitionId FIRST = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);

  @BeforeEach
  void startOtherNodes() {
    IntStream.rangeClosed(3, 5).forEach(node -> tell(HistoryHolders.emptyReport(member(node))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anUnlistedMemberThatCopiesOrIsDownLeavesThePartitionUnderReplicated(int factor)
      throws IOException {
    seat(factor, 1, 2, 3);
    List<Integer> listed = List.of(1, 2).subList(0, factor);
    assertShown(listed, listed);

    tell(reportOf(3).addLacking(FIRST.packed()).build());
    assertShown(listed, listed.subList(0, factor - 1));

    tell(reportOf(3).addWhole(FIRST.packed()).build());
    assertShown(listed, listed);

    stop(3);
    assertShown(listed, listed.subList(0, factor - 1));
  }

  @Test
  void aFormerHolderCountsForAnUnlistedMemberThatCopiesButNotForOneThatIsDown() throws IOException {
    seat(2, 1, 2, 3);
    realm.reroute(TOPIC, 0, route -> route.addFormer(Seats.newBuilder().addNodes(4)));
    tell(reportOf(3).addLacking(FIRST.packed()).build());
    assertThat(shown().isrNodes()).containsExactly(1);

    tell(reportOf(4).addWhole(FIRST.packed()).build());
    assertThat(shown().isrNodes()).containsExactly(1, 2);

    stop(3);
    assertThat(shown().isrNodes()).containsExactly(1);
  }

  /** Kafka's tools compare the set with the replicas less those that are being added. */
  @Test
  void aReassignmentIsUnderReplicatedThoughTheSetIsAsLargeAsItsOrigin() throws IOException {
    seat(2, 1, 3, 2);
    var asked =
        Assignment.newBuilder()
            .addAllNodes(List.of(1, 3, 2))
            .addAllFormerNodes(List.of(1, 2, 4))
            .setFormerReplicas(2)
            .build();
    realm.run(() -> realm.publish(realm.topic(TOPIC).toBuilder().putAssignments(0, asked).build()));
    assertShown(List.of(1, 3, 2), List.of(1, 2));

    stop(3);
    assertShown(List.of(1, 3, 2), List.of(1));
  }

  static Stream<PartitionId> internalPartitions() {
    return Stream.of(PartitionId.CATALOG, PartitionId.control("new"), PartitionId.shardOf("g"));
  }

  @ParameterizedTest
  @MethodSource("internalPartitions")
  void theOldestTopicsFirstPartitionStandsForAnInternalOne(PartitionId internal)
      throws IOException {
    realm.createTopic("younger", 1);
    seat(2, 1, 2);
    Route route =
        Route.newBuilder().setPartition(internal.packed()).setLeg(leg(1, 2, 3, 4, 5)).build();
    realm.run(
        () -> {
          realm.internalRoutes.put(internal, route);
          realm.routeWatchers.forEach(watcher -> watcher.accept(internal));
        });
    stop(5);
    assertShown(List.of(1, 2), List.of(1, 2));

    tell(reportOf(4).addLacking(internal.packed()).build());
    assertShown(List.of(1, 2), List.of(1));
    assertThat(partitionsOf(TOPIC).getLast().isrNodes()).containsExactly(1);
    assertThat(partitionsOf("younger").getFirst().isrNodes()).containsExactly(1);

    tell(reportOf(4).addWhole(internal.packed()).build());
    assertShown(List.of(1, 2), List.of(1, 2));
  }

  private void assertShown(List<Integer> replicas, List<Integer> inSync) throws IOException {
    MetadataResponsePartition shown = shown();
    assertThat(shown.replicaNodes()).isEqualTo(replicas);
    assertThat(shown.isrNodes()).isEqualTo(inSync);
  }

  private void seat(int factor, int... members) {
    realm.run(() -> realm.publish(realm.topic(TOPIC).toBuilder().setReplicas(factor).build()));
    realm.reroute(TOPIC, 0, route -> route.setLeg(leg(members)));
  }

  private void stop(int node) {
    tell(reportOf(node).setDown(true).build());
  }

  private void tell(HistoryReport report) {
    realm.run(() -> realm.holders.apply(report));
  }

  private MetadataResponsePartition shown() throws IOException {
    return partitionsOf(TOPIC).getFirst();
  }

  private List<MetadataResponsePartition> partitionsOf(String topic) throws IOException {
    var response = client.call(metadata(topic), 13, MetadataResponseData.class);
    return response.topics().find(topic).partitions();
  }

  private static HistoryReport.Builder reportOf(int node) {
    return HistoryReport.newBuilder().setNode(member(node));
  }

  private static Leg leg(int... nodes) {
    return Leg.newBuilder()
        .addAllMembers(IntStream.of(nodes).mapToObj(UnderReplicationTest::member).toList())
        .build();
  }

  private static Member member(int node) {
    return Member.newBuilder().setNode(node).build();
  }
}
