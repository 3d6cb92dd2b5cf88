package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.produce;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sarama before 1.50, with a client id of its own. Any retry can reorder its messages. */
class OldSaramaTest extends OnFakeRealm {
  @Test
  void aMoveNeverRefusesIt() throws Exception {
    moveAway();
    realm.run(() -> realm.old.vacating = true);

    send(1);

    assertThat(nextError()).isEqualTo(Errors.NONE);
  }

  @Test
  void aNodeThatIsAboutToStopRefusesItOnlyInALull() throws Exception {
    moveAway();
    realm.run(() -> realm.old.aboutToStop = true);
    send(2);
    assertThat(nextError()).isEqualTo(Errors.NONE);
    assertThat(nextError()).isEqualTo(Errors.NONE);

    realm.skipMs(1_000);
    send(1);

    assertThat(nextError()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(endOffset(0)).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "only a failed send moves it, and no node can know that nothing is behind that one",
      withExceptions = AssertionError.class)
  void aDrainRefusesNoBatchThatHasAnotherInFlightBehindIt() throws Exception {
    moveAway();
    realm.run(() -> realm.old.aboutToStop = true);

    // The second is sent before the first's answer is read.
    send(1);
    send(1);

    assertThat(nextError())
        .as("it would retry what it has queued since, ahead of the second")
        .isEqualTo(Errors.NONE);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3_000})
  void aNodeThatStopsAnswersWhatItHasStored(int writeMs) throws Exception {
    moveAway();
    var replies = new ArrayList<Runnable>();
    realm.run(() -> realm.old.heldReplies = replies);
    send(1);
    realm.await(() -> replies.size() == 1);
    realm.run(() -> realm.old.heldReplies = null);

    try (var idle = new RawClient(realm.old)) {
      idle.call(metadata(TOPIC), 13, MetadataResponseData.class);
      var stopped = CompletableFuture.runAsync(realm::stopOld);
      assertThat(idle.isClosedByBroker()).isTrue();
      Thread.sleep(writeMs);
      realm.run(() -> replies.forEach(Runnable::run));

      assertThat(nextError()).isEqualTo(Errors.NONE);
      assertThat(client.isClosedByBroker()).isTrue();
      client.close();
      stopped.join();
    }
  }

  @Test
  void itDoesNotGetTheEpochByWhichKafkajsIsLentOthers() throws IOException {
    assertThat(firstEpoch(60_000)).as("kafkajs").isZero();
    assertThat(firstEpoch(0)).as("Sarama").isPositive();
  }

  private short firstEpoch(int transactionTimeoutMs) throws IOException {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(transactionTimeoutMs);
    return client.call(request, 1, InitProducerIdResponseData.class).producerEpoch();
  }

  private void moveAway() throws IOException {
    realm.stopClock();
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    realm.move(TOPIC, 0);
    realm.skipMs(5_000);
  }

  private void send(int requests) throws Exception {
    for (int i = 0; i < requests; i++) {
      client.send(produce(0, LibrariesTest.withZeroSequence((short) -1)), 7);
    }
    Thread.sleep(200);
    realm.skipMs(10);
  }

  private Errors nextError() throws IOException {
    return Errors.forCode(only(client.receive(ProduceResponseData.class)).errorCode());
  }
}
