package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.TopicAdmin;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** Consumers that run while their topic is deleted and created again. */
class RecreatedTopicStoriesTest extends Stories {
  @Test
  void aPositionInTheDeletedTopicIsNotStoredInTheNewOne() {
    start(3, 3);
    changeLeader(Change.HANDOFF);
    int oldEpoch = route().getLeaderEpoch();
    var admin = new TopicAdmin(scenario.clients());
    Topic deleted = topic();
    scenario.<Reply>insist(
        "delete", (via, next) -> admin.delete(via, deleted, next), Replies::isOk);
    scenario.createTopic("orders", 1);
    scenario.runFor(1_000);
    partition = new PartitionId(topic().getNumber(), 0);
    assertThat(route().getLeaderEpoch()).isLessThan(oldEpoch);

    assertThat(commit(oldEpoch)).isEqualTo(Status.REFUSED);
    assertThat(commit(route().getLeaderEpoch())).isEqualTo(Status.OK);
  }

  private Topic topic() {
    return scenario.anyServer().broker().catalog().topic("orders");
  }

  private Status commit(int leaderEpoch) {
    var commit =
        Commit.newBuilder()
            .setGroup("billing")
            .setToken(Token.newBuilder().setShardEpoch(1).setCounter(1))
            .setOffset(100)
            .setLeaderEpoch(leaderEpoch);
    var request = Requests.write(Entry.newBuilder().setCommit(commit));
    var replies = new ArrayList<Reply>();
    var server = leader().process();
    server.run(() -> server.broker().call(partition, request, replies::add));
    scenario.runUntil("the commit is answered", () -> !replies.isEmpty());
    return replies.getFirst().getStatus();
  }
}
