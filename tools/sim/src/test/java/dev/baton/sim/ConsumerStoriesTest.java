package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.Committer;
import dev.baton.sim.client.Connection;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What other brokers did to consumers and commits. The numbers are rows in known-failures.md. */
class ConsumerStoriesTest extends Stories {
  @ParameterizedTest // 11
  @EnumSource
  void aLaggingReaderWithAOneByteLimitSkipsNothing(Change change) {
    start(3, 3);
    scenario.write(partition, 10);
    changeLeader(change);
    scenario.write(partition, 10);

    List<Batch> read = new ArrayList<>();
    while (read.size() < 20) {
      long offset = read.isEmpty() ? 0 : read.getLast().getBaseOffset() + read.getLast().getCount();
      Reading reading =
          scenario.insist(
              "read on",
              (via, next) -> errands.read(via, partition, offset, 1, next),
              it -> !it.batches().isEmpty());
      assertThat(reading.batches()).hasSize(1);
      read.addAll(reading.batches());
    }

    assertThat(read).isEqualTo(scenario.readAll(partition));
  }

  @ParameterizedTest // 12
  @EnumSource
  void theEndOffsetNeverFallsOnAnyNodeWhileTheLeaderChanges(Change change) {
    start(3, 3);
    var producer = new Producer(scenario.clients(), partition);
    List<Long> ends = new ArrayList<>();
    Machine first = leader();
    for (int round = 0; round < 40; round++) {
      if (round == 20 && change == Change.HANDOFF) {
        scenario.startMove(OLD, NEW);
      } else if (round == 20) {
        isolate(first);
      }
      producer.produce(2);
      Machine asked = realm.machines().get(round % 6);
      bounds(asked).filter(Replies::isOk).ifPresent(reply -> ends.add(reply.getOffset()));
      scenario.runFor(50);
    }

    assertThat(leader()).isNotEqualTo(first);
    assertThat(ends).hasSizeGreaterThan(30).isSorted();
    assertThat(ends.getLast()).isGreaterThan(ends.get(20));
  }

  @ParameterizedTest // 12
  @EnumSource
  void aLeaderThatSleptThroughItsDeposalConfirmsNoEndOffset(Change change) {
    start(3, 3);
    scenario.write(partition, 1);
    Machine sleeper = depose(Machine::pause);
    isolate(sleeper);
    drainIf(change);
    scenario.write(partition, 1);

    sleeper.resume();

    assertThat(bounds(sleeper)).map(Reply::getStatus).contains(Status.NO_LEADER);
    scenario.recover();
  }

  /** It cannot tell that from a cut behind which it has been deposed. */
  @Test
  void aLeaderThatHasJustBeenCutOffConfirmsNoEndOffset() {
    start(3, 0);
    scenario.write(partition, 1);
    Machine leader = leader();
    assertThat(bounds(leader)).map(Reply::getStatus).contains(Status.OK);

    isolate(leader);

    assertThat(bounds(leader).filter(Replies::isOk)).isEmpty();
    scenario.recover();
  }

  @Test // 13
  void aHighLeaderEpochKeepsRisingThroughAMoveAndAMoveBack() {
    start(3, 3);
    for (int i = 0; i < 5; i++) {
      depose(Machine::kill);
      scenario.recover();
    }
    scenario.startMove(OLD, NEW);
    scenario.recover();
    scenario.order("move back", MoveAdmin.BACK);
    scenario.recover();

    awaitOpenOn(OLD);
    scenario.write(partition, 1);
    List<Integer> epochs = scenario.readAll(partition).stream().map(Batch::getLeaderEpoch).toList();
    assertThat(epochs).hasSize(8).isSorted();
    assertThat(epochs.get(4)).isGreaterThanOrEqualTo(5);
    assertThat(epochs.getLast()).isGreaterThanOrEqualTo(epochs.get(4) + 2);
  }

