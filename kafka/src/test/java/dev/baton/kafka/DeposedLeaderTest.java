package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.partitions;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Status;
import dev.baton.kafka.socket.Stalls;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The old node's route still names it, but it has stepped down and cannot reach the other. */
class DeposedLeaderTest extends OnFakeRealm {
  @Test
  void servesNothingAfterAStallUntilItsReplicaIsConfirmed() throws Exception {
    Samples.write(client, 0, Samples.batch(10));
    realm.run(() -> realm.old.callStatus = Status.NO_LEADER);
    realm.runWhileClientLoopsStall(
        () ->
            new CompletableFuture<>()
                .completeOnTimeout(0, Stalls.STALL_MS + 300, TimeUnit.MILLISECONDS)
                .join());

    var brief = fetch(0).setMaxWaitMs(1);
    assertThat(Samples.records(client.call(brief, BY_NAME, FetchResponseData.class))).isEmpty();

    realm.run(() -> realm.old.callStatus = Status.OK);
    assertThat(Samples.records(client.call(fetch(0), BY_NAME, FetchResponseData.class)))
        .containsExactly("0@0");
  }

  @Test
  void describesNoProducersFromItsOldReplica() throws IOException {
    var request = new DescribeProducersRequestData();
    request
        .topics()
        .add(
            new DescribeProducersRequestData.TopicRequest()
                .setName(TOPIC)
                .setPartitionIndexes(List.of(0)));
    realm.run(() -> realm.old.callStatus = Status.NO_LEADER);

    var response = client.call(request, 0, DescribeProducersResponseData.class);

    assertThat(response.topics())
        .flatMap(it -> it.partitions())
        .map(it -> it.errorCode())
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void endsAWaitingFetchWithAnError() throws Exception {
    client.send(fetch(0), BY_NAME);
    realm.await(() -> !realm.log(TOPIC, 0).watchers.isEmpty());

    depose();

    assertThat(partitions(client.receive(FetchResponseData.class)).getFirst().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void namesAndListsAMemberThatMayLeadInItsPlace() throws IOException {
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);

    depose();

    var response = client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    assertThat(response.topics().find(TOPIC).partitions())
        .extracting(p -> p.leaderId())
        .containsExactly(2, 1);
    assertThat(response.brokers()).extracting(b -> b.nodeId()).containsExactly(1, 2);
  }

  private void depose() {
    realm.reroute(
        TOPIC,
        0,
        route ->
            route.setLeg(route.getLeg().toBuilder().addMembers(Member.newBuilder().setNode(2))));
    realm.run(
        () -> {
          realm.fresh.serving = false;
          realm.old.lostLeads = Set.of(new PartitionId(realm.topic(TOPIC).getNumber(), 0));
        });
    realm.skipMs(10);
  }
}
