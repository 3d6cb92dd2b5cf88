package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.proto.Request;
import dev.baton.groups.proto.TransactionRow;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that lay at a paused node while their producer carried on through another. */
class LateTransactionRequestTest extends TransactionFixture {
  /** KAFKA-17754. */
  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void anOldClientsLateEndDoesNotEndItsNextTransaction(boolean isJava, boolean afterHandoff) {
    var producer = start(false);
    succeeds(producer.add(orders, 0));
    var late = producer.on(isJava ? Connection.ofJava(realm.one) : new Connection(realm.one));
    late.connection.closeIsHeldBack = true;
    producer.connection = Connection.ofJava(realm.one);
    succeeds(producer.commit());
    succeeds(producer.add(orders, 0));
    if (afterHandoff) {
      shard.handOff(realm.three);
    }

    assertThat(late.commit().exception()).isInstanceOf(RetriableException.class);
    succeeds(producer.abort());
    assertThat(outcomes(0)).containsExactly(true, false);
  }

  @Test
  void aNewClientsLateEndDoesNotEndItsNextTransaction() {
    var producer = start(true);
    var late = producer.on(client);
    succeeds(producer.add(orders, 0));
    succeeds(producer.commit());
    succeeds(producer.add(orders, 0));

    succeeds(late.commit());
    assertThat(outcomes(0)).containsExactly(true);
    assertThat(state()).isEqualTo("Ongoing");
  }

  @Test
  void aNodesFirstCopyOfAnEndThatItRepeatedDoesNotEndTheNextTransaction() {
    var producer = new TransactionalProducer(Connection.ofJava(realm.two), false);
    succeeds(producer.init());
    succeeds(producer.add(orders, 0));
    succeeds(producer.commit());
    Request copy = realm.two.lastShardCall;
    succeeds(producer.add(orders, 0));

    shard.current().coordinator.handle(copy.getGroup(), _ -> {});
    assertThat(outcomes(0)).containsExactly(true);
  }

  @Test
  void aLateAddOpensNoTransaction() {
    var producer = start(false);
    var late = producer.on(Connection.ofJava(realm.two));
    succeeds(producer.add(orders, 0));
    succeeds(producer.commit());

    assertThat(late.add(orders, 0).exception()).isInstanceOf(RetriableException.class);
    assertThat(outcomes(0)).containsExactly(true);
    assertThat(state()).isEqualTo("CompleteCommit");
  }

  @Test
  void aLateInitDoesNotFenceTheProducerThatSentIt() {
    var late = new TransactionalProducer(Connection.ofJava(realm.two), true);
    var producer = start(true);
    succeeds(producer.add(orders, 0));

    assertThat(late.init().exception()).isInstanceOf(RetriableException.class);
    succeeds(producer.commit());
  }

