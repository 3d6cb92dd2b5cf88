package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Transaction;
import dev.baton.groups.proto.TransactionRow;
import dev.baton.groups.shard.ShardLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How transactions begin and end, whatever becomes of their coordinators. */
class TransactionTest extends TransactionFixture {
  @Test
  void aFailedAddPartitionsFencesNoIdleProducer() {
    var producer = start(false);
    failToAdd(producer);

    realm.clock.advance(TransactionalProducer.TIMEOUT_MS + 2_000);
    assertThat(state()).isEqualTo("CompleteAbort");
    assertThat(partition(1).open).isEmpty();

    realm.clock.advance(2L * TransactionalProducer.TIMEOUT_MS);
    shard.handOff(realm.two);
    succeeds(producer.add(orders, 0));
    realm.clock.advance(TransactionalProducer.TIMEOUT_MS / 2);

    succeeds(producer.commit());
    assertThat(outcomes(0)).containsExactly(false, true);
  }

  @Test
  void theNextTransactionHasItsWholeTimeout() {
    var producer = start(false);
    failToAdd(producer);

    realm.clock.advance(TransactionalProducer.TIMEOUT_MS * 3L / 4);
    succeeds(producer.add(orders, 0));
    realm.clock.advance(TransactionalProducer.TIMEOUT_MS * 3L / 4);

    succeeds(producer.commit());
    assertThat(outcomes(0)).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProducerThatHasWrittenUnnoticedAfterAFailedAddCommitsNoRest(boolean handsOff) {
    var producer = start(false);
    failToAdd(producer);
    partition(1).hasRecords = true;
    realm.downIndex = 1;

    realm.clock.advance(TransactionalProducer.TIMEOUT_MS + 2_000);
    if (handsOff) {
      shard.handOff(realm.two);
    }
    assertThat(producer.add(orders, 0)).isNotEqualTo(Errors.NONE);
    realm.downIndex = -1;

    assertThat(outcomes(1)).containsExactly(false);
    assertThat(producer.add(orders, 0)).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(producer.commit()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"added before", "added after", "written anyway"})
  void aTransactionThatItsProducerUsesTimesOutDespiteAFailedAdd(String use) {
    var producer = start(false);
    if (use.equals("added before")) {
      succeeds(producer.add(orders, 1));
    }
    failToAdd(producer);
    if (use.equals("added after")) {
      succeeds(producer.add(orders, 1));
    } else if (use.equals("written anyway")) {
      resolve(shard.current(), partition(1).open.get(producer.producerId), 1);
    }

    realm.clock.advance(TransactionalProducer.TIMEOUT_MS + 2_000);

    assertThat(outcomes(1)).containsExactly(false);
    assertThat(producer.commit()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  private void failToAdd(TransactionalProducer producer) {
    realm.downIndex = 0;
    assertThat(producer.add(orders, 0, 1)).isNotEqualTo(Errors.NONE);
    realm.downIndex = -1;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachParticipantGetsItsTransactionsMarker(boolean isKip890) {
    var producer = start(isKip890);
    assertThat(producer.epoch).isZero();
    succeeds(producer.add(orders, 0, 1));
    succeeds(producer.commit());
    succeeds(producer.add(orders, 1));
    succeeds(producer.abort());

    assertThat(outcomes(0)).containsExactly(true);
    assertThat(outcomes(1)).containsExactly(true, false);
    assertThat(producer.epoch).isEqualTo((short) (isKip890 ? 2 : 0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTransactionTakesTwoWritesToItsShard(boolean isKip890) {
    var producer = start(isKip890);
    int before = shard.appends;
    for (int i = 0; i < 10; i++) {
      succeeds(producer.add(orders, 0, 1));
      succeeds(producer.commit());
    }
    assertThat(shard.appends - before).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHandoffDuringEachRequestGivesNoErrorAndAbortsNothing(boolean isKip890) {
    var producer = new TransactionalProducer(Connection.ofJava(realm.one), isKip890);
    handOffDuring(producer.sendInit(), realm.two);
    handOffDuring(producer.sendAdd(orders, 0), realm.three);
    handOffDuring(producer.sendAdd(orders, 1), realm.one);
    handOffDuring(producer.sendEnd(true), realm.three);

    assertThat(outcomes(0)).containsExactly(true);
    assertThat(outcomes(1)).containsExactly(true);
  }

  private void handOffDuring(CompletableFuture<Errors> request, FakeNode next) {
    shard.current().commitAll();
    shard.handOff(next);
    succeeds(client.await(request));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestWhoseAnswerWasLostIsAnsweredAsAtFirst(boolean isKip890) {
    var producer = new TransactionalProducer(new Connection(realm.two), isKip890);
    realm.two.losesNextReply = true;
    succeeds(producer.init());
    assertThat(producer.epoch).isZero();
    realm.two.losesNextReply = true;
    succeeds(producer.add(orders, 0));
    realm.two.losesNextReply = true;
    succeeds(producer.commit());

    assertThat(producer.epoch).isEqualTo((short) (isKip890 ? 1 : 0));
    assertThat(outcomes(0)).containsExactly(true);
  }

  @Test
  void anEnrolmentIsNotConfirmedBeforeItCommitsNotEvenToARetry() {
    var producer = start(true);
    realm.one.staleTerm = shard.elect(realm.two);
    var first = producer.sendAdd(orders, 0);
    var retry = producer.sendAdd(orders, 0);
    realm.clock.advance(100);
    assertThat(first).isNotDone();
    assertThat(retry).isNotDone();

    realm.one.staleTerm.close();
    succeeds(client.await(retry));
    succeeds(producer.commit());
    assertThat(outcomes(0)).containsExactly(true);
  }

  @Test
  void aDecisionThatFailsToCommitSendsNoMarker() {
    var producer = start(true);
    succeeds(producer.add(orders, 0));
    realm.one.staleTerm = shard.elect(realm.two);
    var commit = producer.sendEnd(true);

    assertThat(outcomes(0)).isEmpty();
    assertThat(commit).isNotDone();
  }

  @Test
  void theNextCoordinatorSendsTheMarkersThatAreOwed() {
    var producer = start(true);
    Transaction committed = producer.name();
    succeeds(producer.add(orders, 0, 1));
    realm.downIndex = 1;
    succeeds(producer.commit());
    succeeds(producer.add(orders, 0));
    succeeds(producer.abort());
    realm.clock.advance(5_000);
    shard.handOff(realm.two);

    assertThat(resolve(shard.current(), committed, 1).getMarker().getCommit()).isTrue();
    realm.downIndex = -1;
    assertThat(outcomes(1)).containsExactly(true);
    assertThat(outcomes(0)).containsExactly(true, false);
    assertThat(state()).isEqualTo("CompleteAbort");
  }

  @Test
  void aDeletedPartitionCountsAsMarked() {
    var producer = start(true);
    succeeds(producer.add(orders, 0));
    realm.deleteTopic(Connection.TOPIC);
    succeeds(producer.commit());
    realm.clock.advance(10);
    assertThat(state()).isEqualTo("CompleteCommit");
  }

  @Test
  void anOldClientMayNotWriteUntilThePartitionHasOpenedItsTransaction() {
    var producer = start(false);
    succeeds(producer.add(orders, 0));
    realm.downIndex = 0;
    succeeds(producer.commit());
    realm.clock.advance(1_000);
    realm.downIndex = -1;

    succeeds(producer.add(orders, 0));
    assertThat(partition(0).outcomes()).containsExactly(true);
    assertThat(partition(0).open).hasSize(1);
  }

  @Test
  void aPartitionThatAsksAboutTheCurrentTransactionIsEnrolled() {
    var producer = start(true);
    assertThat(resolve(shard.current(), producer.name(), 1)).isEqualTo(Replies.OK);
    realm.clock.advance(TransactionalProducer.TIMEOUT_MS + 1_000);
    assertThat(outcomes(1)).containsExactly(false);
  }

  @Test
  void aPartitionThatWasNeverEnrolledAborts() {
    var producer = start(true);
    Transaction name = producer.name();
    succeeds(producer.add(orders, 0));
    realm.downIndex = 0;
    succeeds(producer.commit());

    Marker marker = resolve(shard.current(), name, 1).getMarker();
    assertThat(marker.getTransaction()).isEqualTo(name);
    assertThat(marker.getCommit()).isFalse();
  }

  /** An early release kept only the last marker in a row, and no runs of commits. */
  @Test
  void aLostCommitIsRepeatedFromARowOfAnEarlyRelease() {
    var producer = start(true);
    Transaction name = producer.name();
    succeeds(producer.add(orders, 0));
    succeeds(producer.commit());
    assertThat(outcomes(0)).containsExactly(true);
    changeRow(producer, row -> row.clearCommits().clearOwed());

    Marker marker = resolve(shard.current(), question(name, 0).setBeforeLoss(true)).getMarker();

    assertThat(marker.getTransaction()).isEqualTo(name);
    assertThat(marker.getCommit()).isTrue();
  }

  @Test
  void aDeposedCoordinatorNeitherAbortsNorFences() {
    var producer = start(true).on(Connection.ofJava(realm.two));
    FakeShard.Term deposed = shard.elect(realm.two);
    realm.one.staleTerm = deposed;
    succeeds(producer.commit());
    succeeds(producer.add(orders, 0));

    assertThat(resolve(deposed, producer.name(), 0).hasMarker()).isFalse();
    assertThat(producer.on(client).add(orders, 1)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(producer.on(client).commit().exception()).isInstanceOf(RetriableException.class);
  }

  @Test
  void whatADeposedCoordinatorOpenedIsAbortedAndItsNameNeverUsed() {
    var producer = start(false);
    realm.one.staleTerm = shard.elect(realm.two);
    var add = producer.sendAdd(orders, 0);
    realm.clock.advance(5);
    Transaction stray = partition(0).open.get(producer.producerId);
    realm.one.staleTerm.close();
    realm.clock.advance(100);
    assertThat(add).isNotDone();

    partition(0).mark(resolve(shard.current(), stray, 0).getMarker());
    succeeds(client.await(add));
    succeeds(producer.commit());
    assertThat(outcomes(0)).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewProducerAbortsAndFencesTheLastAndWaitsForItsMarkers(boolean isKip890) {
    var zombie = start(isKip890);
    succeeds(zombie.add(orders, 0));
    realm.downIndex = 0;
    var next = new TransactionalProducer(Connection.ofJava(realm.one), isKip890);
    var init = next.sendInit();
    realm.clock.advance(1_000);
    assertThat(init).isNotDone();
    realm.downIndex = -1;
    succeeds(client.await(init));

    assertThat(next.epoch).isEqualTo((short) 1);
    assertThat(partition(0).outcomes()).containsExactly(false);
    assertThat(zombie.add(orders, 1)).isIn(Errors.PRODUCER_FENCED, Errors.INVALID_PRODUCER_EPOCH);
    assertThat(List.of(zombie.commit(), zombie.abort(), zombie.init()))
        .containsOnly(Errors.PRODUCER_FENCED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTransactionThatTimedOutCannotCommitButItsProducerCanGoOn(boolean isKip890) {
    var producer = start(isKip890);
    succeeds(producer.add(orders, 0));
    realm.clock.advance(TransactionalProducer.TIMEOUT_MS - 1_000);
    assertThat(outcomes(0)).isEmpty();
    realm.clock.advance(2_000);
    assertThat(outcomes(0)).containsExactly(false);

    assertThat(producer.add(orders, 1)).isIn(Errors.PRODUCER_FENCED, Errors.INVALID_PRODUCER_EPOCH);
    assertThat(producer.commit()).isEqualTo(Errors.PRODUCER_FENCED);
    succeeds(isKip890 ? producer.abort() : producer.init());
    succeeds(producer.add(orders, 0));
    succeeds(producer.commit());
    assertThat(outcomes(0)).containsExactly(false, true);
  }

  @Test
  void neitherAnOutageNorAWrongClockTimesATransactionOut() {
    var producer = start(true);
    succeeds(producer.add(orders, 0));
    shard.current().close();
    realm.clock.advance(10L * TransactionalProducer.TIMEOUT_MS);
    realm.clock.wallClockStartMs += Duration.ofDays(30).toMillis();
    shard.elect(realm.two);
    realm.clock.advance(TransactionalProducer.TIMEOUT_MS / 2);
    succeeds(producer.commit());
  }

  @Test
  void aTimeoutRunsOnThroughShortTerms() {
    succeeds(start(true).add(orders, 0));
    for (int term = 0; term < 15; term++) {
      realm.clock.advance(5_100);
      shard.handOff(term % 2 == 0 ? realm.two : realm.three);
    }
    assertThat(outcomes(0)).containsExactly(false);
  }

  /** Flink commits from a new process, which has not learnt that the realm has KIP-890. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void anotherProcessResumesACommitAndRepeatsIt(boolean wasKip890, boolean isKip890) {
    var producer = start(wasKip890);
    succeeds(producer.add(orders, 0));
    shard.handOff(realm.three);
    succeeds(producer.on(Connection.ofJava(realm.three), isKip890).commit());
    realm.clock.advance(Duration.ofDays(1).toMillis());
    shard.handOff(realm.two);

    succeeds(producer.on(Connection.ofJava(realm.two), isKip890).commit());
    succeeds(producer.on(Connection.ofJava(realm.two), false).commit());
    assertThat(producer.on(client, isKip890).abort()).isEqualTo(Errors.INVALID_TXN_STATE);
    assertThat(outcomes(0)).containsExactly(true);
  }

  @Test
  void anOldClientCannotCommitWhatItHasAbortedOrNeverBegun() {
    var producer = start(false);
    assertThat(producer.commit()).isEqualTo(Errors.INVALID_TXN_STATE);
    succeeds(producer.add(orders, 0));
    succeeds(producer.abort());
    succeeds(producer.abort());
    assertThat(producer.commit()).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void aCommitInTheLastEpochGivesANewProducerIdAndSoDoesItsRepeat() {
    var producer = inLastEpoch();
    var before = producer.on(client);
    succeeds(producer.commit());
    assertThat(producer.producerId).isNotEqualTo(before.producerId);
    assertThat(producer.epoch).isZero();
    assertThat(outcomes(0)).containsExactly(true);
    assertThat(partition(0).markers.get(0).getTransaction()).isEqualTo(before.name());

    assertThat(before.add(orders, 1)).isEqualTo(Errors.INVALID_PRODUCER_EPOCH);
    succeeds(before.commit());
    assertThat(before.name()).isEqualTo(producer.name());
  }

  @Test
  void aProducerInTheLastEpochIsFenced() {
    var zombie = inLastEpoch();
    var next = start(true);
    assertThat(next.producerId).isNotEqualTo(zombie.producerId);
    assertThat(zombie.commit()).isEqualTo(Errors.PRODUCER_FENCED);
    assertThat(outcomes(0)).containsExactly(false);
    assertThat(partition(0).markers.get(0).getNextEpoch()).isEqualTo(Short.MAX_VALUE);
  }

  @Test
  void aProducerThatTimesOutInTheLastEpochCanGoOn() {
    var producer = inLastEpoch();
    realm.clock.advance(2L * TransactionalProducer.TIMEOUT_MS);
    succeeds(producer.init());
    assertThat(producer.epoch).isZero();
    succeeds(producer.add(orders, 0));
  }

  private TransactionalProducer inLastEpoch() {
    var producer = start(true);
    producer.epoch = Short.MAX_VALUE - 1;
    changeRow(producer, row -> row.getProducerBuilder().setEpoch(producer.epoch));
    succeeds(producer.add(orders, 0));
    return producer;
  }

  /** A new coordinator then reads it. */
  private void changeRow(TransactionalProducer producer, Consumer<TransactionRow.Builder> change) {
    ByteString key = TransactionRows.IDS_PREFIX.concat(ByteString.copyFromUtf8(producer.id));
    var row = ShardLog.parse(TransactionRow.parser(), shard.state.get(key)).toBuilder();
    change.accept(row);
    shard.state.put(key, row.build().toByteString());
    shard.handOff(realm.one);
  }
}
