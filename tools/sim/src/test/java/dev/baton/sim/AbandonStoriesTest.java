package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.Comparator.comparingInt;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Inspection;
import dev.baton.core.api.Inspection.Depth;
import dev.baton.core.api.Losses;
import dev.baton.core.api.MissedWrites;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.Digests;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.Committer;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires.Mend;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A whole cluster is lost in mid-move, and an operator carries on without it. */
class AbandonStoriesTest extends Stories {
  @Test
  void aSourceThatStillShadowsEverythingLosesNothingWithTheTarget() {
    start(3, 3);
    scenario.write(partition, 10);
    wires.drop((_, _, message) -> message.hasHistoryHeld());
    scenario.startMove(OLD, NEW);
    scenario.runFor(5_000);
    scenario.write(partition, 10);
    assertThat(isOn(NEW)).isTrue();

    List<Losses.Loss> losses = loseAndAbandon(NEW, OLD);

    assertThat(losses).map(Losses.Loss::partition).contains("orders-0", "groups-0", "catalog");
    assertThat(losses).map(Losses.Loss::kind).containsOnly(Losses.Kind.LATEST_WRITES);
    scenario.write(partition, 1);
    assertThat(scenario.readAll(partition)).hasSize(21);
    realm.retired(NEW);
    scenario.recover();
  }

