package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Inspection;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Witness;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a disk holds counts only once it is proved, and a repair only once it is durable. */
class DamageStoriesTest extends Stories {
  @Test
  void aRepairOutlastsAPowerCut() {
    start(3, 0);
    scenario.write(partition, 5);
    Machine victim = follower(0);
    scenario.inspect(Inspection.Depth.ALL);
    victim.kill();
    victim.start();
    scenario.runFor(2_000);
    awaitRelease();
    while (count(Event.DAMAGE_FOUND) == 0) {
      victim.drive().flipBit(path -> path.endsWith(".segment"));
      readFrom(victim);
    }
    scenario.runUntil("the repair", () -> count(Event.HISTORY_COPIED) > 0);
    scenario.runFor(500);

    victim.powerOff();
    isolate(victim);
    victim.start();

    assertThat(digestAt(victim)).isEqualTo(digestAt(leader()));
  }

  @Test
  void anInspectionRepairsThePacksThatNoStartCouldOpen() throws IOException {
    start(3, 3);
    changeLeader(Change.HANDOFF);
    awaitRelease();
    scenario.write(partition, 5);
    scenario.inspect(Inspection.Depth.ALL);
    Machine victim = follower(0);
    victim.kill();
    victim.start();
    scenario.runFor(2_000);
    awaitRelease();
    MemoryDisk packs = damageTheDirectoriesOfPacks(victim);

    scenario.inspect(Inspection.Depth.ALL);
    victim.powerOff();
    isolate(victim);
    victim.start();

    assertThat(packs.list()).noneMatch(name -> name.endsWith(".damaged"));
    assertThat(digestAt(victim)).isEqualTo(digestAt(leader()));
  }

  @Test
  void anInspectionReportsADamagedPackThatThereIsNoRoomToRewrite() throws IOException {
    start(3, 3);
    changeLeader(Change.HANDOFF);
    awaitRelease();
    scenario.write(partition, 100);
    scenario.inspect(Inspection.Depth.ALL);
    scenario.runFor(5_000);
    Machine victim = follower(0);
    damageTheDirectoriesOfPacks(victim);
    victim.drive().fill(1_000);

    assertThat(scenario.inspect(Inspection.Depth.ALL).orElseThrow().getFirst().flaws())
        .containsExactly(
            "node " + victim.id() + " has a damaged file, and no room to write it again");

    victim.drive().heal();
    new Recovery(scenario).demandThatAllVerifies();
  }

  private static MemoryDisk damageTheDirectoriesOfPacks(Machine victim) throws IOException {
    MemoryDisk packs = victim.drive().contents().folder("packs");
    for (String name : packs.list().stream().filter(it -> it.endsWith(".pack")).toList()) {
      try (DiskFile pack = packs.open(name)) {
        pack.write(pack.size() - 8, ByteBuffer.allocate(8));
        pack.sync();
      }
    }
    return packs;
  }

  @ParameterizedTest
  @ValueSource(strings = {"frame", "header", "missing"})
  void journalsThatAreDamagedInTurnWithAnInspectionAfterEachLoseNothing(String damage)
      throws IOException {
    start(Layout.wide(3, 0), 1);
    scenario.write(partition, 5);
    for (Machine machine : realm.machines()) {
      long diskId = machine.process().member().getDisk();
      MemoryDisk journal = machine.drive().contents().folder("journal-" + Long.toHexString(diskId));
      String name = journal.list().stream().filter(it -> it.endsWith(".log")).findFirst().get();
      if (damage.equals("missing")) {
        journal.delete(name);
      } else {
        try (DiskFile file = journal.open(name)) {
          file.write(damage.equals("header") ? 0 : 48, ByteBuffer.allocate(16));
          file.sync();
        }
      }
      assertThat(scenario.inspect(Inspection.Depth.ALL)).isPresent();
    }

    realm.machines().forEach(Machine::powerOff);
    scenario.recover();

    assertThat(scenario.readAll(partition)).hasSize(6);
  }

  @Test
  void initOnSeedsWithNewDisksWaitsToHearOfTheRunningRealm() {
    start(5, 0);
    long realmId = leader().process().broker().catalog().realmId();
    List<Machine> seeds = realm.cluster(OLD).subList(0, 3);
    var cut = wires.cut(seeds, realm.allBut(seeds));
    seeds.forEach(Machine::wipe);
    seeds.forEach(Machine::start);
    scenario.runFor(600);

    List<Reply> replies = init(seeds.getFirst());
    scenario.runFor(500);
    cut.mend();
    scenario.runFor(3_000);

    assertThat(replies).singleElement().matches(Replies::isOk);
    assertThat(seeds.getFirst().process().broker().catalog().realmId()).isIn(0L, realmId);
  }

  @Test
  @ExpectedToFail(
      "on seeds that are blank and hear nobody else, nothing differs from a first start")
  void initOnSeedsWithNewDisksThatStayCutOffFoundsNoSecondRealm() {
    start(5, 0);
    List<Machine> seeds = realm.cluster(OLD).subList(0, 3);
    // The checks would stop the run at the second realm's first leader.
    scenario.checks().witnesses().forEach(realm::removeWitness);
    wires.cut(seeds, realm.allBut(seeds));
    seeds.forEach(Machine::wipe);
    seeds.forEach(Machine::start);
    scenario.runFor(600);

    init(seeds.getFirst());
    scenario.runFor(5_000);

    assertThat(seeds.getFirst().process().broker().catalog().realmId()).isZero();
  }

