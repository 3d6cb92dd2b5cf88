package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.service.ProducerLimits;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What other brokers did to producers. The numbers are rows in known-failures.md. */
class ProducerStoriesTest extends Stories {
  private static final long KEPT_MS = 20_000;

  @ParameterizedTest // 1
  @EnumSource
  void fiveBatchesWhoseRepliesWereLostGetTheirFirstOffsetsFromTheNextLeader(Change change) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    List<Long> offsets = IntStream.range(0, 5).mapToObj(producer::store).toList();

    changeLeader(change);
    // A client's limit of five is for each connection, so it may write on before it retries.
    IntStream.range(5, 25).forEach(producer::store);

    assertThat(IntStream.range(0, 5).mapToObj(producer::store)).isEqualTo(offsets);
    assertThat(scenario.readAll(partition)).hasSize(25);
  }

  @Test
  void aRetryOfACommittedBatchIsAnsweredWithoutAnotherTripThroughTheLog() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    List<Long> offsets = IntStream.range(0, 5).mapToObj(producer::store).toList();

    drop(appending(Entry::hasRecords));

    assertThat(IntStream.range(0, 5).mapToObj(producer::store)).isEqualTo(offsets);
    assertThat(producer.send(5, leader()).filter(Replies::isOk)).isEmpty();
  }

  @ParameterizedTest // 2
  @EnumSource
  void aSecondBatchCannotTakeThePlaceOfAFirstThatWasRefusedWhileThePartitionOpened(Change change) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    drop(appending(Entry::hasOpen));
    Machine first = leader();
    if (change == Change.HANDOFF) {
      scenario.startMove(OLD, NEW);
      scenario.runUntil("the seal", () -> isOn(NEW));
    } else {
      isolate(first);
      scenario.runFor(1_000);
    }
    wires.cut(realm.machines(), realm.machines());
    scenario.runFor(1_000);
    assertThat(producer.send(0, first)).map(Reply::getStatus).contains(Status.NO_LEADER);

    wires.heal();
    scenario.runFor(3_000);

    assertThat(producer.send(1, leader())).map(Reply::getStatus).contains(Status.SEQUENCE_GAP);
    assertThat(List.of(producer.store(0), producer.store(1))).containsExactly(0L, 1L);
  }

  @Test // 3
  void noProducerIdRepeatsThroughAMoveThoughBothAllocatorsLoseTheirDisks() {
    start(3, 3);
    List<Long> ids = new ArrayList<>();
    Runnable drawOnEveryNode =
        () -> realm.serving().forEach(node -> node.broker().nextProducerId().ifPresent(ids::add));
    drawOnEveryNode.run();
    changeLeader(Change.HANDOFF);
    drawOnEveryNode.run();

    scenario.leader(PartitionId.control(OLD)).wipe();
    scenario.leader(PartitionId.control(NEW)).wipe();
    scenario.recover();
    drawOnEveryNode.run();
    realm.machines().forEach(Machine::powerOff);
    scenario.recover();
    drawOnEveryNode.run();

    assertThat(ids).hasSize(4 * 6).doesNotHaveDuplicates();
  }

  @ParameterizedTest // 4
  @EnumSource
  void aRetryWhoseFirstCopyWasTruncatedIsStoredAndNotTakenForADuplicate(Change change) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    Machine deposed = leader();
    isolate(deposed);
    assertThat(producer.send(1, deposed)).map(Reply::getStatus).contains(Status.OUTCOME_UNKNOWN);
    scenario.write(partition, 1);
    wires.heal();
    scenario.runFor(1_000);
    drainIf(change);

    long offset = producer.send(1, deposed).filter(Replies::isOk).orElseThrow().getOffset();

    assertThat(scenario.readAll(partition)).hasSize(3).last().returns(offset, Batch::getBaseOffset);
  }

  @ParameterizedTest // 5
  @EnumSource
  void retriesDuringASlowStateTransferThatArrivesTwiceAreStoredOnce(Change change) {
    start(3, 3);
    List<Producer> producers =
        Stream.generate(() -> new Producer(scenario.clients(), partition)).limit(10).toList();
    producers.forEach(producer -> producer.produce(1));
    scenario.drain(producers);
    scenario.clients().setFlaky(true);
    scenario.clients().loseReplies(0.8);
    producers.forEach(producer -> producer.produce(5));
    wires.setWeather(new Wires.Weather(0, 1, 0, 500));
    realm.machines().forEach(machine -> machine.drive().slowDown(50));
    BooleanSupplier transferred = sent(message -> message.getAppend().hasSnapshot());

    if (change == Change.FAILOVER) {
      depose(Machine::wipe).start();
    } else {
      // Given at the node, as an operator who lost four answers in five might never hear "yes".
      Incarnation node = realm.serving().getFirst();
      node.run(() -> node.operator().startMove(MoveAdmin.everything(OLD, NEW), _ -> {}));
      awaitOpenOn(NEW);
    }
    scenario.runUntil("the state is sent", transferred);
    scenario.runFor(3_000);
    scenario.clients().setFlaky(false);
    scenario.drain(producers);

    assertThat(scenario.readAll(partition)).hasSize(10 * 6);
  }

  @ParameterizedTest // 6
  @EnumSource
  void aLeaderThatSleptThroughItsDeposalDoesNotJudgeASequence(Change change) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    Machine sleeper = depose(Machine::pause);
    isolate(sleeper);
    drainIf(change);
    producer.store(1);

    sleeper.resume();

    assertThat(producer.send(2, sleeper).orElseThrow().getStatus())
        .isIn(Status.NO_LEADER, Status.OUTCOME_UNKNOWN);
    assertThat(producer.store(2)).isEqualTo(2);
  }

  @ParameterizedTest // 7
  @EnumSource
  void aProducerCarriesOnAfterAYearInWhichAllItsRecordsExpired(Change change) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    producer.store(1);

    scenario.skipAhead();
    // A jump of the clocks ages no record.
    scenario.runFor(2_000);
    limitRetention(TopicSetting.RETENTION_MS, 2_000);
    changeLeader(change);
    scenario.runFor(1_000);

    assertThat(scenario.readAll(partition)).isEmpty();
    assertThat(List.of(producer.store(1), producer.store(2))).containsExactly(1L, 2L);
  }

  @Test // 8
  void fortyThousandProducersGetIdsWhileTheAllocatorIsFrozen() {
    start(3, 0);
    Machine allocator = scenario.leader(PartitionId.control(OLD));
    Broker broker = realm.allBut(List.of(allocator)).getFirst().process().broker();
    allocator.pause();

    LongStream ids = LongStream.generate(() -> broker.nextProducerId().orElseThrow()).limit(40_000);

    assertThat(ids.distinct().count()).isEqualTo(40_000);
  }

  @ParameterizedTest
  @EnumSource
  void aFullPartitionRefusesNewcomersUntilOthersAreIdleAndStillKnowsTheirRetries(Change change) {
    start(Layout.of(3, 3), 1, it -> it.limitProducers(new ProducerLimits(2, 100, KEPT_MS)));
    var first = new ScriptedProducer(scenario, partition);
    var second = new ScriptedProducer(scenario, partition);
    var newcomer = new ScriptedProducer(scenario, partition);
    first.store(0);
    second.store(0);
    changeLeader(change);

    assertThat(statusOf(newcomer, 0)).isEqualTo(Status.OVERLOADED);
    scenario.runFor(1_000);
    assertThat(first.store(0)).isZero();

    scenario.runFor(KEPT_MS);
    second.store(1);
    assertThat(statusOf(newcomer, 0)).isEqualTo(Status.OVERLOADED);
    scenario.runFor(100);
    newcomer.store(0);

    assertThat(statusOf(first, 0)).as("it needs room again").isEqualTo(Status.OVERLOADED);
    assertThat(second.store(0)).isEqualTo(1);

    scenario.runFor(2 * KEPT_MS);
    statusOf(first, 0);
    scenario.runFor(100);
    assertThat(first.store(0)).isZero();
    assertThat(scenario.readAll(partition)).hasSize(4);
  }

  @ParameterizedTest
  @EnumSource
  void aForgottenProducersRetryDoesNotSeemNewThoughItsClockIsAhead(Change change) {
    start(Layout.of(3, 3), 1, it -> it.limitProducers(new ProducerLimits(2, 100, KEPT_MS)));
    var ahead = new ScriptedProducer(scenario, partition);
    var punctual = new ScriptedProducer(scenario, partition);
    long stampMs = leader().wallClockMs() + 86_400_000;
    ahead.setClockAhead(stampMs);
    ahead.store(0);
    punctual.store(0);
    changeLeader(change);
    // So many that what is kept of the two is dropped as well.
    for (int round = 0; round < 10; round++) {
      scenario.runFor(2 * KEPT_MS);
      var newcomer = new ScriptedProducer(scenario, partition);
      statusOf(newcomer, 0);
      scenario.runFor(100);
      newcomer.store(0);
    }

    Reply doubted = ahead.send(0, leader()).orElseThrow();
    Reply believed = punctual.send(0, leader()).orElseThrow();

    assertThat(List.of(doubted, believed))
        .allMatch(it -> it.getStatus() == Status.PRODUCER_FORGOTTEN && it.getSequencesDropped());
    assertThat(doubted.getNewAfterMs()).isGreaterThan(stampMs);
    assertThat(doubted.getRetainedSinceMs()).isZero();
    assertThat(believed.getNewAfterMs()).isBetween(1L, leader().wallClockMs());
    assertThat(ahead.findRetry(0).orElseThrow().getNewAfterMs())
        .as("a refusal, for which the port must search too")
        .isGreaterThan(stampMs);
  }

  /** A retriable answer in its place hangs a transactional librdkafka. */
  @Test
  void onlyAParkedCopyOfTheSameBatchPutsItsRefusalOff() {
    start(Layout.of(3, 0), 1, _ -> {});
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    producer.post(2);
    scenario.runFor(20);

    assertThat(producer.findRetry(3).orElseThrow().getStatus()).isEqualTo(Status.REFUSED);
    assertThat(producer.findRetry(2).orElseThrow().getStatus()).isEqualTo(Status.NOT_YET);
  }

  @Test
  void aFullNodeHoldsPartitionsToTheirSharesAndTakesBackWhatAnIdleOneHasTooMuch() {
    start(Layout.of(3, 0), 1, it -> it.limitProducers(new ProducerLimits(100, 6, KEPT_MS)));
    PartitionId other = scenario.createTopic("other", 1);
    IntStream.range(0, 6).forEach(_ -> new ScriptedProducer(scenario, partition).store(0));
    scenario.runFor(3_000);

    assertThat(statusOf(new ScriptedProducer(scenario, partition), 0)).isEqualTo(Status.OVERLOADED);
    IntStream.range(0, 3).forEach(_ -> new ScriptedProducer(scenario, other).store(0));
    var fourth = new ScriptedProducer(scenario, other);
    assertThat(fourth.send(0, leader())).map(Reply::getStatus).contains(Status.OVERLOADED);

    scenario.runFor(KEPT_MS + 5_000);
    fourth.send(0, leader());
    scenario.runFor(100);
    assertThat(fourth.store(0)).isEqualTo(3);
  }

  @Test
  void aTopicThatIsCreatedAgainKnowsWhoMayNumberOnEvenAfterTwoDeletionsAndARestart() {
    start(3, 0);
    var former = new ScriptedProducer(scenario, partition);
    var stranger = new ScriptedProducer(scenario, partition);
    IntStream.range(0, 3).forEach(former::store);

    recreate();
    recreate();
    realm.machines().forEach(Machine::powerOff);
    scenario.recover();
    former.turnTo(partition);

    assertThat(ProducerRanges.cover(topic().getFormerProducersList(), former.id(), 0)).isTrue();
    assertThat(ProducerRanges.cover(topic().getFormerProducersList(), stranger.id(), 0)).isFalse();
    assertThat(statusOf(former, 4)).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(former.send(3, leader(), it -> it.setPredecessor(Predecessor.NONE)))
        .map(Reply::getStatus)
        .contains(Status.OK);
    assertThat(former.store(4)).isEqualTo(former.store(3) + 1);
    assertThat(statusOf(former, 2)).isEqualTo(Status.OUT_OF_SEQUENCE);
  }

  @Test
  void aBatchDoesNotWaitForAPredecessorThatItsConnectionWasRefused() {
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);

    var reply = producer.send(1, leader(), it -> it.setPredecessor(Predecessor.REFUSED));

    assertThat(reply).map(Reply::getStatus).contains(Status.SEQUENCE_GAP);
    assertThat(count(Event.BATCH_PARKED)).isZero();
  }

  @Test
  void minInSyncOfThreeWaitsForAllThreeAndRefusesAcksAllWhileOneIsAway() {
    start(3, 0);
    requireInSync(3);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    Machine lost = follower(0);

    lost.pause();

    assertThat(statusOf(producer, 1)).isEqualTo(Status.TOO_FEW_COPIES);
    assertThat(statusOf(producer, 1)).isEqualTo(Status.TOO_FEW_COPIES);
    assertThat(statusOf(producer, 2)).isEqualTo(Status.OVERLOADED);
    assertThat(scenario.readAll(partition, () -> leader().process())).hasSize(2);
    assertThat(producer.send(2, leader(), it -> it.setAnyQuorum(true)))
        .map(Reply::getStatus)
        .contains(Status.OK);

    lost.resume();
    scenario.runFor(3_000);
    assertThat(List.of(producer.store(1), producer.store(3))).containsExactly(1L, 3L);
  }

  @Test
  void minInSyncOfThreeLetsNoOtherWriteWaitForALaggingMember() {
    start(3, 0);
    requireInSync(3);
    var producer = new ScriptedProducer(scenario, partition);
    Machine lagging = follower(0);
    lagging.drive().slowDownEvenly(300);
    long beganMs = realm.timeline().nowMs();

    assertThat(producer.send(0, leader(), it -> it.setAnyQuorum(true)))
        .map(Reply::getStatus)
        .contains(Status.OK);
    assertThat(realm.timeline().nowMs() - beganMs).isLessThan(50);

    producer.store(1);
    assertThat(realm.timeline().nowMs() - beganMs).isGreaterThan(200);
  }

  @Test
  void aMemberThatIsALittleSlowerIsBackInSyncWhileOtherWritesGoOn() {
    start(3, 0);
    requireInSync(3);
    var strict = new ScriptedProducer(scenario, partition);
    var steady = new ScriptedProducer(scenario, partition);
    Machine slower = follower(0);
    var acks =
        wires.alter(
            (from, _, it) -> from == slower.id() && isOurs(it),
            _ -> PeerMessage.getDefaultInstance());
    strict.send(0, leader());
    scenario.runFor(1_000);
    assertThat(statusOf(strict, 1)).isEqualTo(Status.OVERLOADED);
    slower.drive().slowDownEvenly(100);
    acks.mend();

    Status status = Status.OVERLOADED;
    for (int sequence = 0; sequence < 1_000 && status != Status.OK; sequence++) {
      steady.send(sequence, leader(), it -> it.setAnyQuorum(true));
      status = statusOf(strict, 1);
    }

    assertThat(status).isEqualTo(Status.OK);
  }

  @Test
  void minInSyncOfThreeRefusesNothingInAMove() {
    start(3, 3);
    requireInSync(3);
    var producer = new ScriptedProducer(scenario, partition);
    scenario.startMove(OLD, NEW);

    int sequence = 0;
    while (!isOn(NEW) || route().getUnreleased()) {
      producer.store(sequence++);
    }

    assertThat(scenario.readAll(partition)).hasSize(sequence);
  }

  @Test
  void minInSyncRefusesAcksAllOnALegThatIsTooSmall() {
    start(1, 0);
    requireInSync(2);
    var producer = new ScriptedProducer(scenario, partition);

    assertThat(producer.send(0, leader()))
        .map(Reply::getReason)
        .contains("min.insync.replicas is 2, and 1 of the partition's 1 replicas are in sync");
    assertThat(scenario.readAll(partition)).isEmpty();
  }

  private void requireInSync(int replicas) {
    configure(TopicSetting.MIN_INSYNC_REPLICAS, replicas);
  }

  private void recreate() {
    Topic topic = topic();
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist("delete", (via, next) -> admin.delete(via, topic, next), Replies::isOk);
    scenario.createTopic("orders", 1);
    scenario.runFor(1_000);
    partition = new PartitionId(topic().getNumber(), 0);
  }

  private Topic topic() {
    return scenario.anyServer().broker().catalog().topic("orders");
  }

  private Status statusOf(ScriptedProducer producer, int sequence) {
    return producer.send(sequence, leader()).orElseThrow().getStatus();
  }

  @Test
  void aClockThatKeepsJumpingByWeeksMakesAPartitionForgetNobody() {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, -1);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    for (int jumps = 1; jumps <= 30; jumps++) {
      leader().skewWallClock(Duration.ofDays(8L * jumps).toMillis());
      scenario.write(partition, 1);
    }

    producer.store(0);

    assertThat(scenario.readAll(partition)).hasSize(31);
  }
}