  @Test
  void aMovedPartitionKeepsItsCommitsWhenTheGroupShardsAreLostWithTheSource() {
    start(3, 3);
    scenario.write(partition, 10);
    var request = new MoveRequest(OLD, NEW, List.of("orders"), 0, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    scenario.runUntil("it is released", () -> isOn(NEW) && !route().getUnreleased());
    var committer = new Committer(scenario.clients(), partition, 0);
    long committed = scenario.insist("commit", committer::commit, Committer.Result::isOk).offset();

    loseAndAbandon(OLD, NEW);

    assertThat(scenario.insist("fetch", committer::fetch, Committer.Result::isOk).offset())
        .isEqualTo(committed);
  }

  @Test
  void aSourceThatIsHeldKeepsEverythingWhenTheTargetIsLost() {
    start(3, 3);
    scenario.write(partition, 10);
    hold();
    scenario.write(partition, 10);

    List<Losses.Loss> losses = loseAndAbandon(NEW, OLD);

    assertThat(losses).map(Losses.Loss::kind).containsOnly(Losses.Kind.LATEST_WRITES);
    assertThat(scenario.readAll(partition)).hasSize(21);
    realm.retired(NEW);
    scenario.recover();
  }

  @Test
  void theListAndTheReportCountWhatTheStandbysLacked() {
    start(3, 3);
    hold();
    scenario.write(partition, 10);
    scenario.runFor(2_000);
    long keptUntilMs = realm.wallClockMs();
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    wires.drop(
        (_, to, it) -> isOurs(it) && it.hasAppend() && realm.machine(to).cluster().equals(OLD));
    writeUnchecked("lost", 25);
    scenario.runFor(20_000);

    List<Losses.Loss> losses = loseAndAbandon(NEW, OLD);

    MissedWrites missed =
        losses.stream()
            .filter(it -> it.partition().equals("orders-0"))
            .findAny()
            .orElseThrow()
            .missed();
    assertThat(missed.records()).isEqualTo(25);
    assertThat(missed.keptUntilMs()).isBetween(keptUntilMs - 1_500, keptUntilMs + 100);
    assertThat(missed.describe()).startsWith("at least 25 acknowledged records are lost, from ");
    scenario.runFor(5_000);
    assertThat(
            scenario.inspect(Depth.QUICK).orElseThrow().getFirst().handovers().getLast().missed())
        .isEqualTo(missed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbysAreSaidToHaveBeenInStepUnlessTheyHaveForgotten(boolean restart) {
    start(3, 3);
    hold();
    scenario.write(partition, 10);
    scenario.runFor(2_000);
    realm.cluster(NEW).forEach(Machine::powerOff);
    if (restart) {
      realm.cluster(OLD).forEach(Machine::kill);
      realm.cluster(OLD).forEach(Machine::start);
    }
    assertThat(abandonThrough(realm.cluster(OLD), NEW))
        .filteredOn(it -> it.partition().equals("orders-0"))
        .singleElement()
        .extracting(Losses.Loss::detail, STRING)
        .contains(restart ? "how far the copy was behind is not known" : "the copy was in step");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatNoLongerLeadsDoesNotVouchForTheStandbys(boolean restart) {
    start(3, 3);
    hold();
    scenario.write(partition, 10);
    scenario.runFor(2_000);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    wires.cut(realm.cluster(NEW), realm.cluster(OLD));
    writeUnchecked("lost", 25);
    long lostAtMs = realm.wallClockMs();
    Machine last = leader();
    realm.cluster(NEW).stream().filter(not(last::equals)).forEach(Machine::powerOff);
    if (restart) {
      last.kill();
      last.start();
    }
    scenario.runFor(5_000);
    wires.heal();
    scenario.runFor(5_000);

    assertThat(realm.machine(1).process().status().hold().unknownPartitions()).isOne();
    last.powerOff();
    assertThat(abandonThrough(realm.cluster(OLD), NEW))
        .filteredOn(it -> it.partition().equals("orders-0"))
        .singleElement()
        .matches(it -> it.missed().keptUntilMs() < lostAtMs);
  }

  /** It still counts its members as up, since its own beats have stood still. */
  @Test
  void aLeaderThatWakesAfterAnotherWasElectedDoesNotVouchForTheStandbys() {
    start(3, 3);
    hold();
    scenario.write(partition, 10);
    scenario.runFor(2_000);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    Machine sleeper = leader();
    List<Machine> others = realm.cluster(NEW).stream().filter(not(sleeper::equals)).toList();
    wires.cut(others, realm.cluster(OLD));
    wires.cut(others, List.of(sleeper));
    // The standbys sleep too, so nothing on their side tells it that time has passed.
    List<Machine> sleepers =
        Stream.concat(Stream.of(sleeper), realm.cluster(OLD).stream()).toList();
    sleepers.forEach(Machine::pause);
    scenario.runFor(4_000);
    assertThat(others).contains(leader());
    sleepers.forEach(Machine::resume);

    for (int ms = 0; ms < 2_000; ms += 20) {
      scenario.runFor(20);
      assertThat(sleeper.process().status().hold().keepsUp()).as("at %d ms", ms).isFalse();
    }
  }

  @Test
  void standbysThatLagAreNeverInStepWhileTheLeaderChanges() {
    start(3, 3);
    hold();
    scenario.write(partition, 10);
    scenario.runFor(2_000);
    Mend stuck =
        wires.drop(
            (_, to, it) -> isOurs(it) && it.hasAppend() && realm.machine(to).cluster().equals(OLD));
    scenario.write(partition, 10);
    scenario.runFor(5_000);
    Machine former = leader();
    former.kill();
    former.start();

    for (int ms = 0; ms < 8_000; ms += 100) {
      scenario.runFor(100);
      assertThat(realm.machine(1).process().status().hold().keepsUp()).as("at %d ms", ms).isFalse();
    }
    stuck.mend();
    realm.cluster(NEW).forEach(Machine::kill);
    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(1_000);
    scenario.runUntil("in step", () -> realm.machine(1).process().status().hold().keepsUp());
  }

  @Test
  void anIdleHoldIsKnownToBeInStepAgainAfterAnyNodeHasRestarted() {
    start(3, 3);
    hold();
    scenario.write(partition, 10);
    for (String cluster : List.of(OLD, NEW)) {
      for (Machine machine : realm.cluster(cluster)) {
        machine.kill();
        scenario.runFor(3_000);
        machine.start();
        scenario.runFor(6_000);
        assertThat(machine.process().status().hold().keepsUp()).as("%s", machine).isTrue();
      }
    }
  }

  /** A snapshot brings its log up to date, and leaves the records before it to be copied. */
  @Test
  void aCopyThatLacksEarlierRecordsIsNotSaidToHaveAll() {
    start(3, 3);
    scenario.write(partition, 10);
    drop(PeerMessage::hasHistoryRequest);
    var crawl = new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 1, 0, true, false, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(crawl, done));
    scenario.runUntil("it is planned", () -> route().getCopyFirst());
    scenario.runFor(3_000);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);

    List<Losses.Loss> losses =
        loseAndAbandon(OLD, NEW).stream().filter(it -> it.partition().equals("orders-0")).toList();

    assertThat(losses)
        .map(Losses.Loss::kind)
        .containsExactly(Losses.Kind.LATEST_WRITES, Losses.Kind.HISTORY);
    assertThat(losses.getFirst().detail()).doesNotContain("has all").contains("lacks earlier");
    awaitRelease();
    assertThat(scenario.inspect(Depth.QUICK).orElseThrow().getFirst().flaws())
        .noneMatch(it -> it.contains("has all"))
        .anyMatch(it -> it.contains("lacks earlier"));
  }

  /** As in a backup that copied the journal first. The log's last chunk is still open. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aSurvivorKeepsWhatItsStoreHoldsBeyondItsJournal(int rank) {
    start(4, 3);
    hold();
    scenario.write(partition, 10);
    scenario.runFor(1_000);
    long lostTo = loseWrites();
    List<Batch> all = readUnchecked(0);
    // One has the best copy, two have others, and one has no copy and gets no seat.
    Incarnation survivor = realm.cluster(OLD).get(rank).process();
    survivor.run(() -> all.forEach(batch -> survivor.store().add(partition, batch)));

    loseAndAbandon(NEW, OLD);

    assertThat(readUnchecked(0)).isEqualTo(all);
    assertThat(writeUnchecked("new", 1)).isGreaterThan(lostTo);
    new Recovery(scenario).demandThatAllVerifies();
  }

  @Test
  void aLostClusterThatComesBackLearnsThatItIsRetired() {
    start(3, 3);
    scenario.write(partition, 10);
    wires.drop((_, _, message) -> message.hasHistoryHeld());
    scenario.startMove(OLD, NEW);
    scenario.runFor(5_000);
    loseAndAbandon(NEW, OLD);

    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(10_000);

    assertThat(realm.serving()).map(it -> it.machine().cluster()).containsOnly(OLD);
    scenario.write(partition, 1);
    assertThat(scenario.readAll(partition)).hasSize(11);
  }

  @Test
  @ExpectedToFail("It must go on if the other cluster is lost, and cannot tell that from a cut")
  void aClusterThatIsCutOffFromTheOperatorTooAcknowledgesNothingOnceAbandoned() {
    start(3, 3);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    hold();
    Incarnation cutOff = leader().process();
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    abandonThrough(realm.cluster(OLD), NEW);
    var replies = new ArrayList<Reply>();

    var clients = new UncheckedClients(scenario, new Dice(1));
    cutOff.run(() -> clients.write(cutOff, partition, (_, _, _) -> {}, replies::add));
    scenario.runFor(5_000);

    assertThat(replies).noneMatch(Replies::isOk);
  }

  @Test
  void aTargetGivesUpTheHistoryThatItHadNotCopiedAndTheReportSaysSo() {
    start(3, 3);
    scenario.write(partition, 10);
    scenario.schedule(partition, List.of(3_600_000L));
    long sealOffset = bounds(leader()).orElseThrow().getOffset();
    drop(PeerMessage::hasHistoryRequest);
    var crawl = new MoveRequest(OLD, NEW, List.of("orders"), 0, 1);
    scenario.order("start move", (operator, done) -> operator.startMove(crawl, done));
    awaitOpenOn(NEW);

    List<Losses.Loss> losses = loseAndAbandon(OLD, NEW);

    assertThat(losses)
        .filteredOn(loss -> loss.partition().equals("orders-0"))
        .map(Losses.Loss::detail)
        .containsExactly(
            "loses offsets 0 to " + (sealOffset - 1),
            "loses some of its pending scheduled messages");
    awaitRelease();
    Inspection.Partition report = scenario.inspect(Inspection.Depth.MOVED).orElseThrow().getFirst();
    assertThat(report.flaws())
        .containsExactly(sealOffset + " records and 1 scheduled messages were lost with old");
    assertThat(report.endOffset()).isZero();
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    assertThat(writeUnchecked("next", 1)).isEqualTo(sealOffset);
  }

  @Test
  void aTargetKeepsAllThatItHadCopiedBeforeAndAfterTheGap() {
    start(3, 3);
    scenario.write(partition, 300);
    List<Batch> written = scenario.readAll(partition);
    moveWithTheStartOfTheHistory(List.of("orders"));
    scenario.write(partition, 5);

    List<Losses.Loss> losses = loseAndAbandon(OLD, NEW);

    awaitRelease();
    List<Batch> left = new UncheckedClients(scenario, new Dice(1)).readFrom(partition, 0);
    int copied = left.size() - 5;
    assertThat(copied).isBetween(1, 299);
    assertThat(left.subList(0, copied)).isEqualTo(written.subList(0, copied));
    long sealOffset = left.get(copied).getBaseOffset();
    assertThat(losses)
        .map(Losses.Loss::detail)
        .contains(
            "loses offsets " + written.get(copied).getBaseOffset() + " to " + (sealOffset - 1));
    assertThat(scenario.inspect(Inspection.Depth.MOVED).orElseThrow().getFirst().flaws())
        .containsExactly(
            (sealOffset - written.get(copied).getBaseOffset())
                + " records and 0 scheduled messages were lost with old");
    new Recovery(scenario).demandThatAllVerifies();
  }

  @Test
  void whatIsKeptOutlivesAPowerLossRightAfterTheRestIsGivenUp() {
    start(Layout.roomy(1, 1), 1);
    scenario.write(partition, 300);
    Batch first = scenario.readAll(partition).getFirst();
    // Anything that was left to salvage would have the store flushed.
    moveWithTheStartOfTheHistory(List.of());
    scenario.runFor(3_000);
    Machine heir = leader();
    var givenUp = new AtomicBoolean();
    realm.addWitness(
        new Witness() {
          @Override
          public void applied(Member by, PartitionId id, long index, Entry entry) {
            givenUp.compareAndSet(false, entry.hasWriteOff());
          }
        });
    realm.cluster(OLD).forEach(Machine::powerOff);
    scenario.runFor(11_000);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    for (int round = 0; round < 100 && !givenUp.get(); round++) {
      abandonOnce(heir, OLD, _ -> {});
      realm.timeline().runUntil(givenUp::get, 200);
    }
    assertThat(givenUp).isTrue();

    heir.powerOff();
    heir.start();
    scenario.runFor(5_000);

    assertThat(new UncheckedClients(scenario, new Dice(1)).readFrom(partition, 0))
        .startsWith(first);
  }

  /** The copy is still waiting for its next answer, so it has had no reason to flush. */
  @Test
  void soDoesWhatASurvivorHasOnlyListed() {
    start(Layout.roomy(1, 1), 1);
    scenario.write(partition, 300);
    moveWithTheStartOfTheHistory(List.of("orders"));
    Machine heir = leader();
    long copied = heir.process().store().firstMissing(partition, 0);

    scenario.askToRecover(heir, false);
    heir.powerOff();
    heir.start();

    assertThat(heir.process().store().firstMissing(partition, 0)).isEqualTo(copied).isPositive();
  }

  @Test
  void aSurvivorThatHasRestartedStillSalvagesWhatHadLeftForTheLostCluster() {
    start(5, 3, 2);
    Machine asked = realm.cluster(OLD).stream().filter(not(members()::contains)).toList().getLast();
    scenario.write(partition, 10);
    var onlyOrders = new MoveRequest(OLD, NEW, List.of("orders"), 0, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(onlyOrders, done));
    awaitOpenOn(NEW);
    awaitRelease();
    scenario.runFor(2_000);
    // The other survivors now know a later route than any tombstone has.
    depose(Machine::kill);
    scenario.runFor(1_000);
    realm.cluster(NEW).forEach(Machine::powerOff);
    asked.kill();
    asked.start();

    List<Losses.Loss> losses = abandonThrough(List.of(asked), NEW);

    assertThat(losses)
        .map(loss -> loss.partition() + " " + loss.kind())
        .containsExactly("orders-0 EVERYTHING", "orders-1 EVERYTHING");
  }

  @Test
  void recordsThatASurvivorHadDeletedDoNotComeBackUnderTheOffsetsOfAStaleCopy() {
    start(Layout.wide(3, 3), 1); // Its journals are long enough to keep those records.
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    writeUnchecked("kept", 3);
    scenario.runFor(1_000);
    Machine stale = follower(0);
    Machine asked = follower(1);
    stale.powerOff();
    writeUnchecked("lost", 3);
    scenario.startMove(OLD, NEW);
    awaitOpenOn(NEW);
    awaitRelease();
    scenario.runFor(2_000);
    realm.retired(NEW);
    stale.start();
    String listed =
        abandonThrough(List.of(asked), NEW).stream()
            .filter(it -> it.partition().equals("orders-0"))
            .findFirst()
            .orElseThrow()
            .detail();
    writeUnchecked("new", 4);
    long end = writeUnchecked("new", 1);
    scenario.runFor(500);

    realm.machines().forEach(Machine::powerOff);
    realm.heal();
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);

    new Recovery(scenario).demandThatAllVerifies();
    assertThat(count(Event.DIGEST_MISMATCH)).isZero();
    assertThat(listed).endsWith("next offset " + (end - 4));
    assertThat(readUnchecked(0)).as("it went on from the stale copy").hasSizeBetween(7, 8);
  }

  @Test
  void aConsumerThatHadReadLostRecordsMissesNoNewOne() {
    start(3, 3);
    scenario.write(partition, 10);
    hold();
    demandThatNoNewRecordIsSkipped();
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.STEADY_AGES, FeatureLevel.OLDEST - 1})
  void survivorsOnDisksFromBelowTheOldestLevelRaiseIt(int level) {
    start(Layout.of(3, 3), 1, it -> it.foundAt(level));
    scenario.write(partition, 10);
    wires.drop((_, _, message) -> message.hasHistoryHeld());
    scenario.startMove(OLD, NEW);
    scenario.runFor(5_000);
    long position = loseWrites();
    realm.retired(NEW);
    wires.heal();

    realm.cluster(OLD).forEach(Machine::kill);
    realm.cluster(OLD).forEach(machine -> machine.install("v2", FeatureLevel.LATEST));
    realm.heal();
    abandonThrough(realm.cluster(OLD), NEW);
    writeUnchecked("new", 10);

    assertThat(readUnchecked(position)).hasSize(10);
  }

