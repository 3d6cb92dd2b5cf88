package dev.baton.sim;

import static dev.baton.core.model.CleanupPolicy.CLEANUP_POLICY;
import static dev.baton.core.model.CleanupPolicy.DELETE_RETENTION_MS;
import static dev.baton.core.model.CleanupPolicy.MAX_COMPACTION_LAG_MS;
import static dev.baton.core.model.CleanupPolicy.MIN_CLEANABLE_DIRTY_RATIO;
import static dev.baton.core.model.CleanupPolicy.MIN_COMPACTION_LAG_MS;
import static dev.baton.core.model.CleanupPolicy.SEGMENT_MS;
import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Inspection;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.core.state.Slots;
import dev.baton.core.testing.Samples;
import dev.baton.kafka.admin.DeletionTurn;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What compaction does for a topic's users and its operator. */
class CompactionStoriesTest extends CompactionStories {
  @ParameterizedTest
  @ValueSource(strings = {OLD, NEW})
  void eachKeyKeepsItsLatestRecordAtItsOffsetAndTheRestIsFreed(String cluster) {
    beginOn(cluster);
    write("a,b", "a,,c", "b");
    compact();
    awaitRecords("a@2", "@3", "c@4", "b@5");
    write("c", "d,a");
    awaitRecords("@3", "b@5", "c@6", "d@7", "a@8");
    scenario.runFor(1_000);

    assertThat(members()).noneMatch(this::holdsInputs).allMatch(it -> slotsOf(it).size() == 1);
    members().stream().toList().forEach(Machine::powerOff);
    scenario.recover();
    assertThat(members()).noneMatch(this::holdsInputs).allMatch(it -> slotsOf(it).size() == 1);
    assertThat(records()).startsWith("@3", "b@5", "c@6", "d@7", "a@8");
  }

  @Test
  void aLoneMemberChecksItself() {
    begin(1, 0);
    write("a,b", "a");
    leader().cleaner().loseARecord();
    compact();

    awaitRecords("b@1", "a@2");
    assertThat(count(Event.COMPACTION_DISPUTED)).isOne();
  }

  @Test
  void aFullKeyMapEndsTheWindowInsideAChunk() {
    begin(3, 0);
    realm.machines().forEach(it -> it.cleaner().limitKeys(3));
    write("a,b", "c", "d,a", "e", "b,f", "d");
    compact();

    awaitRecords("c@2", "a@4", "e@5", "b@6", "f@7", "d@8");
    assertThat(steps.values()).filteredOn(it -> it.getCut().getPartsCount() == 2).hasSize(2);
    demandThatAllVerifies();
  }

  @Test
  void aDiskThatIsFillingGetsSmallOffers() {
    begin(3, 0);
    follower(0).drive().shrink(1 << 30, 150 << 20);
    limitRetention(TopicSetting.RETENTION_BYTES, 8 << 20);
    scenario.clients().padBatches(300_000);
    write(IntStream.range(0, 12).mapToObj(key -> "k" + key).toArray(String[]::new));
    compact();

    scenario.runFor(20_000);

    assertThat(steps.values())
        .filteredOn(Compact::hasOffer)
        .map(
            it ->
                it.getOffer().getChunksList().stream()
                    .filter(
                        chunk -> chunk.getAddress() >= Slots.start(it.getOffer().getFirstSlot()))
                    .mapToLong(Chunk::getBytes)
                    .sum())
        .isNotEmpty()
        .allMatch(bytes -> bytes < 2 << 20);
    assertThat(records()).hasSize(12);
  }

  @Test
  void aTombstoneThatWrongClocksHaveDatedInTheFutureStillGoes() {
    begin(3, 0);
    realm.machines().forEach(it -> it.skewWallClock(86_400_000));
    write("a", "-a", "b");
    compact();
    scenario.runUntil("a mark", () -> steps.values().stream().anyMatch(Compact::hasMark));

    realm.machines().forEach(it -> it.skewWallClock(0));

    awaitRecords("b@2");
  }

