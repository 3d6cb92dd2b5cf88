package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.Digests;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Import;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.KafkaProducer;
import dev.baton.core.proto.Open;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Snapshot;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.Upstream.Phase;
import dev.baton.core.proto.UpstreamChange;
import dev.baton.core.testing.SampleTransactions;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpstreamFoldTest {
  private static final int EPOCH = 4;
  private static final long NOW_MS = 1_000_000;
  private static final long PRODUCER = 77;

  private final List<Batch> stored = new ArrayList<>();
  private PartitionState state = new PartitionState(kafkasPartition());

  @BeforeEach
  void kafkaLeads() {
    wish(1, true, false);
    kafkaLeadsIn(EPOCH);
  }

  @Test
  void aBatchSpansTheGapAndTheEmptyBatchesBeforeIt() {
    Reply reply =
        copy(
            from(
                0,
                batch(0, 2),
                batch(5, 1).clearPayload(),
                batch(9, 3),
                batch(12, 2).clearPayload()));

    assertThat(stored)
        .extracting(Batch::getBaseOffset, Batch::getCount)
        .containsExactly(tuple(0L, 2), tuple(2L, 10));
    assertThat(state.data().endOffset()).isEqualTo(12);
    assertThat(reply.getOffset()).isEqualTo(14);

    adopt(from(14));
    assertThat(produce().getOffset()).isEqualTo(14);
  }

  /** That release misread some cleaned markers, and left the import's level out. */
  @ParameterizedTest
  @CsvSource({"0, 2", "10, 0"})
  void abortsThatWereImportedAtLevel9AreNotTrusted(int level, long listedFrom) {
    Transaction name = SampleTransactions.name(PRODUCER, 0, 0);
    var records = transactional(0, SampleTransactions.batch(name, 0).getPayload());
    var commit = transactional(1, SampleTransactions.cleanedMarker(name, true, 4));

    copy(from(0, records, commit).setFeatureLevel(level));
    copy(from(2, batch(2, 1)));

    assertThat(Aborts.listedFrom(state.data().imports())).isEqualTo(listedFrom);
  }

  @Test
  void aGapTooWideForABatchIsListed() {
    long far = 5L << 31;
    copy(from(0, batch(0, 1), batch(far, 1)));

    assertThat(stored).extracting(Batch::getBaseOffset).containsExactly(0L, far);
    assertThat(state.data().records().skipGaps(1)).isEqualTo(far);
  }

  @Test
  void theStartFollowsKafkasEvenWithinABatchOrPastAllThatIsCopied() {
    copy(from(103, batch(100, 5)).setLogStartOffset(103));
    assertThat(stored.getFirst().getBaseOffset()).isEqualTo(100);
    assertThat(state.data().startOffset()).isEqualTo(103);

    copy(from(500).setLogStartOffset(500));
    assertThat(state.data().chunks()).isEmpty();
    assertThat(state.data().endOffset()).isEqualTo(500);
  }

  @Test
  void anImportThatRepeatsOrSkipsOrIsOfAnEarlierEpochChangesNothing() {
    copy(from(0, batch(0, 2)));
    long version = state.route().getVersion();
    copy(from(2, batch(2, 2)));

    copy(from(2, batch(2, 2)));
    copy(from(6, batch(6, 2)));
    copy(from(4, batch(4, 2)).setEpoch(EPOCH - 1));

    assertThat(stored).hasSize(2);
    assertThat(state.route().getVersion()).isEqualTo(version);
  }

  @Test
  void recordsKeepTheirAgesButNoneLiesInTheFuture() {
    copy(
        from(
            0,
            batch(0, 1).setMaxTimestamp(10),
            batch(1, 1).setMaxTimestamp(20),
            batch(2, 1).setMaxTimestamp(2 * NOW_MS)));

    assertThat(state.data().chunks())
        .extracting(Chunk::getLastAppendMs)
        .containsExactly(20L, NOW_MS);
  }

  @Test
  void aRetryOfABatchThatKafkaStoredGetsItsFirstOffset() {
    copy(from(0, sequenced(0, 2, 40)));
    adopt(from(2, sequenced(7, 3, 50)));

    assertThat(produce(50, 3).getOffset()).isEqualTo(7);
    assertThat(produce(40, 2).getOffset()).isEqualTo(0);
    assertThat(stored).hasSize(2);
    assertThat(produce(53, 1).getOffset()).isEqualTo(10);
  }

  @Test
  void otherRecordsUnderTheSequencesOfABatchOfTheCutAreNoRetry() {
    adopt(from(0, sequenced(0, 2, 40).setFingerprint(5), sequenced(2, 3, 42).setFingerprint(6)));

    assertThat(produce(40, 2).getStatus()).isEqualTo(Status.OK);
    assertThat(produce(42, 3).getStatus()).isEqualTo(Status.OUT_OF_SEQUENCE);
  }

  @Test
  void aProducerWhoseBatchesHaveExpiredGoesOnAtItsSequence() {
    var known = KafkaProducer.newBuilder().setId(PRODUCER).setNextSequence(30);
    adopt(from(9).setLogStartOffset(9).addProducers(known));

    assertThat(produce(28, 2).getPresumedRetry()).isTrue();
    assertThat(stored).isEmpty();
    assertThat(produce(30, 1).getOffset()).isEqualTo(9);
  }

  @Test
  void writesAreTakenOnlyBetweenAdoptAndReturn() {
    assertThat(produce().getStatus()).isEqualTo(Status.LED_BY_KAFKA);
    prove(EPOCH + 1, from(0));
    assertThat(produce().getStatus()).isEqualTo(Status.LED_BY_KAFKA);
    adopt(EPOCH + 1);
    assertThat(produce().getStatus()).isEqualTo(Status.OK);
    giveBack();
    assertThat(produce().getStatus()).isEqualTo(Status.LED_BY_KAFKA);
    assertThat(stored).hasSize(1);
  }

  @Test
  void thereIsNoAdoptWithoutAProofAndNoProofAcrossAnotherLeader() {
    adopt(EPOCH);
    prove(EPOCH + 2, from(0));

    assertThat(phase()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void theTailOfACancelledCutIsNeverStored() {
    prove(EPOCH + 1, from(0, batch(0, 3)));

    assertThat(kafkaLeadsIn(EPOCH + 2).getOffset()).isEqualTo(0);
    adopt(EPOCH + 1);

    assertThat(phase()).isEqualTo(Phase.SHADOWING);
    assertThat(stored).isEmpty();
  }

  @Test
  void lateStepsOfTheFirstAdoptionDoNotTouchTheSecond() {
    adopt(from(0));
    produce();
    giveBack();
    adopt(EPOCH + 1);
    assertThat(phase()).isEqualTo(Phase.RETURNED);

    Reply position = kafkaLeadsIn(EPOCH + 2);
    assertThat(position.getOffset()).isEqualTo(1);
    assertThat(position.getEndedEpoch()).isEqualTo(EPOCH + 1);
    wish(3, true, false);
    prove(EPOCH + 3, from(1));
    adopt(EPOCH + 3);
    assertThat(wish(2, false, false)).isEqualTo(Status.REFUSED);
    wish(4, false, false);
    change(it -> it.getReturnBuilder().setAdoptedEpoch(EPOCH + 1));

    assertThat(phase()).isEqualTo(Phase.ADOPTED);
  }

  @Test
  void aKafkaLeaderOfAnAdoptedPartitionStopsItsWritesForGood() {
    adopt(from(0));
    kafkaLeadsIn(EPOCH);
    assertThat(phase()).isEqualTo(Phase.ADOPTED);

    kafkaLeadsIn(EPOCH + 2);
    kafkaLeadsIn(EPOCH + 3);

    assertThat(phase()).isEqualTo(Phase.BROKEN);
    assertThat(produce().getStatus()).isEqualTo(Status.LED_BY_KAFKA);
  }

  @Test
  void batchesCarryKafkasEpochThroughElectionsAndHandoffsUntilItIsDetached() {
    adopt(from(0));
    apply(
        Entry.newBuilder()
            .setOpen(Open.newBuilder().setLeader(2).setRestartAtMs(2_000_000_000_000L)));
    apply(
        Entry.newBuilder()
            .setSeal(Seal.newBuilder().setNext(Samples.leg(2, Samples.CLUSTER, List.of(3, 1, 2)))));
    produce();
    assertThat(change(it -> it.getDetachBuilder().setEpoch(9)).getStatus())
        .isEqualTo(Status.REFUSED);

    wish(1, true, true);
    change(it -> it.getDetachBuilder().setEpoch(9));
    produce();

    assertThat(stored)
        .extracting(Batch::getLeaderEpoch)
        .containsExactly(EPOCH + 1, 9 + Adoptions.EPOCH_LEAP);
    assertThat(state.route().hasUpstream()).isFalse();
  }

  @Test
  void aReleaseNeedsAnAdoptedPartitionAndIsFinal() {
    assertThat(wish(1, true, true)).isEqualTo(Status.REFUSED);
    adopt(from(0));
    assertThat(wish(1, true, true)).isEqualTo(Status.OK);

    giveBack();

    assertThat(phase()).isEqualTo(Phase.ADOPTED);
  }

  @Test
  void aTransactionThatIsOpenOrUncheckedStopsTheCut() {
    copy(from(0, batch(0, 2), inTransaction(2)));
    assertThat(state.data().stability().openFrom()).isEqualTo(2);
    checkedTo(3);
    prove(EPOCH + 1, from(3));
    prove(EPOCH + 1, from(3, abortMarker(3)));
    copy(from(3, abortMarker(3)));
    assertThat(state.route().getUpstream().getCaughtUp()).isFalse();
    prove(EPOCH + 1, from(4));
    checkedTo(4);
    prove(EPOCH + 1, from(4, inTransaction(4), abortMarker(5)));
    assertThat(phase()).isEqualTo(Phase.SHADOWING);

    adopt(from(4));

    assertThat(phase()).isEqualTo(Phase.ADOPTED);
    assertThat(state.data().stability().openFrom()).isEqualTo(Long.MAX_VALUE);
    assertThat(state.data().stability().abortedBefore()).isGreaterThan(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 10})
  void aMarkerIsReadWhateverItsDeleteHorizon(int deltaBytes) {
    var name = SampleTransactions.name(PRODUCER, 0, 0);
    copy(
        from(
            0,
            inTransaction(0),
            abortMarker(1).setPayload(SampleTransactions.cleanedMarker(name, true, deltaBytes)),
            inTransaction(2),
            abortMarker(3).setPayload(SampleTransactions.cleanedMarker(name, false, deltaBytes))));

    assertThat(state.data().transactions().aborts().listed(0, 4))
        .extracting(AbortedTransaction::getFirstOffset)
        .containsExactly(2L);
  }

  @Test
  void aProducerThatKafkaHasForgottenIsNotHeldToAnOldSequence() {
    copy(from(0, sequenced(0, 1, 0), sequenced(5, 1, 0).setProducerId(PRODUCER + 1)));
    copy(from(6).setProducersAsOf(5).clearFeatureLevel());
    assertThat(state.data().producers().size()).isEqualTo(2);

    copy(from(6).setProducersAsOf(5));

    assertThat(state.data().producers().positions())
        .extracting(it -> it.id())
        .containsExactly(PRODUCER + 1);
  }

  @Test
  void aTransactionWhoseMarkerHasExpiredUnreadIsNotOpen() {
    copy(from(0, inTransaction(0)));
    copy(from(50).setLogStartOffset(50));
    checkedTo(1);
    adopt(from(50));

    assertThat(phase()).isEqualTo(Phase.ADOPTED);
  }

  @Test
  void aCopyThatIsBehindForLongerThanTombstonesLastIsInDoubtAfterACleanedBatch() {
    copy(from(0, batch(0, 1)).setTombstoneMs(100));
    copy(
        from(1, batch(5, 1)).setTombstoneMs(100).setAppendTimeMs(NOW_MS + 100).setReachesEnd(true));
    copy(from(6, batch(8, 1)).setTombstoneMs(100).setAppendTimeMs(NOW_MS + 200));
    copy(from(9, batch(9, 1)).setTombstoneMs(100).setAppendTimeMs(NOW_MS + 201));
    assertThat(state.data().imports().getDoubtedTo()).isZero();

    copy(
        from(10, batch(10, 2).setHasHoles(true)).setTombstoneMs(100).setAppendTimeMs(NOW_MS + 201));
    adopt(from(12));
    assertThat(state.data().imports().getDoubtedTo()).isEqualTo(12);
    assertThat(phase()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void theTimeThatABatchWaitedForItsTurnCountsAsBehind() {
    copy(from(0, batch(0, 1)).setTombstoneMs(100).setAgeMs(101));
    copy(from(1, batch(5, 1)).setTombstoneMs(100));

    assertThat(state.data().imports().getDoubtedTo()).isEqualTo(6);
  }

  @Test
  void anUndoBarsTheProofAndTheAdoptOfADeposedLeader() {
    prove(EPOCH + 1, from(0));
    change(it -> it.getUndoBuilder().setEpoch(EPOCH + 1));
    adopt(from(0));
    prove(EPOCH + 2, from(0));

    assertThat(phase()).isEqualTo(Phase.SHADOWING);
  }

  @Test
  void whatKafkaMayLackIsNeitherUndoneNorDiscarded() {
    adopt(from(0));
    assertThat(change(it -> it.getUndoBuilder().setEpoch(EPOCH + 1)).getStatus())
        .isEqualTo(Status.REFUSED);
    assertThat(discard()).isFalse();
    kafkaLeadsIn(EPOCH + 2);
    assertThat(discard()).isFalse();

    wish(2, false, false);
    assertThat(discard()).isTrue();
  }

  @Test
  void aDiscardedCopyIsNeverAdopted() {
    discard();
    kafkaLeadsIn(EPOCH);
    adopt(from(0));

    assertThat(phase()).isEqualTo(Phase.BROKEN);
  }

  @Test
  void withoutKafkaACopyGoesOnAfterAGapAndAbortsItsTransactions() {
    copy(from(0, batch(0, 2), inTransaction(2)));
    change(it -> it.getAbandonBuilder().setEpoch(50_000).setResumeOffset(1L << 32).setAtMs(NOW_MS));

    assertThat(produce().getOffset()).isGreaterThan(1L << 32);
    assertThat(state.route().getLeaderEpoch()).isEqualTo(50_000);
    assertThat(state.data().stableOffset()).isEqualTo(state.data().endOffset());
    assertThat(state.data().stability().abortedBefore()).isGreaterThan(2);
  }

  @Test
  void withoutKafkaAnAdoptedPartitionGoesOnAtItsNextOffset() {
    adopt(from(0, batch(0, 2)));
    change(it -> it.getAbandonBuilder().setEpoch(50_000).setResumeOffset(1L << 32));

    assertThat(state.route().hasUpstream()).isFalse();
    assertThat(produce().getOffset()).isEqualTo(2);
  }

  private boolean discard() {
    change(it -> it.setDiscard("afresh"));
    return state.route().getUpstream().getDiscarded();
  }

  private void checkedTo(long offset) {
    change(it -> it.getCaughtUpBuilder().setEpoch(EPOCH).setCaughtUp(true).setCheckedTo(offset));
  }

  private static KafkaBatch.Builder inTransaction(long offset) {
    var sent = SampleTransactions.batch(SampleTransactions.name(PRODUCER, 0, 0), 0);
    return sequenced(offset, 1, 0).setTransactional(true).setPayload(sent.getPayload());
  }

  private static KafkaBatch.Builder abortMarker(long offset) {
    var marker = SampleTransactions.marker(SampleTransactions.name(PRODUCER, 0, 0), false);
    return sequenced(offset, 1, -1)
        .setTransactional(true)
        .setPayload(ByteString.copyFrom(BatchHeaders.controlBatch(marker)));
  }

  private static Snapshot kafkasPartition() {
    var leg = Samples.leg(1, Samples.CLUSTER, List.of(1, 2, 3)).toBuilder().setUpstream(true);
    return Samples.emptyPartition().toBuilder()
        .setRoute(Routes.first(Samples.PARTITION, leg.build()))
        .build();
  }

  private static KafkaBatch.Builder batch(long offset, int count) {
    ByteString payload = ByteString.copyFromUtf8("at " + offset);
    return KafkaBatch.newBuilder()
        .setBaseOffset(offset)
        .setCount(count)
        .setLeaderEpoch(EPOCH)
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload));
  }

  private static KafkaBatch.Builder transactional(long offset, ByteString payload) {
    return batch(offset, 1)
        .setTransactional(true)
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload));
  }

  private static KafkaBatch.Builder sequenced(long offset, int count, int sequence) {
    return batch(offset, count).setProducerId(PRODUCER).setFirstSequence(sequence);
  }

  private static Import.Builder from(long offset, KafkaBatch.Builder... batches) {
    var all =
        Import.newBuilder()
            .setEpoch(EPOCH)
            .setFromOffset(offset)
            .setAppendTimeMs(NOW_MS)
            .setFeatureLevel(FeatureLevel.EXACT_IMPORTS)
            .setChunkBytes(1 << 20)
            .setChunkMs(1_000);
    List.of(batches).forEach(all::addBatches);
    return all;
  }

  private Phase phase() {
    return state.route().getUpstream().getPhase();
  }

  private Status wish(long moveId, boolean onBaton, boolean released) {
    var wish =
        Upstream.Wish.newBuilder().setMoveId(moveId).setOnBaton(onBaton).setReleased(released);
    return change(it -> it.setWish(wish)).getStatus();
  }

  private Reply kafkaLeadsIn(int epoch) {
    return change(it -> it.getEpochBuilder().setEpoch(epoch).setKafkaLeader(0));
  }

  private Reply copy(Import.Builder batches) {
    return change(it -> it.setImport(batches));
  }

  private Reply prove(int epoch, Import.Builder tail) {
    return change(it -> it.getProveBuilder().setEpoch(epoch).setTail(tail));
  }

  private void adopt(int epoch) {
    change(it -> it.getAdoptBuilder().setProvedEpoch(epoch).setEpoch(epoch));
  }

  private void adopt(Import.Builder tail) {
    prove(EPOCH + 1, tail);
    adopt(EPOCH + 1);
  }

  private void giveBack() {
    wish(2, false, false);
    change(it -> it.getReturnBuilder().setAdoptedEpoch(EPOCH + 1));
  }

  private Reply produce() {
    return apply(Entry.newBuilder().setRecords(Samples.records("plain", 1)));
  }

  private Reply produce(int sequence, int count) {
    var batch =
        Samples.records("numbered", count).setProducerId(PRODUCER).setFirstSequence(sequence);
    return apply(Entry.newBuilder().setRecords(batch.setFingerprint(5).setReceivedBy(1)));
  }

  private Reply change(Consumer<UpstreamChange.Builder> step) {
    Entry.Builder entry = Entry.newBuilder();
    step.accept(entry.getUpstreamBuilder());
    return apply(entry);
  }

  /** Each entry meets a state that has just come from a snapshot. */
  private Reply apply(Entry.Builder entry) {
    state = new PartitionState(state.snapshot());
    entry.setLeg(state.route().getLeg().getNumber()).setTerm(2);
    return state.apply(entry.build(), (_, batch) -> stored.add(batch));
  }
}