  @Test
  void aClusterThatIsOnlySilentNeedsTheOperatorsWordOnEachNode() {
    start(3, 3);
    hold();
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    scenario.runFor(11_000);

    assertThat(refusalToAbandonNew(List.of())).startsWith("nodes [11, 12, 13] may only be cut off");
    assertThat(refusalToAbandonNew(List.of(11, 13))).startsWith("nodes [12] may only be cut off");
    assertThat(isOn(NEW)).isTrue();
  }

  private String refusalToAbandonNew(List<Integer> stopped) {
    Incarnation server = realm.cluster(OLD).getFirst().process();
    var request = new Operator.AbandonRequest(NEW, true, stopped);
    var refusals = new ArrayList<Reply>();
    server.run(() -> server.operator().abandon(request, _ -> {}, refusals::add));
    scenario.runFor(2_000);
    assertThat(refusals).hasSize(1);
    return refusals.getFirst().getReason();
  }

  /** Writes what the old cluster never gets, and gives the position of a consumer that has it. */
  private long loseWrites() {
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    wires.drop((_, to, message) -> isOurs(message) && realm.machine(to).cluster().equals(OLD));
    return writeUnchecked("lost", 5) + 1;
  }

  private void demandThatNoNewRecordIsSkipped() {
    long position = loseWrites();

    loseAndAbandon(NEW, OLD);
    writeUnchecked("new", 10);

    assertThat(readUnchecked(position)).hasSize(10);
  }

