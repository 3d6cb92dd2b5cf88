package dev.baton.adopt.importer;

import static dev.baton.core.testing.Samples.PARTITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.adopt.importer.KafkaSource.Role;
import dev.baton.adopt.link.KafkaWriter;
import dev.baton.adopt.standby.Standbys;
import dev.baton.core.api.Adopter.KafkaSide.Compared;
import dev.baton.core.api.Inspection.Verdict;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Trim;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.core.state.PartitionState;
import dev.baton.core.testing.ManualScheduler;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real importer and the real fold, against a model of Kafka. */
class ImporterTest implements LocalLogs {
  private static final List<Integer> NODES = List.of(1, 2, 3);

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ModelKafka kafka = new ModelKafka(scheduler);
  private final Standbys standbys = new Standbys(scheduler);
  private final List<String> stored = new ArrayList<>();
  private final PartitionState state =
      new PartitionState(
          Samples.emptyPartition().toBuilder()
              .setRoute(
                  Routes.first(
                      PARTITION,
                      Samples.leg(1, Samples.CLUSTER, NODES).toBuilder().setUpstream(true).build()))
              .build());
  private Context context = new Context(1, scheduler, this, kafka, standbys);
  private Importer importer = new Importer(context, 64 << 20);
  private int repliesToLose;
  private Compared comparison = Compared.EQUAL;
  private long leaseEndMs;
  private long plannedAtMs;

  @BeforeEach
  void shadow() {
    kafka.append("a");
    kafka.commit();
    wish(true);
  }

  @Test
  void aCutSavesWhatOnlyTheOldLeaderHad() {
    join();
    kafka.append("tail");
    kafka.elect(1);

    assertThat(settle()).isEqualTo(Phase.ADOPTED);
    assertThat(stored).containsExactly("a", "tail");
    assertThat(kafka.isr).isEqualTo(NODES);
    assertThat(kafka.rolesSeen).containsExactly(Role.CONSUMER, Role.FOLLOWER, Role.LOCAL_COPY);
    assertThat(context.bufferedBytes).isZero();
  }

  @Test
  void whatIsAboveTheHighWatermarkIsNotLoggedAndGoesWithItsLeader() {
    join();
    kafka.append("lost");
    settle();
    kafka.log.removeLast();
    kafka.elect(101);
    kafka.append("b");
    kafka.commit();

    assertThat(settle()).isEqualTo(Phase.SHADOWING);
    assertThat(stored).containsExactly("a", "b");
  }

  @Test
  void nothingIsLockedUntilTheOldLeaderHasHeardOfTheElection() {
    join();
    kafka.electUnheard(1);
    assertThat(settle()).isEqualTo(Phase.SHADOWING);
    assertThat(kafka.isr).containsAll(ModelKafka.BROKERS);

    kafka.append("taken while cut off");
    kafka.heardEpoch = kafka.leaderEpoch;

    assertThat(settle()).isEqualTo(Phase.ADOPTED);
    assertThat(stored).containsExactly("a", "taken while cut off");
  }

  @Test
  void aCutIsGivenUpIfAnotherLeaderCameBetween() {
    join();
    kafka.elect(101);
    kafka.elect(1);

    assertThat(settle()).isEqualTo(Phase.SHADOWING);
    assertThat(kafka.isr).containsAll(ModelKafka.BROKERS);
  }

  @Test
  void thereIsNoAdoptWhileTheIsrOrTheEligibleReplicasNameABroker() {
    proveWithNoLock();
    kafka.isr = List.of(1);
    kafka.elr = List.of(100);
    assertThat(settle()).isEqualTo(Phase.PROVED);

    kafka.controllerAnswers = true;
    assertThat(settle()).isEqualTo(Phase.ADOPTED);
  }

