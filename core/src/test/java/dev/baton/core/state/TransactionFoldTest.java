package dev.baton.core.state;

import static dev.baton.core.model.ProducerOwners.COORDINATOR;
import static dev.baton.core.testing.SampleTransactions.batch;
import static dev.baton.core.testing.SampleTransactions.marker;
import static dev.baton.core.testing.SampleTransactions.name;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.BatchHeaders.Kind;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.ProducerOwners;
import dev.baton.core.model.ProducerPosition;
import dev.baton.core.model.Stability;
import dev.baton.core.proto.AbortedTransaction;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Begin;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.ForgetProducers;
import dev.baton.core.proto.ProducerRange;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Refuse;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.Trim;
import dev.baton.core.testing.Samples;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionFoldTest {
  private final List<Batch> stored = new ArrayList<>();
  private PartitionState state = new PartitionState(Samples.emptyPartition());
  private boolean throughSnapshots = true;
  private int level = FeatureLevel.TRANSACTIONS;

  @Test
  void aPartitionWithoutTransactionsWritesNothingThatEarlierBuildsLack() {
    write(Samples.records("some", 1).setProducerId(7));
    assertThat(state.data().producerPositions()).hasSize(1);

    assertThat(state.snapshot().getData().hasTransactions()).isFalse();
    assertThat(state.snapshot().getData().getTransactionalProducersList()).isEmpty();
  }

  @Test
  void theOldestOpenTransactionHoldsTheStableOffset() {
    write(Samples.records("plain", 1));
    write(batch(name(1, 0, 0), 0));
    write(batch(name(2, 0, 0), 0));
    write(batch(name(1, 0, 0), 1));
    assertThat(state.data().stableOffset()).isEqualTo(1);
    assertThat(state.data().producerPositions())
        .contains(new ProducerPosition(2, 0, 0, name(2, 0, 0), 2));

    end(name(1, 0, 0), false);
    assertThat(state.data().stability()).isEqualTo(new Stability(2, 5));
    end(name(2, 0, 0), true);

    assertThat(state.data().stableOffset()).isEqualTo(6);
    assertThat(kinds()).endsWith(Kind.TRANSACTIONAL, Kind.ABORT, Kind.COMMIT);
    assertThat(aborts().listed(0, 6)).containsExactly(aborted(1, 1, 4));
    assertThat(aborts().listed(0, 1)).isEmpty();
    assertThat(aborts().listed(5, 6)).isEmpty();
  }

  @Test
  void onlyItsFirstMarkerCanSayThatATransactionWasEmpty() {
    begin(name(1, 0, 1));
    write(batch(name(2, 0, 0), 0));
    write(scheduling(name(3, 0, 0), 0, 5_000));

    assertThat(List.of(name(1, 0, 1), name(4, 0, 1))).allMatch(this::endsEmpty);
    assertThat(List.of(name(2, 0, 0), name(2, 0, 0), name(3, 0, 0))).noneMatch(this::endsEmpty);
  }

  private boolean endsEmpty(Transaction name) {
    return new TransactionFold(state.data())
        .mark(marker(name, false), 0, (_, _) -> {})
        .getEndedEmpty();
  }

  @Test
  void aMarkerTakesNoOffsetWhereItsTransactionHasNoRecords() {
    begin(name(1, 0, 1));
    end(name(1, 0, 1), false);
    end(name(2, 0, 0), true);

    assertThat(state.data().endOffset()).isZero();
    assertThat(state.data().hasOpenTransactions()).isFalse();
  }

  @Test
  void aRepeatedMarkerLeavesTheNextTransactionOpen() {
    begin(name(1, 0, 1));
    write(batch(name(1, 0, 1), 0));
    end(name(1, 0, 1), true);
    begin(name(1, 0, 2));
    write(batch(name(1, 0, 2), 1));

    end(name(1, 0, 1), true);

    assertThat(state.data().transactions().open()).containsExactly(name(1, 0, 2));
    assertThat(state.data().endOffset()).isEqualTo(3);
  }

  @Test
  void theNextTransactionWaitsForTheMarkerOfTheLast() {
    write(batch(name(1, 0, 0), 0));
    begin(name(2, 0, 1));

    assertThat(write(batch(name(1, 1, 0), 0))).isEqualTo(Status.AWAITS_MARKER);
    assertThat(begin(name(2, 0, 2))).isEqualTo(Status.AWAITS_MARKER);
    end(name(1, 0, 0), true);
    end(name(2, 0, 1), true);

    assertThat(write(batch(name(1, 1, 0), 0))).isEqualTo(Status.OK);
    assertThat(begin(name(2, 0, 2))).isEqualTo(Status.OK);
    assertThat(begin(name(2, 0, 2))).isEqualTo(Status.OK);
    assertThat(kinds()).containsExactly(Kind.TRANSACTIONAL, Kind.COMMIT, Kind.TRANSACTIONAL);
  }

  @Test
  void whatItsMarkerHasOvertakenOpensNothing() {
    end(name(1, 3, 0), false);
    end(name(2, 3, 8), false);
    end(name(2, 3, 7), false);

    assertThat(write(batch(name(1, 3, 0), 0))).isEqualTo(Status.NOT_IN_TRANSACTION);
    assertThat(write(batch(name(1, 2, 0), 0))).isEqualTo(Status.STALE_PRODUCER_EPOCH);
    assertThat(begin(name(2, 3, 8))).isEqualTo(Status.NOT_IN_TRANSACTION);
    assertThat(state.data().hasOpenTransactions()).isFalse();
  }

  @Test
  void anOldClientsBatchNeedsABeginAndItsZombieIsFenced() {
    Transaction name = name(1, 3, 1);
    assertThat(write(batch(name, 0))).isEqualTo(Status.NOT_IN_TRANSACTION);
    begin(name);
    assertThat(write(batch(name, 0))).isEqualTo(Status.OK);
    apply(Entry.newBuilder().setMarker(marker(name, false).toBuilder().setNextEpoch(4)));

    assertThat(write(batch(name, 1))).isEqualTo(Status.STALE_PRODUCER_EPOCH);
  }

  @Test
  void aRetryAfterTheEndIsAcknowledgedAndOpensNothing() {
    write(batch(name(1, 0, 0), 0));
    end(name(1, 0, 0), true);
    assertThat(write(batch(name(1, 0, 0), 0))).isEqualTo(Status.OK);
    for (int other = 0; other < TransactionTable.MAX_ENDED; other++) {
      end(name(100 + other, 0, 0), true);
    }
    assertThat(write(batch(name(1, 0, 0), 0))).isEqualTo(Status.OK);

    assertThat(state.data().hasOpenTransactions()).isFalse();
    assertThat(state.data().endOffset()).isEqualTo(2);
    assertThat(state.snapshot().getData().getTransactions().getEndedCount())
        .isEqualTo(TransactionTable.MAX_ENDED);
  }

  @Test
  void onlyABatchOfTheOpenTransactionVouchesForARetry() {
    begin(name(1, 0, 1));
    write(batch(name(1, 0, 1), 0));
    end(name(1, 0, 1), false);
    beginAfterAbort(name(1, 0, 2), 1);
    assertThat(write(batch(name(1, 0, 2), 0))).isEqualTo(Status.OUT_OF_SEQUENCE);

    assertThat(write(awaitedIn(2, batch(name(1, 0, 2), 1)))).isEqualTo(Status.OK);
    assertThat(write(batch(name(1, 0, 2), 1))).isEqualTo(Status.OK);
    assertThat(write(batch(name(1, 0, 2), 0))).isEqualTo(Status.OUT_OF_SEQUENCE);
    assertThat(state.data().acknowledgeRetry(batch(name(1, 0, 2), 0).build())).isNull();
    var refusal = Refuse.newBuilder().setProducerId(1).setCount(1).setTransactional(true);
    assertThat(apply(Entry.newBuilder().setRefuse(refusal))).isEqualTo(Status.OUT_OF_SEQUENCE);
  }

  @Test
  void afterAnAbortEveryBatchMustHaveBeenAwaitedSince() {
    Transaction name = name(1, 0, 5);
    beginAfterAbort(name, 3);

    assertThat(write(awaitedIn(3, batch(name, 0)))).isEqualTo(Status.NOT_YET);
    assertThat(write(awaitedIn(4, batch(name, 0)))).isEqualTo(Status.OK);
    assertThat(write(batch(name, 1))).as("one that was behind it").isEqualTo(Status.NOT_YET);
    assertThat(state.data().endOffset()).isOne();
  }

  @Test
  void aBatchThatOutlivesAnAbortIsRefusedOnceALaterOneHasComeByAnotherNode() {
    Transaction name = name(1, 0, 5);
    beginAfterAbort(name, 4);
    assertThat(write(outliving(2, 0, batch(name, 1)))).isEqualTo(Status.NOT_YET);

    assertThat(write(outliving(1, 0, batch(name, 0)))).isEqualTo(Status.NOT_IN_TRANSACTION);
    assertThat(write(outliving(1, 5, batch(name, 0)))).isEqualTo(Status.NOT_IN_TRANSACTION);
    assertThat(write(outliving(2, 5, batch(name, 0))))
        .as("the later one, under the sequence that is now free")
        .isEqualTo(Status.OK);
  }

  @Test
  void butNotIfItsConnectionHasServedATransactionSince() {
    Transaction name = name(1, 0, 5);
    beginAfterAbort(name, 3);
    write(outliving(2, 0, batch(name, 1)));

    assertThat(write(outliving(1, 4, batch(name, 0)))).isEqualTo(Status.OK);
  }

  @Test
  void norIfItsLibraryEndsItsRequestsBeforeAnAbort() {
    Transaction name = name(1, 0, 5);
    beginAfterAbort(name, 4);
    write(batch(name, 1).setReceivedBy(2));

    assertThat(write(awaitedIn(5, batch(name, 0)).setReceivedBy(1))).isEqualTo(Status.OK);
  }

  @Test
  void aForgottenProducersOldCopyIsNotStoredAgain() {
    begin(name(1, 0, 1));
    write(batch(name(1, 0, 1), 0));
    end(name(1, 0, 1), true);
    forgetAll();
    beginAfterAbort(name(1, 0, 2), 0);

    assertThat(write(awaitedIn(1, batch(name(1, 0, 1), 0)))).isEqualTo(Status.NOT_YET);
    assertThat(write(awaitedIn(2, batch(name(1, 0, 2), 1)))).isEqualTo(Status.OK);
  }

  @Test
  void aBatchOfAnotherTransactionalIdDoesNotJoin() {
    write(batch(name(1, 0, 0), 0));

    assertThat(write(batch(name(1, 0, 0).toBuilder().setId("other").build(), 1)))
        .isEqualTo(Status.NOT_IN_TRANSACTION);
  }

  @Test
  void aBatchAfterAGapOpensNothing() {
    assertThat(write(batch(name(1, 0, 0), 1))).isEqualTo(Status.SEQUENCE_GAP);
    assertThat(state.data().hasOpenTransactions()).isFalse();
  }

  @Test
  void scheduledMessagesComeDueOnlyByACommit() {
    write(scheduling(name(1, 0, 0), 0, 500));
    write(scheduling(name(2, 0, 0), 0, 400));
    write(scheduling(name(1, 0, 0), 1, 600_000));
    assertThat(state.data().schedule().nextDueMs()).isEqualTo(Long.MAX_VALUE);
    assertThat(state.data().schedule().due(1_000_000, 10)).isEmpty();

    end(name(2, 0, 0), false);
    end(name(1, 0, 0), true);

    assertThat(state.data().schedule().due(1_000_000, 10))
        .map(Schedule.Ticket::dueMs)
        .containsExactly(500L, 600_000L);
    assertThat(state.data().schedule().pending()).isEqualTo(2);
    assertThat(state.data().endOffset()).isZero();
  }

  @Test
  void scheduledMessagesThatAlternateBetweenLanesTakeOneRunInEach() {
    for (int sequence = 0; sequence < 100; sequence++) {
      write(scheduling(name(1, 0, 0), sequence, sequence % 2 == 0 ? 500 : 600_000));
    }

    assertThat(state.snapshot().getData().getTransactions().getOpen(0).getWithheldList())
        .hasSize(2);
    end(name(1, 0, 0), true);
    assertThat(state.data().schedule().due(1_000_000, 200)).hasSize(100);
  }

  @Test
  void theRunsOfTransactionsThatScheduleInTurnCountAsMemoryUntilTheyEnd() {
    for (int sequence = 0; sequence < 100; sequence++) {
      write(scheduling(name(sequence % 2, 0, 0), sequence / 2, 500));
    }
    assertThat(state.data().schedule().indexBytes()).isGreaterThan(100 * (8 + 52));

    end(name(0, 0, 0), true);
    end(name(1, 0, 0), true);

    assertThat(state.data().schedule().indexBytes()).isEqualTo(100 * 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 900})
  void aProducerIsForgottenOnlyBetweenTransactionsAndItsEpochBarsNoOther(int epoch) {
    begin(name(1, epoch, 1));
    write(batch(name(1, epoch, 1), 0));
    assertThat(forgetAll()).isEqualTo(Status.NOT_YET);
    end(name(1, epoch, 1), true);
    assertThat(forgetAll()).isEqualTo(Status.OK);

    assertThat(state.snapshot().getData().getForgottenList())
        .map(ProducerRange::getEpoch)
        .containsExactly(0);
    begin(name(1, epoch, 2));
    assertThat(write(batch(name(1, epoch, 2), 1))).isEqualTo(Status.OK);
  }

  @Test
  void aRefusalBindsAForgottenProducerAndItsEpochBarsNoOther() {
    var refusal = Refuse.newBuilder().setProducerId(1).setCount(1).setTransactional(true);
    apply(Entry.newBuilder().setRefuse(refusal.clone().setProducerEpoch(900)));
    forgetAll();
    assertThat(state.snapshot().getData().getForgottenList())
        .map(ProducerRange::getEpoch)
        .containsExactly(0);

    apply(Entry.newBuilder().setRefuse(refusal));

    assertThat(write(batch(name(1, 0, 0), 0))).isEqualTo(Status.NOT_YET);
  }

  @Test
  void theStateDoesNotGrowWithTheAbortsInAChunk() {
    write(batch(name(2, 0, 0), 0));
    write(Samples.records("plain", 1).setClosesChunk(0));
    end(name(2, 0, 0), false);
    for (int epoch = 0; epoch < 3 * Aborts.MAX_RECENT; epoch++) {
      write(batch(name(1, epoch, 0), 0));
      end(name(1, epoch, 0), false);
    }
    long end = state.data().endOffset();

    assertThat(state.snapshot().getData().getTransactions().getRecentAbortsCount())
        .isEqualTo(Aborts.MAX_RECENT);
    assertThat(aborts().listed(0, end)).containsExactly(aborted(2, 0, 2));
    assertThat(aborts().spansToSearch(0, end))
        .map(it -> List.of(it.getFrom(), it.getTo()))
        .containsExactly(List.of(3L, end));
    assertThat(aborts().spansToSearch(end - 2, end)).isEmpty();

    apply(Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(end)));
    assertThat(aborts().listed(0, end)).isEmpty();
    assertThat(aborts().spansToSearch(0, end)).isEmpty();
    assertThat(state.data().stability().abortedBefore()).isEqualTo(end);
  }

  @Test
  void aMarkerThatNamesAShareHasEndedTransactionsForgottenButNoAbortHidden() {
    for (int producer = 1; producer <= 100; producer++) {
      write(batch(name(producer, 0, 0), 0));
      end(name(producer, 0, 0), false);
    }
    apply(Entry.newBuilder().setMarker(marker(name(0, 0, 0), true).toBuilder().setTableBytes(500)));

    assertThat(state.data().transactionBytes()).isBetween(1L, 500L);
    assertThat(aborts().spansToSearch(0, 2)).isNotEmpty();
  }

  @Test
  void pastTheLimitNewTransactionsAreRefusedAndOpenOnesGoOn() {
    throughSnapshots = false;
    for (int producer = 1; producer <= TransactionTable.MAX_OPEN; producer++) {
      begin(name(producer, 0, 1));
    }

    assertThat(write(batch(name(0, 0, 0), 0))).isEqualTo(Status.OVERLOADED);
    assertThat(write(batch(name(1, 0, 1), 0))).isEqualTo(Status.OK);
    end(name(1, 0, 1), true);
    assertThat(write(batch(name(0, 0, 0), 0))).isEqualTo(Status.OK);
  }

  @Test
  void aPlainBatchWithItsIdDoesNotFenceATransactionalProducer() {
    level = FeatureLevel.OWNED_EPOCHS;
    write(batch(name(1, 0, 0), 0));
    end(name(1, 0, 0), true);

    write(Samples.records("another's", 1).setProducerId(1).setProducerEpoch(30_000));

    assertThat(write(batch(name(1, 1, 0), 0))).isEqualTo(Status.OK);
  }

  @Test
  void norDoesOneThatComesBeforeItsFirst() {
    write(Samples.records("another's", 1).setProducerId(1).setProducerEpoch(30_000));

    assertThat(write(batch(name(1, 0, 0), 0))).isEqualTo(Status.STALE_PRODUCER_EPOCH);
    level = FeatureLevel.OWNED_EPOCHS;
    assertThat(write(batch(name(1, 0, 0), 0))).isEqualTo(Status.OK);
  }

  @Test
  void norDoesItFenceAnIdempotentProducer() {
    level = FeatureLevel.OWNED_PRODUCERS;
    write(plainBatch("ann", 0));

    assertThat(write(plainBatch("eve", 0).setProducerEpoch(30_000))).isEqualTo(Status.NOT_YET);
    assertThat(write(plainBatch("eve", 1))).isEqualTo(Status.NOT_YET);
    var refusal = Refuse.newBuilder().setProducerId(1).setProducerEpoch(30_000).setCount(1);
    apply(Entry.newBuilder().setRefuse(refusal.setOwner(ProducerOwners.of("eve"))));
    apply(Entry.newBuilder().setRefuse(refusal.setOwner(COORDINATOR).setTransactional(true)));

    assertThat(write(plainBatch("ann", 1))).isEqualTo(Status.OK);
    assertThat(write(plainBatch("ann", 0).setProducerEpoch(1))).isEqualTo(Status.OK);
    assertThat(write(plainBatch("eve", 0).setProducerEpoch(2))).isEqualTo(Status.NOT_YET);
    assertThat(stored).hasSize(3);
  }

  @Test
  void anotherUsersSequencesAcknowledgeOnlyTheSameRecords() {
    level = FeatureLevel.OWNED_PRODUCERS;
    for (int sequence = 0; sequence < 10; sequence++) {
      write(plainBatch("eve", sequence));
    }

    for (int sequence : List.of(0, 9)) {
      assertThat(state.data().acknowledgeRetry(plainBatch("ann", sequence).build())).isNull();
      assertThat(write(plainBatch("ann", sequence))).isEqualTo(Status.NOT_YET);
    }
    assertThat(write(plainBatch("eve", 9).setOwner(ProducerOwners.of("eve, renamed"))))
        .isEqualTo(Status.OK);
    assertThat(stored).hasSize(10);
  }

  @Test
  void aProducerGoesOnWhileLoginsAreTurnedOn() {
    level = FeatureLevel.OWNED_PRODUCERS;
    write(plainBatch("ann", 0).clearOwner());
    write(plainBatch("ann", 1));
    write(plainBatch("ann", 2).clearOwner());

    assertThat(write(plainBatch("eve", 3))).isEqualTo(Status.NOT_YET);
    assertThat(write(plainBatch("ann", 3))).isEqualTo(Status.OK);
    assertThat(stored).hasSize(4);
  }

  @Test
  void aTransactionTakesItsIdFromAnyUserAndKeepsIt() {
    level = FeatureLevel.OWNED_PRODUCERS;
    write(plainBatch("eve", 0));

    assertThat(write(batch(name(1, 0, 0), 0).setOwner(COORDINATOR))).isEqualTo(Status.OK);
    assertThat(write(plainBatch("eve", 1))).isEqualTo(Status.NOT_YET);
    assertThat(write(batch(name(1, 0, 0), 1).setOwner(COORDINATOR))).isEqualTo(Status.OK);
    assertThat(stored).hasSize(3);
  }

  private static Records.Builder plainBatch(String user, int sequence) {
    return Samples.records(user, 1)
        .setProducerId(1)
        .setFirstSequence(sequence)
        .setFingerprint(user.hashCode())
        .setOwner(ProducerOwners.of(user));
  }

  private static Records.Builder scheduling(Transaction name, int sequence, long dueMs) {
    var message = Scheduled.newBuilder().setDueMs(dueMs).setPayload(ByteString.copyFromUtf8("m"));
    return batch(name, sequence).clearPayload().addScheduled(message);
  }

  private static AbortedTransaction aborted(long producer, long first, long marker) {
    return AbortedTransaction.newBuilder()
        .setProducerId(producer)
        .setFirstOffset(first)
        .setMarkerOffset(marker)
        .build();
  }

  private Aborts aborts() {
    return state.data().transactions().aborts();
  }

  private List<Kind> kinds() {
    return stored.stream().map(it -> BatchHeaders.kindOf(it.getPayload())).toList();
  }

  private Status forgetAll() {
    var order = ForgetProducers.newBuilder().setElapsedMs(10_000).setIdleMs(5_000).setAtMost(9);
    return apply(Entry.newBuilder().setForgetProducers(order));
  }

  private Status write(Records.Builder batch) {
    return apply(Entry.newBuilder().setRecords(batch));
  }

  private Status begin(Transaction name) {
    return apply(Entry.newBuilder().setBegin(Begin.newBuilder().setTransaction(name)));
  }

  private void beginAfterAbort(Transaction name, long abortedSerial) {
    var begin = Begin.newBuilder().setTransaction(name).setAbortedSerial(abortedSerial);
    apply(Entry.newBuilder().setBegin(begin.setAppendTimeMs(0)));
  }

  private static Records.Builder awaitedIn(long serial, Records.Builder batch) {
    batch.getTransactionalBuilder().setAwaitedInSerial(serial);
    return batch;
  }

  private static Records.Builder outliving(int node, long awaitedIn, Records.Builder batch) {
    batch.setReceivedBy(node).getTransactionalBuilder().setMayOutliveAbort(true);
    return awaitedIn(awaitedIn, batch);
  }

  private void end(Transaction name, boolean commit) {
    assertThat(apply(Entry.newBuilder().setMarker(marker(name, commit)))).isEqualTo(Status.OK);
  }

  /** Each entry meets a state that has just come from a snapshot, as after a handoff. */
  private Status apply(Entry.Builder entry) {
    if (throughSnapshots) {
      state = new PartitionState(state.snapshot());
    }
    entry.setLeg(1).setTerm(1).setFeatureLevel(level);
    return state.apply(entry.build(), (_, batch) -> stored.add(batch)).getStatus();
  }
}