  @Test
  void aPartitionThatLosesEverythingPassesARecoveryThatNoSurvivorKnowsOf() {
    start(3, 3);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    scenario
        .followers(partition)
        .forEach(
            it -> {
              it.powerOff();
              it.wipe();
            });
    realm.heal();
    scenario.runFor(3_000);
    scenario.recoverLostDisks();
    long used = writeUnchecked("lost", 3);
    scenario.runFor(1_000);
    realm.retired(OLD);
    realm.cluster(NEW).forEach(Machine::kill);
    realm.heal();

    abandonThrough(realm.cluster(NEW), OLD);

    assertThat(writeUnchecked("new", 1)).isGreaterThan(used);
  }

  @Test
  void aListingDeletesNoCopyThatItsPartitionHasLeft() {
    start(3, 3);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    writeUnchecked("kept", 5);
    Machine stale = missTheMove();
    realm.retired(NEW);
    stale.start();
    scenario.runFor(11_000);
    Incarnation server = stale.process();
    var lists = new ArrayList<Losses>();

    for (int round = 0; round < 2; round++) {
      server.run(
          () -> server.operator().abandon(scenario.abandonment(NEW, false), lists::add, _ -> {}));
      scenario.runFor(1_000);
    }

    assertThat(lists)
        .hasSize(2)
        .allMatch(it -> it.partitions().getFirst().kind() == Losses.Kind.LATEST_WRITES);
  }