  @Test
  void aBusyZombieDoesNotKeepItsSuccessorOut() {
    var next = new TransactionalProducer(Connection.ofJava(realm.one), false);
    var zombie = start(false);
    assertThat(next.init()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    succeeds(zombie.add(orders, 0));

    succeeds(next.init());
    assertThat(zombie.commit()).isEqualTo(Errors.PRODUCER_FENCED);
  }

  @Test
  void javaShowsByARetryThatItHasTurnedToAnOlderConnection() {
    Connection older = Connection.ofJava(realm.three);
    var producer = start(false);
    succeeds(producer.add(orders, 0));
    shard.handOff(realm.three);

    assertThat(producer.on(older).commit()).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    succeeds(producer.on(older).commit());
  }

  @Test
  void kafkajsGetsNoErrorWhenItTurnsToAnOlderConnection() {
    Connection older = Connection.ofKafkajs(realm.three);
    var producer = start(false);
    succeeds(producer.add(orders, 0));
    shard.handOff(realm.three);

    succeeds(producer.on(older).commit());
    assertThat(outcomes(0)).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateOffsetDoesNotReplaceALaterOneOfItsTransaction(boolean isKip890) {
    var producer = start(isKip890);
    var late = producer.on(Connection.ofJava(realm.two));
    succeeds(producer.offset(Connection.Member.NONE, 100));
    succeeds(producer.offset(Connection.Member.NONE, 200));
    realm.shardOf(Connection.GROUP).handOff(realm.three);

    Errors error = client.await(late.sendOffset(Connection.Member.NONE, 100));
    assertThat(error.exception()).isInstanceOf(RetriableException.class);
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbortedTransactionsLateOffsetDoesNotJoinTheNext(boolean isKip890) {
    var producer = start(isKip890);
    var late = producer.on(Connection.ofJava(realm.two));
    succeeds(producer.offset(Connection.Member.NONE, 100));
    succeeds(producer.abort());
    succeeds(producer.add(orders, 0));
    succeeds(producer.addOffsets());

    assertThat(client.await(late.sendOffset(Connection.Member.NONE, 100)))
        .isNotEqualTo(Errors.NONE);
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,false", "false,true"})
  void anOffsetThatWasGivenUpBeforeAnAbortDoesNotJoinTheNext(boolean isJava, boolean isFirst) {
    var producer = start(false);
    var late =
        producer.on(isJava ? Connection.ofJava(realm.two) : Connection.ofLibrdkafka(realm.two));
    if (!isFirst) {
      succeeds(producer.addOffsets());
      succeeds(offsetAlone(late, 50));
      succeeds(producer.commit());
    }
    late.connection.closeIsHeldBack = true;
    abortAndBegin(producer);

    assertThat(offsetAlone(late, 100).exception()).isInstanceOf(RetriableException.class);
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(isFirst ? -1 : 50);
  }

  @Test
  void aLateOffsetThatOvertakesTheAbortsMarkerDoesNotJoinTheNext() {
    shard.handOff(realm.two);
    var producer = start(false);
    var late = producer.on(Connection.ofJava(realm.three));
    realm.two.cutOff = true;
    abortAndBegin(producer);

    assertThat(offsetAlone(late, 100).exception()).isInstanceOf(RetriableException.class);
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(-1);
  }

  @Test
  void anAbortIsRememberedPastLaterCommitsAndHandoffs() {
    var producer = start(false);
    var late = producer.on(Connection.ofJava(realm.two));
    var later = producer.on(Connection.ofJava(realm.two));
    abortAndBegin(producer);
    succeeds(producer.commit());
    succeeds(producer.addOffsets());
    shard.handOff(realm.three);

    assertThat(offsetAlone(late, 100).exception()).isInstanceOf(RetriableException.class);
    realm.shardOf(Connection.GROUP).handOff(realm.three);
    assertThat(offsetAlone(later, 100).exception()).isInstanceOf(RetriableException.class);
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(-1);
  }

  @Test
  void javaRepeatsOnlyItsFirstOffsetAfterEachAbort() {
    var producer = start(false);
    for (long offset : new long[] {100, 200}) {
      abortAndBegin(producer);
      assertThat(offsetAlone(producer, offset)).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      succeeds(offsetAlone(producer, offset));
      succeeds(producer.commit());
      succeeds(producer.offset(Connection.Member.NONE, offset + 1));
      succeeds(producer.commit());
      assertThat(client.committed()).isEqualTo(offset + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kafkajsGetsNoErrorForItsOffsetAfterAnAbort(boolean withHandoff) {
    Connection older = Connection.ofKafkajs(realm.two);
    var producer = start(false);
    succeeds(producer.offset(Connection.Member.NONE, 50));
    abortAndBegin(producer);

    var answer = producer.on(older).sendOffset(Connection.Member.NONE, 100);
    realm.clock.advance(100);
    if (withHandoff) {
      realm.shardOf(Connection.GROUP).handOff(realm.three);
    }
    succeeds(client.await(answer));
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(100);
  }

  /** It keeps a connection whose request has timed out, so a probe finds nothing wrong. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void kafkajsLateOffsetNeverCommitsWithItsNextTransaction(boolean comesFirst) {
    var producer = start(false).on(Connection.ofKafkajs(realm.one));
    var late = producer.on(Connection.ofKafkajs(realm.two));
    producer.offsetsVersion = 1;
    late.offsetsVersion = 1;
    abortAndBegin(producer);

    if (comesFirst) {
      succeeds(offsetAlone(late, 100));
      assertThat(offsetAlone(producer, 50)).isEqualTo(Errors.INVALID_TXN_STATE);
      succeeds(producer.abort());
      succeeds(producer.addOffsets());
      succeeds(offsetAlone(producer, 50));
    } else {
      succeeds(offsetAlone(producer, 50));
      realm.shardOf(Connection.GROUP).handOff(realm.three);
      assertThat(offsetAlone(late, 100)).isEqualTo(Errors.INVALID_TXN_STATE);
    }

    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(50);
  }

  @Test
  void aPartOfItsLateOffsetsIsNoRetryOfThem() {
    var producer = start(false).on(Connection.ofKafkajs(realm.one));
    var late = producer.on(Connection.ofKafkajs(realm.two));
    producer.offsetsVersion = 1;
    late.offsetsVersion = 1;
    abortAndBegin(producer);

    succeeds(client.await(late.sendOffsets(Connection.Member.NONE, 10, 2)));

    assertThat(offsetAlone(producer, 10)).isEqualTo(Errors.INVALID_TXN_STATE);
  }

  @Test
  void kafkajsMayRetryItsOffsetsAndSendMoreAfterAnAbort() {
    var producer = start(false).on(Connection.ofKafkajs(realm.one));
    producer.offsetsVersion = 1;
    abortAndBegin(producer);

    succeeds(offsetAlone(producer, 50));
    succeeds(offsetAlone(producer, 50));
    shard.handOff(realm.two);
    succeeds(producer.addOffsets());
    succeeds(offsetAlone(producer, 60));

    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(60);
  }

  @Test
  void andRetryASecondRequestThatIsForOtherPartitionsThanItsFirst() {
    var producer = start(false).on(Connection.ofKafkajs(realm.one));
    producer.offsetsVersion = 1;
    abortAndBegin(producer);
    succeeds(client.await(producer.sendOffsets(Connection.Member.NONE, 50, 2)));
    succeeds(producer.addOffsets());
    succeeds(offsetAlone(producer, 60));

    realm.shardOf(Connection.GROUP).handOff(realm.three);

    succeeds(offsetAlone(producer, 60));
    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(60);
  }

  @Test
  void itsOffsetsAreNotRefusedByACountThatAnEarlierReleaseLeftShort()
      throws InvalidProtocolBufferException {
    var producer = start(false).on(Connection.ofKafkajs(realm.one));
    producer.offsetsVersion = 1;
    abortAndBegin(producer);
    succeeds(offsetAlone(producer, 50));
    ByteString key = TransactionRows.IDS_PREFIX.concat(ByteString.copyFromUtf8(producer.id));
    var row = TransactionRow.parseFrom(shard.state.get(key)).toBuilder();
    shard.state.put(key, row.clearOffsetsAnnounced().clearCountedRequest().build().toByteString());

    shard.handOff(realm.two);
    succeeds(producer.addOffsets());
    succeeds(offsetAlone(producer, 60));

    succeeds(producer.commit());
    assertThat(client.committed()).isEqualTo(60);
  }

  @Test
  void anAbortCostsTheNextEpochNoRetry() {
    abortAndBegin(start(false));

    succeeds(start(false).offset(Connection.Member.NONE, 100));
  }

  private static void abortAndBegin(TransactionalProducer producer) {
    succeeds(producer.addOffsets());
    succeeds(producer.abort());
    succeeds(producer.addOffsets());
  }

  private Errors offsetAlone(TransactionalProducer producer, long offset) {
    return client.await(producer.sendOffset(Connection.Member.NONE, offset));
  }
}