  @ParameterizedTest // 14
  @EnumSource
  void aCommitThatAnOldCoordinatorSendsLateDoesNotUndoANewerOne(Change change) {
    start(3, 3);
    Committer committer = committerWhoseCoordinatorDoesNotLead();
    Machine coordinator = scenario.leader(committer.shard());
    Connection connection = scenario.clients().connectTo(coordinator.process());
    committer.commit(connection, _ -> {});
    scenario.runFor(100);
    BooleanSupplier stamped =
        sent(message -> message.getCall().getRequest().getWrite().hasCommit());
    wires.stall(List.of(coordinator), realm.allBut(List.of(coordinator)), 10_000);
    committer.commit(connection, _ -> {});
    scenario.runUntil("the commit is on its way", stamped);
    coordinator.pause();

    drainIf(change);
    long newer = scenario.insist("commit", committer::commit, Committer.Result::isOk).offset();
    scenario.leader(PartitionId.control(NEW)).kill();
    realm.heal();
    scenario.runFor(11_000);

    assertThat(scenario.insist("fetch", committer::fetch, Committer.Result::isOk).offset())
        .isEqualTo(newer);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitGoesRoundASlowLinkToItsLeader(boolean answersAreSlow) {
    start(3, 3);
    Committer committer = committerWhoseCoordinatorDoesNotLead();
    Machine coordinator = scenario.leader(committer.shard());
    Connection connection = scenario.clients().connectTo(coordinator.process());
    var results = new ArrayList<Committer.Result>();
    committer.commit(connection, _ -> {});
    scenario.runFor(100);
    wires.stall(
        List.of(answersAreSlow ? leader() : coordinator),
        List.of(answersAreSlow ? coordinator : leader()),
        500);

    committer.commit(connection, result -> result.ifPresent(results::add));
    scenario.runFor(320);
    committer.commit(connection, result -> result.ifPresent(results::add));
    scenario.runFor(60);

    assertThat(results).hasSize(2).allMatch(Committer.Result::isOk);
    scenario.runFor(1_000);
    assertThat(scenario.insist("fetch", committer::fetch, Committer.Result::isOk).offset())
        .isEqualTo(results.getLast().offset());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatIsReadOnlyAfterAMoveDoesNotUndoANewerOne(boolean nodeIsPaused) {
    start(3, 3);
    Committer committer = committerWhoseCoordinatorDoesNotLead();
    Machine coordinator = scenario.leader(committer.shard());
    Connection abandoned = scenario.clients().connectTo(coordinator.process());
    committer.commit(abandoned, _ -> {});
    scenario.runFor(100);
    if (nodeIsPaused) {
      coordinator.pause();
    }
    abandoned.stall(20_000);
    committer.commit(abandoned, _ -> {});
    scenario.runFor(6_000);

    long newer = scenario.insist("commit", committer::commit, Committer.Result::isOk).offset();
    scenario.startMove(OLD, NEW);
    scenario.runUntil(
        "the shard moves",
        () -> scenario.route(committer.shard()).getLeg().getCluster().equals(NEW));
    realm.heal();
    scenario.runFor(20_000);

    assertThat(scenario.insist("fetch", committer::fetch, Committer.Result::isOk).offset())
        .isEqualTo(newer);
  }

  @Test
  void aConnectionsFirstCommitIsAsOldAsTheConnectionHoweverLateItIsRead() {
    start(3, 3);
    Committer committer = committerWhoseCoordinatorDoesNotLead();
    Machine coordinator = scenario.leader(committer.shard());
    Connection abandoned = scenario.clients().connectTo(coordinator.process());
    abandoned.stall(20_000);
    committer.commit(abandoned, _ -> {});
    scenario.runFor(6_000);

    long newer = scenario.insist("commit", committer::commit, Committer.Result::isOk).offset();
    scenario.startMove(OLD, NEW);
    scenario.runUntil(
        "the shard moves",
        () -> scenario.route(committer.shard()).getLeg().getCluster().equals(NEW));
    scenario.runFor(20_000);

    assertThat(scenario.insist("fetch", committer::fetch, Committer.Result::isOk).offset())
        .isEqualTo(newer);
  }

  @Test
  void aFullNodeRefusesNewGroupsWhereThereAreMostAndServesTheOthers() {
    start(Layout.of(3, 0), 20, it -> it.limitHeap(400_000));
    PartitionId other = scenario.createTopic("other", 1);

    List<Errors> outcomes = new ArrayList<>();
    for (int group = 0; group < 16; group++) {
      for (int index = 0; index < 20; index++) {
        var id = new PartitionId(partition.topic(), index);
        outcomes.add(commitForGood(new Committer(scenario.clients(), id, group)));
      }
    }

    // An eighth of the heap holds about 200 of them.
    assertThat(outcomes.subList(0, 180)).containsOnly(Errors.NONE);
    assertThat(outcomes.subList(260, 320)).containsOnly(Errors.INVALID_COMMIT_OFFSET_SIZE);
    assertThat(commitForGood(new Committer(scenario.clients(), partition, 0)))
        .isEqualTo(Errors.NONE);
    assertThat(commitForGood(new Committer(scenario.clients(), other, 0))).isEqualTo(Errors.NONE);
  }

  @Test
  void onePartitionHasOnlyAQuarterOfTheRoomForOffsets() {
    start(Layout.of(3, 0), 1, it -> it.limitHeap(400_000));

    List<Errors> outcomes = new ArrayList<>();
    for (int group = 0; group < 70; group++) {
      outcomes.add(commitForGood(new Committer(scenario.clients(), partition, group)));
    }

    assertThat(outcomes.subList(0, 40)).containsOnly(Errors.NONE);
    assertThat(outcomes.subList(60, 70)).containsOnly(Errors.INVALID_COMMIT_OFFSET_SIZE);
  }

  @Test
  void aGroupRequestGoesRoundABrokenLinkToItsCoordinator() {
    start(3, 3);
    var committer = new Committer(scenario.clients(), partition, 0);
    Machine coordinator = scenario.leader(committer.shard());
    Machine asked = realm.cluster(Layout.NEW).getLast();
    wires.cut(List.of(asked), List.of(coordinator));
    scenario.runFor(8_000);
    assertThat(scenario.leader(committer.shard())).isEqualTo(coordinator);

    assertThat(scenario.ask(asked.process(), committer::fetch))
        .map(Committer.Result::error)
        .contains(Errors.NONE);
  }

  @ParameterizedTest // 23
  @EnumSource
  void readersThatWaitOnAnEmptyPartitionHearOfItsNextLeader(Change change) {
    start(3, 3);
    Broker broker = follower(0).process().broker();
    List<Integer> leadersHeardOf = new ArrayList<>();
    broker.watchRoutes(_ -> leadersHeardOf.add(broker.route(partition).getLeader()));

    changeLeader(change);
    scenario.runFor(200);

    assertThat(leadersHeardOf).last().isEqualTo(leader().id());
    scenario.write(partition, 1);
    assertThat(readFrom(leader())).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void aLookupByTimeFindsEveryBatchUnderTheNextLeader(Change change) {
    start(3, 3);
    scenario.write(partition, 20);
    List<Batch> batches = scenario.readAll(partition);
    changeLeader(change);

    for (Batch batch : batches) {
      long time = batch.getMaxTimestamp();
      Batch first = batches.stream().filter(it -> it.getMaxTimestamp() >= time).findFirst().get();
      assertThat(lookUp(time)).containsExactly(first);
    }
  }

  @Test
  void theHighestTimestampIsFoundAfterEachTrimIntoAChunk() {
    start(3, 0);
    scenario.write(partition, 20);
    List<Batch> batches = scenario.readAll(partition);

    for (int first = 1; first < batches.size(); first++) {
      List<Batch> kept = batches.subList(first, batches.size());
      long before = kept.getFirst().getBaseOffset();
      scenario.<Reply>insist(
          "trim", (via, next) -> errands.trim(via, partition, before, next), Replies::isOk);

      assertThat(lookUp(Long.MAX_VALUE))
          .containsExactly(Collections.max(kept, Comparator.comparingLong(Batch::getMaxTimestamp)));
    }
  }

  @ParameterizedTest
  @EnumSource
  void recordsExpireByTheirAgeWhicheverLeaderTookThem(Change change) {
    start(3, 3);
    limitRetention(TopicSetting.RETENTION_MS, 8_000);
    scenario.write(partition, 5);
    scenario.runFor(4_000);
    changeLeader(change);
    scenario.write(partition, 2);
    assertThat(scenario.readAll(partition)).hasSize(7);

    scenario.runFor(5_000);

    assertThat(scenario.readAll(partition)).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource
  void aSizeLimitKeepsAtLeastThatMuchAndNotMuchMore(Change change) {
    start(3, 3);
    limitRetention(TopicSetting.RETENTION_BYTES, 10_000);
    scenario.write(partition, 200);
    changeLeader(change);
    scenario.write(partition, 300);

    int kept = scenario.readAll(partition).stream().mapToInt(it -> it.getPayload().size()).sum();

    assertThat(kept).isBetween(10_000, 30_000);
  }

  @Test
  void aLastWriteThatANewLeaderInheritsStillExpires() {
    start(3, 0);
    limitRetention(TopicSetting.RETENTION_MS, 5_000);
    scenario.runFor(1_000);
    scenario.write(partition, 1);
    depose(Machine::kill);

    scenario.runFor(10_000);

    assertThat(scenario.readAll(partition)).isEmpty();
  }

  private List<Batch> lookUp(long time) {
    return scenario
        .<Reading>insist(
            "look up",
            (via, next) -> errands.lookUp(via, partition, time, next),
            reading -> reading.status() == Status.OK)
        .batches();
  }

  private Errors commitForGood(Committer committer) {
    return scenario
        .<Committer.Result>insist(
            "commit",
            committer::commit,
            it -> !(it.error().exception() instanceof RetriableException))
        .error();
  }

  private Committer committerWhoseCoordinatorDoesNotLead() {
    return IntStream.range(0, 10)
        .mapToObj(group -> new Committer(scenario.clients(), partition, group))
        .filter(committer -> !scenario.leader(committer.shard()).equals(leader()))
        .findFirst()
        .orElseThrow();
  }
}