  /** It asks the others for the route, as the members that it knows of are down. */
  @Test
  void aNodeThatHearsOfAReleaseKeepsItsCopyWhileTheMembersAreGone() {
    start(3, 3);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    writeUnchecked("kept", 5);
    Machine stale = follower(0);
    Mend holding = drop(PeerMessage::hasHistoryHeld);
    var request = new MoveRequest(OLD, NEW, List.of("orders"), 0, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
    awaitOpenOn(NEW);
    scenario.runFor(1_000);
    stale.kill();
    holding.mend();
    awaitRelease();
    scenario.runFor(2_000);
    realm.retired(NEW);
    stale.start();

    List<Losses.Loss> losses = abandonThrough(List.of(stale), NEW);

    assertThat(losses).map(Losses.Loss::kind).containsOnly(Losses.Kind.LATEST_WRITES);
    assertThat(readUnchecked(0)).hasSizeGreaterThanOrEqualTo(5);
  }

  /** A blank node starts every first leg that names it, before it hears where that has gone. */
  @Test
  void theEmptyReplicaOfABlankSurvivorIsNoCopy() {
    start(3, 3);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    long used = writeUnchecked("lost", 5);
    Machine blank = missTheMove();
    realm.retired(NEW);
    blank.wipe();
    blank.start();

    List<Losses.Loss> losses = abandonThrough(realm.cluster(OLD), NEW);

    assertThat(losses).map(Losses.Loss::kind).containsOnly(Losses.Kind.EVERYTHING);
    assertThat(writeUnchecked("new", 1)).isGreaterThan(used);
  }

  @Test
  void aSurvivorWithNoCopyOfTheCatalogSendsTheOperatorToAnother() {
    start(3, 3);
    hold();
    realm.cluster(NEW).forEach(Machine::powerOff);
    Machine blank = realm.cluster(OLD).getFirst();
    blank.powerOff();
    blank.wipe();
    keepCatalogFrom(blank);
    blank.start();
    scenario.runFor(11_000);
    var refusal = new AtomicReference<Reply>();

    Incarnation server = blank.process();
    server.run(
        () -> server.operator().abandon(scenario.abandonment(NEW, false), _ -> {}, refusal::set));
    scenario.runUntil("it is answered", () -> refusal.get() != null);

    assertThat(refusal.get().getStatus()).isEqualTo(Status.NOT_YET);
    assertThat(refusal.get().toString()).contains("no copy of the catalog");
  }

  @Test
  void norDoesItPassForTheSealThatOnlyTheLostClusterHas() {
    start(5, 3);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    long used = writeUnchecked("lost", 5);
    for (var ends : List.of(List.of(OLD, NEW), List.of(NEW, OLD))) {
      var request = new MoveRequest(ends.getFirst(), ends.getLast(), List.of("orders"), 0, 0);
      awaitRelease();
      if (isOn(NEW)) {
        drop(appending(Entry::hasOpen));
      }
      scenario.order("start move", (operator, done) -> operator.startMove(request, done));
      scenario.runUntil("the seal", () -> isOn(ends.getLast()));
      scenario.runFor(1_000);
    }
    List<Machine> blank = members();
    realm.retired(NEW);
    drop(PeerMessage::hasAppend);
    for (Machine machine : blank) {
      machine.wipe();
      machine.start();
      scenario.runFor(2_000);
    }
    realm.heal();

    scenario.runFor(4_000);
    var rounds = new ArrayList<Losses>();
    Machine asked =
        realm.cluster(OLD).stream().filter(not(blank::contains)).findAny().orElseThrow();
    for (int round = 0; round < 20; round++) {
      abandonOnce(asked, NEW, rounds::add);
      scenario.runFor(200);
    }
    List<Losses.Loss> losses = rounds.getFirst().partitions();

    assertThat(losses).map(Losses.Loss::kind).containsExactly(Losses.Kind.EVERYTHING);
    assertThat(writeUnchecked("new", 1)).isGreaterThan(used);
  }

  private void hold() {
    var held = new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, true, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(held, done));
    scenario.recover();
  }

