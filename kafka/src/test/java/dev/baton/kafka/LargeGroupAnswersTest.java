package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.request.PendingRequest;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The coordinator finds every room too small, so each request goes through all of them. */
class LargeGroupAnswersTest extends OnFakeRealm {
  private static final DescribeGroupsRequestData DESCRIBE =
      new DescribeGroupsRequestData().setGroups(List.of("billing"));

  @Test
  void pipelinedRequestsAllGetTheirTurnThoughSomeClientsHaveLeft() throws Exception {
    realm.run(() -> realm.old.groupReply = Replies.refused(PendingRequest.TOO_LARGE));
    var others = new ArrayList<RawClient>();
    for (int i = 0; i < 20; i++) {
      others.add(new RawClient(realm.old));
      others.getLast().send(DESCRIBE, 5);
      others.getLast().send(DESCRIBE, 5);
      if (i % 2 == 0) {
        others.removeLast().close();
      }
    }

    for (RawClient other : others) {
      try (other) {
        other.receive(DescribeGroupsResponseData.class);
        assertThat(other.receive(DescribeGroupsResponseData.class).groups().getFirst().errorCode())
            .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
      }
    }
  }

  @Test
  void aRequestIsRefusedOnlyInTheLargestRoom() throws Exception {
    realm.run(() -> realm.old.groupReply = Replies.refused(PendingRequest.TOO_LARGE));

    client.call(DESCRIBE, 5, DescribeGroupsResponseData.class);

    assertThat(realm.get(() -> realm.old.calls)).isEqualTo(3);
    var last = GroupCall.parseFrom(realm.get(() -> realm.old.lastRequest).getGroup());
    assertThat(last.getOrigin().getAnswerLimitBytes()).isGreaterThan(1 << 20);
  }
}
