package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.Credential;
import dev.baton.groups.request.Asker;
import dev.baton.groups.request.Moment;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.routing.GroupClient;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.junit.jupiter.api.Test;

class TopicVisibilityTest extends RealmFixture {
  @Test
  void aRegularExpressionFindsOnlyTopicsThatItsUserMayDescribe() {
    realm.topic("ordinals", 1);
    var change = AccessChange.newBuilder();
    change.addUsersBuilder().setName("ann").addSetCredentials(Credential.getDefaultInstance());
    change
        .addAddAclsBuilder()
        .setPrincipal("User:ann")
        .setHost("*")
        .setResource(Acl.Resource.TOPIC)
        .setName("ordinals")
        .setOperation(Acl.Operation.READ);
    List.of(realm.one, realm.two).forEach(node -> node.changeAccess(change.build(), _ -> {}));
    var beat =
        new ConsumerGroupHeartbeatRequestData().setGroupId(Connection.GROUP).setMemberId("m");

    var joined =
        send(
            beat.duplicate()
                .setRebalanceTimeoutMs(60_000)
                .setTopicPartitions(List.of())
                .setSubscribedTopicRegex("ord.*"));
    var assigned = send(beat.setMemberEpoch(joined.memberEpoch())).assignment().topicPartitions();

    var catalog = realm.one.catalog();
    assertThat(assigned)
        .extracting(topic -> topic.topicId())
        .containsExactly(TopicIds.of(catalog, catalog.topic("ordinals")));
  }

  private ConsumerGroupHeartbeatResponseData send(ConsumerGroupHeartbeatRequestData request) {
    var answers = new ArrayList<ConsumerGroupHeartbeatResponseData>();
    realm.one.api.handle(
        new GroupClient(
            1,
            "127.0.0.1",
            "ann",
            GroupClient.Kind.AWAITS_ANSWERS,
            new Moment(realm.clock.nowMs(), 0),
            0),
        new Asker(() -> true, 0, AnswerRooms.small()),
        new RequestHeader(ApiKeys.CONSUMER_GROUP_HEARTBEAT, (short) 1, "app", 0),
        request,
        answer -> answers.add((ConsumerGroupHeartbeatResponseData) answer));
    realm.clock.advance(3_000);
    return answers.getFirst();
  }
}
