package dev.baton.sim;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.core.model.CleanupPolicy.DELETE_RETENTION_MS;
import static dev.baton.core.model.CleanupPolicy.MIN_COMPACTION_LAG_MS;
import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Inspection;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.Producer;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.storage.simulated.MemoryDisk;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A story for each of the rules of compaction in docs/architecture.md. */
class CompactionSafetyStoriesTest extends CompactionStories {
  @Test
  void aSlotThatADeposedLeaderHasFilledIsNeverUsedAgain() {
    begin(3, 0);
    write("a,b", "a");
    Wires.Mend muted = mute(realm.machines());
    compact();
    long abandoned = awaitOffer().getChunks(0).getAddress();

    depose(this::isolate);
    write("b");
    muted.mend();
    realm.heal();

    awaitRecords("a@2", "b@3");
    scenario.runFor(1_000);
    assertThat(members())
        .allSatisfy(it -> assertThat(slotsOf(it)).hasSize(1).doesNotContain(abandoned));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSwapWaitsForEveryMember(int rank) {
    begin(3, 0);
    write("a", "a");
    mute(List.of(follower(rank)));
    compact();
    awaitOffer();

    scenario.runFor(33_000);

    assertThat(members()).allMatch(this::holdsInputs);
    assertThat(problems())
        .anyMatch(it -> it.contains("nodes [" + follower(rank).id() + "] have yet to copy"));
  }

  @ParameterizedTest
  @ValueSource(strings = {OLD, NEW})
  void aPowerLossRightAfterASwapLeavesEveryMemberWhole(String cluster) {
    beginOn(cluster);
    write("a,b", "a");
    compact();
    scenario.runUntil("a swap", () -> swaps() > 0);

    List<Machine> members = members();
    members.forEach(Machine::powerOff);
    for (Machine member : members) {
      isolate(member);
      member.start();
    }
    scenario.runFor(1_000);

    assertThat(members).allMatch(it -> slotsOf(it).size() == 1);
    scenario.recover();
    assertThat(records()).startsWith("b@1", "a@2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void inAHoldASwapWaitsForMostStandbys(int silent) {
    begin(3, 3);
    write("a", "a");
    move(true);
    mute(realm.cluster(OLD).subList(0, silent));
    compact();

    scenario.runFor(10_000);

    assertThat(swaps()).isEqualTo(silent == 1 ? 1 : 0);
  }

  @Test
  void noPassRunsWhileThePartitionDrains() {
    begin(3, 3);
    write("a", "a");
    wires.alter(
        (_, _, it) -> isOurs(it) && it.hasHistoryHeld(), it -> it.toBuilder().clearKind().build());
    changeLeader(Change.HANDOFF);
    compact();

    scenario.runFor(10_000);

    assertThat(steps).isEmpty();
    var clean = Compact.Clean.newBuilder().setEndOffset(2);
    assertThat(append(Compact.newBuilder().setClean(clean))).isEqualTo(Status.REFUSED);
  }

  @ParameterizedTest
  @EnumSource(
      value = Entry.BodyCase.class,
      names = {"OPEN", "PLAN", "TRIM"})
  void aLateSwapIsRefusedAfter(Entry.BodyCase entry) {
    begin(3, 3);
    write("a", "a");
    mute(realm.machines());
    compact();
    long slot = awaitOffer().getFirstSlot();
    scenario.runFor(2_000);

    if (entry == Entry.BodyCase.TRIM) {
      scenario.<Reply>insist(
          "trim", (via, next) -> errands.trim(via, partition, 2, next), Replies::isOk);
    } else if (entry == Entry.BodyCase.PLAN) {
      var plan = Plan.newBuilder().setPlacementVersion(route().getPlacementVersion());
      assertThat(append(Entry.newBuilder().setPlan(plan))).isEqualTo(Status.OK);
    } else {
      changeLeader(Change.FAILOVER);
    }

    var swap = Compact.Swap.newBuilder().setFirstSlot(slot);
    assertThat(append(Compact.newBuilder().setSwap(swap))).isEqualTo(Status.REFUSED);
  }

  /** At the later level the wait for the manifest's flush would hide the lack of this one. */
  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.COMPACTION, FeatureLevel.LATEST})
  void aMemberKeepsTheInputsUntilItsOwnJournalHasTheSwap(int level) {
    begin(3, 0, booting -> booting.foundAt(level));
    write("a", "a");
    Machine slow = follower(0);
    BooleanSupplier swapIsSent = sent(appending(it -> it.getCompact().hasSwap()));
    compact();
    scenario.runUntil("the swap is sent", swapIsSent);

    slow.drive().slowDownEvenly(400);
    scenario.runFor(200);

    assertThat(holdsInputs(leader())).isFalse();
    assertThat(holdsInputs(slow)).isTrue();
    scenario.runUntil("it has synced", () -> !holdsInputs(slow));
  }

