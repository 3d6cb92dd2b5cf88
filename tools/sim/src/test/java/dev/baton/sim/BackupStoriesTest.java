package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Observer;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Transaction;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.storage.disk.DiskFile;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery keeps every record that some file holds, whichever moments the files are of. */
class BackupStoriesTest extends MarkerStories {
  private static final List<String> TABLE =
      IntStream.range(0, 40).mapToObj(it -> "k" + it).toList();

  private KeyedTopics keyed;
  private PartitionId other;

  /** Moment 0 is before the first pass, and each later one after another. */
  @ParameterizedTest
  @CsvSource({"old,0,1", "old,1,0", "old,1,2", "old,2,1", "new,0,2", "new,2,0", "new,2,1"})
  void aPassBetweenTheCopiesOfJournalAndStoreLosesNoKey(String cluster, int journal, int store)
      throws IOException {
    beginWithATable(cluster);
    List<Map<Machine, MemoryDisk>> moments = List.of(backUp(), passAndBackUp(), passAndBackUp());

    for (Machine member : members()) {
      member.restore(mixed(moments.get(journal).get(member), moments.get(store).get(member)));
    }
    recover();

    assertThat(keys()).containsSequence(TABLE).contains("committed").doesNotContain("aborted");
    demandThatItGoesOn();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonKeepsWhatTheStandbysStoresHoldBeyondTheirJournals(boolean compacted)
      throws IOException {
    beginWithATable(OLD, 3);
    moveAndHold();
    Map<Machine, MemoryDisk> early = backUpStandbys(compacted);
    keyed.write(partition, "later");
    Map<Machine, MemoryDisk> late = backUpStandbys(compacted);
    var loss = new TransactionLoss(scenario, new Dice(1));
    realm.machines().forEach(Machine::powerOff);
    for (Machine standby : realm.cluster(OLD)) {
      standby.restore(mixed(early.get(standby), late.get(standby)));
      standby.start();
    }

    // The group shards have stayed, and have no quorum until the recovery.
    loss.abandon(NEW);
    scenario.recoverLostDisks();

    assertThat(keys())
        .containsSequence(TABLE)
        .contains("committed", "later")
        .doesNotContain("aborted");
    demandThatItGoesOn();
  }

  @Test
  void andWhatHasOutlivedAllTheirJournals() {
    begin(5, 3);
    writeTheTable();
    moveAndHold();
    List<Machine> standbys =
        route().getStandbys().getNodesList().stream().map(realm::machine).toList();
    onStores(standbys, store -> store.flush(() -> {}));
    scenario.runFor(1_000);
    var loss = new TransactionLoss(scenario, new Dice(1));
    realm.cluster(NEW).forEach(Machine::powerOff);
    standbys.forEach(loss::loseJournal);
    standbys.forEach(Machine::start);

    loss.abandon(NEW);
    scenario.recoverLostDisks();

    assertThat(keys()).containsSequence(TABLE).contains("committed").doesNotContain("aborted");
  }

  private void moveAndHold() {
    var held =
        new Operator.MoveRequest(
            OLD, NEW, List.of("orders"), List.of(), 0, 0, 0, false, true, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(held, done));
    scenario.runUntil("it is held", () -> route().hasStandbys() && !route().getUnreleased());
  }

  private Map<Machine, MemoryDisk> backUpStandbys(boolean afterAPass) {
    var _ = afterAPass ? passAndBackUp() : backUp();
    onStores(realm.cluster(OLD), store -> store.flush(() -> {}));
    scenario.runFor(1_000);
    return realm.cluster(OLD).stream()
        .collect(Collectors.toMap(it -> it, it -> it.drive().backup()));
  }

  @Test
  void backupsThatGotNoneOfTheJournalsFilesRestoreTheRealm() throws IOException {
    beginWithATable(OLD);
    Map<Machine, MemoryDisk> backups = passAndBackUp();
    for (Machine member : members()) {
      MemoryDisk disk = backups.get(member);
      for (String folder : disk.list().stream().filter(it -> it.startsWith("journal-")).toList()) {
        for (String name : disk.folder(folder).list()) {
          disk.folder(folder).delete(name);
        }
      }
      disk.openOrCreate("restored").close();
      member.restore(disk);
    }
    recover();

    assertThat(keys()).containsSequence(TABLE).contains("committed").doesNotContain("aborted");
    demandThatItGoesOn();
  }

  @Test
  void norDoesOneWhoseManifestTheCopyHasMissed() throws IOException {
    beginWithATable(OLD);
    keyed.write(partition, "hot", "hot");
    Map<Machine, MemoryDisk> before = backUp();
    keyed.compact(partition, Map.of());
    scenario.runFor(8_000);
    onStores(members(), store -> store.erase(partition.manifests(), 0));
    Map<Machine, MemoryDisk> after = backUp();

    for (Machine member : members()) {
      member.restore(mixed(before.get(member), after.get(member)));
    }
    recover();

    assertThat(keys()).containsSequence(TABLE).contains("committed").doesNotContain("aborted");
    demandThatItGoesOn();
  }

  @Test
  void backupsFromBelowTheOldestLevelAreRebuiltOnceItIsRaised() throws IOException {
    start(Layout.of(3, 0), 1, it -> it.foundAt(FeatureLevel.REBUILT_CHUNKS - 1));
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    other = scenario.createTopic("other", 1);
    writeTheTable();
    Map<Machine, MemoryDisk> before = backUp();
    Map<Machine, MemoryDisk> after = passAndBackUp();
    Machine best = leader();
    for (Machine member : members()) {
      member.restore(mixed((member.equals(best) ? after : before).get(member), before.get(member)));
      member.install("next", FeatureLevel.LATEST);
    }
    recover();

    assertThat(keys()).containsSequence(TABLE);
    assertThat(leader().process().status().featureLevel()).isEqualTo(FeatureLevel.REBUILT_CHUNKS);
  }

  @Test
  void anOldCopyFillsTheHolesOfAChunkThatAnotherStoreHasCleaned() throws IOException {
    beginWithATable(OLD);
    List<Machine> nodes = members();
    MemoryDisk early = backUp().get(nodes.get(0));
    passAndBackUp();

    damageAndLoseJournal(nodes.get(1), "k10", "k30");
    nodes.get(2).wipe();
    nodes.get(0).restore(mixed(early, early));
    recover();

    assertThat(keys())
        .containsSequence(TABLE)
        .contains("committed", "hot")
        .doesNotContain("aborted");
    demandThatItGoesOn();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoHolesInAStoreWithNoJournalCostOnlyTheirBlocks(boolean cleaned) throws IOException {
    beginWithATable(OLD);
    List<Machine> nodes = members();
    if (cleaned) {
      passAndBackUp();
    }
    MemoryDisk last = backUp().get(nodes.get(0));

    damageAndLoseJournal(nodes.get(1), "k10", "k30");
    nodes.get(2).wipe();
    nodes.get(0).restore(mixed(last, new MemoryDisk(1)));

    assertThat(recover())
        .anyMatch(
            it ->
                it.matches(
                    "offsets \\d+ to \\d+, \\d+ to \\d+, which no disk holds; transactions .*"));
    assertThat(keys()).contains("k0", "k20", "k39").doesNotContain("k10", "k30", "aborted");
    demandThatItGoesOn();
  }

  @Test
  void aStoreThatGoesBeyondTheBestLogIsKeptThoughItsOwnLogIsOlder() throws IOException {
    beginWithATable(OLD);
    List<Machine> nodes = members();
    Map<Machine, MemoryDisk> first = backUp();
    keyed.write(partition, "second");
    Map<Machine, MemoryDisk> second = backUp();
    keyed.write(partition, "third");
    Map<Machine, MemoryDisk> third = backUp();

    nodes.get(0).restore(mixed(second.get(nodes.get(0)), second.get(nodes.get(0))));
    nodes.get(1).restore(mixed(first.get(nodes.get(1)), third.get(nodes.get(1))));
    nodes.get(2).wipe();
    recover();

    assertThat(keys()).endsWith("second", "third");
    demandThatItGoesOn();
  }

  @Test
  void aSourceThatIsRestoredInMidMoveGivesWhatItHasFromBeforeAPass() throws IOException {
    beginWithATable(OLD, 3);
    Map<Machine, MemoryDisk> early = passAndBackUp();
    passAndBackUp();

    var slowly = new Operator.MoveRequest(OLD, NEW, List.of("orders"), 0, 1);
    drop(PeerMessage::hasHistoryRequest);
    scenario.order("start move", (operator, done) -> operator.startMove(slowly, done));
    awaitOpenOn(NEW);

    for (Machine source : realm.cluster(OLD)) {
      source.restore(mixed(early.get(source), early.get(source)));
    }

    recover();
    assertThat(keys()).containsSequence(TABLE).doesNotContain("aborted");
  }

  @Test
  void everyTransactionThatIsOpenAtAHoleInAStoreStaysHidden() throws IOException {
    beginWithATable(NEW);
    Map<Machine, MemoryDisk> before = backUp();
    for (Transaction each : List.of(FIRST, OTHER)) {
      write(each.toBuilder().setProducerEpoch(5).build(), 0, "aborted");
    }
    scenario.clients().padBatches(70_000);
    keyed.write(partition, "before", "lost", "after", "kept");
    Map<Machine, MemoryDisk> after = backUp();

    for (Machine member : members()) {
      damage(after.get(member).folder("packs"), "lost");
      member.restore(mixed(before.get(member), after.get(member)));
    }
    recover();

    assertThat(keys()).contains("kept").doesNotContain("lost", "aborted");
  }

  @Test
  void aGapAfterTheLastAbortHidesNoTransactionThatCommitsBeyondIt() {
    begin(3, 0);
    write(FIRST, 0, "aborted");
    write(OTHER, 0, "committed");
    end(FIRST, false);
    scenario.runFor(1_000);
    List.of(follower(0), follower(1)).forEach(Machine::wipe);
    recover();

    end(OTHER, true);
    abortMany();

    assertThat(keys()).containsExactly("committed");
  }

  @Test
  void norDoesOneThatTakesItsMarkerFromBetweenTwoAborts() {
    begin(3, 0);
    write(FIRST, 0, "aborted");
    write(OTHER, 0, "committed");
    end(OTHER, true);
    end(FIRST, false);
    abortMany();

    onStores(members(), store -> store.remove(partition, 2, 3));
    recover();

    assertThat(keys()).containsExactly("committed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOneInTheMiddleOfATransactionWhileOneThatLostItsAbortStaysHidden(boolean commit) {
    begin(3, 0);
    write(FIRST, 0, "aborted");
    write(OTHER, 0, "front");
    end(FIRST, false);
    write(OTHER, 1, "back");
    end(OTHER, commit);
    abortMany();

    onStores(members(), store -> store.remove(partition, 2, 3));
    recover();

    assertThat(keys()).isEqualTo(commit ? List.of("front", "back") : List.of());
  }

  /** More than the state lists, so readers must search for earlier ones. */
  private void abortMany() {
    for (int epoch = 1; epoch < 140; epoch++) {
      Transaction later = FIRST.toBuilder().setProducerEpoch(epoch).build();
      write(later, 0, "aborted");
      end(later, false);
    }
  }

  private void beginWithATable(String cluster) {
    beginWithATable(cluster, cluster.equals(NEW) ? 3 : 0);
  }

  /** The two clusters have different stores. */
  private void beginWithATable(String cluster, int newNodes) {
    begin(3, newNodes);
    other = scenario.createTopic("other", 1);
    if (cluster.equals(NEW)) {
      changeLeader(Change.HANDOFF);
      awaitRelease();
    }
    writeTheTable();
  }

  private void writeTheTable() {
    keyed = new KeyedTopics(scenario);
    write(FIRST, 0, "aborted");
    write(OTHER, 0, "committed");
    keyed.write(partition, TABLE.toArray(String[]::new));
    end(FIRST, false);
    end(OTHER, true);
  }

  private Map<Machine, MemoryDisk> passAndBackUp() {
    long swaps = count(Observer.Event.COMPACTED);
    keyed.write(partition, "hot", "hot");
    keyed.compact(partition, Map.of());
    scenario.runUntil("a swap", () -> count(Observer.Event.COMPACTED) > swaps);
    scenario.runFor(5_000);
    return backUp();
  }

  /** Neither the journals nor spent files have the partition's records by then. */
  private Map<Machine, MemoryDisk> backUp() {
    scenario.clients().padBatches(5_000);
    scenario.write(other, 60);
    scenario.clients().padBatches(0);
    onStores(members(), store -> store.flush(() -> {}));
    scenario.runFor(2_000);
    return members().stream().collect(Collectors.toMap(it -> it, it -> it.drive().backup()));
  }

  private static MemoryDisk mixed(MemoryDisk forJournal, MemoryDisk forStore) throws IOException {
    MemoryDisk backup = forJournal.copy();
    String format = backup.list().contains("packs") ? "packs" : "segments";
    MemoryDisk store = backup.folder(format);
    for (String name : store.list()) {
      store.delete(name);
    }
    for (String name : forStore.folder(format).list()) {
      try (DiskFile from = forStore.folder(format).open(name);
          DiskFile to = store.openOrCreate(name)) {
        to.write(0, from.read(0, (int) from.size()));
      }
    }
    // As in an earlier release's backup, the store must not bring a later state along.
    store.delete("checkpoint");
    backup.openOrCreate("restored").close();
    return backup;
  }

  private static void damageAndLoseJournal(Machine machine, String... keys) throws IOException {
    machine.kill();
    machine.drive().damageJournal();
    damage(machine.drive().contents().folder("segments"), keys);
  }

  private static void damage(MemoryDisk store, String... keys) throws IOException {
    for (String name : store.list()) {
      try (DiskFile file = store.open(name)) {
        String text =
            StandardCharsets.ISO_8859_1.decode(file.read(0, (int) file.size())).toString();
        for (String key : keys) {
          int at = text.indexOf("[" + key + "]");
          if (at >= 0) {
            file.write(at, ByteBuffer.allocate(1));
          }
        }
      }
    }
  }

  private static void onStores(List<Machine> machines, Consumer<RecordStore> action) {
    machines.forEach(it -> it.process().run(() -> action.accept(it.process().store())));
  }

  /** Gives what the operator is told is at risk. */
  private List<String> recover() {
    realm.heal();
    scenario.runFor(3_000);
    return scenario.recoverLostDisks().stream().map(RecoveryPlan.Partition::atRisk).toList();
  }

  private List<String> keys() {
    return consume(leader(), 0);
  }

  private void demandThatItGoesOn() {
    awaitRelease();
    List<String> kept = keys().stream().filter(it -> !it.equals("hot")).toList();
    passAndBackUp();
    assertThat(keys()).containsSubsequence(kept).doesNotContain("aborted");
    new Recovery(scenario).demandThatAllVerifies();
  }
}
