package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import java.util.List;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A group goes from the classic protocol to KIP-848, and back. */
final class ProtocolChangeTest extends RealmFixture {
  @Test
  void aStaleClassicJoinLeavesAnEmptyGroupAsItIsLogged() {
    client.beat(
        Connection.staying(client.subscribe("modern", Connection.TOPIC)).setMemberEpoch(-1));

    var refused = client.await(client.sendJoin("stale"));

    assertThat(refused.errorCode()).isEqualTo(Errors.UNKNOWN_MEMBER_ID.code());
    assertThat(client.listGroups()).containsExactly(Connection.GROUP);
  }

  @Test
  void aRebalanceThatAChangeOfProtocolCutShortEvictsNobodyLater() {
    Member first = client.join();
    var other = new Connection(realm.one);
    String second = other.newMemberId();
    var _ = other.sendJoin(second);
    realm.clock.advance(100);
    var modern = new Connection(realm.one);
    var joining = Connection.joining("modern").setSubscribedTopicNames(List.of(Connection.TOPIC));
    modern.beat(joining.setInstanceId("one"));
    other.leave(new Member(second, -1));
    Member again = client.sync(client.await(client.sendJoin(first.id())));
    // A static member that goes back to the classic protocol takes the group back with no
    // rebalance.
    var back = Connection.joinRequest("").setGroupInstanceId("one");
    other.ask(back.setSessionTimeoutMs(300_000), JoinGroupResponseData.class);

    for (int beat = 0; beat < 10; beat++) {
      realm.clock.advance(10_000);
      assertThat(client.heartbeat(again)).isEqualTo(Errors.NONE);
    }
  }
}
