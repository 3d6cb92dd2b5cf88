package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Inspection;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node that runs out of space on a shrunken disk is a violation, so none of these does. */
class FullDiskStoriesTest extends Stories {
  private static final long DISK_BYTES = 1 << 20;
  private static final long ROOM_BYTES = 150_000;

  @ParameterizedTest
  @ValueSource(strings = {OLD, NEW})
  void aTopicThatFillsEveryDiskCanBeReadAndDeletedAfterARestart(String cluster) {
    startOn(cluster);
    PartitionId other = scenario.createTopic("other", 1);
    members().forEach(machine -> machine.drive().shrink(DISK_BYTES, ROOM_BYTES));
    writeUntilRefused();
    int stored = scenario.readAll(partition).size();

    members().stream().toList().forEach(Machine::powerOff);
    realm.machines().forEach(Machine::start);
    assertThat(scenario.readAll(partition)).hasSizeGreaterThanOrEqualTo(stored);
    Topic topic = leader().process().broker().catalog().topic(partition.topic());
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist("delete", (via, next) -> admin.delete(via, topic, next), Replies::isOk);

    scenario.write(other, 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {OLD, NEW})
  void twoFullMembersStopWritesUntilRetentionHasMadeRoom(String cluster) {
    startOn(cluster);
    List<Machine> full = List.of(follower(0), follower(1));
    full.forEach(machine -> machine.drive().shrink(DISK_BYTES, ROOM_BYTES));
    scenario.runFor(1_000);
    assertThat(problems()).hasSize(2).allMatch(it -> it.endsWith("its disk is filling up"));

    Producer producer = writeUntilRefused();
    assertThat(producer.toString()).contains("DISK_FULL");
    assertThat(problems().getFirst()).contains("its disk is full");
    assertThat(problems()).anyMatch(it -> it.startsWith("orders-0: it refuses writes"));
    assertThat(leader().process().status().unavailable()).isOne();

    limitRetention(TopicSetting.RETENTION_MS, 1_000);
    scenario.drain(List.of(producer));
  }

  @ParameterizedTest
  @CsvSource({"old, true", "old, false", "new, true", "new, false"})
  void writesGoOnPastOneFullMemberWhichCopiesThemOnceItHasRoom(String cluster, boolean leads) {
    startOn(cluster);
    Machine full = leads ? leader() : follower(0);
    full.drive().shrink(DISK_BYTES, ROOM_BYTES);

    scenario.write(partition, 4_000);

    assertThat(count(Event.SKIPPED_FOR_DISK)).isPositive();
    assertThat(count(Event.REFUSED_FOR_DISK)).isZero();
    RealmStatus status = leader().process().status();
    assertThat(List.of(status.unavailable(), status.degraded())).containsExactly(0, 1);
    scenario.recover();
    assertThat(full.process().store().firstMissing(partition, 0))
        .isEqualTo(bounds(leader()).orElseThrow().getOffset());
  }

  /** Even disks run low within seconds of each other, and all leads would end on the last. */
  @Test
  void aLowDiskHandsOverOnlyToOneThatIsNotFillingUp() {
    start(3, 0);
    Machine low = leader();
    Machine heir = follower(1);
    long reserveBytes = new DiskSpace(0, DISK_BYTES).reserveBytes();
    List.of(follower(0), heir).forEach(it -> it.drive().shrink(DISK_BYTES, reserveBytes / 2));
    scenario.runFor(1_000);
    low.drive().shrink(DISK_BYTES, reserveBytes / 5);
    scenario.runFor(3_000);
    assertThat(leader()).isSameAs(low);

    heir.drive().shrink(DISK_BYTES, 2 * reserveBytes);
    scenario.runFor(3_000);

    assertThat(leader()).isSameAs(heir);
  }

  @Test
  void thePartitionStaysDegradedUntilTheMemberHasCopiedWhatItSkipped() {
    start(3, 0);
    Machine full = follower(0);
    full.drive().shrink(DISK_BYTES, -1);
    scenario.runFor(1_000);
    scenario.write(partition, 5);

    full.drive().shrink(DISK_BYTES, 45_000);
    scenario.runFor(3_000);

    assertThat(problems()).anyMatch(it -> it.endsWith("so it copies no history"));
    assertThat(leader().process().status().degraded()).isOne();
    full.drive().heal();
    awaitRelease();
    assertThat(readFrom(full)).hasSize(5);
  }

  @Test
  void aFullMemberIsInNoRecordsQuorum() {
    start(3, 0);
    Machine full = follower(0);
    Machine other = follower(1);
    full.drive().shrink(DISK_BYTES, -1);
    scenario.runFor(1_000);
    scenario.write(partition, 1);
    other.drive().slowDownEvenly(1_500);

    var producer = new Producer(scenario.clients(), partition);
    producer.produce(1);
    scenario.runFor(1_000);

    assertThat(producer.isDrained()).isFalse();
    scenario.drain(List.of(producer));
  }

  @Test
  void withAnotherMemberDownItRefusesRecordsButStillVotesForTheTrimThatFreesIt() {
    start(3, 0);
    scenario.write(partition, 500);
    follower(0).drive().shrink(DISK_BYTES, -1);
    follower(1).kill();
    scenario.runFor(1_000);

    Producer producer = writeUntilRefused();
    assertThat(leader().process().status().unavailable()).isOne();

    limitRetention(TopicSetting.RETENTION_MS, 1_000);
    scenario.drain(List.of(producer));
  }

  @Test
  void aFullMemberDoesNotCountForMinInSyncReplicas() {
    start(3, 0);
    configure(TopicSetting.MIN_INSYNC_REPLICAS, 3);
    Machine full = follower(0);
    full.drive().shrink(DISK_BYTES, -1);
    scenario.runFor(1_000);

    var producer = new Producer(scenario.clients(), partition);
    producer.produce(1);
    scenario.runFor(3_000);

    assertThat(producer.isDrained()).isFalse();
    assertThat(leader().process().status().unavailable()).isOne();
    full.drive().heal();
    scenario.drain(List.of(producer));
  }

  /** It is no longer full, but too low to copy the history that it has skipped. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceItHasSomeRoomButStillLacksTheBatch(boolean leaderChanges) {
    start(3, 0);
    configure(TopicSetting.MIN_INSYNC_REPLICAS, 3);
    Machine full = follower(0);
    var producer = new ScriptedProducer(scenario, partition);
    full.drive().shrink(DISK_BYTES, -1);
    scenario.runFor(1_000);
    producer.send(0, leader(), it -> it.setAnyQuorum(true));
    scenario.runFor(1_000);
    full.drive().shrink(DISK_BYTES, 45_000);
    if (leaderChanges) {
      depose(Machine::pause).resume();
    }
    scenario.runFor(3_000);
    assertThat(full.process().store().firstMissing(partition, 0)).isZero();
    // It says no to such a question, and copies nothing.
    Wires.Mend questions =
        wires.alter(
            (_, to, it) -> to == full.id() && it.hasHistoryRequest(),
            it ->
                it.toBuilder()
                    .setHistoryRequest(
                        it.getHistoryRequest().toBuilder().setStoredAsOfIndex(Long.MAX_VALUE))
                    .build());

    assertThat(producer.send(0, leader())).map(Reply::getStatus).contains(Status.TOO_FEW_COPIES);
    // librdkafka would take this one's acknowledgement for that of both.
    assertThat(producer.send(1, leader())).map(Reply::getStatus).contains(Status.TOO_FEW_COPIES);

    questions.mend();
    producer.store(1);
    assertThat(full.process().store().firstMissing(partition, 0))
        .isEqualTo(bounds(leader()).orElseThrow().getOffset());
  }

  @Test
  void scheduledMessagesWaitForAQuorumWithRoom() {
    start(3, 0);
    List<Machine> full = List.of(follower(0), follower(1));
    scenario.schedule(partition, List.of(3_000L));
    full.forEach(machine -> machine.drive().shrink(DISK_BYTES, -1));

    scenario.runFor(6_000);

    assertThat(count(Event.DELIVERED)).isZero();
    full.getFirst().drive().heal();
    scenario.runUntil("the delivery", () -> count(Event.DELIVERED) > 0);
  }

  @Test
  void aLeaderThatHasAHoleAndNoRoomDoesNotKeepANewDiskEmpty() {
    start(3, 0);
    Machine full = follower(0);
    int rival = follower(1).id();
    full.kill();
    full.drive().shrink(DISK_BYTES, -1);
    scenario.write(partition, 50);
    long end = bounds(leader()).orElseThrow().getOffset();
    full.start();
    scenario.runUntil(
        "the renewal", () -> route().getLeg().getMembersList().contains(full.process().member()));
    scenario.runFor(1_000);
    wires.drop((from, _, message) -> from == rival && isOurs(message) && message.hasVoteRequest());

    // It would otherwise hand over to a member with room. The seal that seats the new disk passes.
    realm.machine(rival).drive().shrink(DISK_BYTES, -1);
    scenario.runFor(2_000);
    var handover =
        appending(
            it -> it.hasSeal() && it.getSeal().getNext().getMembers(0).getNode() != full.id());
    wires.drop((from, _, message) -> from == full.id() && handover.test(message));

    Machine replaced = depose(Machine::wipe);
    replaced.start();
    scenario.runFor(5_000);

    assertThat(leader()).isEqualTo(full);
    assertThat(full.process().store().firstMissing(partition, 0)).isLessThan(end);
    assertThat(replaced.process().store().firstMissing(partition, 0)).isEqualTo(end);
  }

  @Test
  void aMemberWhoseReserveIsTakenDoesNotStopWrites() {
    start(3, 0);
    follower(0).drive().fill(1);
    scenario.runFor(2_000);

    scenario.write(partition, 5);

    assertThat(count(Event.REFUSED_FOR_DISK)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "A node halts at any write that its journal cannot make",
      withExceptions = AssertionError.class)
  void norDoesItHalt() {
    start(3, 0);
    Machine full = follower(0);
    full.drive().fill(1);

    scenario.write(partition, 200);

    assertThat(full.process()).isNotNull();
  }

  @Test
  void aFullMemberCatchesUpWithoutStoringAndCopiesOnceItHasRoom() {
    start(3, 0);
    Machine full = follower(0);
    full.kill();
    full.drive().shrink(DISK_BYTES, -1);
    scenario.write(partition, 50);
    full.start();
    scenario.runFor(5_000);
    assertThat(count(Event.HISTORY_COPIED)).isZero();
    assertThat(readFrom(full)).hasSize(50);

    scenario.recover();
    assertThat(count(Event.HISTORY_COPIED)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void takingPacksBackAfterABadJournalDoesNotFillADiskThatHadRoom(int rooms) {
    takePacksBackWithoutFillingTheDisk(rooms * ROOM_BYTES);
  }

  @Test
  @ExpectedToFail("the new journal and one merge are more than the room beside the reserve")
  void takingPacksBackDoesNotFillADiskWithUnderTwiceItsReserveFree() {
    takePacksBackWithoutFillingTheDisk(ROOM_BYTES * 2 / 3);
  }

  @Test
  void aMoveRelievesAFullSourceWhichStoresNothingAsAShadow() {
    start(3, 3);
    members().forEach(machine -> machine.drive().shrink(DISK_BYTES, ROOM_BYTES));
    Producer producer = writeUntilRefused();
    drainIf(Change.HANDOFF);

    scenario.drain(List.of(producer));
    scenario.write(partition, 3_000);

    assertThat(count(Event.SKIPPED_FOR_DISK)).isPositive();
  }

  @Test
  void aFollowerWhoseDiskIsSlowDeclinesEntriesInsteadOfGrowingItsJournal() {
    start(3, 0);
    Machine slow = follower(0);
    slow.drive().slowDown(2_000);
    var producers =
        Stream.generate(() -> new Producer(scenario.clients(), partition)).limit(8).toList();
    scenario.runUntil(
        "entries are declined",
        () -> {
          producers.forEach(producer -> producer.produce(1));
          return count(Event.ENTRIES_DECLINED) > 0;
        });

    scenario.drain(producers);
    scenario.recover();
    assertThat(readFrom(slow)).isEqualTo(readFrom(leader()));
  }

  private void takePacksBackWithoutFillingTheDisk(long roomBytes) {
    start(3, 3, 20);
    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();
    for (int round = 0; round < 100; round++) {
      scenario.clients().partitions().forEach(it -> scenario.write(it, 2));
    }
    scenario.inspect(Inspection.Depth.ALL);
    Machine victim = follower(0);
    victim.kill();
    victim.drive().damageJournal();
    victim.drive().shrink(DISK_BYTES, roomBytes);

    victim.start();

    MemoryDisk setAside = victim.drive().contents().folder("packs-aside-1");
    scenario.runUntil(
        "all is taken back",
        () -> {
          assertThat(victim.drive().space().isFull(false)).as("the disk is full").isFalse();
          return setAside.list().size() == 1;
        });
  }

  private void startOn(String cluster) {
    start(3, 3);
    if (cluster.equals(NEW)) {
      scenario.startMove(OLD, NEW);
      new Recovery(scenario).demandThatTheMoveEnds();
    }
  }

  /** Goes on until the disk stays full, as a merge may only be holding some records twice. */
  private Producer writeUntilRefused() {
    var producer = new Producer(scenario.clients(), partition);
    do {
      long refusals = count(Event.REFUSED_FOR_DISK);
      scenario.runUntil(
          "a write is refused",
          () -> {
            producer.produce(1);
            return count(Event.REFUSED_FOR_DISK) > refusals;
          });
      scenario.runFor(2_000);
    } while (producer.isDrained());
    return producer;
  }

  private List<String> problems() {
    RealmStatus status = leader().process().status();
    return status.problems().stream().map(it -> it.partition() + ": " + it.cause()).toList();
  }
}