  @Test
  void oneStaysIfTheClocksAreSetForwardWhileEveryMachineIsOff() {
    begin(3, 0);
    write("a", "-a", "b");
    compact(DELETE_RETENTION_MS, 86_400_000);
    scenario.runUntil("a mark", () -> steps.values().stream().anyMatch(Compact::hasMark));
    List<String> before = records();

    realm.machines().forEach(Machine::powerOff);
    realm.machines().forEach(it -> it.skewWallClock(8 * 86_400_000));
    realm.machines().forEach(Machine::start);
    scenario.runFor(60_000);

    assertThat(records()).hasSize(2).isEqualTo(before);
  }

  @Test
  void atKafkasDefaultsASmallYoungTopicStaysAsItIsUntilItsMaximumLag() {
    begin(3, 0);
    write("a", "a");
    compact(SEGMENT_MS, 604_800_000, MIN_CLEANABLE_DIRTY_RATIO, 0.5, MAX_COMPACTION_LAG_MS, 20_000);

    scenario.runFor(18_000);
    assertThat(steps).isEmpty();
    awaitRecords("a@1");
  }

  @Test
  void aPassWaitsForTheDirtyRatio() {
    begin(3, 0);
    scenario.clients().padBatches(100);
    write("a", "b", "c", "d", "d");
    compact(MIN_CLEANABLE_DIRTY_RATIO, 0.5);
    awaitRecords("a@0", "b@1", "c@2", "d@4");

    write("a");
    scenario.runFor(10_000);
    assertThat(swaps()).isOne();
    write(Collections.nCopies(20, "a").toArray(String[]::new));
    scenario.runUntil("another pass", () -> swaps() == 2);
  }

  @Test
  void aRecordReplacesNothingUntilItsMinimumLag() {
    begin(3, 0);
    compact(MIN_COMPACTION_LAG_MS, 16_000);
    write("a", "a");
    scenario.runFor(10_000);
    write("a");

    scenario.runFor(5_000);
    assertThat(records()).hasSize(3);
    scenario.runFor(10_000);
    assertThat(records()).containsExactly("a@1", "a@2");
    awaitRecords("a@2");
  }

  @ParameterizedTest
  @ValueSource(longs = {400_000, 500_000})
  void theMinimumLagDoesNotAddToTheMaximum(long maxLagMs) {
    begin(3, 0);
    compact(
        SEGMENT_MS, 604_800_000, MIN_COMPACTION_LAG_MS, 400_000, MAX_COMPACTION_LAG_MS, maxLagMs);
    write("erased", "-erased");
    long untilMs = realm.wallClockMs() + maxLagMs + 25_000;

    while (realm.wallClockMs() < untilMs) {
      write("other");
      scenario.runFor(3_000);
    }

    assertThat(records()).doesNotContain("erased@0");
  }

  @Test
  void steadyExpiryAndCompactionBothMakeProgress() {
    begin(3, 0);
    limitRetention(TopicSetting.RETENTION_BYTES, 128 << 10);
    scenario.clients().padBatches(17_000);
    write(Collections.nCopies(10, "").toArray(String[]::new));
    members().forEach(it -> it.drive().slowDownEvenly(100));
    compact(CLEANUP_POLICY, "compact,delete");

    write(Collections.nCopies(200, "").toArray(String[]::new));

    assertThat(swaps()).isGreaterThan(2);
    assertThat(leader().process().broker().startOffset(partition)).isGreaterThan(150);
  }

  @Test
  void steadyDeletionsAndCompactionBothMakeProgress() {
    begin(3, 0);
    limitRetention(TopicSetting.RETENTION_BYTES, 256 << 10);
    scenario.clients().padBatches(17_000);
    write(Collections.nCopies(10, "").toArray(String[]::new));
    members().forEach(it -> it.drive().slowDownEvenly(100));
    compact(CLEANUP_POLICY, "compact,delete");

    demandProgressUnderDeletions(30_000);
  }

