package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.kafka.clients.KnownClient;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 2 leads partition 1 and falls silent. Node 1 leads partition 0, and takes over. */
class SilentNodeTest extends OnFakeRealm {
  private static final String JAVA = "apache-kafka-java";

  @BeforeEach
  void spread() throws IOException {
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    realm.move(TOPIC, 1);
  }

  @Test
  void aStockJavaProducerGivesUpItsRequestToTheSilentNode() throws Exception {
    var text = new StringSerializer();
    // With its one slot there taken, it cannot ask the silent node for metadata.
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            realm.old.bootstrap(),
            "request.timeout.ms",
            100_000,
            "max.in.flight.requests.per.connection",
            1);
    realm.stopClock();
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      producer.send(new ProducerRecord<>(TOPIC, 0, "key", "before")).get();
      realm.run(() -> realm.fresh.heldReplies = new ArrayList<>());
      var stuck = producer.send(new ProducerRecord<>(TOPIC, 1, "key", "stuck"));
      realm.await(() -> !realm.fresh.heldReplies.isEmpty());
      failOver(true);

      var refused = producer.send(new ProducerRecord<>(TOPIC, 0, "key", "after"));
      stuck.get();
      realm.skipMs(100);
      assertThat(refused.get().offset()).isOne();
    }
    assertThat(endOffset(1)).isOne();
  }

  @Test
  void aJavaProducerIsGivenASpareConnectionBeforeItIsToldToStartAgain() throws IOException {
    realm.stopClock();
    introduce(client, JAVA, "4.4.0");
    write(client, 0, idempotentBatch(0));
    failOver(true);

    assertThat(write(client, 0, idempotentBatch(1)).errorCode()).isEqualTo((short) 6);
    assertThat(view(client)).isEqualTo("brokers [-1], leaders [1, -1]");
    try (var spare = new RawClient(realm.old)) {
      introduce(spare, JAVA, "4.4.0");
      assertThat(view(spare)).isEqualTo("brokers [1, 2], leaders [1, -1]");
      assertThat(client.call(metadata(TOPIC), 13, MetadataResponseData.class).errorCode())
          .isEqualTo(Errors.REBOOTSTRAP_REQUIRED.code());
      assertThat(view(spare)).isEqualTo("brokers [1], leaders [1, 1]");
      assertThat(view(client)).isEqualTo("brokers [1], leaders [1, 1]");
    }
  }

  @Test
  void librdkafkaIsFreedOnlyOnceTheNodeIsNotExpectedBack() throws IOException {
    realm.stopClock();
    introduce(client, "librdkafka", "2.14.1");
    write(client, 0, idempotentBatch(0));
    realm.run(() -> realm.fresh.stalled = true);
    failOver(true);

    assertThat(write(client, 0, idempotentBatch(1)).errorCode()).isZero();
    assertThat(view(client)).isEqualTo("brokers [1, 2], leaders [1, 1]");

    realm.run(() -> realm.fresh.stalled = false);

    assertThat(write(client, 0, idempotentBatch(2)).errorCode()).isEqualTo((short) 6);
    assertThat(view(client)).isEqualTo("brokers [1], leaders [1, 1]");
  }

  @Test
  void librdkafkaIsNotToldOfAGapThatTheRefusalHasMade() throws IOException {
    realm.stopClock();
    introduce(client, "librdkafka", "2.14.1");
    write(client, 0, LibrariesTest.inSecondEpoch(0));
    failOver(true);
    assertThat(write(client, 0, LibrariesTest.inSecondEpoch(1)).errorCode()).isEqualTo((short) 6);
    realm.skipMs(100);

    assertThat(write(client, 0, LibrariesTest.inSecondEpoch(2)).errorCode()).isEqualTo((short) 6);
  }

  @ParameterizedTest
  @CsvSource({
    "writes, false, 6",
    "looks up, false, 6",
    "ignores, false, 0",
    "writes, true, 6",
    "ignores, true, 0"
  })
  void refusesOnlyTheClientsOfTheTopicsThatHaveFailedOver(
      String itsTopic, boolean isOnlyChoked, short code) throws IOException {
    realm.createTopic("other", 2);
    realm.stopClock();
    var request = Samples.produce(0, idempotentBatch(0));
    request.topicData().iterator().next().setName(itsTopic.equals("writes") ? TOPIC : "other");
    try (var producer = new RawClient(realm.old)) {
      introduce(producer, "librdkafka", "2.14.1");
      producer.call(
          metadata(itsTopic.equals("looks up") ? TOPIC : "other"), 13, MetadataResponseData.class);
      producer.call(request, BY_NAME, ProduceResponseData.class);
      realm.run(() -> realm.fresh.shedding = isOnlyChoked);

      failOver(true);

      ProduceResponseData answer = producer.call(request, BY_NAME, ProduceResponseData.class);
      assertThat(Samples.only(answer).errorCode()).isEqualTo(code);
    }
  }

  @Test
  void aProducerThatShowsAGapIsLedThroughTheStepsOnANewConnectionToo() throws Exception {
    realm.stopClock();
    failOver(true);
    introduce(client, JAVA, "4.4.0");
    assertThat(write(client, 0, idempotentBatch(3)).errorCode()).isEqualTo((short) 6);
    assertThat(view(client)).isEqualTo("brokers [1], leaders [1, 1]");

    assertThat(write(client, 1, idempotentBatch(3)).errorCode()).isEqualTo((short) 6);
    assertThat(view(client)).isEqualTo("brokers [-1], leaders [1, -1]");
  }

  @Test
  void aConnectionThatHasNeverProducedKeepsTheSilentNodeListedAndCloses() throws IOException {
    realm.stopClock();
    introduce(client, JAVA, "4.4.0");
    failOver(true);

    assertThat(view(client)).isEqualTo("brokers [1, 2], leaders [1, -1]");
    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void closesAJavaProducersBootstrapConnectionOnceItIsUnused() throws IOException {
    introduce(client, JAVA, "4.0.0");
    var request = new InitProducerIdRequestData().setTransactionalId(null);
    client.call(request, 5, InitProducerIdResponseData.class);

    assertThat(client.isClosedByBroker()).isTrue();
  }

  /** The close makes it refresh, by the connection that it has left. */
  @Test
  @ExpectedToFail(
      value = "the steps that free other producers need that connection closed",
      withExceptions = AssertionError.class)
  void itKeepsThatConnectionIfItsOnlyOtherIsToASilentNode() throws IOException {
    introduce(client, JAVA, "4.0.0");
    var request = new InitProducerIdRequestData().setTransactionalId(null);
    client.call(request, 5, InitProducerIdResponseData.class);

    failOver(true);

    assertThatThrownBy(client::isClosedByBroker).isInstanceOf(SocketTimeoutException.class);
  }

  /** Each close makes an idle client connect again, to refresh its metadata. */
  @Test
  void leavesItsLaterConnectionsOpen() throws IOException {
    for (int request = 0; request < 6; request++) {
      view(client);
    }
    introduce(client, JAVA, "4.0.0");
    view(client);
    try (var bootstrap = new RawClient(realm.old)) {
      introduce(bootstrap, JAVA, "4.0.0");
      view(bootstrap);
      assertThat(bootstrap.isClosedByBroker()).isTrue();
    }

    assertThat(view(client)).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "librdkafka, 2.14.1, true, true, 6",
    "librdkafka, 2.14.1, false, true, 0",
    "librdkafka, 2.14.1, true, false, 0",
    "apache-kafka-java, 4.4.0, false, true, 0",
    "apache-kafka-java, 3.9.0, true, true, 0",
    "sarama, 1.50.1, true, true, 0",
  })
  void refusesABatchOnlyWhereThatIsSafeAndHelps(
      String software, String version, boolean idempotent, boolean silent, short code)
      throws IOException {
    realm.stopClock();
    introduce(client, software, version);
    writeAsOfKafka39(idempotent ? idempotentBatch(0) : batch(1));
    failOver(silent);

    assertThat(writeAsOfKafka39(idempotent ? idempotentBatch(1) : batch(1)).errorCode())
        .isEqualTo(code);
    assertThat(view(client)).isEqualTo("brokers [1], leaders [1, 1]");
    realm.skipMs(100);
    assertThat(writeAsOfKafka39(idempotent ? idempotentBatch(1) : batch(1)).errorCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"billing, 1, 6", "stranger, 1, 0", "idle, 1, 0", "billing, 17, 0"})
  void andThoseThatOnlyTheSilentNodeKnewForItsClients(String id, int namesakes, short code)
      throws Exception {
    realm.createTopic("other", 2);
    var request = Samples.produce(0, idempotentBatch(0));
    request.topicData().iterator().next().setName("other");
    var atSilentNode = new ArrayList<RawClient>();
    try (var producer = new RawClient(realm.old, id);
        var idle = new RawClient(realm.fresh, "idle")) {
      idle.call(metadata(TOPIC), 13, MetadataResponseData.class);
      introduce(producer, "librdkafka", "2.14.1");
      producer.call(request, BY_NAME, ProduceResponseData.class);
      for (int count = 0; count <= namesakes; count++) {
        atSilentNode.add(new RawClient(realm.fresh, count < namesakes ? "billing" : "last"));
        write(atSilentNode.getLast(), 1, idempotentBatch(0));
      }
      long last = KnownClient.of("last", "", "127.0.0.1", Listeners.DEFAULT).key();
      realm.await(() -> clientsKeptFor(2).contains(last));
      realm.stopClock();

      failOver(true);

      ProduceResponseData answer = producer.call(request, BY_NAME, ProduceResponseData.class);
      assertThat(Samples.only(answer).errorCode()).isEqualTo(code);
    } finally {
      for (RawClient each : atSilentNode) {
        each.close();
      }
    }
  }

  private List<Long> clientsKeptFor(int node) {
    var kept = new ArrayList<Long>();
    realm.old.clientPort.answer(
        ClientInquiry.newBuilder().setConnectedTo(node).build(),
        list -> kept.addAll(list.getClientsList()));
    return kept;
  }

  /** A later version of Produce would prove that a Java client is newer than it says. */
  private PartitionProduceResponse writeAsOfKafka39(MemoryRecords batch) throws IOException {
    return Samples.only(client.call(Samples.produce(0, batch), 11, ProduceResponseData.class));
  }

  @Test
  void endsAConsumersPollAndRefusesItOnce() throws Exception {
    introduce(client, JAVA, "2.8.2");
    client.send(fetch(0).setSessionEpoch(0), BY_NAME);
    realm.await(() -> realm.old.endOffsetLookups > 0);
    failOver(true);
    int session = client.receive(FetchResponseData.class).sessionId();

    var incremental = fetch().setSessionId(session).setSessionEpoch(1);
    assertThat(client.call(incremental, BY_NAME, FetchResponseData.class).errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    assertThat(fetchInFull()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(fetchInFull()).isZero();
  }

  @Test
  void leavesClientsAloneOnceTheNodeIsHeardAgain() throws IOException {
    introduce(client, JAVA, "4.4.0");
    fetchInFull();
    failOver(true);
    realm.run(() -> realm.old.silentNodes = Set.of());

    assertThat(fetchInFull()).isZero();
  }

  private void failOver(boolean silent) {
    realm.run(
        () -> {
          realm.fresh.serving = false;
          realm.old.silentNodes = silent ? Set.of(2) : Set.of();
        });
    realm.skipMs(2); // The list of brokers is kept for a millisecond.
    realm.reroute(TOPIC, 1, route -> route.setLeader(1).setLeaderEpoch(6));
    // Timers run in order, so by then the node has acted.
    var acted = new CompletableFuture<Boolean>();
    realm.run(() -> realm.after(200, () -> acted.complete(true)));
    acted.join();
  }

  private short fetchInFull() throws IOException {
    var request = fetch(0).setSessionEpoch(0).setMaxWaitMs(0);
    return partitions(client.call(request, BY_NAME, FetchResponseData.class))
        .getFirst()
        .errorCode();
  }

  private static void introduce(RawClient client, String software, String version)
      throws IOException {
    client.call(
        hello(software).setClientSoftwareVersion(version), 3, ApiVersionsResponseData.class);
  }

  private static String view(RawClient client) throws IOException {
    var response = client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    List<Integer> brokers = response.brokers().stream().map(each -> each.nodeId()).toList();
    List<Integer> leaders =
        response.topics().find(TOPIC).partitions().stream().map(each -> each.leaderId()).toList();
    return "brokers " + brokers + ", leaders " + leaders;
  }
}
