package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.baton.control.salvage.RecoveryJumps;
import dev.baton.core.api.Audit;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Operator.RecoverRequest;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.api.UnheardNode;
import dev.baton.core.model.Digests;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.ForgetProducers;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Trim;
import dev.baton.core.state.CatalogContent;
import dev.baton.sim.check.RecoveryKeepsWhatIsLeft;
import dev.baton.sim.client.Committer;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Realm;
import dev.baton.sim.world.Wires.Mend;
import dev.baton.sim.world.Witness;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Most of a partition's disks are lost, and an operator has it go on from the best copy left. */
class RecoveryStoriesTest extends Stories {
  private static final int TAIL_WRITES = 4;
  private static final long LEAST_GAP_END = 1_000_000_000_000L;
  private static final long HOUR_MS = 3_600_000;
  private static final ByteString LATER = ByteString.copyFromUtf8("later");

  private final RecoveryKeepsWhatIsLeft check = new RecoveryKeepsWhatIsLeft();
  private final Map<Machine, MemoryDisk> lostDisks = new LinkedHashMap<>();
  private UncheckedClients clients;

  @Test
  void theThirdCopyKeepsItsRecordsAndCommitsAndTheRealmGoesOn() {
    begin(3, 3);
    var committer = new Committer(scenario.clients(), partition, 0);
    long committed = scenario.insist("commit", committer::commit, Committer.Result::isOk).offset();
    write(10);
    scenario.runFor(1_000);
    List<Batch> before = clients.readFrom(partition, 0);
    Machine survivor = follower(0);
    lose(List.of(leader(), follower(1)));

    var plan = (RecoveryPlan) scenario.askToRecover(survivor, false);
    assertThat(plan.partitions()).hasSize(35).allMatch(it -> !it.recovered());
    assertThat(plan.partitions().getLast())
        .isEqualTo(
            new RecoveryPlan.Partition(
                "orders-0",
                survivor.id(),
                endOf(before),
                gapEnd(plan.partitions()),
                "offsets from "
                    + endOf(before)
                    + " on, and the latest commits, deletions and scheduled messages",
                false));
    assertThat(bounds(survivor)).map(Reply::getStatus).contains(Status.NO_LEADER);

    assertThat(scenario.recoverLostDisks())
        .map(RecoveryPlan.Partition::partition)
        .contains("control of old", "catalog", "groups-31", "orders-0");

    assertThat(clients.readFrom(partition, 0)).startsWith(before.toArray(Batch[]::new));
    assertThat(scenario.insist("fetch", committer::fetch, Committer.Result::isOk).offset())
        .isEqualTo(committed);
    scenario.insist("commit", committer::commit, Committer.Result::isOk);
    assertThat(audited(survivor))
        .anyMatch(it -> it.startsWith("orders-0 at offset " + endOf(before)))
        .contains("control of old", "catalog");
    scenario.createTopic("later", 1);
    write(3);
    scenario.startMove(OLD, NEW);
    retireTheOldCluster();
    assertThat(clients.readFrom(partition, 0))
        .startsWith(before.toArray(Batch[]::new))
        .hasSizeGreaterThan(before.size());
    demandThatAllIsWhole();
  }

  /** The follower has the last write on its disk, and never hears that it has committed. */
  @Test
  void theLastAcknowledgedWriteIsKeptAndItsRetryIsNotStoredAgain() {
    begin(3, 0);
    Machine survivor = follower(0);
    List<Machine> others = List.of(leader(), follower(1));
    follower(1).powerOff();
    wires.drop(
        (_, to, message) ->
            to == survivor.id()
                && isOurs(message)
                && message.hasAppend()
                && message.getAppend().getEntriesCount() == 0);
    assertThat(produce(0).getOffset()).isZero();
    assertThat(survivor.process().broker().endOffset(partition)).isZero();
    lose(others);

    long gapEnd = recover();

    assertThat(clients.readFrom(partition, 0)).hasSize(1);
    assertThat(produce(0).getOffset()).isZero();
    assertThat(produce(1).getOffset()).isEqualTo(gapEnd);
  }

  @Test
  void aProducerGoesOnPastItsLostBatchesAndItsRetryIsStoredOnce() {
    begin(3, 0);
    produce(0);
    scenario.runFor(1_000);
    List<Machine> others = List.of(leader(), follower(1));
    follower(0).powerOff();
    produce(1);
    lose(others);
    long gapEnd = recover();

    assertThat(route().getRecovered()).isTrue();
    assertThat(produce(2, Records.Predecessor.LOST).getOffset()).isEqualTo(gapEnd);
    assertThat(produce(2, Records.Predecessor.LOST).getOffset()).isEqualTo(gapEnd);
    assertThat(produce(3).getOffset()).isEqualTo(gapEnd + 1);
  }

  @Test
  void aProducerThatHasWrittenSinceCannotOvertakeItself() {
    begin(3, 0);
    produce(0);
    lose(scenario.followers(partition));
    long gapEnd = recover();
    produce(1, Records.Predecessor.LOST);

    assertThat(produceOnce(3)).matches(not(Replies::isOk));
    assertThat(produce(2, Records.Predecessor.LOST).getOffset()).isEqualTo(gapEnd + 1);
  }

  @Test
  void theRetryOfABatchThatOnlyTheStoreHadIsNotStoredAgain() {
    begin(3, 0);
    produce(0);
    scenario.runFor(1_000);
    Machine survivor = follower(0);
    List<Machine> others = List.of(leader(), follower(1));
    isolate(survivor);
    produce(1);
    Batch second = clients.readFrom(partition, 1).getFirst();
    Incarnation process = survivor.process();
    process.run(() -> process.store().add(partition, second));
    scenario.runFor(200);
    lose(others);

    scenario.recoverLostDisks();

    assertThat(produce(1, Records.Predecessor.LOST).getOffset()).isEqualTo(1);
  }

  @Test
  void aMessageThatOnlyTheStoreHasAsDeliveredIsNotDeliveredAgain() {
    loseADelivery(true);

    assertThat(clients.readFrom(partition, 0)).map(Batch::getPayload).containsExactly(LATER);
  }

  @Test
  @ExpectedToFail("The survivor's disk is the same if the others failed before the message was due")
  void norIsOneWhoseDeliveryIsLost() {
    loseADelivery(false);

    assertThat(clients.readFrom(partition, 1)).isEmpty();
  }

  /** One message's time had passed at the first try, so that is in the rest. */
  @Test
  void aRetryAddsOnlyWhatTheStoreLacksOfABatchWithScheduledMessages() {
    begin(3, 0);
    Machine survivor = follower(0);
    isolate(survivor);
    Entry.Builder whole = scheduledBatch(60_000);
    Records.Builder records = whole.getRecordsBuilder().setCount(3);
    ByteString rest = header(SplitBatches.name(records), 0);
    records.setPayload(rest).setChecksum(Digests.checksum(rest));
    insistOn(whole, Replies::isOk);
    loseAllBut(survivor, clients.readFrom(partition, 0));

    records.addScheduled(0, Scheduled.newBuilder().setDueMs(1).setPayload(ByteString.EMPTY));
    insistOn(whole, Replies::isOk);
    insistOn(whole, Replies::isOk);
    scenario.runFor(60_000);

    assertThat(clients.readFrom(partition, 0)).map(Batch::getPayload).containsExactly(rest, LATER);
    produce(3, Records.Predecessor.LOST);
  }

