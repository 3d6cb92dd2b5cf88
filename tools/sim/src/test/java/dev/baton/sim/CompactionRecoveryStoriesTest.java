package dev.baton.sim;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.core.model.CleanupPolicy.DELETE_RETENTION_MS;
import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Losses;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.RecordStore;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.state.Chunks;
import dev.baton.sim.check.RecoveryKeepsWhatIsLeft;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A compacted topic goes on after the loss of most disks, or of a cluster. */
class CompactionRecoveryStoriesTest extends CompactionStories {
  @Test
  void theLastDiskKeepsTheTableAndLaterSlotsPassAnyThatLostDisksHave() {
    begin(3, 0);
    write("a,b", "a");
    compact();
    awaitRecords("b@1", "a@2");
    Wires.Mend muted = mute(realm.machines());
    write("b");
    long lostSlot = awaitOffer().getFirstSlot();
    allowLosses();

    List.of(leader(), follower(0)).forEach(Machine::wipe);
    muted.mend();
    recover();

    assertThat(awaitOffer().getFirstSlot()).isGreaterThan(lostSlot + 1_000_000);
    scenario.runFor(3_000);
    assertThat(survivors()).containsExactly("a@2", "b@3");
    demandThatAllVerifies();
  }

  /** The source stored the batch as it was sent. The target has only ever had it cleaned. */
  @Test
  void aMovedRecordIsOwedUntilItsLastCleanedCopyIsLost() {
    begin(3, 3);
    allowLosses();
    var check = new RecoveryKeepsWhatIsLeft();
    realm.addWitness(check);
    List.of(leader(), follower(0)).forEach(Machine::wipe);
    recover();
    write("a,b", "a");
    compact();
    scenario.runUntil("a pass ends", () -> swaps() > 0);
    move(false);
    List<Machine> target = members();

    check.diskLost(target.get(0).id());
    check.diskLost(target.get(1).id());
    assertThatThrownBy(() -> check.expectation(partition).accept(List.of()))
        .hasMessageContaining("was on a surviving disk");

    check.diskLost(target.get(2).id());
    assertThatCode(() -> check.expectation(partition).accept(List.of())).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanedChunksOutliveEveryJournal(boolean withUncleaned) {
    begin(7, 0);
    write("a,b", "a,c");
    compact(DELETE_RETENTION_MS, 3_600_000);
    awaitRecords("b@1", "a@2", "c@3");
    write("-c,d");
    awaitRecords("b@1", "a@2", "-c@4", "d@5");
    compact(CLEANUP_POLICY, "delete");
    // Blank disks get only what is listed, so no crash can bring the inputs back.
    for (Machine member : members()) {
      member.wipe();
      scenario.recover();
    }
    if (withUncleaned) {
      write("a");
    }
    List<String> before = records();
    allowLosses();

    loseJournals(members());
    recover();

    assertThat(survivors()).isEqualTo(before);
    demandThatAllVerifies();
  }

  @Test
  void storesThatHaveCompactedPastTheLastLogAreKept() {
    begin(7, 0);
    write("a,b");
    scenario.runFor(1_000);
    Machine early = follower(0);
    early.powerOff();
    realm.demand("it is replaced", 120_000, () -> members().contains(early) ? route() : null);
    write("-a,c", "c");
    compact();
    awaitRecords("b@1", "c@4");
    allowLosses();

    // As if their files had been rewritten since, so that no start brings the inputs back.
    members().forEach(it -> it.process().run(() -> it.process().store().erase(partition, 0)));
    loseJournals(members());
    recover();

    assertThat(survivors()).containsExactly("b@1", "c@4");
    demandThatAllVerifies();
  }

  @Test
  void chunksThatAnOldLogHasTakenBackFromAStoreAreKept() {
    begin(3, 0);
    write("a,b", "a");
    compact();
    awaitRecords("b@1", "a@2");
    allowLosses();
    // No chunk spans the gap of a recovery, so later passes leave the first one as it is.
    List.of(leader(), follower(0)).forEach(Machine::wipe);
    recover();
    write("c");
    scenario.runFor(5_000);
    Machine behind = realm.machines().getLast();
    MemoryDisk backup = behind.drive().backup();
    write("c,d");
    scenario.runFor(5_000);
    List<String> before = survivors();

    List<Machine> ahead = realm.allBut(List.of(behind));
    ahead.forEach(it -> it.process().run(() -> it.process().store().erase(partition, 0)));
    loseJournals(ahead);
    behind.restore(backup);
    recover();

    // The old copy's first value of c may return too, ahead of the one that replaced it.
    assertThat(survivors()).startsWith("b@1", "a@2").containsSubsequence(before);
    demandThatAllVerifies();
  }

  @Test
  void aReplacedChunkThatIsStillInAFileRevivesNoDeletedKey() {
    begin(7, 0);
    write("a,b");
    compact();
    scenario.runUntil("a swap", () -> swaps() > 0);
    scenario.runFor(3_000);
    List<Batch> replaced = new ArrayList<>();
    long slot = slotsOf(leader()).getFirst();
    onStore(leader(), store -> store.read(partition.cleaned(), slot, 10_000, replaced::addAll));
    scenario.runFor(100);
    deleteAllBeyondAGap();

    // A crash may bring back all that a store has removed, or any part of it.
    for (Machine member : members()) {
      onStore(member, store -> store.erase(partition, 0));
      eraseDeadSlots(member);
      onStore(member, store -> replaced.forEach(it -> store.add(partition.cleaned(), it)));
    }
    List<String> before = survivors();
    loseJournals(members());
    recover();

    assertThat(survivors()).isEqualTo(before);
    demandThatAllVerifies();
  }

  @Test
  void norDoesAChunkThatOnlyAnOldLogLists() {
    begin(3, 0);
    write("a,b");
    compact();
    scenario.runUntil("a swap", () -> swaps() > 0);
    allowLosses();
    List.of(leader(), follower(0)).forEach(Machine::wipe);
    recover();
    Machine behind = realm.machines().getLast();
    MemoryDisk backup = behind.drive().backup();
    write("-a,-b", "c");
    scenario.runFor(4 * TOMBSTONE_MS);
    List<String> before = survivors();
    assertThat(before).hasSize(1);

    List<Machine> ahead = realm.allBut(List.of(behind));
    ahead.forEach(it -> onStore(it, store -> store.erase(partition, 0)));
    loseJournals(ahead);
    behind.restore(backup);
    recover();

    assertThat(survivors()).isEqualTo(before);
    demandThatAllVerifies();
  }

  @Test
  void cleanedRecordsThatNoStoreHoldsAreListedThoughNoJournalIsLeft() {
    begin(7, 0);
    write("a", "b", "c", "a");
    compact();
    awaitRecords("b@1", "c@2", "a@3");
    compact(CLEANUP_POLICY, "delete");
    write("d");
    scenario.runFor(3_000);
    allowLosses();
    for (Machine member : members()) {
      member.wipe();
      scenario.recover();
    }
    for (Machine member : members()) {
      long slot = slotsOf(member).getFirst();
      onStore(member, store -> store.erase(partition.cleaned(), slot + 2));
    }
    loseJournals(members());
    realm.heal();
    scenario.runFor(3_000);

    assertThat(scenario.recoverLostDisks())
        .extracting(RecoveryPlan.Partition::atRisk)
        .contains("offsets 2 to 3, which no disk holds");
    assertThat(survivors()).startsWith("b@1", "d@4");
  }

  @Test
  void aRetryOfACleanedBatchIsKnownThoughNoJournalIsLeft() {
    begin(7, 0);
    var sent = new ArrayList<Records>();
    realm.addWitness(
        new Witness() {
          @Override
          public void applied(Member by, PartitionId id, long index, Entry entry) {
            if (id.equals(partition) && entry.hasRecords()) {
              sent.add(entry.getRecords());
            }
          }
        });
    write("a");
    write("a");
    compact();
    awaitRecords("a@1");
    scenario.runFor(3_000);
    allowLosses();
    members().forEach(it -> onStore(it, store -> store.erase(partition, 0)));
    loseJournals(members());
    recover();

    Request retry = Requests.write(Entry.newBuilder().setRecords(sent.getFirst()));
    Reply reply =
        scenario.<Reply>insist(
            "the retry",
            (via, next) ->
                via.ask(
                    "retry",
                    (server, done) -> server.broker().call(partition, retry, done),
                    _ -> {},
                    next),
            Replies::isOk);

    assertThat(reply.getOffset()).isZero();
    assertThat(survivors()).containsExactly("a@1");
  }

  @Test
  void aHeldSourceHasTheWholeTableIfTheTargetIsLostAtASwap() {
    begin(3, 3);
    write("a,b");
    move(true);
    write("a");
    compact();
    scenario.runUntil(
        "a standby frees the inputs",
        () -> !realm.cluster(OLD).stream().allMatch(this::holdsInputs));
    allowLosses();

    realm.cluster(NEW).forEach(Machine::powerOff);
    scenario.runFor(11_000);
    var rounds = new ArrayList<Losses>();
    while (rounds.isEmpty() || !rounds.getLast().abandoned()) {
      Incarnation server = realm.machine(1).process();
      server.run(
          () -> server.operator().abandon(scenario.abandonment(NEW, true), rounds::add, _ -> {}));
      scenario.runFor(500);
      assertThat(realm.timeline().nowMs()).isLessThan(120_000);
    }

    assertThat(rounds)
        .flatMap(Losses::partitions)
        .noneMatch(it -> it.kind() == Losses.Kind.HISTORY);
    assertThat(survivors()).containsExactly("b@1", "a@2");
  }

  @Test
  void aCleanedBatchThatNoDiskHoldsIsWrittenOffByItsTrueOffsets() {
    begin(3, 0);
    write("a", "b", "c", "a");
    compact();
    awaitRecords("b@1", "c@2", "a@3");
    allowLosses();

    for (Machine member : members()) {
      long first = slotsOf(member).getFirst();
      member
          .process()
          .run(() -> member.process().store().remove(partition.cleaned(), first + 2, first + 3));
    }

    assertThat(scenario.recoverLostDisks())
        .containsOnly(
            new RecoveryPlan.Partition(
                "orders-0", 0, 2, 3, "offsets 2 to 2, which no disk holds", true));
    assertThat(survivors()).containsExactly("b@1", "a@3");
    demandThatAllVerifies();
    write("b");
    scenario.runFor(5_000);
    assertThat(survivors()).containsExactly("a@3", "b@4");
  }

  /** No chunk spans the gap of a recovery, so none is left that covers the offsets before it. */
  private void deleteAllBeyondAGap() {
    allowLosses();
    List.of(leader(), follower(0)).forEach(Machine::wipe);
    recover();
    write("-a,-b", "c");
    scenario.runFor(4 * TOMBSTONE_MS);
    assertThat(survivors()).hasSize(1);
  }

  /** As if their files had been rewritten. Only one slot may be live. */
  private void eraseDeadSlots(Machine machine) {
    List<Batch> live = new ArrayList<>();
    long slot = slotsOf(machine).getLast();
    onStore(machine, store -> store.read(partition.cleaned(), slot, 10_000, live::addAll));
    scenario.runFor(100);
    onStore(
        machine,
        store -> {
          store.erase(partition.cleaned(), 0);
          live.forEach(it -> store.add(partition.cleaned(), it));
        });
  }

  private static void onStore(Machine machine, Consumer<RecordStore> action) {
    machine.process().run(() -> action.accept(machine.process().store()));
  }

  private void allowLosses() {
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
  }

  private void loseJournals(List<Machine> machines) {
    machines.forEach(it -> it.process().run(() -> it.process().store().flush(() -> {})));
    scenario.runFor(1_000);
    for (Machine machine : machines) {
      machine.kill();
      machine.drive().damageJournal();
    }
  }

  private void recover() {
    realm.heal();
    scenario.runFor(3_000);
    scenario.recoverLostDisks();
    awaitRelease();
  }

  private List<String> survivors() {
    var batches = new ArrayList<Batch>();
    Broker.Reading reading;
    do {
      long offset = batches.isEmpty() ? 0 : Chunks.end(batches.getLast());
      reading =
          scenario.insist(
              "a read",
              (via, next) ->
                  via.ask(
                      "read",
                      (server, done) -> server.broker().read(partition, offset, 10_000, done),
                      _ -> {},
                      next),
              (Broker.Reading it) -> !it.batches().isEmpty());
      batches.addAll(reading.batches());
    } while (Chunks.end(batches.getLast()) < reading.endOffset());
    return KeyedTopics.records(batches);
  }
}