  @Test
  void initIsRefusedWhileAnotherClusterKeepsTheRealm() {
    start(3, 3);
    scenario.startMove(OLD, NEW);
    scenario.recover();
    realm.cluster(OLD).forEach(Machine::wipe);
    realm.cluster(OLD).forEach(Machine::start);
    scenario.runFor(2_000);

    List<Reply> replies = init(realm.cluster(OLD).getFirst());
    scenario.runFor(3_000);

    assertThat(replies).extracting(Reply::getStatus).containsExactly(Status.REFUSED);
  }

  @Test
  void aRealmThatIsFoundedOnAnOldStoreServesItsOwnRecordsAndKeepsTheOthers() throws IOException {
    Scenario other = Scenario.start(2, 1, 0);
    other.write(other.createTopic("salaries", 1), 5);
    other.inspect(Inspection.Depth.ALL);
    MemoryDisk earlier = other.realm().machines().getFirst().drive().backup();
    earlier.folder("segments").delete("checkpoint"); // It goes with the journal.
    long earlierBytes = earlier.folder("segments").usedBytes();

    start(
        Layout.of(1, 0),
        1,
        it ->
            it.prepareMachines(
                machine -> {
                  machine.restore(earlier);
                  machine.drive().damageJournal();
                }));
    scenario.write(partition, 8);

    assertThat(scenario.readAll(partition)).hasSize(8);
    scenario.recover();
    scenario.runFor(5_000);
    assertThat(setAsideOn(leader()).usedBytes()).isEqualTo(earlierBytes);
  }

  @Test
  void theLastCopyOutlivesItsJournalAndIsTakenBackOnceProved() {
    start(3, 0);
    scenario.write(partition, 5);
    scenario.inspect(Inspection.Depth.ALL);
    List<Batch> log = scenario.readAll(partition);
    Machine victim = follower(0);
    victim.kill();
    victim.drive().damageJournal();
    for (Machine other : realm.allBut(List.of(victim))) {
      other.process().run(() -> other.process().store().remove(partition, 0, Long.MAX_VALUE));
    }

    victim.start();
    victim.process().reportDiskSpace(1 << 20, 1L << 30);
    scenario.runFor(3_000);
    assertThat(scenario.recoverLostDisks()).as("given up while it waits for room").isEmpty();
    victim.process().reportDiskSpace(1L << 30, 1L << 30);

    scenario.runUntil("the records are held", () -> holdsAny(victim.process().store()));
    scenario.recover();
    assertThat(scenario.readAll(partition)).startsWith(log.toArray(Batch[]::new));
    scenario.runUntil("the space is free", () -> setAsideOn(victim).list().size() == 1);
  }

  @Test
  void whatALostJournalLeavesOfAPartitionThatHasMovedOnIsFreedOnlyOnItsLeadersWord() {
    start(5, 0);
    scenario.write(partition, 5);
    Machine first = follower(0);
    List<Machine> founders = members();
    first.kill();
    scenario.runUntil("a replacement", () -> !members().contains(first));
    awaitRelease();
    scenario.inspect(Inspection.Depth.ALL);
    Machine victim = members().stream().filter(it -> !founders.contains(it)).findAny().get();
    first.start();
    victim.kill();
    victim.drive().damageJournal();
    scenario.runUntil("another replacement", () -> !members().contains(victim));
    awaitRelease();
    var mend = drop(PeerMessage::hasCall);

    victim.start();
    scenario.runFor(3_000);
    assertThat(setAsideOn(victim).list()).hasSizeGreaterThan(1);
    mend.mend();

    scenario.runUntil("the space is free", () -> setAsideOn(victim).list().size() == 1);
    assertThat(members()).doesNotContain(victim);
    assertThat(holdsAny(victim.process().store())).isFalse();
  }

  @Test
  void aStoreOfAnEarlierReleaseIsFreedOnceAChunkHasProvedItToBeTheRealms() throws IOException {
    start(3, 0);
    PartitionId other = scenario.createTopic("other", 1);
    scenario.write(partition, 5);
    scenario.write(other, 5);
    scenario.inspect(Inspection.Depth.ALL);
    Topic topic = leader().process().broker().catalog().topic(other.topic());
    Machine victim = follower(0);
    victim.kill();
    victim.drive().contents().folder("segments").delete("owner");
    victim.drive().damageJournal();
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist("delete", (via, next) -> admin.delete(via, topic, next), Replies::isOk);

    victim.start();

    scenario.runUntil("the records are held", () -> holdsAny(victim.process().store()));
    scenario.runUntil("the space is free", () -> setAsideOn(victim).list().size() == 1);
  }

  @Test
  void theScrubberGetsRoundAStoreThatTakesLongerThanAnyRun() {
    start(1, 0, 400);
    scenario.clients().partitions().forEach(it -> scenario.write(it, 1));
    var scrubbed = new HashSet<PartitionId>();
    realm.addWitness(
        new Witness() {
          @Override
          public void on(Member at, Event event, PartitionId which) {
            if (event == Event.SCRUBBED) {
              scrubbed.add(which);
            }
          }
        });
    Machine only = leader();

    for (int run = 0; run < 2; run++) {
      only.kill();
      only.start();
      scenario.runFor(15_500);
    }

    assertThat(scrubbed).hasSize(400);
  }

  private boolean holdsAny(RecordStore store) {
    return store.partitions().contains(partition);
  }

  private static MemoryDisk setAsideOn(Machine machine) {
    return machine.drive().contents().folder("segments-aside-1");
  }

  private static List<Reply> init(Machine seed) {
    var replies = new ArrayList<Reply>();
    seed.process().run(() -> seed.process().operator().init(replies::add));
    return replies;
  }

  private long digestAt(Machine machine) {
    var digests = new ArrayList<Long>();
    machine
        .process()
        .run(() -> machine.process().store().digest(partition, 0, Long.MAX_VALUE, digests::add));
    scenario.runUntil("a digest", () -> !digests.isEmpty());
    return digests.getFirst();
  }
}
