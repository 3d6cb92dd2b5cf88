package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Topics that are created with a min.insync.replicas above a majority. */
class MinInSyncStoriesTest extends OperatorStories {
  @Test
  void aMemberThatStaysBehindPutsNoOtherOutOfSync() {
    start(5, 0);
    assertThat(create(scenario.anyServer(), 5, 4).getStatus()).isEqualTo(Status.OK);
    var strict = new ScriptedProducer(scenario, partition);
    var steady = new ScriptedProducer(scenario, partition);
    strict.store(0);
    Machine slower = follower(1);
    dropAcksOf(follower(0));
    Wires.Mend acks = dropAcksOf(slower);
    strict.send(1, leader());
    scenario.runFor(1_000);
    slower.drive().slowDownEvenly(30);
    acks.mend();
    for (int sequence = 0; sequence < 3; sequence++) {
      steady.send(sequence, leader(), it -> it.setAnyQuorum(true));
      scenario.runFor(500);
    }

    for (int sequence = 1; sequence < 200; sequence++) {
      steady.send(sequence + 2, leader(), it -> it.setAnyQuorum(true));
      strict.store(sequence);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_500})
  void aSlowMemberThatEveryWriteNeedsLosesItsSeat(int syncMs) {
    start(6, 0, 24);
    create(scenario.anyServer(), 3, 3);
    var strict = new ScriptedProducer(scenario, partition);
    strict.store(0);
    scenario.runFor(20_000);
    Machine slow = follower(0);

    slow.drive().slowDownEvenly(syncMs);
    for (int sequence = 1; sequence <= 5; sequence++) {
      strict.post(sequence);
      scenario.runFor(600);
    }

    assertThat(Routes.nodes(scenario.route(partition).getLeg()))
        .hasSize(3)
        .doesNotContain(slow.id());
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 1_500})
  void aSlowMemberFailsNoPlainBatchThatIsStored(int syncMs) {
    start(4, 0, 24);
    create(scenario.anyServer(), 3, 3);
    scenario.runFor(20_000);

    follower(0).drive().slowDownEvenly(syncMs);
    Collection<Reply> replies = writePlainBatches(100, 50);
    scenario.runFor(15_000);

    assertThat(replies).hasSize(100).allMatch(Replies::isOk);
    assertThat(replies).extracting(Reply::getOffset).isSorted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesAShortStall(boolean ofTheLeader) {
    start(3, 0);
    create(scenario.anyServer(), 3, 3);
    Machine stalled = ofTheLeader ? leader() : follower(0);
    Wires.Mend acks = dropAcksOf(follower(0));
    Collection<Reply> replies = writePlainBatches(1, 100);

    stalled.pause();
    acks.mend();
    scenario.runFor(4_000);
    assertThat(replies).isEmpty();
    stalled.resume();
    scenario.runFor(3_000);

    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.OK);
  }

  @Test
  void aPlainBatchThatAMemberNeverGetsIsNotAcknowledged() {
    start(3, 0);
    create(scenario.anyServer(), 3, 3);

    follower(0).pause();
    Collection<Reply> replies = writePlainBatches(1, 21_000);

    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.MAY_BE_STORED);
  }

  @Test
  void norIsItStoredTwiceWhenItsProducerRetries() {
    stallForLong(/* producerGivesUp= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "The first copy has committed, and its retry has no sequence",
      withExceptions = AssertionError.class)
  void norWhenItsProducerGivesUpEarly() {
    stallForLong(/* producerGivesUp= */ true);
  }

  private void stallForLong(boolean producerGivesUp) {
    start(3, 0);
    create(scenario.anyServer(), 3, 3);
    Machine stalled = follower(0);
    stalled.pause();
    Collection<Reply> replies = writePlainBatches(1, 11_000);
    stalled.resume();
    scenario.runFor(5_000);

    if (producerGivesUp || !replies.stream().allMatch(Replies::isOk)) {
      writePlainBatches(1, 3_000);
    }

    assertThat(bounds(leader()).orElseThrow().getOffset()).isOne();
  }

  /** Gives the replies as they come, in the order of their batches. */
  private Collection<Reply> writePlainBatches(int count, int apartMs) {
    var producer = new ScriptedProducer(scenario, partition);
    Machine first = leader();
    var replies = new TreeMap<Integer, Reply>();
    for (int i = 0; i < count; i++) {
      int number = i;
      producer.postPlain(number, first, reply -> replies.put(number, reply));
      scenario.runFor(apartMs);
    }
    return replies.values();
  }

  @Test
  void itBindsALeaderWhoseCopyOfTheCatalogLacksTheTopic() {
    start(3, 0);
    Machine stale = scenario.followers(PartitionId.CATALOG).getLast();
    wires.alter(
        (_, to, it) -> to == stale.id() && it.getPartition() == PartitionId.CATALOG.packed(),
        it -> it.toBuilder().clearKind().build());
    create(scenario.leader(PartitionId.CATALOG).process(), 3, 3);
    for (int tries = 0; tries < 10 && !leader().equals(stale); tries++) {
      depose(Machine::pause).resume();
      scenario.runFor(200);
    }
    assertThat(leader().process().broker().catalog().topic("strict")).isNull();
    var producer = new ScriptedProducer(scenario, partition);

    follower(0).kill();
    scenario.runFor(100);

    assertThat(producer.send(0, follower(1))).map(Reply::getStatus).contains(Status.OVERLOADED);
  }

  @Test
  void aMoveToAClusterThatIsTooSmallForItSaysThatWritesStop() {
    start(3, 2);
    create(scenario.anyServer(), 3, 3);
    assertThat(start(new MoveRequest(OLD, NEW, List.of(), 0, 0)).getReason())
        .contains(
            "writes would stop for 1 topics with a higher min.insync.replicas, such as strict");

    List<Risk> accepted = List.of(Risk.REPLICATION);
    finish(start(new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, false, accepted)));

    RealmStatus status = leader().process().status();
    assertThat(status.unavailable()).isOne();
    assertThat(status.problems()).anyMatch(it -> it.cause().contains("min.insync.replicas"));
  }

  /** They have begun with a snapshot, and the move's own copy would take hours. */
  @Test
  void newMembersCopyABatchBeforeItsRetryIsAcknowledged() {
    start(3, 3);
    create(scenario.anyServer(), 3, 3);
    scenario.write(partition, 20);
    var producer = new ScriptedProducer(scenario, partition);
    long offset = producer.store(0);
    start(new MoveRequest(OLD, NEW, List.of(), 0, 1));
    awaitOpenOn(NEW);
    scenario.runFor(1_000);
    assertThat(members()).noneMatch(it -> holds(it, offset));

    assertThat(producer.store(0)).isEqualTo(offset);

    assertThat(members()).allMatch(it -> holds(it, offset));
    List<Machine> all = members();
    all.forEach(Machine::powerOff);
    all.forEach(Machine::start);
    assertThat(all).allMatch(it -> holds(it, offset));
  }

  private boolean holds(Machine member, long offset) {
    return member.process().store().firstMissing(partition, offset) > offset;
  }

  private Wires.Mend dropAcksOf(Machine member) {
    return wires.alter(
        (from, _, it) -> from == member.id() && isOurs(it), _ -> PeerMessage.getDefaultInstance());
  }

  /** The story goes on with this topic. */
  private Reply create(Incarnation server, int replicas, int minInSync) {
    var config = Map.of(TopicSetting.MIN_INSYNC_REPLICAS, "" + minInSync);
    var replies = new ArrayList<Reply>();
    server.run(() -> server.broker().topics().create("strict", 1, replicas, config, replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    scenario.clients().discover(server.broker().catalog().topic("strict"));
    partition = new PartitionId(server.broker().catalog().topic("strict").getNumber(), 0);
    scenario.runFor(1_000);
    return replies.getFirst();
  }
}
