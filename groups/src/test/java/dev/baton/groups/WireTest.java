package dev.baton.groups;

import static dev.baton.groups.Connection.GROUP;
import static dev.baton.groups.Connection.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.groups.Connection.Member;
import dev.baton.groups.proto.GroupCall;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.ClientCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.junit.jupiter.api.Test;

final class WireTest extends RealmFixture {
  @Test
  void everyVersionOfEveryRequestIsAnsweredAndCanBeRefused() {
    GroupApi.supported()
        .forEach(
            (key, versions) -> {
              assertThat(versions.min()).isEqualTo(key.oldestVersion());
              assertThat(versions.max()).isEqualTo(key.latestVersion(false));
              for (short version = versions.min(); version <= versions.max(); version++) {
                ApiMessage request = sample(key, version);
                var call = new ClientCall(Origin.getDefaultInstance(), version, request);
                ApiMessage response = client.await(client.send(request, version, ApiMessage.class));
                assertThat(errors(call, response))
                    .as("%s v%d", key, version)
                    .doesNotContain(Errors.UNKNOWN_SERVER_ERROR);
                assertThat(errors(call, call.failure(Errors.NOT_COORDINATOR)))
                    .as("%s v%d", key, version)
                    .contains(Errors.NOT_COORDINATOR);
              }
            });
  }

  @Test
  void refusesToFindOtherKindsOfCoordinator() {
    var find =
        new FindCoordinatorRequestData().setKeyType((byte) 2).setCoordinatorKeys(List.of("t"));
    var found = client.ask(find, FindCoordinatorResponseData.class).coordinators().get(0);
    assertThat(found.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(found.errorMessage()).contains("share groups");
  }

  @Test
  void aCallInALaterFormatIsRefused() {
    var replies = new ArrayList<Reply>();
    var call = GroupCall.newBuilder().setFormat(2).setApiKey(ApiKeys.HEARTBEAT.id).build();
    shard.current().coordinator.handle(call.toByteString(), replies::add);
    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.REFUSED);
  }

  @Test
  void warmsUpWithoutANode() {
    assertThatCode(Coordinators::warmUp).doesNotThrowAnyException();
  }

  private static Set<Errors> errors(ClientCall call, ApiMessage response) {
    var bytes = MessageUtil.toByteBufferAccessor(response, call.version());
    return AbstractResponse.parseResponse(call.key(), bytes, call.version()).errorCounts().keySet();
  }

  private static ApiMessage sample(ApiKeys key, short version) {
    String group = key + "-" + version;
    return switch (key) {
      case FIND_COORDINATOR ->
          version < 4
              ? new FindCoordinatorRequestData().setKey(group)
              : new FindCoordinatorRequestData().setCoordinatorKeys(List.of(group));
      case JOIN_GROUP -> Connection.joinRequest("").setGroupId(group);
      case SYNC_GROUP -> new SyncGroupRequestData().setGroupId(group);
      case HEARTBEAT -> new HeartbeatRequestData().setGroupId(group);
      case LEAVE_GROUP -> new LeaveGroupRequestData().setGroupId(group);
      case OFFSET_COMMIT -> Connection.commitRequest(Member.NONE, 0, 1);
      case OFFSET_FETCH ->
          version < 8
              ? new OffsetFetchRequestData()
                  .setGroupId(GROUP)
                  .setTopics(
                      List.of(
                          new OffsetFetchRequestTopic()
                              .setName(TOPIC)
                              .setPartitionIndexes(List.of(0))))
              : new OffsetFetchRequestData()
                  .setGroups(List.of(new OffsetFetchRequestGroup().setTopics(null)));
      case DESCRIBE_GROUPS -> new DescribeGroupsRequestData().setGroups(List.of(GROUP, group));
      case CONSUMER_GROUP_DESCRIBE ->
          new ConsumerGroupDescribeRequestData().setGroupIds(List.of(GROUP, group));
      case DELETE_GROUPS -> new DeleteGroupsRequestData().setGroupsNames(List.of(group, group));
      default -> key.messageType.newRequest();
    };
  }
}
