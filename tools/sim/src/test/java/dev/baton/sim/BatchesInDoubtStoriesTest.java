package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Replies;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a producer is told of a batch that is on its way into the log. */
class BatchesInDoubtStoriesTest extends Stories {
  @Test
  void aDeposedLeaderAcknowledgesAPlainBatchThatItsSuccessorHasCommitted() {
    start(3, 0);
    Machine first = leader();

    Reply reply = writeAcrossADeposal(lose((_, to, it) -> to == first.id() && it.hasAck()));

    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    assertThat(scenario.readAll(partition)).hasSize(2);
  }

  @Test
  void andSendsOnOneWhosePlaceHasGoneToAnother() {
    start(3, 0);

    Reply reply = writeAcrossADeposal(lose((_, _, it) -> appending(Entry::hasRecords).test(it)));

    assertThat(reply.getStatus()).isEqualTo(Status.OK);
    assertThat(reply.getOffset()).as("behind the other").isOne();
    assertThat(scenario.readAll(partition)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void plainBatchesKeepTheirOrderThroughAStallOfTheirLeader(int moreMs) {
    start(3, 0);

    assertThat(writeThroughAStall(moreMs))
        .allMatch(Replies::isOk)
        .extracting(Reply::getOffset)
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 8_000})
  void andThroughOneInWhichItIsReplaced(int moreMs) {
    start(6, 0);

    assertThat(writeThroughAStall(moreMs))
        .allMatch(Replies::isOk)
        .extracting(Reply::getOffset)
        .isSorted();
  }

  @ParameterizedTest
  @ValueSource(ints = {3_000, 8_000})
  void andThroughACutOfTheirLeader(int cutMs) {
    start(3, 0);
    Machine cutOff = leader();
    List<Reply> replies = new ArrayList<>();
    var batches = new ScriptedProducer(scenario, partition);
    Wires.Mend cut = isolate(cutOff);
    for (int i = 0; i < 10; i++) {
      batches.postPlain(i, cutOff, replies::add);
      scenario.runFor(cutMs / 10);
    }

    cut.mend();
    scenario.runFor(5_000);

    assertThat(replies).allMatch(Replies::isOk).extracting(Reply::getOffset).isSorted().hasSize(10);
    assertThat(scenario.readAll(partition)).hasSize(10);
  }

  @Test
  void aReplacedLeaderAcknowledgesAPlainBatchThatItsSuccessorHasCommitted() {
    demandAnAcknowledgementAfterAReplacement(() -> {});
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void evenIfOneOfThePresentMembersDoesNotAnswer(int seat) {
    demandAnAcknowledgementAfterAReplacement(
        () -> {
          int silent = route().getLeg().getMembers(seat).getNode();
          lose((_, to, it) -> to == silent && it.hasFactsRequest());
        });
  }

  private void demandAnAcknowledgementAfterAReplacement(Runnable beforeItWakes) {
    start(6, 0);
    Machine stalled = leader();
    Wires.Mend loss = lose((_, to, it) -> to == stalled.id() && it.hasAck());
    List<Reply> replies = new ArrayList<>();
    new ScriptedProducer(scenario, partition).postPlain(0, stalled, replies::add);
    scenario.runFor(50);
    depose(Machine::pause);
    loss.mend();
    scenario.runFor(8_000);
    beforeItWakes.run();

    stalled.resume();
    scenario.runFor(5_000);

    assertThat(replies).singleElement().matches(Replies::isOk);
    assertThat(scenario.readAll(partition)).hasSize(1);
  }

  @Test
  void aBatchThatWaitsForRoomIsNotCalledNotStored() {
    start(Layout.roomy(3, 0), 1, it -> it.limitHeap(64 << 20));
    scenario.clients().padBatches(900_000);
    realm.machines().forEach(machine -> machine.drive().slowDownEvenly(100));
    var producer = new ScriptedProducer(scenario, partition);
    for (int sequence = 0; sequence < 5; sequence++) {
      producer.post(sequence);
      scenario.runFor(5);
    }

    assertThat(producer.findRetry(4)).map(Reply::getStatus).contains(Status.OK);
  }

  @Test
  void norIsOneThatWaitsForItsPredecessor() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    IntStream.range(0, 2).forEach(producer::store);
    producer.post(3);
    scenario.runFor(10);

    assertThat(producer.findRetry(3)).map(Reply::getStatus).contains(Status.NOT_YET);
    producer.store(2);
    assertThat(producer.findRetry(3)).map(Reply::getStatus).contains(Status.OK);
  }

  /** A port that was paused judges the first copy by the limit that it last heard of. */
  @Test
  void oneThatWasCalledNotStoredForALoweredLimitIsNotStoredLate() {
    start(3, 0);
    scenario.clients().padBatches(5_000);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    configure("max.message.bytes", 2_000);
    Reply refusal = producer.findRetry(1).orElseThrow();
    assertThat(refusal.getStatus()).isEqualTo(Status.REFUSED);

    assertThat(producer.send(1, follower(0))).map(Reply::getStatus).contains(Status.NOT_YET);

    assertThat(producer.store(0)).as("the retry of a stored one").isZero();
    configure("max.message.bytes", 10_000);
    assertThat(producer.send(1, leader(), it -> it.setSentAfterIndex(refusal.getRefusedAtIndex())))
        .as("a new try by the connection that heard the refusal")
        .map(Reply::getOffset)
        .contains(1L);
  }

  @Test
  void evenIfTheLimitHasBeenRaisedAgain() {
    start(3, 0);
    scenario.clients().padBatches(5_000);
    var producer = new ScriptedProducer(scenario, partition);
    configure("max.message.bytes", 2_000);
    producer.findRetry(0);
    configure("max.message.bytes", 10_000);

    producer.send(0, follower(0));

    assertThat(producer.findRetry(0)).map(Reply::getStatus).contains(Status.REFUSED);
  }

  /** Batches come before the stall, in it, and as the node finds out that it is deposed. */
  private List<Reply> writeThroughAStall(int moreMs) {
    Machine stalled = leader();
    List<Reply> replies = new ArrayList<>();
    var batches = new ScriptedProducer(scenario, partition);
    Runnable write =
        () -> {
          int place = replies.size();
          replies.add(Replies.of(Status.NOT_YET));
          batches.postPlain(place, stalled, reply -> replies.set(place, reply));
        };
    Wires.Mend loss = lose((_, _, it) -> appending(Entry::hasRecords).test(it));
    write.run();
    scenario.runFor(50);
    depose(Machine::pause);
    loss.mend();
    write.run();
    new ScriptedProducer(scenario, partition).store(0);
    scenario.runFor(moreMs);
    stalled.resume();
    for (int i = 0; i < 50; i++) {
      write.run();
      scenario.runFor(1);
    }
    scenario.runFor(5_000);
    return replies;
  }

  private Wires.Mend lose(Wires.Filter which) {
    return wires.alter(
        (from, to, it) -> isOurs(it) && which.matches(from, to, it),
        _ -> PeerMessage.getDefaultInstance());
  }

  /** The loss lasts until the next leader is open, which then takes one other batch. */
  private Reply writeAcrossADeposal(Wires.Mend loss) {
    List<Optional<Reply>> replies = new ArrayList<>();
    errands.writeOnce(
        scenario.clients().connectTo(leader().process()), partition, false, replies::add);
    scenario.runFor(50);
    Machine deposed = depose(Machine::pause);
    loss.mend();
    new ScriptedProducer(scenario, partition).store(0);
    deposed.resume();
    scenario.runUntil("an answer", () -> !replies.isEmpty());
    return replies.getFirst().orElseThrow();
  }

  @Test
  void aNodeCountsAsStalledForAsLongAsItsBatchesAreWaitedFor() {
    start(3, 0);
    Machine stalled = leader();
    Broker witness = follower(0).process().broker();
    assertThat(witness.stalledBrokers()).isEmpty();

    stalled.pause();
    scenario.runFor(NodeDirectory.STALL_MS);
    assertThat(witness.stalledBrokers()).map(NodeInfo::getId).containsExactly(stalled.id());

    scenario.runFor(2_000);
    assertThat(witness.stalledBrokers()).isEmpty();
  }
}
