package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.Producer;
import dev.baton.sim.client.ScriptedProducer;
import dev.baton.sim.world.Garbling;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Replication under crashes and bad disks. The numbers are rows in known-failures.md. */
class DiskStoriesTest extends Stories {
  @Test
  void storesThatAreFarBehindHoldBackWritesButNoElection() {
    start(3, 0);
    scenario.write(partition, 150);
    List<Batch> log = scenario.readAll(partition);
    for (Machine machine : members()) {
      machine.drive().slowDownBackground(20_000);
      RecordStore store = machine.process().store();
      // Records that are stored anew fill the store's buffer, and take no room in the journal.
      machine
          .process()
          .run(
              () -> {
                store.remove(partition, 0, Long.MAX_VALUE);
                log.forEach(batch -> store.add(partition, batch));
              });
    }
    long sinceMs = follower(0).process().nowMs();
    Machine witness = follower(0);

    depose(Machine::kill);

    assertThat(witness.process().nowMs() - sinceMs).isLessThan(3_000);
    assertThat(
            new ScriptedProducer(scenario, partition).send(0, leader()).map(it -> it.getStatus()))
        .isNotEqualTo(Optional.of(Status.OK));
  }

  @Test
  void quietPartitionsShareTailFilesThatOutlastAPowerCut() {
    start(3, 0, 8);
    List<PartitionId> quiet =
        IntStream.range(0, 8).mapToObj(index -> new PartitionId(partition.topic(), index)).toList();
    quiet.forEach(it -> scenario.write(it, 1));
    List<List<Batch>> written = quiet.stream().map(scenario::readAll).toList();
    Machine machine = leader();
    machine.process().run(() -> machine.process().store().flush(() -> {}));
    scenario.runFor(500);

    machine.powerOff();

    assertThat(machine.drive().contents().folder("segments").list())
        .anyMatch(name -> name.endsWith(".tails"));
    machine.start();
    scenario.recover();
    for (int index = 0; index < quiet.size(); index++) {
      assertThat(scenario.readAll(quiet.get(index))).startsWith(written.get(index).getFirst());
    }
  }

  @ParameterizedTest // 17
  @EnumSource
  void leadersThatEachWriteAloneAndAreCutOffLeaveOneLog(Change change) {
    start(3, 3);
    var producer = new ScriptedProducer(scenario, partition);
    for (int sequence = 0; sequence < 3; sequence++) {
      if (sequence == 2 && change == Change.HANDOFF) {
        drop(appending(Entry::hasSeal));
        BooleanSupplier sealing = sent(appending(Entry::hasSeal));
        scenario.startMove(OLD, NEW);
        scenario.runUntil("the seal is sent", sealing);
      }
      Machine alone = leader();
      wires.heal();
      isolate(alone);
      assertThat(producer.send(sequence, alone))
          .hasValueSatisfying(
              it -> assertThat(it.getStatus()).isIn(Status.OUTCOME_UNKNOWN, Status.NO_LEADER));
      scenario.write(partition, 1);
      wires.heal();
      scenario.runFor(2_000);
      long end = bounds(leader()).orElseThrow().getOffset();
      assertThat(producer.store(sequence)).as("the lone copy is gone").isEqualTo(end);
    }
    scenario.recover();

    List<Batch> log = scenario.readAll(partition);
    assertThat(log).hasSize(7);
    assertThat(members()).allSatisfy(member -> assertThat(readFrom(member)).isEqualTo(log));
  }

  @ParameterizedTest // 18
  @CsvSource({
    "FAILOVER, intact", "FAILOVER, old", "FAILOVER, empty",
    "HANDOFF, intact", "HANDOFF, old", "HANDOFF, empty"
  })
  void aRestartedNodeCannotHelpToElectALeaderThatLacksAnAcknowledgedWrite(
      Change change, String disk) {
    start(3, 3);
    scenario.write(partition, 1);
    drainIf(change);
    Machine a = leader();
    Machine b = follower(0);
    Machine c = follower(1);
    MemoryDisk backup = a.drive().backup();
    Wires.Mend cut = wires.cut(List.of(b), List.of(a, c));
    scenario.write(partition, 3);
    int epoch = route().getLeaderEpoch();

    switch (disk) {
      case "old" -> a.restore(backup);
      case "empty" -> a.wipe();
      default -> a.powerOff();
    }
    c.pause();
    cut.mend();
    a.start();
    scenario.runFor(5_000);

    assertThat(route().getLeaderEpoch()).isEqualTo(epoch);
    scenario.recover();
    assertThat(scenario.readAll(partition)).hasSize(5);
  }

