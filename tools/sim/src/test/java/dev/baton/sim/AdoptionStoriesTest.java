package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Adopter;
import dev.baton.core.api.Broker;
import dev.baton.core.api.Losses;
import dev.baton.core.api.MovePlan;
import dev.baton.core.api.MovePlan.Check;
import dev.baton.core.api.MovePlan.Result;
import dev.baton.core.api.MoveStatus;
import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.Risk;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.Digests;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.ReadMemory;
import dev.baton.core.model.Requests;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.AdoptionChange;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.KafkaAnswer;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaNotes;
import dev.baton.core.proto.ProducerRange;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.core.testing.SampleTransactions;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A realm that adopts Kafka, with the story in the place of Kafka and of the importer. */
class AdoptionStoriesTest extends Stories {
  private static final int EPOCH = 4;

  private PartitionId second;

  @BeforeEach
  void copyOneRecordOfEachPartition() {
    startAt(FeatureLevel.LATEST, Map.of());
  }

  private void startAt(int featureLevel, Map<String, String> configs) {
    var kafka = AdoptedKafka.newBuilder().setClusterId("theirs").build();
    scenario =
        Scenario.start(
            1,
            Layout.of(3, 0),
            it -> {
              it.foundAt(featureLevel);
              it.limitHeap(96 << 20);
              it.initBy(
                  (operator, done) -> operator.adopter().init(kafka, _ -> operator.init(done)));
            });
    realm = scenario.realm();
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    Topic topic =
        Topic.newBuilder()
            .setName("orders")
            .setKafkaId(ByteString.copyFrom(new byte[16]))
            .setReplicas(3)
            .putAllConfigs(configs)
            .build();
    Incarnation via = realm.machine(1).process();
    this.<Reply>await(via, done -> via.operator().adopter().createTopic(topic, 2, done));
    scenario.runFor(2_000);
    partition = new PartitionId(via.broker().catalog().topic("orders").getNumber(), 0);
    second = new PartitionId(partition.topic(), 1);
    for (PartitionId each : List.of(partition, second)) {
      step(each, it -> it.getWishBuilder().setOnBaton(true));
      step(each, it -> it.getEpochBuilder().setEpoch(EPOCH).setKafkaLeader(0));
      assertThat(copy(each, 0, 10).getStatus()).isEqualTo(Status.OK);
    }
  }

  @Test
  void aWavesCopiesStartAFewAtATimeAsOthersCatchUp() {
    Topic wide =
        Topic.newBuilder()
            .setName("wide")
            .setKafkaId(ByteString.copyFromUtf8("w".repeat(16)))
            .setReplicas(3)
            .build();
    Incarnation via = realm.machine(1).process();
    this.<Reply>await(via, done -> via.operator().adopter().createTopic(wide, 200, done));
    scenario.runFor(5_000);
    LongSupplier copying =
        () ->
            via.broker().routes().stream()
                .filter(it -> it.getUpstream().getWish().getOnBaton())
                .count();

    startHeldMove(0);
    assertThat(copying.getAsLong()).isBetween(10L, 50L);

    scenario.runFor(10_000);
    assertThat(copying.getAsLong()).isBetween(10L, 50L);

    var caughtUp = new HashSet<PartitionId>();
    for (int round = 0; round < 10; round++) {
      via.broker().routes().stream()
          .filter(it -> it.getUpstream().getWish().getOnBaton())
          .map(Routes::partition)
          .filter(caughtUp::add)
          .toList()
          .forEach(
              each -> {
                step(each, it -> it.getEpochBuilder().setEpoch(EPOCH).setKafkaLeader(0));
                step(each, it -> it.getCaughtUpBuilder().setEpoch(EPOCH).setCaughtUp(true));
              });
      scenario.runFor(500);
    }
    assertThat(copying.getAsLong()).isEqualTo(202);
  }

  @Test
  void aHeldPartitionTakesWritesOnlyUnderItsLeadersLease() {
    adopt();
    assertThat(write(partition).getStatus()).isEqualTo(Status.LED_BY_KAFKA);
    lease(5_000);
    assertThat(write(partition).getOffset()).isEqualTo(1);
    scenario.runFor(5_000);
    assertThat(write(partition).getStatus()).isEqualTo(Status.LED_BY_KAFKA);

    lease(60_000);
    depose(Machine::kill);
    assertThat(write(partition).getStatus()).isEqualTo(Status.LED_BY_KAFKA);
  }

