package dev.baton.kafka;

import static dev.baton.kafka.LibrariesTest.withZeroSequence;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.produce;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Producers without idempotence, whose batches are still on their way when they are sent on. */
class DistantProducersTest extends OnFakeRealm {
  @ParameterizedTest
  @ValueSource(ints = {70, 300, 1_200})
  void javaIsClosedInItsThrottleAndAfterItsRoundTrip(int roundTripMs) throws Exception {
    connectAndMove("apache-kafka-java", roundTripMs);
    assertThat(write().throttleTimeMs()).isPositive();

    pass(roundTripMs);
    int throttleMs = write().throttleTimeMs();
    realm.skipMs(throttleMs - 200);

    assertThat(client.isClosedByBroker()).isTrue();
    assertThat(endOffset(0)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"apache-kafka-java", "kafka-python"})
  void noneIsClosedOnceItsThrottleIsOver(String software) throws Exception {
    connectAndMove(software, 70);

    pass(write().throttleTimeMs() + 1_000);

    assertThat(only(write()).errorCode()).isZero();
  }

  /** It drops the answers that it reads together with a close, and stores their batches again. */
  @Test
  void kafkaPythonIsPromptedAndNotClosedWhileItMayHaveAnswersUnread() throws Exception {
    connectAndMove("kafka-python", 70);

    for (int offset = 0; offset < 2; offset++) {
      assertThat(only(write()).baseOffset()).isEqualTo(offset);
      pass(1_100);
      assertThat(client.isPrompted()).isTrue();
      pass(20_000);
    }

    assertThat(only(write()).baseOffset()).isEqualTo(2);
  }

  @Test
  void aVacantNodePromptsAnIdleKafkaPython() throws Exception {
    connect("kafka-python", 70);
    write();
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);

    pass(3_000);
    pass(11_000);
    pass(1_000);

    assertThat(client.isPrompted()).isTrue();
  }

  /** It queues batches that cross a close again in reverse. */
  @Test
  void kafkaPythonThatComesBackInItsThrottleIsWokenByAnotherPrompt() throws Exception {
    promptKafkaPython();

    try (var again = new RawClient(realm.old)) {
      again.call(hello("kafka-python"), 3, ApiVersionsResponseData.class);
      realm.skipMs(600);
      assertThat(again.isPrompted()).isTrue();

      var answer = again.call(produce(0, batch(1)), 8, ProduceResponseData.class);
      assertThat(only(answer).baseOffset()).isOne();
    }
  }

  @Test
  void kafkaPythonIsWokenByASecondByteIfItSleepsThroughItsPrompt() throws Exception {
    promptKafkaPython();

    realm.skipMs(30_000);

    assertThat(client.isPrompted(2)).isTrue();
    pass(85_000);
    assertThat(only(write()).baseOffset()).as("one that was only paused").isOne();
  }

  @Test
  void kafkaPythonIsClosedOnlyOnceItsBatchesInFlightHaveExpired() throws Exception {
    promptKafkaPython();
    pass(30_000);

    realm.skipMs(95_000);

    assertThat(client.isClosedByBroker()).as("the first prompt").isFalse();
    assertThat(client.isClosedByBroker()).as("the second").isFalse();
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void aLeavingNodeWaitsForItUntilThen() throws Exception {
    promptKafkaPython();
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 1);
    realm.stats(realm.old);

    pass(100_000);

    assertThat(realm.stats(realm.old).getDependentClients()).isOne();
  }

  @Test
  void oneThatHeedsNoPromptIsNotThrottledForEver() throws Exception {
    connectAndMove("kafka-python", 70);
    assertThat(write().throttleTimeMs()).isPositive();

    for (int i = 0; i < 4; i++) {
      realm.skipMs(25_000);
      write();
    }

    assertThat(write().throttleTimeMs()).isZero();
  }

  @Test
  void aVacantNodeClosesOneUnthrottledOnlyIfItIsDormant() throws Exception {
    connectAndMove("apache-kafka-java", 70);
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 1);
    write();

    pass(3_000);
    pass(6_000);
    assertThat(only(write()).errorCode()).isZero();
    pass(10_000);
    realm.skipMs(1_000);

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void theLeaderIsToldTheOrderOfABurstThatCrossesThatClose() throws Exception {
    connectAndMove("apache-kafka-java", 70);
    realm.run(() -> realm.old.vacating = true);
    realm.move(TOPIC, 1);
    write();
    pass(3_000);
    pass(16_000);

    // The close is on its way, and Java queues what it leaves unanswered again in reverse.
    assertThat(client.isClosedByBroker()).isTrue();
    for (MemoryRecords batch : List.of(batch(2), batch(3))) {
      int checksum = Digests.checksum(ByteString.copyFrom(batch.buffer()));
      client.send(produce(0, batch), 8);
      realm.await(() -> realm.old.lastRequest.getBarrier().getCrossedBatch() == checksum);
    }

    assertThat(endOffset(0)).as("it will send them again").isOne();
  }

  @Test
  void aBatchThatComesLongAfterARefusedOneIsNotStoredAheadOfIt() throws Exception {
    connect("sarama", 400);
    realm.move(TOPIC, 0);
    short refused = Errors.NOT_LEADER_OR_FOLLOWER.code();
    var moved = produce(0, withZeroSequence((short) -1));
    while (only(client.call(moved, 6, ProduceResponseData.class)).errorCode() != refused) {
      realm.skipMs(100);
    }
    var replies = new ArrayList<Runnable>();
    realm.run(() -> realm.old.heldReplies = replies);
    realm.skipMs(300);

    client.send(produce(1, withZeroSequence((short) -1)), 6);
    realm.await(() -> replies.size() == 1);
    realm.run(() -> realm.old.heldReplies = null);
    client.send(moved, 6);
    pass(0);
    realm.run(() -> replies.forEach(Runnable::run));

    assertThat(only(client.receive(ProduceResponseData.class)).errorCode()).isZero();
    assertThat(only(client.receive(ProduceResponseData.class)).errorCode()).isEqualTo(refused);
  }

  private void connect(String software, int roundTripMs) throws IOException {
    realm.stopClock();
    client.call(hello(software), 3, ApiVersionsResponseData.class);
    realm.skipMs(roundTripMs);
    client.call(metadata(), 13, MetadataResponseData.class);
  }

  private void connectAndMove(String software, int roundTripMs) throws IOException {
    connect(software, roundTripMs);
    realm.move(TOPIC, 0);
    realm.skipMs(2_100);
  }

  private void promptKafkaPython() throws Exception {
    connectAndMove("kafka-python", 70);
    write();
    pass(1_100);
    assertThat(client.isPrompted()).isTrue();
  }

  private ProduceResponseData write() throws IOException {
    return client.call(produce(0, batch(1)), 8, ProduceResponseData.class);
  }

  /** Timers run by the real clock, so this also gives the node time to look. */
  private void pass(long ms) throws InterruptedException {
    realm.skipMs(ms);
    Thread.sleep(400);
  }
}