  @Test
  @ExpectedToFail(
      value = "Each deletion that cannot wait ends the pass",
      withExceptions = AssertionError.class)
  void alsoIfAPassOverAllRecordsTakesLongerThanADeletionWaits() {
    begin(3, 0);
    limitRetention(TopicSetting.RETENTION_BYTES, 4 << 20);
    scenario.clients().padBatches(17_000);
    write(Collections.nCopies(200, "").toArray(String[]::new));
    members().forEach(it -> it.drive().slowDownEvenly(100));
    members().forEach(it -> it.drive().slowDownReads(200));
    compact(CLEANUP_POLICY, "compact,delete");

    demandProgressUnderDeletions(6_000);
  }

  /** A deletion follows each write, and every one of them must succeed. */
  private void demandProgressUnderDeletions(int timeoutMs) {
    var replies = new ArrayList<Reply>();
    for (int start = 1; start <= 200; start++) {
      write("");
      deleteAsThePortDoes(start, timeoutMs, replies::add);
    }

    assertThat(swaps()).isGreaterThan(2);
    assertThat(leader().process().broker().startOffset(partition)).isGreaterThan(150);
    scenario.runFor(timeoutMs);
    assertThat(replies).hasSize(200).allMatch(Replies::isOk);
  }

  private void deleteAsThePortDoes(long offset, int timeoutMs, Consumer<Reply> done) {
    Incarnation server = leader().process();
    Runnable trim =
        () ->
            errands.trim(
                scenario.clients().connectTo(server), partition, offset, it -> it.ifPresent(done));
    var turn =
        new DeletionTurn(
            server.scheduler(), server.broker()::call, Map.of(partition, offset), trim);
    server.run(() -> turn.await(timeoutMs));
  }

  @Test
  void theHighestTimestampIsFoundWhileCompactionRemovesItsRecord() {
    begin(3, 0);
    write("stays");
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    compact();
    writeWithTimestamp(1L << 60);
    scenario.runFor(10_000);
    // A search takes time only if it reads files.
    realm.machines().forEach(Machine::kill);
    realm.machines().forEach(Machine::start);
    scenario.runFor(10_000);
    long before = swaps();
    Incarnation server = leader().process();
    leader().drive().slowDownEvenly(20);

    writeWithTimestamp(1);
    var found = new ArrayList<Broker.Reading>();
    while (swaps() == before) {
      server.run(
          () ->
              server
                  .broker()
                  .readByTime(partition, 0, Long.MAX_VALUE, ReadMemory.unlimited(), found::add));
      scenario.runFor(15);
    }
    scenario.runFor(30_000);

    assertThat(found).isNotEmpty().filteredOn(it -> it.batches().isEmpty()).isEmpty();
  }

  private void writeWithTimestamp(long timestamp) {
    Incarnation server = leader().process();
    var record = Samples.records("[a]", 1).setMaxTimestamp(timestamp);
    var request = Requests.write(Entry.newBuilder().setRecords(record));
    server.run(() -> server.broker().call(partition, request, _ -> {}));
  }

  @Test
  void onlyAPolicyThatAlsoDeletesLetsCleanedRecordsExpire() {
    begin(3, 0);
    write("a,b", "a");
    compact();
    limitRetention(TopicSetting.RETENTION_MS, 8_000);
    scenario.runFor(15_000);
    assertThat(records()).containsExactly("b@1", "a@2");

    write("c");
    compact(CLEANUP_POLICY, "compact,delete");
    awaitRecords("c@3");
    awaitRecords();
    scenario.runFor(1_000);
    assertThat(members()).allMatch(it -> slotsOf(it).isEmpty());
  }