  @Test
  void aSecondMemberStopsALeaderThatDropsALiveRecord() {
    begin(3, 0);
    write("a,b", "a");
    leader().cleaner().loseARecord();
    compact();

    awaitRecords("b@1", "a@2");
    assertThat(count(Event.COMPACTION_DISPUTED)).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedInputOrOutputIsNotSwappedIn(boolean output) {
    begin(3, 0);
    leader().drive().garbleNext((output ? partition.cleaned() : partition)::equals);
    write("a,b", "a");
    compact();

    scenario.runUntil("a swap", () -> swaps() > 0);

    assertThat(scenario.inspect(Inspection.Depth.ALL).orElseThrow().getFirst().flaws()).isEmpty();
    assertThat(records()).containsExactly("b@1", "a@2");
  }

  /** The seal keeps the value and its tombstone in different chunks. */
  @Test
  void aValueInAnOlderChunkGoesBeforeItsTombstone() {
    begin(3, 3);
    write("a,b");
    compact();
    scenario.runUntil("a swap", () -> swaps() > 0);
    move(false);

    write("-a,c");

    awaitRecords("b@1", "c@3");
  }

  @Test
  void aTombstonesTimeCountsFromItsFirstCleaningAndNoMergeRenewsIt() {
    begin(3, 0);
    write("a", "-a", "b");
    scenario.runFor(20_000);
    compact(DELETE_RETENTION_MS, 10_000);
    scenario.runUntil("a swap", () -> swaps() > 0);

    for (int second = 1; second <= 18; second++) {
      write("b");
      scenario.runFor(1_000);
      assertThat(second >= 10 || records().contains("-a@1")).as("kept for %d s", second).isTrue();
    }

    assertThat(swaps()).isGreaterThan(3);
    assertThat(records()).doesNotContain("-a@1");
  }

  @Test
  void theLastRecordStaysThoughItIsAnOldTombstone() {
    begin(3, 0);
    write("a,b", "-a,-b");
    compact();
    awaitRecords("-b@3");
    long settled = swaps();

    scenario.runFor(3 * TOMBSTONE_MS);
    assertThat(swaps()).isEqualTo(settled);

    write("c");
    awaitRecords("c@4");
  }

  @Test
  void aLeaderThatIsCutFromTheCatalogSwapsNothingByItsOldCopy() {
    beginOn(NEW);
    write("a", "a");
    compact(MIN_COMPACTION_LAG_MS, 8_000);
    scenario.runFor(500);
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    compact(CLEANUP_POLICY, "delete");

    scenario.runFor(20_000);
    assertThat(steps.values()).anyMatch(Compact::hasOffer);
    realm.heal();
    scenario.runFor(5_000);

    assertThat(records()).containsExactly("a@0", "a@1");
    assertThat(members()).allMatch(it -> slotsOf(it).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {OLD, NEW})
  void compactionFreesDisksThatAreFull(String cluster) {
    beginOn(cluster);
    scenario.clients().drawKeysFrom(5);
    members().forEach(machine -> machine.drive().shrink(1 << 20, 150_000));
    var producer = new Producer(scenario.clients(), partition);
    do {
      for (int i = 0; i < 200; i++) {
        producer.produce(1);
        scenario.runFor(5);
      }
      scenario.runFor(2_000);
    } while (producer.isDrained());
    assertThat(count(Event.REFUSED_FOR_DISK)).isPositive();

    compact();

    scenario.drain(List.of(producer));
  }

  /** Its live rows come first, and are more than a reserve. */
  @Test
  void compactionFreesFullDisksOfWhichOneHasMissedRecords() {
    begin(3, 0);
    limitRetention(TopicSetting.RETENTION_BYTES, 32 << 20);
    scenario.clients().padBatches(300_000);
    write(IntStream.range(0, 50).mapToObj(key -> "k" + key).toArray(String[]::new));
    write(Collections.nCopies(30, "hot").toArray(String[]::new));
    follower(0).drive().shrink(60 << 20, 1);
    scenario.runFor(3_000);
    write("hot", "hot", "hot");
    assertThat(count(Event.SKIPPED_FOR_DISK)).isPositive();
    List.of(leader(), follower(1)).forEach(it -> it.drive().shrink(60 << 20, 1));
    scenario.runFor(3_000);

    compact();
    scenario.runFor(60_000);

    assertThat(records()).hasSize(51);
  }

  @Test
  void oneFullDiskDoesNotStopCompactionOnTheOthers() {
    begin(3, 0);
    follower(0).drive().shrink(10 << 20, 1);
    scenario.runFor(3_000);
    scenario.clients().padBatches(60_000);
    write(IntStream.range(0, 100).mapToObj(it -> "k" + it % 50).toArray(String[]::new));

    compact();
    scenario.runFor(60_000);

    assertThat(records()).hasSize(50);
  }

  @Test
  void theFullMemberKeepsWhatItHadUntilItHasRoomForTheRest() {
    Machine full = fillAMemberOfALargeTable();
    compact();
    scenario.runFor(90_000);
    assertThat(records()).hasSize(10);

    full.kill();
    full.start();
    scenario.runFor(20_000);
    assertThat(full).matches(this::holdsInputs);

    scenario.recover();
    scenario.runUntil("it frees the inputs", () -> !holdsInputs(full));
    demandThatAllVerifies();
  }

  @Test
  void noPassLeavesOutAMemberThatMinInSyncReplicasNeeds() {
    fillAMemberOfALargeTable();
    configure("min.insync.replicas", 3);

    compact();
    scenario.runFor(90_000);

    assertThat(steps.values()).anyMatch(Compact::hasOffer);
    assertThat(swaps()).isZero();
    assertThat(count(Event.RENEWED)).as("it has missed no record").isZero();
  }

  private Machine fillAMemberOfALargeTable() {
    begin(3, 0);
    scenario.clients().padBatches(300_000);
    write(IntStream.range(0, 20).mapToObj(it -> "k" + it % 10).toArray(String[]::new));
    scenario.runFor(10_000);
    Machine full = follower(0);
    full.drive().shrink(10 << 20, -(1 << 19));
    scenario.runFor(3_000);
    return full;
  }

  /** Its holes hold up the release, and it copies nothing until compaction has made room. */
  @Test
  void compactionFreesAFullMemberThatHasMissedRecordsAndRestarted() {
    restartAFullMemberThatHasMissed(200);
    assertThat(route().getUnreleased()).isTrue();

    compact();

    awaitRelease();
  }

  /** These may fit in the room that a checkpoint frees, and be copied before any compaction. */
  @ParameterizedTest
  @ValueSource(ints = {10, 30, 60, 120})
  void andOneThatHasMissedFewer(int batches) {
    restartAFullMemberThatHasMissed(batches);

    compact();

    awaitRelease();
  }

  private void restartAFullMemberThatHasMissed(int batches) {
    begin(3, 0);
    scenario.clients().drawKeysFrom(5);
    Machine full = follower(0);
    full.drive().shrink(1 << 20, 150_000);
    while (count(Event.SKIPPED_FOR_DISK) < batches) {
      scenario.write(partition, 20);
      scenario.runFor(100);
    }
    full.kill();
    full.start();
    scenario.runFor(10_000);
  }

  @Test
  void aStandbyThatWasAwayNeverServesAValueWhoseTombstoneHasGone() {
    begin(3, 3);
    write("a,b");
    move(true);
    compact();
    scenario.runFor(3_000);
    Machine away = realm.machine(3);
    isolate(away);
    write("-a,c");
    scenario.runFor(4 * TOMBSTONE_MS);
    assertThat(KeyedTopics.records(readFrom(leader()))).containsExactly("b@1", "c@3");

    Optional<Broker.Reading> stale =
        scenario.ask(away.process(), (via, next) -> errands.read(via, partition, 0, 10_000, next));
    assertThat(stale.stream().flatMap(it -> it.batches().stream())).isEmpty();

    realm.heal();
    assertThat(KeyedTopics.records(readFrom(away))).containsExactly("b@1", "c@3");
  }

  @Test
  void norOnceTheTopicIsNoLongerCompacted() {
    demandNoDeletedValueOnceNoLongerCompacted(FeatureLevel.LATEST);
  }

  @Test
  @ExpectedToFail(
      value = "At that level the catalog does not note that a topic was compacted",
      withExceptions = AssertionError.class)
  void norIfThatChangedAtLevel7() {
    demandNoDeletedValueOnceNoLongerCompacted(FeatureLevel.COMPACTION);
  }

  private void demandNoDeletedValueOnceNoLongerCompacted(int level) {
    begin(3, 3, booting -> booting.foundAt(level));
    write("a,b");
    move(true);
    scenario.runFor(3_000);
    Machine away = realm.machine(3);
    isolate(away);
    compact();
    write("-a,c");
    awaitRecords("b@1", "c@3");
    compact(CleanupPolicy.CLEANUP_POLICY, "delete");

    realm.heal();
    wires.alter(
        (_, to, it) -> it.getPartition() == partition.packed() && realm.machine(to).equals(away),
        it -> it.toBuilder().clearKind().build());
    scenario.runFor(3_000);

    Optional<Broker.Reading> stale =
        scenario.ask(away.process(), (via, next) -> errands.read(via, partition, 0, 10_000, next));
    assertThat(stale.stream().flatMap(it -> it.batches().stream())).isEmpty();
  }

  @Test
  void norDoesAMemberOnAnOldDisk() {
    begin(3, 0);
    write("a,b");
    scenario.runFor(1_000);
    Machine restored = follower(0);
    MemoryDisk backup = restored.drive().backup();
    compact();
    write("-a,c");
    awaitRecords("b@1", "c@3");

    restored.restore(backup);
    restored.start();
    scenario.runUntil("it serves", () -> restored.process().isServing());

    assertThat(KeyedTopics.records(readFrom(restored))).containsExactly("b@1", "c@3");
    scenario.recover();
    assertThat(holdsInputs(restored)).isFalse();
  }

  /**
   * Puts an entry in the log, as a leader that is out of date might, and gives the fold's verdict.
   */
  private Status append(Compact.Builder step) {
    return append(Entry.newBuilder().setCompact(step));
  }

  private Status append(Entry.Builder entry) {
    Request write = Requests.write(entry);
    return scenario
        .<Reply>ask(
            leader().process(),
            (via, next) ->
                via.ask(
                    "a step",
                    (server, done) -> server.broker().call(partition, write, done),
                    _ -> {},
                    next))
        .orElseThrow()
        .getStatus();
  }
}