  private List<Batch> readUnchecked(long from) {
    return new UncheckedClients(scenario, new Dice(1)).readFrom(partition, from);
  }

  /** The clients' checks would rightly object to writes that are lost. */
  private long writeUnchecked(String text, int batches) {
    var payload = ByteString.copyFromUtf8(text);
    var records = Records.newBuilder().setCount(1).setPayload(payload);
    Request write =
        Requests.write(
            Entry.newBuilder().setRecords(records.setChecksum(Digests.checksum(payload))));
    long offset = -1;
    for (int batch = 0; batch < batches; batch++) {
      offset =
          scenario
              .<Reply>insist(
                  "a write",
                  (via, next) ->
                      via.ask(
                          text,
                          (server, done) -> server.broker().call(partition, write, done),
                          _ -> {},
                          next),
                  Replies::isOk)
              .getOffset();
    }
    return offset;
  }

  /** The first run finds one best copy. The second finds it tied with one that has caught up. */
  @Test
  void twoRunsAtOnceDoNotForkAPartitionWhileACutHeals() {
    start(5, 3);
    List<Machine> source = members().stream().sorted(comparingInt(Machine::id)).toList();
    List<Machine> askers = realm.cluster(OLD).stream().filter(not(source::contains)).toList();
    Machine laggard = source.getFirst();
    wires.drop((_, _, message) -> message.hasHistoryHeld());
    scenario.startMove(OLD, NEW);
    scenario.runUntil("it is planned", () -> route().hasPlanned());
    wires.cut(List.of(laggard), realm.allBut(List.of(laggard, askers.get(0), askers.get(1))));
    awaitOpenOn(NEW);
    realm.retired(NEW);
    scenario.runFor(11_000);

    wires.stall(source, askers.subList(0, 1), 400);
    abandonOnce(askers.get(0), NEW, _ -> {});
    scenario.runFor(5);
    wires.heal();
    scenario.runFor(390);
    wires.stall(askers.subList(0, 1), source, 300);
    wires.stall(source.subList(0, 1), source.subList(1, 3), 400);
    abandonOnce(askers.get(1), NEW, _ -> {});
    scenario.runFor(1_000);

    var rounds = new ArrayList<Losses>();
    realm.demand(
        "abandoning ends",
        20_000,
        () -> {
          abandonOnce(askers.get(0), NEW, rounds::add);
          return rounds.stream().anyMatch(Losses::abandoned) ? null : rounds;
        });
    scenario.write(partition, 1);
  }

