package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.Status;
import dev.baton.kafka.clients.KnownClient;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The clock stands still, and byte rates are 1 per ms, so a debt in bytes is one in ms. */
class ThrottlingTest extends OnFakeRealm {
  private static final int BURST = 10_000;
  private static final Map<String, String> GREEDY = Map.of("client-id", "greedy");

  @AutoClose private RawClient greedy;

  @BeforeEach
  void connectGreedy() throws IOException {
    realm.stopClock();
    greedy = dial();
  }

  private RawClient dial() throws IOException {
    var connection = new RawClient(realm.old, "greedy");
    connection.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    return connection;
  }

  private void limit(String key, double value, Map<String, String> who) throws IOException {
    var request = QuotasTest.setting(key, value, who);
    var answer = client.call(request, 1, AlterClientQuotasResponseData.class);
    assertThat(answer.entries().getFirst().errorCode()).isZero();
    // This visits every client loop, behind the news of the quota.
    realm.stats(realm.old);
  }

  private static ProduceResponseData send(RawClient from, int bytes) throws IOException {
    return from.call(produce(0, batch(bytes)), BY_NAME, ProduceResponseData.class);
  }

  private static int lookUp(RawClient from) throws IOException {
    return from.call(metadata(TOPIC), 13, MetadataResponseData.class).throttleTimeMs();
  }

  private void runUpDebt() throws IOException {
    limit("producer_byte_rate", 1_000, GREEDY);
    assertThat(send(greedy, BURST + 3_000).throttleTimeMs()).isBetween(3_000, 3_200);
  }

  /** Lets a second pass, and waits until the node counts the silent client as heard from. */
  private void awaitSighting() throws Exception {
    realm.skipMs(1_000);
    var question = ClientInquiry.newBuilder();
    question
        .getSightingsBuilder()
        .addClients(KnownClient.of("greedy", "", "127.0.0.1", "default").key());
    realm.await(
        () -> {
          var finding = new CompletableFuture<ClientFinding>();
          realm.old.clientPort.answer(question.build(), finding::complete);
          return finding.get().getQuietMs(0) == 0;
        });
  }

  @Test
  void aClosedProducersWritesWaitTheirTurnsAndOnlyThoseWithoutAcksAreStored() throws Exception {
    runUpDebt();
    greedy.send(produce(0, batch(10)), BY_NAME);
    greedy.send(produce(0, batch(10)).setAcks((short) 0), BY_NAME);
    awaitSighting();
    greedy.close();
    // Nothing shows that the node has seen the close, and left it waiting.
    Thread.sleep(500);
    assertThat(endOffset(0)).isEqualTo(1);

    realm.skipMs(2_200);

    realm.awaitConnections(realm.old, 1);
    realm.await(() -> realm.log(TOPIC, 0).endOffset > 1);
    assertThat(endOffset(0)).isEqualTo(2);
  }

  @Test
  void aClosedProducerIsHeldToItsQuotaThroughTheRestAfterAnExpandingBatch() throws Exception {
    runUpDebt();
    var expanding =
        MemoryRecords.withRecords(
            Compression.gzip().build(), new SimpleRecord(new byte[1_000_000]));
    greedy.send(produce(0, expanding).setAcks((short) 0), BY_NAME);
    greedy.send(produce(0, batch(10)).setAcks((short) 0), BY_NAME);
    awaitSighting();
    greedy.close();

    realm.skipMs(2_200);
    realm.await(() -> realm.log(TOPIC, 0).endOffset > 1);
    // Nothing shows that the rest is over.
    Thread.sleep(500);
    assertThat(endOffset(0)).isEqualTo(2);

    realm.skipMs(2_000);
    realm.awaitConnections(realm.old, 1);
    realm.await(() -> realm.log(TOPIC, 0).endOffset == 3);
  }