  /** An error for any of the three would make Java send them all again in a new epoch. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 0", "true, 1", "false, 1"})
  void norAreTheBatchesAroundItStoredAgain(boolean hasRest, int plainBefore) {
    begin(3, 0);
    Machine survivor = follower(0);
    isolate(survivor);
    Entry.Builder scheduled = scheduledBatch(60_000);
    Records.Builder records = scheduled.getRecordsBuilder().setFirstSequence(plainBefore);
    if (hasRest) {
      ByteString rest = header(SplitBatches.name(records.setCount(2)), 0);
      records.setPayload(rest).setChecksum(Digests.checksum(rest));
    }
    Supplier<List<Long>> sendAll =
        () -> {
          var offsets = new ArrayList<Long>();
          IntStream.range(0, plainBefore).forEach(it -> offsets.add(produce(it).getOffset()));
          insistOn(scheduled, Replies::isOk);
          offsets.add(produce(plainBefore + records.getCount()).getOffset());
          return offsets;
        };
    List<Long> offsets = sendAll.get();
    List<Batch> stored = clients.readFrom(partition, 0);
    loseAllBut(survivor, stored);

    assertThat(sendAll.get()).isEqualTo(offsets);
    assertThat(sendAll.get()).isEqualTo(offsets);
    scenario.runFor(60_000);

    assertThat(clients.readFrom(partition, 0))
        .map(Batch::getPayload)
        .containsExactlyElementsOf(
            Stream.concat(stored.stream().map(Batch::getPayload), Stream.of(LATER)).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itsProducerGoesOnThoughAnEarlierBatchHasFallenDueMeanwhile(int partlyScheduled) {
    int next = retryBehindOneThatHasFallenDue(partlyScheduled);
    depose(Machine::pause).resume();

    assertThat(produceOnce(next).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void butItSkipsNoMoreThanTheBatchesThatItHasRetried() {
    int next = retryBehindOneThatHasFallenDue(1);

    assertThat(produceOnce(next + 1)).matches(not(Replies::isOk));
    assertThat(produceOnce(next).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  @ExpectedToFail("It is byte for byte the batch of a producer without idempotence")
  void aRestThatAnEarlierReleaseBuiltIsNotStoredAgain() {
    begin(3, 0);
    Machine survivor = follower(0);
    isolate(survivor);
    Entry.Builder whole = partlyScheduledBatch(0);
    Entry.Builder nameless = whole.clone();
    ByteString rest = header(-1, -1);
    nameless.getRecordsBuilder().setPayload(rest).setChecksum(Digests.checksum(rest));
    insistOn(nameless, Replies::isOk);
    loseAllBut(survivor, clients.readFrom(partition, 0));

    insistOn(whole, Replies::isOk);

    assertThat(clients.readFrom(partition, 0)).hasSize(1);
  }

  /** A node lends kafkajs an epoch in the entry alone, so the stored batch still says zero. */
  @Test
  void aRetryInALentEpochIsKnownThoughOnlyTheStoreHasItsBatch() {
    begin(3, 0);
    assertThat(sendInEpoch(1, 0).getOffset()).isZero();
    demandThatARetryInEpoch1IsKnownFromTheStore(1);
  }

  @Test
  void andThoughTheEpochWasLentForThatBatch() {
    begin(3, 0);
    sendInEpoch(0, 0);
    scenario.runFor(2_000);
    var forget = ForgetProducers.newBuilder().setAtMost(1).setElapsedMs(2_000);
    insistOn(Entry.newBuilder().setForgetProducers(forget), Replies::isOk);
    demandThatARetryInEpoch1IsKnownFromTheStore(1);
  }

  /** The port then lends no epoch, as the partition takes the first that it tries. */
  @Test
  void andThoughOnlyTheLostLogHadForgottenItsProducer() {
    begin(3, 0);
    sendInEpoch(0, 0);
    scenario.runFor(2_000);
    Machine survivor = follower(0);
    isolate(survivor);
    var forget = ForgetProducers.newBuilder().setAtMost(1).setElapsedMs(2_000);
    insistOn(Entry.newBuilder().setForgetProducers(forget), Replies::isOk);
    long offset = sendInEpoch(1, 1).getOffset();
    loseAllBut(survivor, clients.readFrom(partition, offset));

    assertThat(sendInEpoch(0, 1).getOffset()).isEqualTo(offset);
  }

  private void demandThatARetryInEpoch1IsKnownFromTheStore(int sequence) {
    scenario.runFor(1_000);
    Machine survivor = follower(0);
    isolate(survivor);
    long offset = sendInEpoch(1, sequence).getOffset();
    loseAllBut(survivor, clients.readFrom(partition, offset));

    assertThat(sendInEpoch(1, sequence).getOffset()).isEqualTo(offset);
  }

  /** The batch's own header says epoch 0, as does one to which the port has lent another. */
  private Reply sendInEpoch(int epoch, int sequence) {
    ByteString payload = header(7, sequence);
    var records =
        Records.newBuilder().setProducerId(7).setProducerEpoch(epoch).setFirstSequence(sequence);
    records.setCount(1).setPayload(payload).setChecksum(Digests.checksum(payload));
    records.setPredecessor(Records.Predecessor.NONE);
    return insistOn(Entry.newBuilder().setRecords(records), Replies::isOk);
  }

  @Test
  void aRestIsKnownBehindManyOthers() {
    retryBehindLaterRests(255);
  }

  @ParameterizedTest
  @ValueSource(ints = {256, 700})
  void andBehindMoreThanARecoveryNotes(int later) {
    retryBehindLaterRests(later);
  }

  @Test
  void andBehindMoreThanALeaderKeeps() {
    begin(3, 0);
    Entry.Builder retry = partlyScheduledBatch(0);
    long end =
        recoverFromAStoreWith(
            retry.getRecords().getPayload(), 110_000, it -> header(Long.MIN_VALUE + it, 0));

    insistOn(retry, Replies::isOk);
    scenario.runFor(1_000);
    assertThat(bounds(leader()).orElseThrow().getOffset()).isEqualTo(end);
    assertThat(leader().process().status().scheduled()).isOne();

    Entry.Builder fresh = partlyScheduledBatch(2);
    fresh.getRecordsBuilder().setPredecessor(Records.Predecessor.LOST);
    insistOn(fresh, Replies::isOk);
    assertThat(clients.readFrom(partition, end)).hasSize(1);
  }

  /** That one left nothing in the store, so it does not show that the next is new. */
  @Test
  void andThereBehindAWhollyScheduledBatchThatIsDueByItsRetry() {
    begin(3, 0);
    Entry.Builder first = scheduledBatch(-1);
    Records.Builder records = first.getRecordsBuilder();
    ByteString inPlace = header(SplitBatches.name(records), 0);
    records
        .getPastBuilder()
        .setDueMs(records.getScheduled(0).getDueMs())
        .setPayload(inPlace)
        .setChecksum(Digests.checksum(inPlace));
    Entry.Builder second = partlyScheduledBatch(1);
    ByteString rest = second.getRecords().getPayload();
    long end = recoverFromAStoreWith(rest, 110_000, it -> header(Long.MIN_VALUE + it, 0));

    insistOn(first, Replies::isOk);
    insistOn(second, Replies::isOk);
    scenario.runFor(1_000);

    assertThat(clients.readFrom(partition, end)).map(Batch::getPayload).containsExactly(inPlace);
  }

  @Test
  void aQuietProducersBatchIsKnownBehindManyOfABusyOne() {
    begin(3, 0);
    recoverFromAStoreWith(header(7, 0), 11_000, it -> header(8, it));

    assertThat(produce(0).getOffset()).isZero();
  }

  /**
   * The survivor's store alone has a batch, and many behind it. A hole after the first puts that in
   * a chunk of its own. Returns their end.
   */
  private long recoverFromAStoreWith(ByteString first, int later, IntFunction<ByteString> others) {
    realm.removeWitness(check);
    var stored = new ArrayList<Batch>();
    for (int i = 0; i <= later; i++) {
      ByteString payload = i == 0 ? first : others.apply(i - 1);
      var batch = Batch.newBuilder().setBaseOffset(i == 0 ? 0 : i + 1).setCount(1);
      stored.add(batch.setPayload(payload).setChecksum(Digests.checksum(payload)).build());
    }
    loseAllBut(follower(0), stored);
    return endOf(stored);
  }

  private void retryBehindLaterRests(int later) {
    begin(3, 0);
    Machine survivor = follower(0);
    isolate(survivor);
    List<Entry.Builder> batches =
        IntStream.rangeClosed(0, later).mapToObj(it -> partlyScheduledBatch(2 * it)).toList();
    batches.forEach(it -> insistOn(it, Replies::isOk));
    loseAllBut(survivor, clients.readFrom(partition, 0));

    insistOn(batches.getFirst(), Replies::isOk);
    insistOn(batches.getFirst(), Replies::isOk);

    assertThat(clients.readFrom(partition, 0).size()).isEqualTo(batches.size());
    scenario.runFor(1_000);
    assertThat(leader().process().status().scheduled()).isOne();
  }