  private void moveWithTheStartOfTheHistory(List<String> topics) {
    wires.drop(
        (_, _, message) ->
            isOurs(message)
                && message.getHistoryRequest().getOffset() > 0
                && message.getHistoryRequest().getMaxBytes() < 1 << 20);
    var slowly = new MoveRequest(OLD, NEW, topics, 0, 10_000);
    scenario.order("start move", (operator, done) -> operator.startMove(slowly, done));
    awaitOpenOn(NEW);
    scenario.runUntil("some is copied", () -> count(Event.HISTORY_COPIED) > 0);
  }

  @Test
  void runsThatOverlapAtOneNodeEnd() {
    start(3, 3);
    scenario.write(partition, 10);
    wires.drop((_, _, message) -> message.hasHistoryHeld());
    scenario.startMove(OLD, NEW);
    scenario.runFor(5_000);
    realm.retired(NEW);
    wires.heal();
    scenario.runFor(11_000);
    var rounds = new ArrayList<Losses>();
    Consumer<Losses> record =
        losses -> {
          rounds.add(losses);
          allowLeapsIn(losses);
        };

    for (int ms = 0; rounds.stream().noneMatch(Losses::abandoned); ms++) {
      assertThat(ms).as("simulated ms").isLessThan(10_000);
      abandonOnce(realm.cluster(OLD).getFirst(), NEW, record);
      scenario.runFor(1);
    }

    assertThat(scenario.readAll(partition)).hasSize(10);
  }