  @Test
  void aProducerThatIgnoresItsThrottleWaitsAloneAndIsNeitherMissingNorLoad() throws Exception {
    runUpDebt();
    assertThat(lookUp(greedy)).isZero();
    greedy.send(produce(0, batch(10)), BY_NAME);
    awaitSighting();

    assertThat(write(client, 0, batch(10 * BURST)).baseOffset()).isEqualTo(1);
    assertThat(realm.stats(realm.old).getDeferredRequests()).isZero();
    realm.skipMs(2_200);
    assertThat(only(greedy.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(2);
  }

  @Test
  void aNewConnectionInheritsTheDebtUntilTheQuotaIsRaised() throws Exception {
    runUpDebt();
    greedy.close();
    realm.awaitConnections(realm.old, 1);
    greedy = dial();
    greedy.send(produce(0, batch(10)), BY_NAME);
    awaitSighting();
    assertThat(endOffset(0)).isEqualTo(1);

    limit("producer_byte_rate", 1e6, GREEDY);
    assertThat(greedy.receive(ProduceResponseData.class).throttleTimeMs()).isZero();
  }

  @Test
  void aProducerWithoutIdempotenceIsNeverThrottledIntoATimeout() throws Exception {
    limit("producer_byte_rate", 1_000, GREEDY);
    assertThat(send(greedy, 500_000).throttleTimeMs()).isEqualTo(5_000);
    realm.skipMs(5_000);
    assertThat(send(greedy, 10).throttleTimeMs()).isEqualTo(5_000);
  }

  @Test
  void kafkaPythonIsSlowedWithoutAThrottleTimeThatItWouldOversleep() throws Exception {
    limit("producer_byte_rate", 1_000, GREEDY);
    try (var python = new RawClient(realm.old, "greedy")) {
      python.call(hello("kafka-python"), 3, ApiVersionsResponseData.class);
      assertThat(send(python, 2 * BURST).throttleTimeMs()).isZero();
      python.send(produce(0, batch(10)), BY_NAME);
      awaitSighting();
      assertThat(endOffset(0)).isEqualTo(1);
    }
  }

  @Test
  void batchesWithoutSequencesAreReadAtOnceWhenTheirPartitionMoves() throws Exception {
    runUpDebt();
    greedy.send(produce(0, batch(10)), BY_NAME);
    greedy.send(produce(0, batch(10)), BY_NAME);
    awaitSighting();

    realm.move(TOPIC, 0);
    assertThat(only(greedy.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(1);
    assertThat(only(greedy.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(2);
    try (var arrived = new RawClient(realm.fresh, "greedy")) {
      assertThat(send(arrived, BURST - 200).throttleTimeMs()).isZero();
    }
  }

  @Test
  void writesWithoutAcksAreStoredThoughTheirProducerClosesInAThrottle() throws Exception {
    runUpDebt();
    greedy.send(produce(0, batch(10)).setAcks((short) 0), BY_NAME);
    greedy.send(produce(0, batch(10)).setAcks((short) 0), BY_NAME);
    awaitSighting();
    assertThat(endOffset(0)).isEqualTo(1);

    greedy.close();
    realm.skipMs(3_000);
    realm.await(() -> realm.log(TOPIC, 0).endOffset == 3);
  }

  @Test
  void aBatchThatIsSentOnCostsNothingHere() throws Exception {
    limit("producer_byte_rate", 1_000, GREEDY);
    realm.run(() -> realm.old.callStatus = Status.NO_LEADER);
    var refusal = send(greedy, 3 * BURST);
    assertThat(only(refusal).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(refusal.throttleTimeMs()).isZero();
  }

  @Test
  void aConsumerGetsASecondsWorthAtATimeAndNothingWhileDeepInDebt() throws Exception {
    write(client, 0, batch(600));
    write(client, 0, batch(600));
    write(client, 0, batch(BURST + 12_000));
    write(client, 0, batch(10));
    limit("consumer_byte_rate", 1_000, GREEDY);
    for (int offset = 0; offset < 3; offset++) {
      var answer = greedy.call(fetch(offset), BY_NAME, FetchResponseData.class);
      assertThat(records(answer)).containsExactly("0@" + offset);
      assertThat(answer.throttleTimeMs()).isEqualTo(offset < 2 ? 0 : 5_000);
    }

    realm.skipMs(5_000);
    var empty = greedy.call(fetch(3).setSessionEpoch(0), BY_NAME, FetchResponseData.class);
    assertThat(records(empty)).isEmpty();
    assertThat(Samples.partitions(empty).getFirst().highWatermark()).isEqualTo(4);
    assertThat(empty.throttleTimeMs()).isEqualTo(5_000);

    realm.skipMs(5_000);
    var again = fetch().setSessionId(empty.sessionId()).setSessionEpoch(1);
    assertThat(records(greedy.call(again, BY_NAME, FetchResponseData.class)))
        .containsExactly("0@3");
  }

  @Test
  void requestTimeThrottlesEveryKindOfRequestForAtMostASecond() throws Exception {
    limit("request_percentage", 1e-6, GREEDY);
    assertThat(lookUp(greedy)).isEqualTo(1_000);
    assertThat(lookUp(client)).isZero();
    realm.skipMs(1_000);
    assertThat(send(greedy, 10).throttleTimeMs()).isEqualTo(1_000);
  }

  private void dialPastQuota(Map<String, String> who) throws IOException {
    limit("connection_creation_rate", 1, who);
    for (int i = 0; i < 10; i++) {
      dial().close();
    }
  }

  private void assertNewcomerWaitsButIsSeen() throws Exception {
    dial().close();
    try (var late = dial()) {
      late.send(produce(0, batch(10)), BY_NAME);
      awaitSighting();
      assertThat(endOffset(0)).isZero();
      realm.skipMs(1_000);
      assertThat(only(late.receive(ProduceResponseData.class)).errorCode()).isZero();
    }
  }

  @Test
  void aClientThatDialsTooOftenWaitsAfterItsHandshake() throws Exception {
    dialPastQuota(GREEDY);
    assertNewcomerWaitsButIsSeen();
  }

  @Test
  void anAddressThatDialsTooOftenIsNotKeptOutBesideAnotherCluster() throws Exception {
    dialPastQuota(Map.of("ip", "127.0.0.1"));
    assertNewcomerWaitsButIsSeen();
  }

  @Test
  void anAddressThatDialsTooOftenIsDelayedAndThenClosed() throws Exception {
    realm.run(() -> realm.fresh.serving = false);
    dialPastQuota(Map.of("ip", "127.0.0.1"));
    dial().close();
    try (var refused = new RawClient(realm.old)) {
      refused.send(hello("librdkafka"), 3);
      assertThat(refused.isClosedByBroker()).isTrue();
    }
  }
}
