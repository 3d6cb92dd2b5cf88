package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BarrierRequest.PromiseCommit;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Consumers that run while their topic is deleted and created again. */
class RecreatedTopicStoriesTest extends Stories {
  private static final int MEMBER = 1;
  private static final int NON_MEMBER = 0;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPositionInTheDeletedTopicIsNotStoredInTheNewOne(boolean hadMoved) {
    start(3, 3);
    if (hadMoved) {
      changeLeader(Change.HANDOFF);
    }
    int oldEpoch = route().getLeaderEpoch();
    replaceTopicBy("orders");
    assertThat(route().getLeaderEpoch()).isGreaterThan(oldEpoch);

    assertThat(commit(MEMBER, oldEpoch)).isEqualTo(Status.REFUSED);
    assertThat(commit(NON_MEMBER, oldEpoch)).isEqualTo(Status.REFUSED);
    assertThat(commit(MEMBER, route().getLeaderEpoch())).isEqualTo(Status.OK);
  }

  @Test
  void aTransactionsPositionInTheDeletedTopicIsRefusedBeforeItsDecisionAndNeverAfter() {
    start(3, 0);
    int oldEpoch = route().getLeaderEpoch();
    replaceTopicBy("orders");
    Commit.Builder position = position(MEMBER, oldEpoch);

    assertThat(callLeader(new PromiseCommit(position.build()).toRequest()).getStatus())
        .isEqualTo(Status.REFUSED);
    assertThat(store(position.setDecided(true))).isEqualTo(Status.OK);
  }

  @Test
  @ExpectedToFail("Earlier builds must start a partition at the same epoch, which is zero")
  void belowLevel5TheirEpochsDifferToo() {
    start(Layout.of(3, 0), 1, it -> it.foundAt(FeatureLevel.FENCES));
    int oldEpoch = route().getLeaderEpoch();
    replaceTopicBy("orders");

    assertThat(route().getLeaderEpoch()).isNotEqualTo(oldEpoch);
  }

  @Test
  void belowLevel5AHigherEpochShowsAPositionInTheDeletedTopic() {
    start(Layout.of(3, 3), 1, it -> it.foundAt(FeatureLevel.FENCES));
    new ScriptedProducer(scenario, partition).store(0);
    changeLeader(Change.HANDOFF);
    int oldEpoch = route().getLeaderEpoch();
    replaceTopicBy("orders");
    assertThat(route().getLeaderEpoch()).isLessThan(oldEpoch);

    assertThat(commit(MEMBER, oldEpoch)).isEqualTo(Status.REFUSED);
    assertThat(commit(NON_MEMBER, oldEpoch)).isEqualTo(Status.REFUSED);
    assertThat(commit(MEMBER, route().getLeaderEpoch())).isEqualTo(Status.OK);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOffsetThatIsCopiedFromElsewhereIsStoredAndReadWithoutItsEpoch(boolean afterADeletion) {
    start(3, 0);
    if (afterADeletion) {
      replaceTopicBy("invoices");
    }

    assertThat(commit(NON_MEMBER, 7)).isEqualTo(Status.OK);

    assertThat(stored().getOffset()).isEqualTo(100);
    assertThat(stored().getLeaderEpoch()).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"0, 26, -1", "0, 0, 0", "1, 26, 0"})
  void soIsOneLongAfterARestartUnlessAConsumerMayHaveReadIt(int generation, int hours, int epoch) {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    List<Machine> all = members();
    all.forEach(Machine::kill);
    all.forEach(Machine::start);
    scenario.runFor(10_000);
    producer.store(1);
    all.forEach(it -> it.skewWallClock(hours * 3_600_000L));
    scenario.runFor(3_000);

    assertThat(commit(generation, 0)).isEqualTo(Status.OK);

    assertThat(stored().getLeaderEpoch()).isEqualTo(epoch);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "7, false", "0, true"})
  void soIsOneThatWasCopiedBeforeARestart(int epoch, boolean inATransaction) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    changeLeader(Change.HANDOFF);
    producer.store(1);
    assertThat(store(position(NON_MEMBER, epoch).setDecided(inATransaction))).isEqualTo(Status.OK);

    restartTogether();
    producer.store(2);

    assertThat(stored().getLeaderEpoch()).isEqualTo(-1);
  }

  @Test
  void soIsThatOfAMemberWhoseLibraryReadsNoEpochs() {
    writeAroundARestart();

    var request = Requests.write(Entry.newBuilder().setCommit(position(MEMBER, 0)));
    callLeader(request.toBuilder().setEpochIsUnread(true).build());

    assertThat(stored().getLeaderEpoch()).isEqualTo(-1);
  }

  @Test
  @ExpectedToFail(
      value = "It is byte for byte the position of a consumer that has read lost records",
      withExceptions = AssertionError.class)
  void soIsOneThatIsCopiedJustAfterARestart() {
    writeAroundARestart();

    commit(NON_MEMBER, 0);

    assertThat(stored().getLeaderEpoch()).isEqualTo(-1);
  }

  private void writeAroundARestart() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    restartTogether();
    producer.store(1);
  }

  private void restartTogether() {
    List<Machine> all = members();
    all.forEach(Machine::kill);
    all.forEach(Machine::start);
    scenario.runFor(10_000);
  }

  private Commit stored() {
    var read =
        Request.ReadCommit.newBuilder()
            .setGroup("billing")
            .setFence(Fence.newBuilder().setShardEpoch(1));
    return callLeader(Request.newBuilder().setReadCommit(read).build()).getCommit();
  }

  private void replaceTopicBy(String name) {
    var admin = new TopicAdmin(scenario.clients());
    Topic deleted = topic("orders");
    scenario.<Reply>insist(
        "delete", (via, next) -> admin.delete(via, deleted, next), Replies::isOk);
    scenario.createTopic(name, 1);
    scenario.runFor(1_000);
    partition = new PartitionId(topic(name).getNumber(), 0);
  }

  private Topic topic(String name) {
    return scenario.anyServer().broker().catalog().topic(name);
  }

  private Status commit(int generation, int leaderEpoch) {
    return store(position(generation, leaderEpoch));
  }

  private static Commit.Builder position(int generation, int leaderEpoch) {
    return Commit.newBuilder()
        .setGroup("billing")
        .setToken(Token.newBuilder().setShardEpoch(1).setCounter(1))
        .setGeneration(generation)
        .setOffset(100)
        .setLeaderEpoch(leaderEpoch);
  }

  private Status store(Commit.Builder commit) {
    return callLeader(Requests.write(Entry.newBuilder().setCommit(commit))).getStatus();
  }
}