  /** Only the store has the rests of the later ones. Returns the producer's next sequence. */
  private int retryBehindOneThatHasFallenDue(int partlyScheduled) {
    begin(3, 0);
    Machine survivor = follower(0);
    isolate(survivor);
    Entry.Builder first = scheduledBatch(30_000);
    List<Entry.Builder> later =
        IntStream.range(0, partlyScheduled)
            .mapToObj(it -> partlyScheduledBatch(1 + 2 * it))
            .toList();
    insistOn(first, Replies::isOk);
    later.forEach(it -> insistOn(it, Replies::isOk));
    loseAllBut(survivor, clients.readFrom(partition, 0));
    scenario.runFor(30_000);
    first
        .getRecordsBuilder()
        .getPastBuilder()
        .setDueMs(first.getRecords().getScheduled(0).getDueMs())
        .setPayload(LATER)
        .setChecksum(Digests.checksum(LATER));
    insistOn(first, Replies::isOk);
    later.forEach(it -> insistOn(it, Replies::isOk));
    return 1 + 2 * partlyScheduled;
  }

  /** Of two records, of which one waits. */
  private Entry.Builder partlyScheduledBatch(int sequence) {
    Entry.Builder whole = scheduledBatch(HOUR_MS);
    Records.Builder records = whole.getRecordsBuilder().setFirstSequence(sequence).setCount(2);
    ByteString rest = header(SplitBatches.name(records), 0);
    records.setPayload(rest).setChecksum(Digests.checksum(rest));
    return whole;
  }

  private Reply produceOnce(int sequence) {
    return produce(sequence, Records.Predecessor.LOST, it -> it.getStatus() != Status.NO_LEADER);
  }

  @Test
  void norIsOneWhoseTimesHadAllPassed() {
    begin(3, 0);
    Machine survivor = follower(0);
    isolate(survivor);
    Entry.Builder whole = scheduledBatch(-1);
    Records.Builder records = whole.getRecordsBuilder();
    ByteString rest = header(SplitBatches.name(records), 0);
    Records.Builder past =
        records.clone().clearScheduled().setPayload(rest).setChecksum(Digests.checksum(rest));
    insistOn(Entry.newBuilder().setRecords(past), Replies::isOk);
    loseAllBut(survivor, clients.readFrom(partition, 0));

    insistOn(whole, Replies::isOk);
    scenario.runFor(5_000);

    assertThat(clients.readFrom(partition, 0)).map(Batch::getPayload).containsExactly(rest);
  }

  @Test
  @ExpectedToFail("The survivor's disk is the same if nobody had asked for the deletion")
  void deletedRecordsDoNotComeBack() {
    begin(3, 0);
    produce(0);
    scenario.runFor(1_000);
    Machine survivor = follower(0);
    isolate(survivor);
    insistOn(Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(1)), Replies::isOk);

    loseAllBut(survivor, List.of());