  @ParameterizedTest // 19
  @CsvSource({
    "FAILOVER, identity", "FAILOVER, journal", "FAILOVER, segments",
    "HANDOFF, identity", "HANDOFF, journal", "HANDOFF, packs"
  })
  void aNodeWithDamagedFilesIsMadeLeaderAndLosesNothing(Change change, String files) {
    start(3, 3);
    scenario.write(partition, 300);
    drainIf(change);
    scenario.runFor(1_000);
    List<Batch> log = scenario.readAll(partition);
    Machine victim = follower(0);
    int rival = follower(1).id();
    victim.kill();
    for (int i = 0; i < 21; i++) {
      assertThat(victim.drive().flipBit(path -> path.startsWith(files))).isPresent();
    }
    victim.start();
    scenario.runFor(2_000);

    wires.drop((from, _, message) -> from == rival && isOurs(message) && message.hasVoteRequest());
    depose(Machine::kill);

    assertThat(leader()).isEqualTo(victim);
    assertThat(readFrom(victim)).isEqualTo(log);
    scenario.recover();
  }

  @ParameterizedTest // 20
  @EnumSource
  void aMemberIsReplacedWhileTheLeaderIsCutOffAndTheOthersAreKilled(Change change) {
    start(6, 6);
    scenario.write(partition, 5);
    drainIf(change);
    Machine gone = follower(0);
    Machine other = follower(1);
    gone.wipe();
    scenario.write(partition, 5);
    scenario.runUntil("a replacement is planned", () -> route().hasPlanned());

    isolate(leader());
    other.kill();
    other.start();
    var producer = new Producer(scenario.clients(), partition);
    producer.produce(5);
    scenario.runFor(5_000);
    scenario.recover();
    scenario.drain(List.of(producer));

    assertThat(scenario.readAll(partition)).hasSize(16);
  }

  @ParameterizedTest
  @EnumSource
  void aLeaderWhoseDiskFillsUpStopsAndRejoinsOnceThereIsRoom(Change change) {
    start(3, 3);
    drainIf(change);
    Machine full = leader();
    full.drive().fill(1);

    scenario.write(partition, 200);

    assertThat(full.process()).isNull();
    scenario.recover();
    assertThat(readFrom(full)).hasSize(201);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aWriteWaitsForTheDiskOfEachMemberThatItsQuorumNeeds(boolean leaderIsSlow) {
    int delayMs = 300;
    start(3, 0);
    var producer = new ScriptedProducer(scenario, partition);
    producer.store(0);
    Machine slow = leaderIsSlow ? leader() : follower(0);
    follower(1).kill();
    slow.drive().slowDownEvenly(delayMs);
    long sentAtMs = realm.timeline().nowMs();

    producer.store(1);

    assertThat(realm.timeline().nowMs() - sentAtMs).isGreaterThanOrEqualTo(delayMs);
  }

  @Test
  void theScrubberFindsARecordThatWasStoredWrongAndCopiesItAgain() {
    start(3, 0);
    Machine victim = follower(0);
    victim.drive().garbleNext(partition::equals);
    scenario.write(partition, 5);
    scenario.runFor(1_000);
    assertThat(count(Event.DIGEST_MISMATCH)).isZero();

    scenario.runFor(11_000);

    assertThat(count(Event.DIGEST_MISMATCH)).isEqualTo(1);
    assertThat(readFrom(victim)).hasSize(5).noneMatch(Garbling::isGarbled);
    assertThat(count(Event.HISTORY_PROXIED)).as("the copy that was read is its own").isZero();
  }

  @Test
  void aRecordThatWasStoredWrongIsReadFromAnotherNodeAndRepairedAtOnce() {
    start(3, 0);
    Machine victim = follower(0);
    victim.drive().garbleNext(partition::equals);
    scenario.write(partition, 5);
    scenario.runFor(1_000);

    assertThat(readFrom(victim)).hasSize(5).noneMatch(Garbling::isGarbled);

    scenario.runFor(1_000);
    long proxied = count(Event.HISTORY_PROXIED);
    assertThat(readFrom(victim)).hasSize(5).noneMatch(Garbling::isGarbled);
    assertThat(count(Event.HISTORY_PROXIED)).isEqualTo(proxied);
  }

  @Test
  void aRecordThatIsCopiedWrongIsCopiedAgainBeforeTheSourceIsReleased() {
    start(3, 3);
    scenario.write(partition, 5);
    realm.cluster(NEW).forEach(machine -> machine.drive().garbleNext(partition::equals));

    changeLeader(Change.HANDOFF);
    awaitRelease();

    assertThat(count(Event.DIGEST_MISMATCH)).isGreaterThanOrEqualTo(3);
    assertThat(members())
        .allSatisfy(it -> assertThat(readFrom(it)).hasSize(5).noneMatch(Garbling::isGarbled));
  }
}
