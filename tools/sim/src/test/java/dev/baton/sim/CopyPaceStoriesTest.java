package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which reads of history wait for an operator's limit or for room, and which do not. */
class CopyPaceStoriesTest extends OperatorStories {
  private static final long HISTORY_BYTES = 100_000;
  private static final long BYTES_PER_SECOND = 2_000;

  private List<Machine> sources;

  @BeforeEach
  void writeHistory() {
    start(Layout.roomy(3, 3), 1);
    configure("retention.bytes", 2 * HISTORY_BYTES);
    while (bytesOfOurPartition() < HISTORY_BYTES) {
      scenario.write(partition, 100);
    }
    sources = members();
  }

  @Test
  void aPauseStopsTheCopyUntilTheMoveIsResumed() {
    moveSlowly();
    scenario.order("pause", Operator::pauseMove);
    scenario.runFor(2_000);

    assertThat(readsIn(20_000)).isZero();

    scenario.order("resume", Operator::resumeMove);
    assertThat(readsIn(3_000)).isPositive();
  }

  @Test
  void whatWasWrittenOnTheTargetIsRepairedDuringAPause() {
    moveSlowly();
    scenario.order("pause", Operator::pauseMove);
    long sealOffset = route().getSealOffset();
    scenario.write(partition, 20);
    long end = leader().process().broker().endOffset(partition);

    for (Machine member : members()) {
      member.wipe();
      member.start();
      scenario.runFor(10_000);

      assertThat(member.process().store().firstMissing(partition, sealOffset)).isEqualTo(end);
      assertThat(member.process().store().firstMissing(partition, 0)).isZero();
    }
  }

  @Test
  void aHolderThatIsDrainedEndsThePause() {
    moveSlowly();
    scenario.order("pause", Operator::pauseMove);
    scenario.runFor(2_000);

    List<Integer> drained = List.of(sources.getLast().id());
    var admin = new NodeAdmin(scenario.clients());
    scenario.<Reply>insist(
        "the drain",
        (via, next) -> admin.order(via, "drain", (core, done) -> core.drain(drained, done), next),
        Replies::isOk);

    assertThat(readsIn(5_000)).isPositive();
  }

  @Test
  void aDeadHolderEndsThePauseButNotTheLimit() {
    moveSlowly();
    scenario.order("pause", Operator::pauseMove);
    long copiedTo = copiedTo();

    sources.getFirst().kill();
    scenario.runFor(10_000);

    assertThat(copiedTo()).isGreaterThan(copiedTo).isLessThan(route().getSealOffset() / 2);
  }

  /** No target has seen that node on its earlier disk. */
  @Test
  void aHolderThatIsEmptiedWhileTheTargetIsDownEndsThePause() {
    moveSlowly();
    scenario.order("pause", Operator::pauseMove);
    realm.cluster(NEW).forEach(Machine::kill);
    sources.getFirst().wipe();
    sources.getFirst().start();
    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(10_000);

    assertThat(readsIn(10_000)).isPositive();
  }

  @Test
  void aTargetThatHasRestartedSeesThatAHolderWasEmptied() {
    moveSlowly();
    realm.cluster(NEW).forEach(Machine::kill);
    sources.getFirst().wipe();
    sources.getFirst().start();
    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(10_000);

    assertThat(leader().process().status().problems())
        .contains(new RealmStatus.Problem("orders-0", "history is being copied or checked", ""));
  }

  @Test
  void historyThatIsDownToItsLastCopyWaitsForNeither() {
    moveSlowly();
    scenario.order("pause", Operator::pauseMove);

    sources.subList(0, 2).forEach(Machine::kill);
    scenario.runFor(5_000);

    assertThat(copiedTo()).isGreaterThanOrEqualTo(route().getSealOffset());
  }

  @Test
  void onlyAConsumerThatIsFarBehindWaitsForRoom() {
    configure("retention.bytes", 100 * HISTORY_BYTES);
    scenario.runFor(70_000);
    long end = leader().process().broker().endOffset(partition);
    scenario.write(partition, 20);
    assertThat(fetchesPutOffOf(0)).isZero();

    realm.cluster(OLD).forEach(it -> it.drive().slowDownEvenly(300));
    for (int i = 0; i < 30; i++) {
      keepWriting(new Producer(scenario.clients(), partition));
    }
    scenario.runFor(5_000);

    assertThat(fetchesPutOffOf(end)).isZero();
    assertThat(fetchesPutOffOf(0)).isBetween(100, 199);
  }

  private void moveSlowly() {
    start(new MoveRequest(OLD, NEW, List.of(), 0, BYTES_PER_SECOND));
    awaitOpenOn(NEW);
    scenario.runFor(3_000);
  }

  private long copiedTo() {
    return leader().process().store().firstMissing(partition, 0);
  }

  private long readsIn(long durationMs) {
    long before = count(Event.HISTORY_COPIED);
    scenario.runFor(durationMs);
    return count(Event.HISTORY_COPIED) - before;
  }

  /** Of 200, one in each 5 ms. */
  private int fetchesPutOffOf(long offset) {
    var answers = new ArrayList<Broker.Reading>();
    Incarnation server = leader().process();
    for (int i = 0; i < 200; i++) {
      server.run(
          () ->
              server
                  .broker()
                  .fetch(partition, offset, 50_000, false, ReadMemory.unlimited(), answers::add));
      scenario.runFor(5);
    }
    scenario.runUntil("all are answered", () -> answers.size() == 200);
    return (int) answers.stream().filter(it -> it.batches().isEmpty()).count();
  }

  private void keepWriting(Producer producer) {
    producer.produce(1);
    realm.timeline().afterMs(100, () -> keepWriting(producer));
  }
}