  @Test
  void thereIsNoLockWithFewerNodesThanMinInSyncReplicas() {
    join();
    kafka.brokerEpochs.put(2, OptionalLong.empty());
    kafka.brokerEpochs.put(3, OptionalLong.empty());
    kafka.elect(1);

    assertThat(settle()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void thereIsNoLockWhileUncleanElectionsAreAllowed() {
    proveWithNoLock();
    kafka.unclean = true;
    kafka.controllerAnswers = true;

    assertThat(settle()).isEqualTo(Phase.PROVED);
    assertThat(kafka.isr).containsAll(ModelKafka.BROKERS);
  }

  @Test
  void anUncleanElectionOfABrokerStopsTheWrites() {
    adopt();
    kafka.elect(100);

    assertThat(settle()).isEqualTo(Phase.BROKEN);
  }

  @Test
  void aCancelledCutLeavesNoTailAndCanBeTriedAgain() {
    proveWithNoLock();
    kafka.log.removeLast();
    kafka.cancelReassignment();
    kafka.append("b");
    kafka.commit();
    kafka.controllerAnswers = true;
    settle();

    adopt();
    assertThat(stored).containsExactly("a", "b");
  }

  @Test
  void aNewLeaderOfBatonGoesOnWithTheProof() {
    join();
    kafka.append("tail");
    kafka.elect(1);
    failOverTo(2);

    assertThat(settle()).isEqualTo(Phase.ADOPTED);
    assertThat(stored).containsExactly("a", "tail");
  }

  @Test
  void afterTheLockANewLeaderAdoptsInALaterEpochWithoutTheOldLeader() {
    proveWithNoLock();
    kafka.isr = List.of(2, 3);
    kafka.electUnheard(2);
    failOverTo(2);

    assertThat(settle()).isEqualTo(Phase.ADOPTED);
    assertThat(stored).containsExactly("a", "tail");
    assertThat(state.route().getLeaderEpoch()).isEqualTo(kafka.leaderEpoch);
  }

  @Test
  void aProofDoesNotOutliveAKafkaLeaderThatNobodySaw() {
    proveWithNoLock();
    kafka.elect(100);
    kafka.append("unseen");
    kafka.isr = List.of(1);
    kafka.elect(1);
    kafka.controllerAnswers = true;

    assertThat(settle()).isEqualTo(Phase.PROVED);
  }

  @Test
  void brokersGoIntoTheIsrOnlyAfterReturnAndWithEveryWrite() {
    adopt();
    wish(false);
    assertThat(phase()).isEqualTo(Phase.ADOPTED);

    fetched(100, 1);
    apply(Entry.newBuilder().setRecords(Samples.records("on Baton", 1)));
    standbys.note(PARTITION, 101, new Standbys.Position(kafka.leaderEpoch, 1, 0, 1), 1);
    assertThat(settle()).isEqualTo(Phase.RETURNED);
    assertThat(kafka.isr).isEqualTo(NODES);

    kafka.append("on Baton");
    fetched(100, 2);
    kafka.brokerEpochs.put(100, OptionalLong.of(2));
    fetched(101, 2);
    fetched(102, 2);
    settle();
    assertThat(kafka.isr).containsExactly(1, 101, 102);

    kafka.cancelReassignment();
    kafka.append("on Kafka");
    kafka.commit();
    assertThat(settle()).isEqualTo(Phase.SHADOWING);
    assertThat(stored).containsExactly("a", "on Baton", "on Kafka");
  }

  @Test
  void brokersThatStopFetchingAHeldPartitionAreNamed() {
    adopt();
    assertThat(importer.laggingStandbys()).isEmpty();
    scheduler.runFor(StandbyLag.TOLERATED_MS);
    assertThat(importer.laggingStandbys().orElseThrow()).contains("1 held partitions");

    fetched(100, 1);
    fetched(101, 1);
    assertThat(importer.laggingStandbys()).isEmpty();
  }

  @Test
  void aPartitionDoesNotGoBackToOneBrokerOfThree() {
    kafka.minInSync = 1;
    adopt();
    wish(false);
    fetched(100, 1);
    assertThat(settle()).isEqualTo(Phase.ADOPTED);

    fetched(101, 1);
    assertThat(settle()).isEqualTo(Phase.RETURNED);
  }

  @Test
  void aLogThatHasLostCommittedRecordsIsNeverAdopted() {
    kafka.log.clear();
    kafka.elect(101);
    kafka.append("other");

    assertThat(settle()).isEqualTo(Phase.BROKEN);
  }

  @Test
  void whatExpiresUnreadIsSkipped() {
    List.of("b", "c", "d").forEach(kafka::append);
    kafka.commit();
    kafka.logStart = 3;
    settle();

    assertThat(stored).containsExactly("a", "d");
    assertThat(state.data().startOffset()).isEqualTo(3);

    kafka.logStart = 4;
    settle();
    assertThat(state.data().startOffset()).isEqualTo(4);
  }

  @Test
  void anImportWhoseOutcomeIsUnknownIsNotStoredTwice() {
    repliesToLose = 1;
    kafka.append("b");
    kafka.commit();
    settle();
    kafka.append("c");
    kafka.commit();
    settle();

    assertThat(stored).containsExactly("a", "b", "c");
  }

  @Test
  void producersAreThoseThatKafkaListsOnceTheirBatchesHaveCommitted() {
    kafka.append(
        KafkaBatch.newBuilder().setProducerId(7).setPayload(ByteString.copyFromUtf8("old")));
    kafka.commit();
    kafka.append("not committed");
    kafka.producers.add(KafkaProducer.newBuilder().setId(8).setNextSequence(5).build());
    kafka.elect(101);
    settle();
    assertThat(state.data().producers().positions()).isEmpty();
    assertThat(state.route().getUpstream().getCaughtUp()).isFalse();

    kafka.commit();
    settle();
    assertThat(state.data().producers().positions()).containsExactly(new ProducerPosition(8, 0, 4));
    assertThat(state.route().getUpstream().getCaughtUp()).isTrue();
  }

  @Test
  void aCutThatCanBeNeitherProvedNorCancelledGoesBackToTheBrokerWithTheBestLog() {
    join();
    var better = new ModelKafka(scheduler);
    better.log.addAll(kafka.log);
    kafka.apart.put(101, better);
    List.of("not", "committed").forEach(kafka::append);
    kafka.elect(101);
    better.heardEpoch = kafka.leaderEpoch;
    better.append("b");
    kafka.isr = List.of(1);
    kafka.elect(1);
    scheduler.runFor(10_000);
    assertThat(kafka.isr).as("while broker 101 may still lead").containsExactly(1);

    better.heardEpoch = kafka.leaderEpoch;
    scheduler.runFor(5_000);
    assertThat(kafka.isr).containsExactly(1, 101);
  }

  @Test
  void aProvedCutThatIsNoLongerWantedIsUndone() {
    proveWithNoLock();
    wish(false);
    kafka.isr = List.of(1);
    kafka.elr = List.of(100);
    kafka.controllerAnswers = true;
    scheduler.runFor(5_000);

    assertThat(phase()).isEqualTo(Phase.SHADOWING);
    assertThat(kafka.isr).containsExactly(1, 100);
  }

  @Test
  void brokersThatAllLackCommittedRecordsFetchThemBeforeTheyLead() {
    join();
    kafka.log.clear();
    kafka.isr = List.of(1);
    kafka.elect(-1);
    kafka.elect(1);
    scheduler.runFor(5_000);
    assertThat(phase()).isEqualTo(Phase.RETURNED);
    assertThat(kafka.isr).containsExactly(1);

    ModelKafka.BROKERS.forEach(broker -> fetched(broker, 1));
    settle();
    assertThat(kafka.isr).containsAll(ModelKafka.BROKERS);
  }

  @Test
  void anUncleanElectionIsNoticedThoughItsBrokerNoLongerLeads() {
    adopt();
    kafka.isr = List.of(100);
    kafka.elect(100);
    kafka.elect(-1);

    assertThat(settle()).isEqualTo(Phase.BROKEN);
  }

  @Test
  void aHeldPartitionHasALeaseOnlyWhileNoBrokerCanBeLeading() {
    adopt();
    kafka.lastHeardMs = OptionalLong.of(scheduler.nowMs());
    for (int second = 0; second < 30; second++) {
      settle();
      assertThat(hasLease()).as("by the word of its brokers").isTrue();
    }
    kafka.apart.put(101, new ModelKafka(scheduler));
    scheduler.runFor(WriteLease.LENGTH_MS);
    assertThat(hasLease()).isFalse();

    kafka.lastHeardMs = OptionalLong.empty();
    settle();
    assertThat(hasLease()).isTrue();
    kafka.elect(-1);
    settle();
    assertThat(hasLease()).as("while Kafka shows it as offline").isFalse();
  }

  @Test
  void aTransactionalProducerThatComesLateHoldsTheCutUntilKafkaForgetsIt() {
    kafka.producers.add(KafkaProducer.newBuilder().setId(8).build());
    kafka.transactionalIds.put(8L, "payments");
    kafka.append(
        KafkaBatch.newBuilder().setTransactional(true).setPayload(ByteString.copyFromUtf8("t")));
    kafka.commit();
    settle();
    assertThat(state.route().getUpstream().getCaughtUp()).isFalse();
    assertThat(state.route().getUpstream().getFault()).contains("'payments'");
    join();
    kafka.elect(1);
    assertThat(settle()).isEqualTo(Phase.SHADOWING);

    kafka.cancelReassignment();
    kafka.producers.clear();
    scheduler.runFor(6_000);
    adopt();
  }

  @ParameterizedTest
  @EnumSource(names = {"INTACT", "DAMAGED", "UNANSWERED"})
  void aCopyThatMeetsACleanedBatchIsCutOnlyIfItComparesEqual(Verdict verdict) {
    comparison = new Compared(verdict, "");
    List.of("tombstone", "b").forEach(kafka::append);
    kafka.commit();
    kafka.empty(1);
    settle();

    assertThat(state.route().getUpstream().getDiscarded()).isEqualTo(verdict == Verdict.DAMAGED);
    assertThat(state.route().getUpstream().getCaughtUp()).isEqualTo(verdict == Verdict.INTACT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProducerWhoseLastBatchesExpireUnreadKeepsItsSequence(boolean inTheCut) {
    join();
    kafka.append(KafkaBatch.newBuilder().setProducerId(8));
    kafka.commit();
    settle();
    kafka.append(KafkaBatch.newBuilder().setProducerId(8).setFirstSequence(1));
    kafka.producers.add(KafkaProducer.newBuilder().setId(8).setNextSequence(2).build());
    kafka.commit();
    kafka.logStart = 3;
    if (!inTheCut) {
      settle();
    }
    kafka.elect(1);

    assertThat(settle()).isEqualTo(Phase.ADOPTED);
    assertThat(state.data().producers().nextSequence(8, 0)).isEqualTo(2);
  }

  @Test
  void aTransactionalProducerHoldsTheCutOnlyUntilAPlanHasFoundItIdle() {
    kafka.producers.add(KafkaProducer.newBuilder().setId(8).build());
    kafka.transactionalIds.put(8L, "payments");
    kafka.lastMarkerMs = scheduler.wallClockMs();
    kafka.append(
        KafkaBatch.newBuilder().setTransactional(true).setPayload(ByteString.copyFromUtf8("t")));
    kafka.commit();
    scheduler.runFor(2 * KafkaWriter.IDLE_MS);
    assertThat(state.route().getUpstream().getCaughtUp()).isFalse();

    plannedAtMs = scheduler.wallClockMs();
    scheduler.runFor(6_000);
    adopt();
  }

  @Test
  void aLogThatEndsInAnEmptyBatchKeepsItsEnd() {
    kafka.append("cleaned");
    kafka.empty(1);
    kafka.commit();
    settle();
    adopt();

    assertThat(state.data().endOffset()).isEqualTo(2);
  }

  @Test
  void aDeletionJustBeforeTheCutHolds() {
    join();
    kafka.logStart = 1;
    kafka.elect(1);

    assertThat(settle()).isEqualTo(Phase.ADOPTED);
    assertThat(state.data().startOffset()).isEqualTo(1);
  }

  @Test
  void brokersGoIntoTheIsrOnlyWithEveryDeletion() {
    adopt();
    apply(Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(1)));
    wish(false);
    ModelKafka.BROKERS.forEach(broker -> fetched(broker, 0, 1));
    assertThat(settle()).isEqualTo(Phase.RETURNED);
    assertThat(kafka.isr).isEqualTo(NODES);

    ModelKafka.BROKERS.forEach(broker -> fetched(broker, 1, 1));
    settle();
    assertThat(kafka.isr).contains(100, 101);
  }

  @Test
  void aBatchThatCannotBeCopiedIsNamedAndSeldomFetched() {
    kafka.complaint = Optional.of("too large");
    kafka.fetches = 0;
    scheduler.runFor(20_000);
    assertThat(state.route().getUpstream().getFault()).isEqualTo("too large");
    assertThat(state.route().getUpstream().getCaughtUp()).isFalse();
    assertThat(kafka.fetches).isBetween(1, 5);

    kafka.complaint = Optional.empty();
    settle();
    assertThat(state.route().getUpstream().getFault()).isEmpty();
  }

  @Override
  public Route route(PartitionId id) {
    return state.route();
  }

  @Override
  public long endOffset(PartitionId id) {
    return state.data().endOffset();
  }

  @Override
  public long startOffset(PartitionId id) {
    return state.data().startOffset();
  }

  @Override
  public long plannedAtMs(PartitionId id) {
    return plannedAtMs;
  }

  @Override
  public void check(PartitionId id, BooleanSupplier isWanted, Consumer<Compared> done) {
    scheduler.after(1, () -> done.accept(comparison));
  }

  @Override
  public void write(PartitionId id, UpstreamChange.Builder change, Consumer<Reply> done) {
    if (change.hasLease()) {
      leaseEndMs = change.getLease().getUntilMs();
      done.accept(Replies.OK);
      return;
    }
    if (change.hasImport()) {
      change
          .getImportBuilder()
          .setAppendTimeMs(1_000_000 + scheduler.nowMs())
          .setTombstoneMs(Long.MIN_VALUE);
    }
    Reply reply = apply(Entry.newBuilder().setUpstream(change));
    boolean isLost = repliesToLose-- > 0;
    scheduler.after(1, () -> done.accept(isLost ? Replies.of(Status.OUTCOME_UNKNOWN) : reply));
  }

  private Reply apply(Entry.Builder entry) {
    return state.apply(
        entry.setLeg(1).setTerm(2).build(),
        (_, batch) -> stored.add(batch.getPayload().toStringUtf8()));
  }

  private void wish(boolean onBaton) {
    write(
        PARTITION,
        UpstreamChange.newBuilder().setWish(Upstream.Wish.newBuilder().setOnBaton(onBaton)),
        _ -> {});
    settle();
  }

  /** As the envoy's reassignment does, and then Kafka's leader. */
  private void join() {
    kafka.replicas = List.of(1, 2, 3, 100, 101, 102);
    settle();
    kafka.isr = List.of(1, 100, 101, 102);
  }

  private void adopt() {
    join();
    kafka.elect(1);
    assertThat(settle()).isEqualTo(Phase.ADOPTED);
  }

  private void proveWithNoLock() {
    join();
    kafka.append("tail");
    kafka.controllerAnswers = false;
    kafka.elect(1);
    assertThat(settle()).isEqualTo(Phase.PROVED);
  }

  private void fetched(int broker, long offset) {
    fetched(broker, 0, offset);
  }

  private void fetched(int broker, long startOffset, long offset) {
    standbys.note(
        PARTITION,
        broker,
        new Standbys.Position(kafka.leaderEpoch, 1, startOffset, offset),
        endOffset(PARTITION));
  }

  private void failOverTo(int node) {
    importer.close();
    Entry.Builder open = Entry.newBuilder();
    open.getOpenBuilder().setLeader(node);
    apply(open);
    context = new Context(node, scheduler, this, kafka, standbys);
    importer = new Importer(context, 64 << 20);
  }

  private Phase settle() {
    importer.onRoute(PARTITION);
    scheduler.runFor(1_000);
    return phase();
  }

  private boolean hasLease() {
    return scheduler.nowMs() < leaseEndMs;
  }

  private Phase phase() {
    return state.route().getUpstream().getPhase();
  }
}
