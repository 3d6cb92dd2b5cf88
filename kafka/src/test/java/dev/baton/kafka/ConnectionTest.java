package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateDelegationTokenRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionTest extends OnFakeRealm {
  @Test
  void startsPipelinedRequestsAtOnceAndAnswersThemInOrder() throws Exception {
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());
    for (int i = 0; i < 5; i++) {
      client.send(produce(0, batch(1)), BY_NAME);
    }
    realm.await(() -> realm.old.heldReplies.size() == 5);

    for (int i = 0; i < 5; i++) {
      realm.run(() -> realm.old.heldReplies.removeLast().run());
    }

    for (int i = 0; i < 5; i++) {
      assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(i);
    }
  }

  @Test
  void aNodeFullOfWritesStillServesOtherRequestsAndLosesNoWrite() throws Exception {
    int each = Limits.CONNECTION_REQUESTS_IN_FLIGHT;
    var writers = new ArrayList<RawClient>();
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());
    while (writers.size() * each < Limits.WRITING_WORK + 4 * each) {
      writers.add(new RawClient(realm.old));
      for (int i = 0; i < each; i++) {
        writers.getLast().send(produce(0, batch(1)), BY_NAME);
      }
    }
    realm.await(() -> realm.old.calls >= Limits.WRITING_WORK);

    assertThat(client.call(Samples.metadata(), 1, MetadataResponseData.class).brokers())
        .isNotEmpty();
    assertThat(realm.get(() -> realm.old.calls)).isLessThan(Limits.WRITING_WORK + each);

    realm.run(
        () -> {
          realm.old.heldReplies.forEach(Runnable::run);
          realm.old.heldReplies = null;
        });
    for (RawClient writer : writers) {
      long last = -1;
      for (int i = 0; i < each; i++) {
        long offset = only(writer.receive(ProduceResponseData.class)).baseOffset();
        assertThat(offset).isGreaterThan(last);
        last = offset;
      }
      writer.close();
    }
    assertThat(endOffset(0)).isEqualTo((long) writers.size() * each);
  }

  @Test
  void stopsReadingAtTheLimitAndCarriesOnBelowIt() throws Exception {
    int limit = Limits.CONNECTION_REQUESTS_IN_FLIGHT;
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());
    for (int i = 0; i < limit + 50; i++) {
      client.send(produce(0, batch(1)), BY_NAME);
    }
    realm.await(() -> realm.old.calls >= limit);
    Thread.sleep(100);
    assertThat(realm.get(() -> realm.old.calls)).isEqualTo(limit);

    realm.run(
        () -> {
          realm.old.heldReplies.forEach(Runnable::run);
          realm.old.heldReplies = null;
        });

    for (int i = 0; i < limit + 50; i++) {
      assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(i);
    }
  }

  @Test
  void stopsServingAClientThatDoesNotRead() throws Exception {
    write(client, 0, batch(1_000_000));
    for (int i = 0; i < 100; i++) {
      client.send(fetch(0), BY_NAME);
    }
    client.send(produce(1, batch(1)), BY_NAME);
    Thread.sleep(300);
    assertThat(endOffset(1)).isZero();

    for (int i = 0; i < 100; i++) {
      assertThat(records(client.receive(FetchResponseData.class))).containsExactly("0@0");
    }
    assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 3})
  void closesOnAFrameOfSize(int size) throws IOException {
    client.sendBytes(ByteBuffer.allocate(7).putInt(size).array());

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"PRODUCE", "METADATA"})
  void closesOnAFrameOneByteOverTheLimitOf(ApiKeys api) throws IOException {
    int limit = api == ApiKeys.PRODUCE ? Limits.PRODUCE_BYTES : Limits.REQUEST_BYTES;
    client.sendBytes(ByteBuffer.allocate(7).putInt(limit + 1).putShort(api.id).array());

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void closesOnAnApiThatWasNotAdvertised() throws IOException {
    var versions = client.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    assertThat(versions.apiKeys().find(ApiKeys.CREATE_DELEGATION_TOKEN.id)).isNull();
    assertThat(versions.apiKeys().find(ApiKeys.PRODUCE.id).minVersion()).isZero();

    client.send(new CreateDelegationTokenRequestData(), 1);

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void refusesAFutureApiVersionsInTheOldestLayout() throws IOException {
    client.sendBytes(new byte[] {0, 0, 0, 11, 0, 18, 0, 99, 0, 0, 0, 42, -1, -1, 0});

    ByteBuffer frame = client.receiveFrame();
    assertThat(frame.getInt()).isEqualTo(42);
    var response = new ApiVersionsResponseData(new ByteBufferAccessor(frame), (short) 0);
    assertThat(response.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(response.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion()).isEqualTo((short) 5);
  }

  @Test
  void dropsAndRefusesClientsWhileCutOff() throws IOException {
    client.send(fetch(0), BY_NAME);
    realm.run(() -> realm.old.cutOff = true);

    assertThat(client.isClosedByBroker()).isTrue();
    try (var late = new RawClient(realm.old)) {
      late.send(new ApiVersionsRequestData(), 0);
      assertThat(late.isEndedByBroker()).isTrue();
    }
  }

  @Test
  void aShortCutClosesNoProducerThatARetryHarms() throws IOException {
    try (var unharmed = new RawClient(realm.old);
        var kafkajs = new RawClient(realm.old, "kafkajs")) {
      client.call(produce(0, batch(1)), BY_NAME, ProduceResponseData.class);
      unharmed.call(produce(0, Samples.idempotentBatch(0)), BY_NAME, ProduceResponseData.class);
      realm.run(() -> realm.old.cutOff = true);
      assertThat(unharmed.isEndedByBroker()).as("after a second").isTrue();

      client.call(produce(0, batch(1)), BY_NAME, ProduceResponseData.class);
      kafkajs.call(produce(0, Samples.idempotentBatch(1)), 7, ProduceResponseData.class);
      assertThat(realm.get(() -> realm.old.lastRequest).getRetryHarms()).isTrue();
      try (var dialledInASend = new RawClient(realm.old)) {
        dialledInASend.call(produce(0, batch(1)), 7, ProduceResponseData.class);
      }
    }

    assertThat(endOffset(0)).isEqualTo(5);
  }

  /** After a refusal by any node, it would send its unanswered batches under new numbers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAnIdempotentLibrdkafka(boolean starved) throws Exception {
    client.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
    try (var other = new RawClient(realm.old)) {
      other.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      var replies = new ArrayList<Runnable>();
      realm.run(() -> realm.old.heldReplies = replies);
      client.send(produce(0, Samples.idempotentBatch(0)), BY_NAME);
      realm.await(() -> replies.size() == 1);

      realm.run(
          () -> {
            realm.old.starved = starved;
            realm.old.cutOff = true;
          });
      assertThat(other.isEndedByBroker()).isTrue();
      realm.run(() -> replies.forEach(Runnable::run));
    }

    assertThat(Samples.only(client.receive(ProduceResponseData.class)).baseOffset()).isZero();
    assertThat(realm.get(() -> realm.old.lastRequest).getRetryHarms()).isTrue();
  }

  @Test
  void aStarvedNodeStopsListeningUntilItIsWell() throws Exception {
    realm.run(() -> realm.old.starved = true);
    realm.await(() -> !isListening());

    realm.run(() -> realm.old.starved = false);
    realm.await(this::isListening);
  }

  @Test
  void aStarvedNodeServesNoMoreRequestsAndEndsTheirConnections() throws IOException {
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    client.call(produce(0, Samples.idempotentBatch(0)), BY_NAME, ProduceResponseData.class);
    realm.run(() -> realm.old.starved = true);

    client.send(produce(0, Samples.idempotentBatch(1)), BY_NAME);

    assertThat(client.isEndedByBroker()).isTrue();
    assertThat(endOffset(0)).isOne();
  }

  @Test
  void butItAnswersAProducerThatWouldStoreItsBatchesAgain() throws Exception {
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    var replies = new ArrayList<Runnable>();
    realm.run(() -> realm.old.heldReplies = replies);
    client.send(produce(0, batch(1)), BY_NAME);
    realm.await(() -> replies.size() == 1);

    realm.run(() -> realm.old.starved = realm.old.cutOff = true);
    client.send(produce(0, batch(1)), BY_NAME);
    realm.await(() -> replies.size() == 2);
    realm.run(() -> replies.forEach(Runnable::run));

    assertThat(Samples.only(client.receive(ProduceResponseData.class)).baseOffset()).isZero();
    assertThat(Samples.only(client.receive(ProduceResponseData.class)).baseOffset()).isOne();
  }

  /** kafkajs asks only its first node for versions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andTheFirstBatchThatKafkajsSendsThere(boolean isFirstNode) throws Exception {
    if (isFirstNode) {
      client.call(new ApiVersionsRequestData(), 2, ApiVersionsResponseData.class);
    }
    try (var other = new RawClient(realm.old)) {
      other.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      realm.run(() -> realm.old.starved = realm.old.cutOff = true);
      assertThat(other.isEndedByBroker()).isTrue();
    }

    var answer = client.call(produce(0, batch(1)), 7, ProduceResponseData.class);

    assertThat(Samples.only(answer).baseOffset()).isZero();
  }

  @Test
  void aPlainProducerOutlastsTheLinksThatAStallHasTakenDown() throws IOException {
    realm.stopClock();
    client.call(produce(0, batch(1)), BY_NAME, ProduceResponseData.class);
    try (var other = new RawClient(realm.old)) {
      other.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
      realm.skipMs(5_000);
      realm.run(() -> realm.old.cutOff = true);
      assertThat(other.isEndedByBroker()).isTrue();
    }
    realm.run(() -> realm.old.cutOff = false);

    var answer = client.call(produce(0, batch(1)), BY_NAME, ProduceResponseData.class);

    assertThat(Samples.only(answer).baseOffset()).isOne();
  }

  @Test
  void aStarvedNodeThatStaysWithoutLinksDropsItToo() throws Exception {
    client.call(produce(0, batch(1)), BY_NAME, ProduceResponseData.class);
    realm.run(() -> realm.old.starved = realm.old.cutOff = realm.old.linksDown = true);

    realm.awaitConnections(realm.old, 0);

    assertThat(client.isEndedByBroker()).isTrue();
  }

  /** {@link FakeRealm#run} would tell the client loops, as a real node does only of urgent news. */
  @Test
  void clientLoopsFindOutByThemselvesThatTheNodeIsCutOff() throws IOException {
    client.call(produce(0, Samples.idempotentBatch(0)), BY_NAME, ProduceResponseData.class);

    realm.get(() -> realm.old.cutOff = true);

    assertThat(client.isEndedByBroker()).isTrue();
  }

  private boolean isListening() {
    try (var _ = new RawClient(realm.old)) {
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  @Test
  void aFailureInsideTheCoreHaltsTheNode() throws Exception {
    var bug = new ArithmeticException("half way through a change");
    realm.run(() -> realm.old.callFailure = bug);

    client.send(produce(0, batch(1)), BY_NAME);

    realm.await(() -> !realm.failures.isEmpty());
    assertThat(realm.failures.removeFirst()).isSameAs(bug);
  }
}