    assertThat(bounds(leader()).orElseThrow().getStartOffset()).isOne();
  }

  @Test
  @ExpectedToFail("A batch that is still on its way looks like one that was acknowledged and lost")
  void aProducerThatRetriesItsSecondBatchFirstKeepsItsOrder() {
    begin(3, 0);
    produce(0);
    lose(scenario.followers(partition));
    scenario.recoverLostDisks();

    produceOnce(2);

    assertThat(produce(1, Records.Predecessor.UNKNOWN, it -> it.getStatus() != Status.NO_LEADER))
        .matches(Replies::isOk);
  }

  private void loseADelivery(boolean reachedTheStore) {
    begin(3, 0);
    insistOn(scheduledBatch(2_000), Replies::isOk);
    scenario.runFor(1_000);
    Machine survivor = follower(0);
    isolate(survivor);
    scenario.runFor(3_000);
    List<Batch> delivered = clients.readFrom(partition, 0);
    loseAllBut(survivor, reachedTheStore ? delivered : List.of());
    scenario.runFor(3_000);
  }

  private Entry.Builder scheduledBatch(long delayMs) {
    var message = Scheduled.newBuilder().setDueMs(realm.wallClockMs() + delayMs).setPayload(LATER);
    return Entry.newBuilder()
        .setRecords(Records.newBuilder().setProducerId(7).setCount(1).addScheduled(message));
  }

  /** Those batches have reached its store, but not its journal. */
  private void loseAllBut(Machine survivor, List<Batch> stored) {
    Incarnation process = survivor.process();
    process.run(() -> stored.forEach(batch -> process.store().add(partition, batch)));
    scenario.runFor(200);
    lose(realm.allBut(List.of(survivor)));
    scenario.recoverLostDisks();
  }

  @Test
  void aReplicaThatHasYetToHearOfTheGapCallsNoOffsetInItOutOfRange() {
    begin(5, 0);
    write(3);
    scenario.runFor(1_000);
    Machine behind = follower(1);
    MemoryDisk early = behind.drive().backup();
    List<Machine> others = List.of(leader(), behind);
    follower(0).powerOff();
    write(5);
    long position = endOf(clients.readFrom(partition, 0));
    lose(others);
    scenario.recoverLostDisks();
    behind.restore(early);
    realm.heal();
    wires.drop((_, to, message) -> to == behind.id() && isOf(partition, message));
    scenario.runFor(2_000);
    var readings = new ArrayList<Broker.Reading>();

    Incarnation server = behind.process();
    server.run(() -> server.broker().read(partition, position, 1, readings::add));
    scenario.runUntil("it answers", () -> !readings.isEmpty());

    assertThat(readings.getFirst().status()).isEqualTo(Status.NO_LEADER);
  }

  @Test
  void aRecoveryWithNoCopyPassesEveryEarlierOne() {
    begin(9, 0);
    for (int lost : new int[] {2, 2, 3, 3}) {
      write(1);
      long end = endOf(clients.readFrom(partition, 0));
      awaitRelease();
      lose(members().subList(0, lost));
      scenario.recoverLostDisks();
      write(10);

      assertThat(clients.readFrom(partition, end).getFirst().getBaseOffset()).isGreaterThan(end);
    }
  }

  @Test
  void aPartitionThatIsAddedAgainPassesTheOneThatTheCatalogHasForgotten() {
    begin(3, 0);
    Machine survivor = realm.machines().getFirst();
    List<Machine> others = realm.allBut(List.of(survivor));
    survivor.powerOff();
    scenario.runFor(2_000);
    addPartition("orders");
    write(20);
    scenario.runFor(1_000);
    lose(others);
    long gapEnd = recover();

    addPartition("orders");
    write(3);
    List<Batch> written = clients.readFrom(partition, 0);
    restore(others.getFirst());
    realm.heal();
    scenario.runFor(5_000);

    assertThat(written.getFirst().getBaseOffset())
        .isBetween(gapEnd - 5 * RecoveryJumps.OFFSETS_PER_SECOND, gapEnd);
    assertThat(clients.readFrom(partition, 0)).isEqualTo(written);
    demandThatAllIsWhole();
  }

  @Test
  void aNodeThatIsReplacedAtAnotherAddressNeedsTheWordThatItsFormerProcessIsStopped() {
    begin(3, 0);
    realm.machine(3).moveAdminTo("elsewhere:9094");
    lose(realm.machines().subList(1, 3));
    Machine survivor = realm.machine(1);

    assertThat(((RecoveryPlan) scenario.askToRecover(survivor, false)).mustBeStopped())
        .map(UnheardNode::id, UnheardNode::admin)
        .containsExactly(tuple(3, "n3:9094"));
    assertThat(scenario.askToRecover(survivor, true))
        .asString()
        .startsWith("nodes [3] may only be cut off");
    var request = new RecoverRequest(true, List.of(3));
    clients.repeat(200, () -> true, via -> via.operator().recover(request, _ -> {}, _ -> {}));
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
  }

  @Test
  void soDoesOneWhoseNewAddressTheCatalogHasTaken() {
    begin(5, 0);
    List<Machine> lost = List.of(follower(0), follower(1));
    Machine survivor = leader();
    lost.getFirst().moveAdminTo("elsewhere:9094");
    lose(lost);
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    int moved = lost.getFirst().id();

    assertThat(((RecoveryPlan) scenario.askToRecover(survivor, false)).mustBeStopped())
        .map(UnheardNode::id, UnheardNode::admin)
        .containsExactly(tuple(moved, "n" + moved + ":9094"));
  }

  /** With five nodes, the catalog has taken the new address. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void andOneThatHasTheDefaultAdminAddressOnBothMachines(int nodes) {
    begin(nodes, 0);
    Machine moved = follower(0);
    moved.kill();
    moved.moveAdminTo("127.0.0.1:9292");
    moved.movePeerPortTo("before:9192");
    moved.start();
    scenario.runFor(3_000);
    List<Machine> others = members().stream().filter(it -> !it.equals(moved)).toList();
    moved.movePeerPortTo("elsewhere:9192");
    lose(List.of(moved, others.getFirst()));
    scenario.runFor(3_000);

    assertThat(((RecoveryPlan) scenario.askToRecover(others.getLast(), false)).mustBeStopped())
        .map(UnheardNode::id, UnheardNode::admin)
        .contains(tuple(moved.id(), "before:9292"));
  }

  @Test
  void aPartitionThatStartedWithALeapKeepsStoresThatOutliveItsJournals() {
    begin(5, 0);
    lose(realm.allBut(List.of(realm.machines().getFirst())));
    scenario.recoverLostDisks();
    addPartition("orders");
    write(10);
    scenario.runFor(1_000);
    List<Batch> written = clients.readFrom(partition, 0);
    List<Machine> members = members().stream().toList();
    members.forEach(it -> it.process().run(() -> it.process().store().flush(() -> {})));
    scenario.runFor(100);
    for (Machine machine : members) {
      machine.kill();
      machine.drive().damageJournal();
      check.diskLost(machine.id());
    }
    realm.heal();
    scenario.runFor(3_000);

    recoverThrough(realm.allBut(members).getFirst());

    assertThat(written.getFirst().getBaseOffset()).isGreaterThanOrEqualTo(LEAST_GAP_END);
    assertThat(clients.readFrom(partition, 0)).isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesThatOutliveEveryJournalAreKept(boolean moved) {
    begin(5, 5);
    write(10);
    if (moved) {
      scenario.startMove(OLD, NEW);
      retireTheOldCluster();
    }
    scenario.runFor(1_000);
    List<Batch> written = clients.readFrom(partition, 0);
    List<Machine> members = members().stream().toList();
    members.forEach(it -> it.process().run(() -> it.process().store().flush(() -> {})));
    scenario.runFor(100);
    if (moved) {
      // Then no node knows where the partition had gone.
      realm.cluster(NEW).forEach(Machine::kill);
    }
    for (Machine machine : members) {
      machine.kill();
      machine.drive().damageJournal();
      check.diskLost(machine.id());
    }
    realm.heal();
    scenario.runFor(3_000);

    recoverThrough(
        realm.cluster(moved ? NEW : OLD).stream()
            .filter(not(members::contains))
            .findAny()
            .orElseThrow());

    assertThat(clients.readFrom(partition, 0)).isEqualTo(written);
  }

  @Test
  void aListingDeletesNoCopyThatItsPartitionHasLeft() {
    begin(3, 7);
    write(5);
    Machine stale = missTheMove();
    lose(members());

    scenario.askToRecover(stale, false);
    scenario.runFor(1_000);
    scenario.recoverLostDisks();

    assertThat(clients.readFrom(partition, 0)).hasSizeGreaterThan(1);
  }

  @Test
  void aClusterWithNoDiskLeftIsNotCalledWhole() {
    begin(3, 3);
    lose(realm.cluster(NEW));

    assertThat(scenario.askToRecover(leader(), false))
        .isEqualTo("no disk of cluster new is left: stop its nodes, and run 'baton abandon new'");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.STEADY_AGES, FeatureLevel.OLDEST - 1})
  void aRealmOfAnEarlierReleaseIsRecoveredOnceItsNodesHaveThisBuild(int level) {
    begin(Layout.of(3, 0), it -> it.foundAt(level));
    write(3);
    Machine survivor = leader();
    lose(scenario.followers(partition));

    realm.machines().forEach(Machine::kill);
    realm.machines().forEach(machine -> machine.install("v2", FeatureLevel.LATEST));
    realm.heal();
    scenario.runFor(2_000);
    assertThat((RecoveryPlan) scenario.askToRecover(survivor, false))
        .matches(RecoveryPlan::raisesFeatureLevel);
    scenario.recoverLostDisks();

    scenario.runUntil(
        "the level has risen",
        () -> survivor.process().status().featureLevel() == FeatureLevel.OLDEST);
    demandThatAllIsWhole();
  }

  @Test
  void aConsumerThatHadReadLostRecordsMissesNoNewOne() {
    begin(3, 0);
    write(3);
    List<Machine> others = List.of(leader(), follower(1));
    follower(0).powerOff();
    write(5);
    long position = endOf(clients.readFrom(partition, 0));
    lose(others);

    long gapEnd = recover();

    assertThat(clients.readFrom(partition, position)).isEmpty();
    write(20);
    assertThat(clients.readFrom(partition, position).getFirst().getBaseOffset()).isEqualTo(gapEnd);
    demandThatAllIsWhole();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void oldDisksThatTurnUpForkNothingAndBringNoRecordBack(int found) {
    begin(3, 0);
    write(3);
    Machine survivor = follower(0);
    List<Machine> others = List.of(leader(), follower(1));
    survivor.powerOff();
    write(5);
    lose(others);
    scenario.recoverLostDisks();
    write(5);
    scenario.runFor(1_000);
    List<Batch> recovered = clients.readFrom(partition, 0);

    others.subList(0, found).forEach(this::restore);
    realm.heal();
    isolate(survivor);
    scenario.runFor(10_000);
    realm.heal();
    scenario.recoverLostDisks();

    demandThatAllIsWhole();
    others.getFirst().kill();
    realm.heal();
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    Broker returned = others.getFirst().process().broker();
    var readings = new ArrayList<Broker.Reading>();
    others.getFirst().process().run(() -> returned.read(partition, 0, 1 << 20, readings::add));
    scenario.runUntil("it reads", () -> !readings.isEmpty());
    assertThat(recovered).containsAll(readings.getFirst().batches());
  }

  @Test
  void theFloorKeepsOutALostLegOfWhichEveryDiskTurnsUp() {
    begin(9, 0);
    write(3);
    List<Machine> members = members();
    lose(members);
    List<RecoveryPlan.Partition> first = scenario.recoverLostDisks();
    assertThat(first).anyMatch(it -> it.partition().equals("orders-0") && it.node() == 0);
    write(3);
    scenario.runFor(1_000);

    members.forEach(this::restore);
    realm.heal();
    wires.drop((_, _, message) -> message.getRoute().getPartition() == partition.packed());
    scenario.runFor(10_000);
    realm.heal();

    assertThat(recover()).isGreaterThan(gapEnd(first) + 10 * RecoveryJumps.OFFSETS_PER_SECOND);
    demandThatAllIsWhole();
  }

  @Test
  void aDiskThatTurnsUpDropsTheRecordsThatOverruledTheSurvivorsTail() {
    begin(3, 0);
    write(2);
    List<Machine> others = overrule(leader());
    lose(others);

    demandThatAnOldDiskFallsInLine(others.getFirst());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesThatOutliveTheirJournalsDoNotSplitTheLogAndAreKept(boolean overTheSurvivorsTail) {
    begin(3, 0);
    write(2);
    List<Machine> others = scenario.followers(partition);
    depose(overTheSurvivorsTail ? this::cutOffWithATail : this::isolate);
    write(6);
    scenario.runFor(1_000);
    List<Batch> written = clients.readFrom(partition, 0);
    for (Machine machine : others) {
      machine.process().run(() -> machine.process().store().flush(() -> {}));
    }
    scenario.runFor(100);
    for (Machine machine : others) {
      machine.kill();
      machine.drive().damageJournal();
      check.diskLost(machine.id());
    }
    realm.heal();
    scenario.runFor(3_000);

    scenario.recoverLostDisks();

    awaitRelease();
    assertThat(clients.readFrom(partition, 0)).startsWith(written.toArray(Batch[]::new));
    demandThatAllIsWhole();
  }

  @Test
  void suchADiskStartsAgainWhileItsJournalStillHasThem() {
    begin(Layout.wide(3, 0), _ -> {});
    write(2);
    List<Machine> others = overrule(leader());
    lose(others);
    Machine found = others.getFirst();
    demandThatAnOldDiskFallsInLine(found);
    Incarnation process = found.process();
    process.run(() -> process.store().flush(() -> {}));
    scenario.runFor(1_000);

    found.kill();
    realm.heal();

    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    demandThatAllIsWhole();
  }

  /** Both it and its successor count the same leader epoch, as its own never began. */
  @Test
  void soDoesItIfTheSurvivorWasCutOffAsItWasElected() {
    begin(3, 0);
    write(2);
    Mend appends = drop(PeerMessage::hasAppend);
    Mend cut = isolate(leader());
    var elected = new ArrayList<Machine>();
    realm.addWitness(
        new Witness() {
          @Override
          public void leading(Member leader, PartitionId led, long leg, long term) {
            if (led.equals(partition)) {
              elected.add(realm.machine(leader.getNode()));
            }
          }
        });
    scenario.runUntil("another is elected", () -> !elected.isEmpty());
    Machine survivor = elected.getFirst();
    cutOffWithATail(survivor);
    appends.mend();
    cut.mend();
    write(6);
    scenario.runFor(1_000);
    List<Machine> others = realm.allBut(List.of(survivor));
    lose(others);

    demandThatAnOldDiskFallsInLine(others.getFirst());
  }

  /** No disk that is left knows that other records were acknowledged at the tail's offsets. */
  @Test
  void aTailThatMayHaveBeenOverruledIsListedAsAtRiskAndNeverReplayedAsCommitted() {
    begin(3, 0);
    write(2);
    Machine survivor = leader();
    long confirmedEnd = endOf(clients.readFrom(partition, 0));
    lose(overrule(survivor));

    assertThat(scenario.recoverLostDisks().getLast().atRiskFrom()).isEqualTo(confirmedEnd);
    survivor.powerOff();
    realm.heal();

    demandThatAllIsWhole();
  }

  @Test
  @ExpectedToFail("The survivor cannot tell whether the lost disks had its tail, or another")
  void noOffsetThatWasReadHoldsAnotherRecord() {
    begin(3, 0);
    write(2);
    List<Machine> others = overrule(leader());
    List<Batch> read = clients.readFrom(partition, 0);
    lose(others);

    scenario.recoverLostDisks();

    assertThat(read)
        .containsAll(
            clients.readFrom(partition, 0).stream()
                .filter(it -> it.getBaseOffset() < endOf(read))
                .toList());
  }

  @Test
  @ExpectedToFail("Its disks are byte for byte those of a cluster that lost power at the backup")
  void aClusterThatIsRestoredFromBackupsUsesNoOffsetAgain() {
    begin(3, 0);
    write(2);
    realm.machines().forEach(it -> lostDisks.put(it, it.drive().backup()));
    write(10);
    realm.machines().forEach(Machine::powerOff);

    realm.machines().forEach(this::restore);
    realm.heal();

    write(10);
  }

  @Test
  void aClusterThatKnowsItIsRestoredWaitsForARecoveryWhichKeepsTheBackupsRecords()
      throws IOException {
    begin(5, 0);
    write(2);
    scenario.runFor(1_000);
    List<Batch> saved = clients.readFrom(partition, 0);
    realm.machines().forEach(it -> lostDisks.put(it, it.drive().backup()));
    write(10);
    realm.machines().forEach(Machine::powerOff);
    for (MemoryDisk backup : lostDisks.values()) {
      backup.openOrCreate("restored").close();
    }

    demandThatARestoreWaitsForARecovery(realm.machines(), saved);
  }

  /** The witnesses are a linked cluster, or the one member that is not restored but lags. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatANodeWhichStayedUpHasSeenFurtherOn(boolean linked) {
    begin(3, linked ? 3 : 0);
    write(2);
    scenario.runFor(1_000);
    List<Batch> saved = clients.readFrom(partition, 0);
    List<Machine> restored = linked ? members() : List.of(leader(), follower(0));
    int laggard = follower(1).id();
    restored.forEach(it -> lostDisks.put(it, it.drive().backup()));
    wires.drop((_, to, message) -> to == laggard && isOurs(message));
    write(10);
    scenario.runFor(1_000);
    restored.forEach(Machine::powerOff);

    demandThatARestoreWaitsForARecovery(restored, saved);
  }

  @Test
  void soDoesAPartitionWithOneSuchMemberAndOneThatIsEmptied() {
    begin(3, 3);
    List<Batch> saved = turnBackBehindALaggard(1);

    demandThatARestoreWaitsForARecovery(List.copyOf(lostDisks.keySet()), saved);
  }

  @Test
  void aRestartDoesNotEndTheWaitAndNoneAfterTheRecoveryBeginsIt() {
    begin(5, 3);
    turnBackBehindALaggard(2);
    List<Machine> restored = List.copyOf(lostDisks.keySet());
    restored.forEach(it -> check.diskLost(it.id()));
    restored.forEach(this::restore);
    realm.heal();
    scenario.runFor(10_000);

    restored.forEach(Machine::powerOff);
    realm.heal();
    scenario.runFor(5_000);

    long gapEnd = recover();
    realm.machines().forEach(Machine::powerOff);
    realm.heal();
    assertThat(produce(0).getOffset()).isEqualTo(gapEnd);
  }

  @Test
  void norDoesACrashThatComesBeforeTheNodesHaveSavedWhatTheyWereTold() throws IOException {
    begin(5, 3);
    List<Batch> saved = turnBackBehindALaggard(2);
    List<Machine> restored = List.copyOf(lostDisks.keySet());
    runRestored(restored);

    for (Machine machine : restored) {
      MemoryDisk crashed = machine.drive().backup();
      crashed.delete("turn-back");
      lostDisks.put(machine, crashed);
    }

    demandThatARestoreWaitsForARecovery(restored, saved);
  }

  /** They are further on than the first snapshots have come since, and behind the lost disks. */
  @Test
  void norDoLaterSnapshotsThatAreTriedNext() {
    begin(5, 3);
    List<Machine> restored = List.of(leader(), follower(0));
    restored.forEach(it -> lostDisks.put(it, it.drive().backup()));
    Map<Machine, MemoryDisk> early = Map.copyOf(lostDisks);
    write(300);
    List<Batch> saved = turnBackBehindALaggard(2);
    Map<Machine, MemoryDisk> late = Map.copyOf(lostDisks);
    lostDisks.putAll(early);
    runRestored(restored);

    lostDisks.putAll(late);

    demandThatARestoreWaitsForARecovery(restored, saved);
  }

  @Test
  void norDoSnapshotsThatAreTriedAfterEmptyDisks() {
    begin(5, 3);
    List<Batch> saved = turnBackBehindALaggard(2);
    List<Machine> restored = List.copyOf(lostDisks.keySet());
    Map<Machine, MemoryDisk> snapshots = Map.copyOf(lostDisks);
    lostDisks.replaceAll((machine, _) -> new MemoryDisk(machine.id()));
    runRestored(restored);

    lostDisks.putAll(snapshots);

    demandThatARestoreWaitsForARecovery(restored, saved);
  }

  /** They are off again once they have had time to be admitted. */
  private void runRestored(List<Machine> restored) {
    restored.forEach(it -> check.diskLost(it.id()));
    restored.forEach(this::restore);
    realm.heal();
    scenario.runFor(5_000);
    restored.forEach(Machine::powerOff);
  }

  /** Two members take writes that the third misses. Those with no snapshot are emptied. */
  private List<Batch> turnBackBehindALaggard(int snapshots) {
    write(2);
    scenario.runFor(1_000);
    List<Batch> saved = clients.readFrom(partition, 0);
    List<Machine> ahead = List.of(leader(), follower(0));
    Machine laggard = follower(1);
    ahead.subList(0, snapshots).forEach(it -> lostDisks.put(it, it.drive().backup()));
    ahead.forEach(it -> lostDisks.putIfAbsent(it, new MemoryDisk(1)));
    wires.drop((_, to, message) -> to == laggard.id() && isOurs(message));
    write(10);
    scenario.runFor(1_000);
    ahead.forEach(Machine::powerOff);
    return saved;
  }

  @Test
  void noMemberVotesBeforeSuchANodeHasHadTimeToTellIt() {
    begin(3, 3);
    write(2);
    scenario.runFor(1_000);
    List<Machine> restored = members();
    List<Machine> late = restored.subList(1, 3);
    restored.forEach(it -> lostDisks.put(it, it.drive().backup()));
    write(10);
    scenario.runFor(3_000);
    restored.forEach(Machine::powerOff);
    restored.forEach(it -> check.diskLost(it.id()));
    restored.forEach(this::restore);

    restored.getFirst().start();
    scenario.runFor(3_000);
    Mend slowLinks = wires.cut(late, realm.allBut(restored));
    late.forEach(Machine::start);
    scenario.runFor(1_000);
    slowLinks.mend();
    scenario.runFor(10_000);

    assertThat(restored.getFirst().process().status().problems())
        .isNotEmpty()
        .allMatch(it -> it.cause().contains("restored"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aRecoveryFromABackupPassesThoseThatTheBackupLacks(int forgotten) throws IOException {
    MemoryDisk backup = beginWithABackup();
    goBackTo(backup);
    for (int more = 1; more < forgotten; more++) {
      lose(scenario.followers(partition));
      scenario.recoverLostDisks();
    }
    long offset = produce(0).getOffset();
    int topic = scenario.createTopic("lost", 1).topic();
    List<Long> producerIds = newProducerIds();

    goBackTo(backup);

    assertThat(produce(0).getOffset()).isGreaterThan(offset + RecoveryJumps.OFFSETS_PER_SECOND);
    assertThat(scenario.createTopic("other", 1).topic()).isNotEqualTo(topic);
    assertThat(newProducerIds()).doesNotContainAnyElementsOf(producerIds);
  }

  @Test
  void soDoesItsLeaderEpochThoughOneClockIsBehind() throws IOException {
    MemoryDisk backup = beginWithABackup();
    goBackTo(backup);
    long offset = produce(0).getOffset();
    int epoch = route().getLeaderEpoch();
    scenario.runFor(10_000);
    realm.machines().getFirst().skewWallClock(-HOUR_MS);

    goBackTo(backup);

    assertThat(produce(0).getOffset()).isGreaterThan(offset);
    assertThat(route().getLeaderEpoch()).isGreaterThan(epoch);
  }

  @Test
  void andAfterSeveralRecoveriesInARow() throws IOException {
    MemoryDisk backup = beginWithABackup();
    for (int forgotten = 0; forgotten < 3; forgotten++) {
      lose(scenario.followers(partition));
      scenario.recoverLostDisks();
      scenario.runFor(20_000);
    }
    int epoch = route().getLeaderEpoch();

    goBackTo(backup);

    assertThat(route().getLeaderEpoch()).isGreaterThan(epoch);
  }

  @Test
  void andAfterOneWhoseClocksHadNotPassedTheLast() throws IOException {
    MemoryDisk backup = beginWithABackup();
    goBackTo(backup);
    realm.machines().forEach(it -> it.skewWallClock(-20_000));
    lose(scenario.followers(partition));
    scenario.recoverLostDisks();
    long offset = produce(0).getOffset();
    realm.machines().forEach(it -> it.skewWallClock(0));

    goBackTo(backup);

    assertThat(produce(0).getOffset()).isGreaterThan(offset);
  }

  /** The last release adds to the offset and to the leg, whatever the clock says. */
  @Test
  void aLeapPassesOneThatAnEarlierReleaseHasPutAheadOfTheClock() {
    begin(3, 0);
    lose(scenario.followers(partition));
    long end = recover() + 1;
    Route.Builder lost = route().toBuilder().setVersion(route().getVersion() + (1L << 40));
    long leg = route().getLeg().getNumber() + RecoveryJumps.LEG;
    lost.getLegBuilder().setNumber(leg);
    long resumedAt =
        (Math.round((double) end / LEAST_GAP_END) + leg / RecoveryJumps.LEG) * LEAST_GAP_END;

    var catalog = CatalogContent.empty();
    long timeS = RecoveryJumps.timeS(lost.build(), catalog, realm.wallClockMs() + HOUR_MS);

    assertThat(RecoveryJumps.resumeOffset(0, leg + RecoveryJumps.LEG, timeS, false))
        .isGreaterThan(resumedAt + LEAST_GAP_END / 4);
  }

  /**
   * The second realm is the first after a restore to before the link, and a turn of the counter.
   */
  @Test
  void aClusterThatIsLinkedInAForgottenOnesPlaceGivesOtherProducerIds() {
    begin(3, 3);
    List<Long> forgotten = newProducerIds(NEW);

    begin(Layout.of(3, 3), it -> it.timeline().runFor(1L << 26));

    assertThat(newProducerIds(NEW)).doesNotContainAnyElementsOf(forgotten);
  }

  @Test
  void aTopicThatTheBackupLacksPassesItsLostOffsetsWhenItIsCreatedAgain() throws IOException {
    MemoryDisk backup = beginWithABackup();
    partition = scenario.createTopic("later", 1);
    long offset = produce(0).getOffset();
    goBackTo(backup);

    scenario.createTopic("later", 1);
    scenario.runFor(500);
    Topic again = realm.machines().getFirst().process().broker().catalog().topic("later");
    partition = new PartitionId(again.getNumber(), 0);

    assertThat(produce(0).getOffset()).isGreaterThan(offset);
    addPartition("later");
    assertThat(produce(0).getOffset()).isGreaterThan(LEAST_GAP_END);
  }

  @Test
  void soDoesOneThatIsCreatedAgainWhileBuildsAreMixed() {
    demandAGapInMidUpgrade(FeatureLevel.OLDEST);
  }

  private void demandAGapInMidUpgrade(int level) {
    begin(Layout.of(3, 0), it -> it.foundAt(level));
    lose(scenario.followers(partition));
    scenario.recoverLostDisks();
    Machine upgraded = realm.machines().getLast();
    upgraded.kill();
    upgraded.install("next", FeatureLevel.LATEST);
    upgraded.start();
    scenario.runFor(3_000);

    partition = scenario.createTopic("forgotten", 1);

    assertThat(produce(0).getOffset()).isPositive();
  }

  /** Nodes wait for the catalog to reach versions that they have heard of, from old disks too. */
  @Test
  void theCatalogsVersionPassesAnyNumberOfLostChanges() throws IOException {
    MemoryDisk backup = beginWithABackup();
    for (int i = 0; i < 1_100; i++) {
      var configs = Map.of("retention.ms", Long.toString(HOUR_MS + i));
      Incarnation process = leader().process();
      Topic topic = process.broker().catalog().topic("orders");
      var replies = new ArrayList<Reply>();
      process.run(
          () -> process.broker().topics().configure(topic, configs, List.of(), replies::add));
      scenario.runUntil("the topic is changed", () -> !replies.isEmpty());
    }
    long lost = leader().process().broker().catalog().version();

    goBackTo(backup);

    assertThat(leader().process().broker().catalog().version()).isGreaterThan(lost);
  }

  @Test
  @ExpectedToFail("Nothing that is left knows of the first recovery, not even a clock")
  void soDoesOneForWhichTheClocksHaveGoneBackToo() throws IOException {
    MemoryDisk backup = beginWithABackup();
    goBackTo(backup);
    long offset = produce(0).getOffset();
    realm.machines().forEach(it -> it.skewWallClock(-HOUR_MS));

    goBackTo(backup);

    assertThat(produce(0).getOffset()).isGreaterThan(offset);
  }

  @Test
  @ExpectedToFail("That release adds to whatever the clock gave, and nothing that is left knows")
  void orOneThatAnEarlierReleaseHasMadeWithinDays() throws IOException {
    MemoryDisk backup = beginWithABackup(1);
    long resumedAt =
        (Math.round((double) produce(0).getOffset() / LEAST_GAP_END) + 2) * LEAST_GAP_END;

    goBackTo(backup);

    assertThat(produce(0).getOffset()).isGreaterThan(resumedAt);
  }

  @Test
  void aBackupThatIsRestoredTwiceUsesNoOffsetAgainAfterManyRecoveries() throws IOException {
    begin(3, 0);
    demandAPassAfterManyRecoveries(0);
  }

  @Test
  void norIfItHasMissedTwo() throws IOException {
    begin(3, 0);
    demandAPassAfterManyRecoveries(1);
  }

  @Test
  @ExpectedToFail(
      value = "An earlier release may have made the second, and adds to what the clock gave",
      withExceptions = AssertionError.class)
  void norIfItHasMissedTwoBelowLevel10() throws IOException {
    begin(Layout.of(3, 0), it -> it.foundAt(FeatureLevel.TIMED_LEAPS - 1));
    demandAPassAfterManyRecoveries(1);
  }

  private void demandAPassAfterManyRecoveries(int moreMissed) throws IOException {
    MemoryDisk backup = backUpAfter(30);
    goBackTo(backup);
    recoverRepeatedly(moreMissed);
    long offset = produce(0).getOffset();

    goBackTo(backup);

    assertThat(produce(0).getOffset()).isGreaterThan(offset);
  }

  private void recoverRepeatedly(int times) {
    for (int i = 0; i < times; i++) {
      lose(realm.machines().subList(1, 3));
      scenario.recoverLostDisks();
    }
  }

  /** The last is beyond what a leader epoch can count. */
  @ParameterizedTest
  @ValueSource(longs = {-HOUR_MS, -90_000 * HOUR_MS, 900_000 * HOUR_MS})
  void aRecoveryWithNoCopyPassesTheLastWhateverAllClocksSay(long skewMs) {
    begin(9, 0);
    lose(members().subList(0, 2));
    scenario.recoverLostDisks();
    long offset = produce(0).getOffset();
    awaitRelease();
    lose(members());
    realm.machines().forEach(it -> it.skewWallClock(skewMs));

    scenario.recoverLostDisks();

    assertThat(produce(0).getOffset()).isEqualTo(offset + 1_000_000_000_000L);
  }

  @Test
  void nothingIsRecoveredWhileMostClocksDiffer() {
    begin(3, 0);
    Machine survivor = leader();
    follower(0).skewWallClock(-HOUR_MS);
    follower(1).skewWallClock(HOUR_MS);
    lose(scenario.followers(partition));

    assertThat(scenario.askToRecover(survivor, true)).asString().contains("clocks differ");
  }

  private MemoryDisk beginWithABackup() throws IOException {
    return beginWithABackup(0);
  }

  private MemoryDisk beginWithABackup(int earlierRecoveries) throws IOException {
    begin(3, 0);
    return backUpAfter(earlierRecoveries);
  }

  private MemoryDisk backUpAfter(int earlierRecoveries) throws IOException {
    write(2);
    scenario.runFor(1_000);
    // They would stop the run at the first leg that is led twice.
    scenario.checks().witnesses().forEach(realm::removeWitness);
    realm.removeWitness(check);
    recoverRepeatedly(earlierRecoveries);
    MemoryDisk backup = realm.machines().getFirst().drive().backup();
    backup.openOrCreate("restored").close();
    return backup;
  }

  private void goBackTo(MemoryDisk backup) {
    Machine first = realm.machines().getFirst();
    first.restore(backup);
    lose(realm.allBut(List.of(first)));
    scenario.recoverLostDisks();
  }

  private List<Long> newProducerIds() {
    return realm.serving().stream().map(it -> it.broker().nextProducerId().orElseThrow()).toList();
  }

  private List<Long> newProducerIds(String cluster) {
    return realm.cluster(cluster).stream()
        .map(it -> it.process().broker().nextProducerId().orElseThrow())
        .toList();
  }

  /** Gives the offset at which the list says that the partition goes on. */
  private long recover() {
    return gapEnd(scenario.recoverLostDisks());
  }

  private static long gapEnd(List<RecoveryPlan.Partition> recovered) {
    long end =
        recovered.stream()
            .filter(it -> it.partition().equals("orders-0"))
            .mapToLong(RecoveryPlan.Partition::resumesAt)
            .max()
            .orElseThrow();
    assertThat(end).isGreaterThanOrEqualTo(LEAST_GAP_END);
    return end;
  }

  private void demandThatARestoreWaitsForARecovery(List<Machine> restored, List<Batch> saved) {
    restored.forEach(it -> check.diskLost(it.id()));
    restored.forEach(this::restore);
    realm.heal();
    scenario.runFor(10_000);

    assertThat(restored.getFirst().process().status().problems())
        .isNotEmpty()
        .allMatch(it -> it.cause().contains("restored") && it.remedy().contains("baton recover"));
    long gapEnd = recover();
    write(1);
    assertThat(clients.readFrom(partition, 0)).startsWith(saved.toArray(Batch[]::new));
    assertThat(clients.readFrom(partition, endOf(saved)).getFirst().getBaseOffset())
        .isEqualTo(gapEnd);
    demandThatAllIsWhole();
  }

  @Test
  void aTailIsDroppedIfAnyRouteShowsThatItWasOverruled() {
    begin(3, 1);
    write(2);
    List<Batch> confirmed = clients.readFrom(partition, 0);
    Machine survivor = leader();
    lose(overrule(survivor));

    recoverThrough(realm.cluster(NEW).getFirst());

    assertThat(clients.readFrom(partition, 0))
        .filteredOn(it -> it.getBaseOffset() < LEAST_GAP_END)
        .allMatch(it -> it.getBaseOffset() < endOf(confirmed));
    demandThatAllIsWhole();
  }

  /** The batches are put there directly, as a crash leaves them only within a very short window. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordsThatReachedTheSurvivorsStoreBeforeItsJournalAreKept(boolean overItsOwnTail) {
    begin(3, 0);
    write(2);
    Machine survivor = leader();
    List<Machine> others = scenario.followers(partition);
    depose(overItsOwnTail ? this::cutOffWithATail : this::isolate);
    // The survivor would hold a write that was sent to it, and pass it on after the recovery.
    writeThrough(others.getFirst(), 6);
    List<Batch> all = clients.readFrom(partition, 0);
    // One is left out, as when a snapshot is all that a follower gets of some entries.
    var kept = new ArrayList<>(all);
    kept.remove(all.size() - 2);
    Incarnation process = survivor.process();
    process.run(() -> kept.forEach(batch -> process.store().add(partition, batch)));
    scenario.runFor(200);
    lose(others);

    scenario.recoverLostDisks();

    List<Batch> after = clients.readFrom(partition, 0);
    assertThat(after).startsWith(kept.toArray(Batch[]::new));
    assertThat(after.subList(kept.size(), after.size()))
        .as("writes that the survivor held through its cut, and deliveries")
        .allMatch(it -> it.getBaseOffset() >= LEAST_GAP_END)
        .map(Batch::getPayload)
        .doesNotHaveDuplicates()
        .noneMatch(payload -> all.stream().anyMatch(it -> it.getPayload().equals(payload)))
        .filteredOn(payload -> !payload.toStringUtf8().startsWith("later "))
        .as("those that are no deliveries")
        .hasSizeLessThanOrEqualTo(overItsOwnTail ? TAIL_WRITES : 0);
    demandThatAllIsWhole();
  }

  /** Its partition has a quorum throughout, and the leader never sends an entry twice unasked. */
  @Test
  void aFollowerConfirmsWritesWhileItsRecoveredControlGoesToDisk() {
    begin(5, 0);
    List<Machine> survivors = List.of(leader(), follower(0));
    Machine follower = follower(0);
    Incarnation leader = leader().process();
    // The leader's node is then behind on control, so the follower has the best copy.
    wires.drop((_, to, message) -> to == leader().id() && isOf(PartitionId.control(OLD), message));
    Machine restarted = realm.allBut(members()).getFirst();
    restarted.kill();
    restarted.start();
    scenario.runFor(2_000);
    lose(realm.allBut(survivors));

    awaitAdoption(PartitionId.control(OLD), follower);
    realm.allBut(survivors).forEach(Machine::powerOff);
    var replies = new ArrayList<Reply>();
    leader.run(() -> clients.write(leader, partition, check::acknowledged, replies::add));
    scenario.runUntil("the write is answered", () -> !replies.isEmpty());

    assertThat(replies.getFirst().getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void aNodeKnowsItsTopicsWhileItsRecoveredCatalogGoesToDisk() {
    begin(3, 0);
    Machine survivor = leader();
    lose(scenario.followers(partition));

    awaitAdoption(PartitionId.CATALOG, survivor);

    assertThat(survivor.process().broker().catalog().topic("orders")).isNotNull();
  }

  /** The survivor was away, came back by a snapshot, and had yet to copy what it had missed. */
  @Test
  void recordsOnBothSidesOfAHoleThatNoDiskCanFillAreKept() {
    begin(3, 0);
    write(5);
    scenario.runFor(1_000);
    List<Batch> before = clients.readFrom(partition, 0);
    Machine survivor = follower(0);
    survivor.kill();
    write(10);
    scenario.runFor(1_000);
    drop(PeerMessage::hasHistoryRequest);
    survivor.start();
    scenario.runFor(3_000);
    long holeEnd = endOf(clients.readFrom(partition, 0));
    write(5);
    scenario.runFor(1_000);
    List<Batch> after = clients.readFrom(partition, holeEnd);
    lose(realm.allBut(List.of(survivor)));

    assertThat(scenario.recoverLostDisks())
        .filteredOn(it -> it.partition().equals("orders-0") && it.node() == 0)
        .singleElement()
        .satisfies(it -> assertThat(it.atRisk()).endsWith("which no disk holds"))
        .satisfies(it -> assertThat(it.resumesAt()).isBetween(endOf(before) + 1, holeEnd));

    assertThat(clients.readFrom(partition, 0)).containsAll(before).containsAll(after);
    awaitRelease();
    demandThatAllIsWhole();
  }

  @Test
  void nothingIsRecoveredWhileANodeThatMayHaveABetterCopyIsDown() {
    begin(3, 0);
    Machine survivor = leader();
    Machine down = follower(0);
    lose(List.of(follower(1)));
    down.powerOff();
    scenario.runFor(2_000);

    assertThat(scenario.askToRecover(survivor, true))
        .isEqualTo(
            "nodes [" + down.id() + "] may hold the best copies: start them, blank if need be");
    realm.heal();
    assertThat(scenario.recoverLostDisks()).isEmpty();
  }

  @Test
  void aTopicThatHasLostItsQuorumCanBeDeletedAndItsNameUsedAgain() {
    begin(6, 0);
    write(3);
    Topic topic = leader().process().broker().catalog().topic("orders");
    List<Machine> others = scenario.followers(partition);
    lose(others);

    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "delete",
        (via, next) -> admin.delete(via, topic, next),
        it -> Replies.isOk(it) || it.getStatus() == Status.NOT_FOUND);
    scenario.runFor(10_000);

    assertThat(scenario.createTopic("orders", 1).topic()).isGreaterThan(partition.topic());
  }

  private void begin(int oldNodes, int newNodes) {
    begin(Layout.of(oldNodes, newNodes), _ -> {});
  }

  private void begin(Layout layout, Consumer<Realm> beforeBoot) {
    start(layout, 1, beforeBoot);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    realm.addWitness(check);
    clients = new UncheckedClients(scenario, new Dice(1));
  }

  private void recoverThrough(Machine via) {
    realm.demand(
        "the recovery ends",
        Scenario.STEP_LIMIT_MS,
        () -> {
          Object answer = scenario.askToRecover(via, true);
          return answer instanceof RecoveryPlan plan && plan.done() ? null : answer;
        });
  }

  private void write(int batches) {
    for (int i = 0; i < batches; i++) {
      clients.insistOnWrite(partition, check::acknowledged);
    }
  }

  private void writeThrough(Machine machine, int batches) {
    Incarnation via = machine.process();
    for (int i = 0; i < batches; i++) {
      var replies = new ArrayList<Reply>();
      via.run(() -> clients.write(via, partition, check::acknowledged, replies::add));
      scenario.runUntil("the write is answered", () -> !replies.isEmpty());
      assertThat(replies.getFirst().getStatus()).isEqualTo(Status.OK);
    }
  }

  private Reply produce(int sequence) {
    return produce(sequence, Records.Predecessor.UNKNOWN);
  }

  private Reply produce(int sequence, Records.Predecessor predecessor) {
    return produce(sequence, predecessor, Replies::isOk);
  }

  /** As much of a Kafka batch's header as says who sent it. */
  private static ByteString header(long producer, int sequence) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(61).put(16, (byte) 2).putLong(43, producer).putInt(53, sequence));
  }

  private Reply produce(int sequence, Records.Predecessor predecessor, Predicate<Reply> willDo) {
    ByteString payload = header(7, sequence);
    var records =
        Records.newBuilder()
            .setProducerId(7)
            .setFirstSequence(sequence)
            .setPredecessor(predecessor)
            .setCount(1)
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload));
    return insistOn(Entry.newBuilder().setRecords(records), willDo);
  }

  private Reply insistOn(Entry.Builder entry, Predicate<Reply> willDo) {
    Request write = Requests.write(entry);
    return scenario.insist(
        "a write",
        (via, next) ->
            via.ask(
                "write",
                (server, done) -> server.broker().call(partition, write, done),
                _ -> {},
                next),
        willDo);
  }

  /** Gives the topic a second partition, which the story is then about. */
  private void addPartition(String topic) {
    scenario.<Reply>insist(
        "grow",
        (via, next) ->
            via.ask(
                "grow",
                (server, done) ->
                    server.broker().topics().grow(server.broker().catalog().topic(topic), 2, done),
                _ -> {},
                next),
        Replies::isOk);
    partition = new PartitionId(partition.topic(), 1);
    scenario.runFor(500);
  }

  /** Cuts the leader off with a tail, and gives the others once they have used its offsets. */
  private List<Machine> overrule(Machine leader) {
    List<Machine> others = scenario.followers(partition);
    depose(_ -> cutOffWithATail(leader));
    write(6);
    scenario.runFor(1_000);
    return others;
  }

  private void cutOffWithATail(Machine leader) {
    isolate(leader);
    Incarnation process = leader.process();
    for (int i = 0; i < TAIL_WRITES; i++) {
      process.run(() -> clients.write(process, partition, check::acknowledged, _ -> {}));
    }
  }

  private void demandThatAnOldDiskFallsInLine(Machine found) {
    scenario.recoverLostDisks();
    awaitRelease();

    restore(found);
    realm.heal();
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);

    new Recovery(scenario).demandThatAllVerifies();
    assertThat(count(Event.DIGEST_MISMATCH)).isZero();
  }

  /** Starts a recovery, and returns while the node's journal syncs the partition's new state. */
  private void awaitAdoption(PartitionId lost, Machine keeper) {
    keeper.drive().slowDownEvenly(100);
    var adopted = new AtomicBoolean();
    realm.addWitness(
        new Witness() {
          @Override
          public void on(Member at, Event event, PartitionId id) {
            if (event == Event.SNAPSHOT_INSTALLED && id.equals(lost) && !adopted.get()) {
              assertThat(at.getNode()).isEqualTo(keeper.id());
              adopted.set(true);
            }
          }
        });
    clients.repeat(
        200,
        () -> true,
        via -> via.operator().recover(new RecoverRequest(true, List.of()), _ -> {}, _ -> {}));
    scenario.runUntil("the state is adopted", adopted::get);
  }

  private static boolean isOf(PartitionId partition, PeerMessage message) {
    return message.hasAppend() && message.getPartition() == partition.packed();
  }

  /** The machines start again at once, blank. */
  private void lose(List<Machine> machines) {
    for (Machine machine : machines) {
      machine.powerOff();
      lostDisks.put(machine, machine.drive().backup());
      machine.wipe();
      check.diskLost(machine.id());
    }
    realm.heal();
    scenario.runFor(3_000);
  }

  private void restore(Machine machine) {
    machine.restore(lostDisks.get(machine));
    check.oldDiskReturned(machine.id());
  }

  private void demandThatAllIsWhole() {
    write(1);
    new Recovery(scenario).demandThatAllVerifies();
    assertThat(count(Event.DIGEST_MISMATCH)).isZero();
  }

  private List<String> audited(Machine via) {
    var trails = new ArrayList<Audit.Trail>();
    scenario.runFor(3_000);
    via.process().run(() -> via.process().audit().list(trails::add));
    scenario.runUntil("the trail is listed", () -> !trails.isEmpty());
    return trails.getFirst().actions().stream().map(Audit.Action::body).toList();
  }

  private static long endOf(List<Batch> batches) {
    return batches.getLast().getBaseOffset() + batches.getLast().getCount();
  }
}