  @Test
  void anOffsetThatHasLeftKafkaIsStoredBeyondTheLimit() {
    Entry.Builder entry = Entry.newBuilder();
    Commit.Builder commit = entry.getCommitBuilder().setOffset(1).setMetadata("x".repeat(100_000));
    Status status = Status.OK;
    for (int group = 0; group < 100 && status != Status.REFUSED; group++) {
      commit.setGroup("g" + group);
      status = call(partition, entry).getStatus();
      scenario.runFor(200);
    }
    assertThat(status).isEqualTo(Status.REFUSED);

    commit.setGeneration(Adoptions.IMPORTED_GENERATION);

    assertThat(call(partition, entry).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void aBatchThatComesBetweenTheTwoWritersWaitsForBaton() {
    step(partition, it -> it.getCaughtUpBuilder().setEpoch(EPOCH).setCaughtUp(true));
    var replies = new ArrayList<Reply>();
    Incarnation via = leader().process();
    via.run(() -> via.broker().call(partition, Requests.write(batch()), replies::add));
    lease(5_000);
    adopt();
    scenario.runUntil("an answer", () -> !replies.isEmpty());

    assertThat(replies.getFirst().getOffset()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"true, 4", "false, 5"})
  void aMarkerThatKafkaHasCleanedKeepsItsMeaning(boolean commit, int deltaBytes) {
    startAt(FeatureLevel.OLDEST, Map.of());
    Transaction name = SampleTransactions.name(7, 0, 0);
    copy(partition, 1, SampleTransactions.batch(name, 0).getPayload(), true);
    copy(partition, 2, SampleTransactions.cleanedMarker(name, commit, deltaBytes), true);

    Incarnation via = leader().process();
    Broker.Reading got =
        await(
            via,
            done -> via.broker().readCommitted(partition, 1, 1_000, ReadMemory.unlimited(), done));

    assertThat(got.batches()).hasSize(2);
    assertThat(got.aborted()).hasSize(commit ? 0 : 1);
    assertThat(via.broker().stability(partition).abortedBefore()).isEqualTo(commit ? 0 : 3);
  }

  @Test
  void onlyAProducerFromBeforeKafkasEndMayResumeAtAnySequence() {
    Broker broker = leader().process().broker();
    List<ProducerRange> resuming = broker.catalog().topic("orders").getFormerProducersList();
    long before = broker.nextProducerId().orElseThrow();
    abandon(true);
    scenario.runFor(3_000);
    long after = broker.nextProducerId().orElseThrow();

    assertThat(ProducerRanges.cover(resuming, before, 0)).isTrue();
    assertThat(ProducerRanges.cover(resuming, after, 0)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10, OK", "11, OUT_OF_SEQUENCE"})
  void fingerprintsAreImportedOnlyOnceEveryNodeFoldsThem(int level, Status ofOtherRecords) {
    startAt(level, Map.of());
    Entry.Builder other = batch();
    other.getRecordsBuilder().setProducerId(7).setFingerprint(2);
    step(
        partition,
        it ->
            it.getImportBuilder()
                .setEpoch(EPOCH)
                .setFromOffset(1)
                .addBatchesBuilder()
                .setBaseOffset(1)
                .setCount(1)
                .setPayload(other.getRecords().getPayload())
                .setChecksum(other.getRecords().getChecksum())
                .setProducerId(7)
                .setFingerprint(1));
    adopt();
    lease(60_000);

    assertThat(call(partition, other).getStatus()).isEqualTo(ofOtherRecords);
  }

  @Test
  void aGapPutsACopyInDoubtHoweverLongTombstonesLast() {
    Reply position =
        step(
            partition,
            it ->
                it.getImportBuilder()
                    .setEpoch(EPOCH)
                    .setFromOffset(1)
                    .setTombstoneMs(86_400_000)
                    .addBatchesBuilder()
                    .setBaseOffset(2)
                    .setCount(1));

    assertThat(position.getImports().getDoubtedTo()).isEqualTo(3);
  }

  /** The backfill is two days old by its timestamp, and a present batch follows it. */
  @ParameterizedTest
  @CsvSource({"604800000, 1", "3600000, 2"})
  void aBackfillLastsAsLongAsItsSegmentMayOnKafka(String segmentMs, long start) {
    startAt(FeatureLevel.LATEST, Map.of("retention.ms", "86400000", "segment.ms", segmentMs));
    long nowMs = leader().process().broker().scheduler().wallClockMs();
    ByteString payload = ByteString.copyFromUtf8("row");
    var batch =
        KafkaBatch.newBuilder()
            .setCount(1)
            .setPayload(payload)
            .setChecksum(Digests.checksum(payload));
    step(
        partition,
        it ->
            it.getImportBuilder()
                .setEpoch(EPOCH)
                .setFromOffset(1)
                .setLogStartOffset(1)
                .addBatches(batch.setBaseOffset(1).setMaxTimestamp(nowMs - 2 * 86_400_000))
                .addBatches(batch.setBaseOffset(2).setMaxTimestamp(nowMs)));
    adopt();
    scenario.runFor(5_000);

    assertThat(route().getUpstream().getPhase()).isEqualTo(Phase.ADOPTED);
    assertThat(leader().process().broker().startOffset(partition)).isEqualTo(start);
  }

  @Test
  void aBatchThatTheHeapsCannotCarryIsNotCopied() {
    assertThat(copy(partition, 1, 3 << 20).getReason()).contains("offset 1", "a heap of 145 MiB");
  }

  @Test
  void aTopicIsDeletedToBeCopiedAfreshOnlyOnceKafkaHasAllOfIt() {
    adopt();
    step(second, it -> it.setDiscard("it may keep deleted keys"));
    scenario.runFor(10_000);
    assertThat(route().getUpstream().getPhase()).isEqualTo(Phase.ADOPTED);

    step(partition, UpstreamChange.Builder::getWishBuilder);
    step(partition, it -> it.getReturnBuilder().setAdoptedEpoch(EPOCH + 1));
    scenario.runFor(10_000);
    assertThat(route().getUpstream().getPhase()).isEqualTo(Phase.RETURNED);

    step(partition, it -> it.getEpochBuilder().setEpoch(EPOCH + 2).setKafkaLeader(0));
    scenario.runUntil(
        "the topic has gone",
        () -> realm.machine(1).process().broker().catalog().topic("orders") == null);
  }

  @Test
  void theReleaseIsRefusedWhileAMemberIsDown() {
    startHeldMove(100);
    adopt();
    follower(0).powerOff();
    scenario.runFor(10_000);

    assertThat(release().getReason()).contains("below full strength");
    assertThat(release(Risk.HEALTH).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void onlyWholeTopicsAreReleasedAndThenNoWayBackIsShown() {
    startHeldMove(99);
    assertThat(release().getReason()).contains("only whole");
    Incarnation via = leader().process();
    this.<Reply>await(via, via.operator()::cancelMove);
    scenario.runFor(2_000);
    assertThat(release().getReason()).contains("was cancelled");

    startHeldMove(100);
    adopt();
    assertThat(release().getStatus()).isEqualTo(Status.OK);

    Optional<MoveStatus> status = await(via, via.operator()::moveStatus);
    assertThat(status.orElseThrow().wayBack().partitions()).isZero();
  }

  @Test
  void anIdleTransactionalProducerNeedsTheOperatorsWordAndOneThatCommitsOffsetsBarsTheRelease() {
    var kafka = new ScriptedKafka();
    kafka.checks =
        List.of(
            new Check("transactions", Result.WARNING, "billing"),
            new Check("pipelines", Result.WARNING, "relay"));

    assertThat(startHeldMove(kafka, 100).getReason()).contains("billing", "--accept clients");
    assertThat(startHeldMove(kafka, 100, Risk.CLIENTS).getStatus()).isEqualTo(Status.OK);
    adopt();
    assertThat(release(Risk.CLIENTS).getReason()).contains("relay");
  }

  @Test
  void aTopicThatHasChangedSinceThePlanKeepsItsReplicasAndItsBatches() {
    startHeldMove(100);
    Adopter adopter = leader().process().operator().adopter();
    Topic topic = leader().process().broker().catalog().topic("orders");
    Topic raised = topic.toBuilder().putConfigs("max.message.bytes", "50000000").build();

    assertThat(adopter.misfit(topic, route(), 3)).isEmpty();
    assertThat(adopter.misfit(topic, route(), 4).orElseThrow()).contains("--accept replication");
    assertThat(adopter.misfit(raised, route(), 3).orElseThrow()).contains("batches of 50000000");
    Topic bounded = raised.toBuilder().putConfigs("segment.bytes", "1048576").build();
    assertThat(adopter.misfit(bounded, route(), 3)).isEmpty();
  }

  @Test
  void thePlanWarnsOfSplitTopicsAndOfBatchesThatNoHeapCarries() {
    assertThat(warnings(100)).doesNotContain("a part of", "refuses");
    startAt(FeatureLevel.LATEST, Map.of("max.message.bytes", "50000000"));
    assertThat(warnings(50)).contains("only a part of orders", "refuses those of over 33554432");
  }

  @Test
  void theStatusSaysThatGoingBackWouldWaitForStandbys() {
    startHeldMove(100);
    adopt();
    report(leader(), KafkaNotes.newBuilder().setStandbys("orders-0 lags").build());
    Incarnation via = leader().process();

    Optional<MoveStatus> status = await(via, done -> via.operator().moveStatus(done));

    assertThat(status.orElseThrow().wayBack().obstacle()).isEqualTo("orders-0 lags");
  }

  @Test
  void aRecoveryLeavesEachPartitionOnItsSideAndInKafkasEpoch() {
    adopt();
    scenario.runFor(1_000);
    for (Machine lost : List.of(leader(), follower(0))) {
      lost.powerOff();
      lost.wipe();
    }
    realm.heal();
    scenario.runFor(3_000);
    scenario.recoverLostDisks();
    scenario.runFor(10_000);

    assertThat(route().getLeaderEpoch()).isEqualTo(EPOCH + 1);
    lease(5_000);
    assertThat(write(partition).getOffset()).isGreaterThan(1L << 32);
    assertThat(write(second).getStatus()).isEqualTo(Status.LED_BY_KAFKA);
    assertThat(scenario.route(second).getUpstream().getDiscarded()).isTrue();
  }

  @Test
  void withoutKafkaEachPartitionGoesOnWithWhatBatonHas() {
    adopt();
    scenario.runFor(1_000);
    assertThat(abandon(false).partitions())
        .extracting(Losses.Loss::partition)
        .containsExactly("orders-1", "(groups)", Losses.UNKNOWN_PARTITIONS);
    assertThat(write(second).getStatus()).isEqualTo(Status.LED_BY_KAFKA);

    abandon(true);
    scenario.runFor(3_000);
    assertThat(abandon(true).abandoned()).isTrue();
    assertThat(write(partition).getOffset()).isEqualTo(1);
    assertThat(write(second).getOffset()).isGreaterThan(1L << 32);
  }

  @Test
  void aWriteIsNotAcknowledgedOnceKafkaHasDeletedItsTopic() {
    List<ScriptedKafka> links = releaseAndConnect();
    var gone = KafkaAnswer.newBuilder().addMissingTopics(partition.topic()).build();
    links.forEach(it -> it.answer = Optional.of(gone));

    assertThat(write(partition).getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);
    assertThat(write(partition).getStatus()).isEqualTo(Status.LED_BY_KAFKA);
    Request.Builder read = Request.newBuilder();
    read.getReadCommitBuilder().setGroup("billing");
    Incarnation via = leader().process();
    Reply offset = await(via, done -> via.broker().call(partition, read.build(), done));
    assertThat(offset.getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);
  }

  @Test
  void noOffsetWaitsForKafkaAsLongAsASession() {
    List<ScriptedKafka> links = releaseAndConnect();
    links.forEach(it -> it.answer = Optional.empty());
    Entry.Builder commit = Entry.newBuilder();
    commit.getCommitBuilder().setGroup("billing").setOffset(1);
    var clock = leader().process().broker().scheduler();
    long startMs = clock.nowMs();

    for (int tries = 0; tries < 3; tries++) {
      assertThat(call(partition, commit).getStatus()).isNotEqualTo(Status.OK);
    }

    assertThat(clock.nowMs() - startMs).isLessThan(4_000);
    links.forEach(it -> it.answer = Optional.of(KafkaAnswer.getDefaultInstance()));
    scenario.runFor(1_000);
    assertThat(call(partition, commit).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void writesGoOnWhileAnyNodeReachesKafkaAndResumeWhenItIsBack() {
    List<ScriptedKafka> links = releaseAndConnect();
    links.get(leader().id() - 1).answer = Optional.empty();
    assertThat(write(partition).getStatus()).isEqualTo(Status.OK);

    links.forEach(it -> it.answer = Optional.empty());
    assertThat(write(partition).getStatus()).isEqualTo(Status.OUTCOME_UNKNOWN);
    Incarnation via = leader().process();
    RealmStatus status = await(via, via.operator()::status);
    assertThat(status.unavailable()).isEqualTo(1);

    links.forEach(it -> it.answer = Optional.of(KafkaAnswer.getDefaultInstance()));
    scenario.runFor(500);
    assertThat(write(partition).getStatus()).isEqualTo(Status.OK);
  }

  @Test
  void nothingExpiresUntilKafkaHasConfirmedTheRetention() {
    List<ScriptedKafka> links = releaseAndConnect();
    links.forEach(it -> it.isCopied = false);
    Incarnation via = leader().process();
    Topic topic = via.broker().catalog().topic("orders");
    var config = Map.of("retention.ms", "1000");
    this.<Reply>await(
        via, done -> via.operator().adopter().topics().configure(topic, config, List.of(), done));
    scenario.runFor(10_000);
    assertThat(via.broker().startOffset(partition)).isZero();

    links.forEach(it -> it.isCopied = true);
    scenario.runFor(2_000);
    assertThat(via.broker().startOffset(partition)).isEqualTo(2);
  }

  @Test
  void aNodeThatAloneHasLostKafkaGivesUpItsWorkAndIsNamedByTheStatus() {
    releaseAndConnect();
    Machine lost = scenario.leader(PartitionId.CATALOG);
    Incarnation other = realm.allBut(List.of(lost)).getFirst().process();
    var notes = KafkaNotes.newBuilder().setLostController(true).setConnection("no route").build();
    report(lost, notes);
    assertThat(lost.process().operator().adopter().isEnvoy()).isFalse();
    assertThat(other.operator().adopter().isEnvoy()).isTrue();

    scenario.runFor(3_000);
    report(lost, notes);
    scenario.runFor(10_000);
    assertThat(other.broker().routes()).noneMatch(it -> it.getLeader() == lost.id());
    RealmStatus status = await(other, other.operator()::status);
    assertThat(status.problems().toString()).contains("node " + lost.id(), "no route");

    report(lost, KafkaNotes.getDefaultInstance());
    assertThat(lost.process().broker().isDraining()).isFalse();
  }

  @Test
  void aPartitionThatIsAddedAfterTheRetirementBeginsAboveKafkasEpochs() {
    abandon(true);
    Incarnation via = leader().process();
    Topic topic = via.broker().catalog().topic("orders");
    this.<Reply>await(via, done -> via.broker().topics().grow(topic, 3, done));
    scenario.runFor(2_000);

    assertThat(scenario.route(new PartitionId(topic.getNumber(), 2)).getLeaderEpoch())
        .isGreaterThanOrEqualTo(Adoptions.EPOCH_LEAP);
  }

  /** Gives the link of each node, in the order of their ids. */
  private List<ScriptedKafka> releaseAndConnect() {
    adopt();
    step(partition, it -> it.getWishBuilder().setOnBaton(true).setReleased(true));
    var links = new ArrayList<ScriptedKafka>();
    for (Machine machine : realm.allBut(List.of())) {
      links.add(new ScriptedKafka());
      machine.process().operator().adopter().attach(links.getLast());
      report(machine, KafkaNotes.getDefaultInstance());
    }
    AdoptionChange.Builder change = AdoptionChange.newBuilder();
    change.getSetPropertiesBuilder().putAll("bootstrap.servers", "kafka:9092");
    Incarnation via = leader().process();
    this.<Reply>await(via, done -> via.operator().adopter().change(change.build(), done));
    assertThat(write(partition).getOffset()).isEqualTo(1);
    return links;
  }

  private void startHeldMove(int percent) {
    Reply started = startHeldMove(new ScriptedKafka(), percent);
    assertThat(started.getStatus()).as(started.getReason()).isEqualTo(Status.OK);
  }

  private String warnings(int percent) {
    Incarnation via = leader().process();
    via.operator().adopter().attach(new ScriptedKafka());
    MovePlan plan = await(via, done -> via.operator().planMove(heldMove(percent), done, _ -> {}));
    return plan.checks().stream().filter(it -> it.result() == Result.WARNING).toList().toString();
  }

  private Operator.MoveRequest heldMove(int percent, Risk... accepted) {
    String to = route().getLeg().getCluster();
    return new Operator.MoveRequest(
        "kafka", to, List.of(), List.of(), 0, 0, percent, false, true, List.of(accepted));
  }

  private Reply startHeldMove(ScriptedKafka kafka, int percent, Risk... accepted) {
    Incarnation via = leader().process();
    via.operator().adopter().attach(kafka);
    Operator.MoveRequest request = heldMove(percent, accepted);
    Reply started = await(via, done -> via.operator().startMove(request, done));
    scenario.runFor(1_000);
    return started;
  }

  private Reply release(Risk... accepted) {
    Incarnation via = leader().process();
    return await(via, done -> via.operator().releaseMove(List.of(accepted), done));
  }

  private void report(Machine machine, KafkaNotes notes) {
    Incarnation node = machine.process();
    node.run(() -> node.operator().adopter().report(notes));
    scenario.runFor(500);
  }

  private Losses abandon(boolean acceptLoss) {
    Incarnation via = leader().process();
    var request = new Operator.AbandonRequest("kafka", acceptLoss, List.of());
    return await(via, done -> via.operator().abandon(request, done, _ -> {}));
  }

  private void adopt() {
    long end = leader().process().broker().endOffset(partition);
    step(
        partition,
        it -> it.getProveBuilder().setEpoch(EPOCH + 1).getTailBuilder().setFromOffset(end));
    step(partition, it -> it.getAdoptBuilder().setProvedEpoch(EPOCH + 1).setEpoch(EPOCH + 1));
  }

  private void lease(long lengthMs) {
    long untilMs = leader().process().broker().scheduler().nowMs() + lengthMs;
    step(partition, it -> it.getLeaseBuilder().setNode(leader().id()).setUntilMs(untilMs));
  }

  private Reply copy(PartitionId into, long offset, int bytes) {
    return copy(into, offset, ByteString.copyFrom(new byte[bytes]), false);
  }

  private Reply copy(PartitionId into, long offset, ByteString payload, boolean transactional) {
    return step(
        into,
        it ->
            it.getImportBuilder()
                .setEpoch(EPOCH)
                .setFromOffset(offset)
                .addBatchesBuilder()
                .setBaseOffset(offset)
                .setCount(1)
                .setLeaderEpoch(EPOCH)
                .setTransactional(transactional)
                .setPayload(payload)
                .setChecksum(Digests.checksum(payload)));
  }

  private Reply write(PartitionId to) {
    return call(to, batch());
  }

  private static Entry.Builder batch() {
    ByteString payload = ByteString.copyFromUtf8("on Baton");
    return Entry.newBuilder()
        .setRecords(
            Records.newBuilder()
                .setCount(1)
                .setPayload(payload)
                .setChecksum(Digests.checksum(payload)));
  }

  private Reply step(PartitionId of, Consumer<UpstreamChange.Builder> change) {
    Entry.Builder entry = Entry.newBuilder();
    change.accept(entry.getUpstreamBuilder());
    return call(of, entry);
  }

  private Reply call(PartitionId to, Entry.Builder entry) {
    Incarnation via = scenario.leader(to).process();
    return await(via, done -> via.broker().call(to, Requests.write(entry), done));
  }

  private <T> T await(Incarnation via, Consumer<Consumer<T>> question) {
    var answers = new ArrayList<T>();
    via.run(() -> question.accept(answers::add));
    scenario.runUntil("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