  @Test
  void aNodeWithNoReplicaReadsAndSearchesCleanedRecordsAndLearnsWhereTheyEnd() {
    begin(4, 0);
    write("a", "b", "a");
    compact();
    awaitRecords("b@1", "a@2");
    Incarnation outsider = realm.allBut(members()).getFirst().process();

    var readings = new ArrayList<Broker.Reading>();
    outsider.run(
        () ->
            outsider
                .broker()
                .readAtLeader(partition, 0, 10_000, ReadMemory.unlimited(), readings::add));
    scenario.runUntil("a read", () -> readings.size() == 1);
    outsider.run(
        () -> outsider.broker().readByTime(partition, 0, 0, ReadMemory.unlimited(), readings::add));
    scenario.runUntil("a search", () -> readings.size() == 2);

    assertThat(readings)
        .map(it -> KeyedTopics.records(it.batches()))
        .containsExactly(List.of("b@1", "a@2"), List.of("b@1"));
    assertThat(readings).allMatch(it -> it.cleanedTo() == 3);
  }

  @Test
  void aMovesReportAccountsForWhatIsCompactedAfterTheSeal() {
    begin(3, 3);
    write("a,b", "a,c");
    compact();
    awaitRecords("b@1", "a@2", "c@3");
    move(false);
    assertThat(report().target()).isEqualTo(report().handovers().getLast().source());

    write("a,d");
    awaitRecords("b@1", "c@3", "a@4", "d@5");

    Inspection.Partition report = report();
    assertThat(report.verdict()).isEqualTo(Inspection.Verdict.INTACT);
    assertThat(report.handovers().getLast().source().records()).isEqualTo(3);
    assertThat(report.target().records()).isEqualTo(2);
    assertThat(report.compacted().records()).isOne();
  }

  @Test
  void aHeldSourceFollowsCompactionSoTheWayBackCopiesNothing() {
    begin(3, 3);
    write("a,b");
    move(true);
    long copies = count(Event.HISTORY_COPIED);
    write("a");
    compact();
    awaitRecords("b@1", "a@2");
    scenario.runFor(2_000);
    assertThat(realm.machines()).noneMatch(this::holdsInputs);

    finish(back());

    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
    assertThat(records()).containsExactly("b@1", "a@2");
  }

  @Test
  void statusTellsOfAHoldThatKeepsCompactionPaused() {
    begin(3, 3);
    write("a");
    move(true);
    compact();
    scenario.runFor(5_000);
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    write("a");
    scenario.runFor(35_000);

    assertThat(problems())
        .anySatisfy(
            it ->
                assertThat(it)
                    .contains("compaction is paused in 1 of", "orders-0", "baton move release"));
    realm.heal();
    awaitRecords("a@1");
    scenario.runFor(3_000);
    assertThat(problems()).isEmpty();
  }

  @Test
  void aBlankDiskAndADamagedOneGetTheCleanedChunksBack() {
    begin(3, 0);
    write("a,b", "a");
    compact();
    awaitRecords("b@1", "a@2");

    Machine blank = follower(0);
    blank.wipe();
    blank.drive().garbleNext(PartitionId::isCleaned);
    scenario.recover();

    assertThat(count(Event.DIGEST_MISMATCH)).isPositive();
    assertThat(slotsOf(blank)).isEqualTo(slotsOf(leader())).hasSize(1);
  }

  @Test
  void deletingTheTopicFreesItsCleanedChunks() {
    begin(3, 0);
    write("a", "a");
    compact();
    awaitRecords("a@1");
    Topic topic = leader().process().broker().catalog().topic(partition.topic());
    var admin = new TopicAdmin(scenario.clients());

    scenario.<Reply>insist("delete", (via, next) -> admin.delete(via, topic, next), Replies::isOk);

    scenario.runUntil(
        "all is freed", () -> realm.machines().stream().allMatch(it -> slotsOf(it).isEmpty()));
  }
}
