package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.ClientCall;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** In an upgrade, a node of 0.1.0 forwards commits to a coordinator of this build. */
final class FirstReleaseForwardingTest extends RealmFixture {
  private static final long CONNECTION = 77;

  @Test
  void aMembersFirstCommitIsTaken() {
    assertThat(forward(client.join(), 50)).isEqualTo(Errors.NONE);
  }

  private Errors forward(Member member, long offset) {
    var origin =
        Origin.newBuilder()
            .setNode(realm.two.self().getId())
            .setConnection(CONNECTION)
            .setConnectedAtMs(realm.clock.wallClockMs())
            .setJava(true);
    var call =
        new ClientCall(origin.build(), (short) 9, Connection.commitRequest(member, 0, offset));
    var reply = new CompletableFuture<Reply>();
    realm.two.call(
        PartitionId.shardOf(Connection.GROUP),
        Request.newBuilder().setGroup(call.encode()).build(),
        reply::complete);
    var answer = (OffsetCommitResponseData) call.decodeResponse(client.await(reply).getGroup());
    return Errors.forCode(answer.topics().getFirst().partitions().getFirst().errorCode());
  }
}