  private void abandonOnce(Machine via, String lost, Consumer<Losses> done) {
    Incarnation server = via.process();
    server.run(() -> server.operator().abandon(scenario.abandonment(lost, true), done, _ -> {}));
  }

  /** A retired node that outlives the only other cluster is in the same position. */
  @Test
  void theLastClusterCannotBeAbandoned() {
    start(3, 0);
    Incarnation server = realm.cluster(OLD).getFirst().process();
    var request = scenario.abandonment(OLD, true);
    var refusals = new ArrayList<Reply>();

    server.run(() -> server.operator().abandon(request, _ -> {}, refusals::add));
    scenario.runFor(11_000);

    assertThat(refusals)
        .map(Reply::getReason)
        .containsExactly("no other cluster could go on without old");
  }

  /** Every survivor is told at once, as if by several operators. Gives the first list of losses. */
  private List<Losses.Loss> loseAndAbandon(String lost, String heir) {
    scenario.runFor(500);
    realm.cluster(lost).forEach(Machine::powerOff);
    wires.heal();
    return abandonThrough(realm.cluster(heir), lost);
  }

  private List<Losses.Loss> abandonThrough(List<Machine> asked, String lost) {
    var rounds = new ArrayList<Losses>();
    Consumer<Losses> record =
        losses -> {
          rounds.add(losses);
          allowLeapsIn(losses);
        };
    for (int ms = 0; rounds.isEmpty() || !rounds.getLast().abandoned(); ms += 200) {
      assertThat(ms).as("simulated ms, with %s", rounds).isLessThan(20_000);
      assertThat(ms >= 10_000 || rounds.isEmpty()).as("a short silence is not a loss").isTrue();
      asked.forEach(machine -> abandonOnce(machine, lost, record));
      scenario.runFor(200);
    }
    return rounds.getFirst().partitions();
  }

  private void allowLeapsIn(Losses losses) {
    var listed = losses.partitions().stream().map(Losses.Loss::partition).toList();
    var clients = scenario.clients();
    clients.partitions().stream()
        .filter(it -> listed.contains(clients.topicName(it) + "-" + it.index()))
        .forEach(scenario.checks()::allowLeap);
  }
}
