package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.proto.NodeStats;
import dev.baton.core.proto.Status;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a leaving node closes connections, and for how long it waits. Only tests move its clock. */
class DismissalTest extends OnFakeRealm {
  @BeforeEach
  void stopClock() {
    realm.stopClock();
  }

  @Test
  void dismissesAHundredASecondHoweverManyAreDue() throws Exception {
    var closed = new AtomicInteger();
    List<Thread> waiting = new ArrayList<>();
    for (int n = 0; n < 300; n++) {
      var idle = new RawClient(realm.old);
      idle.call(metadata(TOPIC), 13, MetadataResponseData.class);
      waiting.add(Thread.startVirtualThread(() -> countClose(idle, closed)));
    }
    vacate();
    realm.await(() -> realm.old.dependentClients == 300);

    realm.skipMs(10_000);
    realm.await(() -> closed.get() > 0);
    Thread.sleep(300);
    assertThat(closed).as("one long tick's worth").hasValueLessThanOrEqualTo(25);

    while (closed.get() < 300) {
      realm.skipMs(250);
      Thread.sleep(60);
    }
    for (Thread each : waiting) {
      each.join();
    }
  }

  @Test
  void dismissesAnIdleProducerOnceItsOwnPartitionHasLeft() throws Exception {
    try (var staying = new RawClient(realm.old)) {
      client.call(hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      staying.call(hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      write(staying, 1, batch(1));
      write(client, 0, batch(1));
      realm.run(() -> realm.old.vacating = true);
      realm.await(() -> realm.old.dependentClients == 2);
      realm.move(TOPIC, 0);

      var closed = new AtomicInteger();
      Thread.startVirtualThread(() -> countClose(client, closed));
      while (closed.get() == 0) {
        realm.skipMs(500);
        Thread.sleep(60);
      }

      assertThat(write(staying, 1, batch(1)).errorCode()).isZero();
    }
  }

  @Test
  void stopsWaitingForAClientThatKeepsComingBackUntold() throws Exception {
    vacate();
    realm.skipMs(80_000);
    try (var again = new RawClient(realm.old)) {
      again.call(hello("lib"), 3, ApiVersionsResponseData.class);
      realm.skipMs(1_000);
      write(again, 0, batch(1));
      assertThat(stats().getDependentClients()).isOne();
    }

    realm.skipMs(10_000);
    try (var again = new RawClient(realm.old)) {
      again.call(hello("lib"), 3, ApiVersionsResponseData.class);
      write(again, 0, batch(1));
      assertThat(stats().getDependentClients()).isZero();
      realm.await(() -> realm.old.dependentClients == 0);
    }
  }

  @Test
  void waitsSixMinutesForAProducerThatMayBeKafkajs() throws Exception {
    vacate();
    sendAfter(350_000, idempotentBatch(0));
    assertThat(stats().getDependentExamplesList())
        .singleElement()
        .asString()
        .contains("up to 6 minutes");

    sendAfter(10_000, idempotentBatch(1));
    assertThat(stats().getDependentClients()).isZero();
  }

  @Test
  void waitsForKafkajsUntilItFollows() throws Exception {
    vacate();
    sendAfter(3_600_000, LibrariesTest.withZeroSequence((short) 0));

    assertThat(stats().getDependentExamplesList())
        .singleElement()
        .asString()
        .contains("is a kafkajs producer");
  }

  @Test
  void neitherClosesNorWaitsForAnIdleSarama() throws Exception {
    client.call(hello("sarama"), 3, ApiVersionsResponseData.class);
    write(client, 0, batch(1));
    vacate();
    realm.await(() -> realm.old.dependentClients == 1);

    realm.skipMs(20_000);
    realm.await(() -> realm.old.dependentClients == 0);
    assertThat(client.call(metadata(), 13, MetadataResponseData.class).brokers()).hasSize(2);
  }

  @Test
  void norForAnOldOneThatIsKnownOnlyByItsVersions() throws Exception {
    client.call(metadata(), 7, MetadataResponseData.class);
    try (var other = new RawClient(realm.old)) {
      other.call(metadata(), 6, MetadataResponseData.class);
      vacate();
      realm.skipMs(20_000);

      assertThat(other.isClosedByBroker()).isTrue();
    }
    awaitNoDependents(1);
    assertThat(client.call(metadata(), 7, MetadataResponseData.class).brokers()).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"kafkajs, '', 7", "app, '', 7", "app, lib, 9"})
  void neverClosesAnIdleProducerThatIsNotKnownToSurviveIt(String id, String software, int version)
      throws Exception {
    try (var producer = new RawClient(realm.old, id)) {
      if (!software.isEmpty()) {
        producer.call(hello(software), 3, ApiVersionsResponseData.class);
      }
      producer.call(produce(0, batch(1)), version, ProduceResponseData.class);
      letTheNodeDismissWhomItLikes();

      assertThat(stats().getDependentClients()).isOne();
      assertThat(producer.call(metadata(), 13, MetadataResponseData.class).brokers()).hasSize(2);
    }
  }

  @Test
  void listsEveryNodeForAKafkajsThatMayBeIdempotent() throws Exception {
    try (var seed = new RawClient(realm.fresh, "kafkajs");
        var producer = new RawClient(realm.fresh, "kafkajs")) {
      seed.call(metadata(TOPIC), 6, MetadataResponseData.class);
      realm.move(TOPIC, 0);
      realm.move(TOPIC, 1);
      realm.moveGroups();
      producer.call(produce(0, idempotentBatch(0)), 7, ProduceResponseData.class);

      assertThat(seed.call(metadata(TOPIC), 6, MetadataResponseData.class).brokers()).hasSize(2);
      assertThat(producer.call(metadata(TOPIC), 6, MetadataResponseData.class).brokers())
          .hasSize(2);
    }
  }

  @Test
  void waitsForAnIdempotentKafkajsUntilItHasHeardThatTheNodeLeadsNothing() throws Exception {
    try (var producer = new RawClient(realm.old, "kafkajs")) {
      producer.call(produce(0, idempotentBatch(0)), 7, ProduceResponseData.class);
      producer.call(metadata(TOPIC), 6, MetadataResponseData.class);
      realm.moveGroups();
      letTheNodeDismissWhomItLikes();
      assertThat(stats().getDependentClients()).isOne();

      producer.call(metadata(TOPIC), 6, MetadataResponseData.class);
      realm.skipMs(2_000);

      realm.await(() -> realm.old.dependentClients == 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"sarama, 7", "app (github.com/segmentio/kafka-go), 8"})
  void neverClosesAProducerThatReadsNothing(String id, int version) throws Exception {
    try (var producer = new RawClient(realm.old, id)) {
      realm.move(TOPIC, 0);
      realm.skipMs(3_000);
      producer.send(produce(9, batch(1)).setAcks((short) 0), version);
      producer.send(produce(0, batch(1)).setAcks((short) 0), version);
      realm.await(() -> realm.log(TOPIC, 0).endOffset == 1);
      letTheNodeDismissWhomItLikes();

      assertThat(producer.call(metadata(), 13, MetadataResponseData.class).brokers()).hasSize(2);
    }
  }

  @Test
  void waitsForTheOwnRefreshOfFranzGoWithoutAcks() throws Exception {
    realm.stopClock();
    vacate();
    realm.skipMs(300_000);
    client.call(hello("kgo"), 3, ApiVersionsResponseData.class);
    client.send(produce(0, batch(1)).setAcks((short) 0), 12);
    realm.await(() -> realm.log(TOPIC, 0).endOffset == 1);

    assertThat(stats().getDependentExamplesList())
        .singleElement()
        .asString()
        .contains("franz-go producer without acknowledgements");
    realm.skipMs(20_000);
    Thread.sleep(600);
    assertThat(stats().getDependentClients()).as("once it writes elsewhere").isZero();
    assertThat(client.call(metadata(), 13, MetadataResponseData.class).brokers()).isNotEmpty();
  }

  @Test
  void aCloseFailsTheNextWriteOfAProducerThatReadsNothing() throws Exception {
    client.send(produce(0, batch(1)).setAcks((short) 0), 7);
    realm.await(() -> realm.log(TOPIC, 0).endOffset == 1);
    client.call(metadata(), 13, MetadataResponseData.class);
    realm.skipMs(Limits.IDLE_MS);
    realm.awaitConnections(realm.old, 0);

    assertThatThrownBy(() -> client.send(produce(0, batch(1)).setAcks((short) 0), 7))
        .isInstanceOf(IOException.class);
  }

  @Test
  void waitsForAnUntoldClientToNoticeItsDismissal() throws Exception {
    client.call(metadata(TOPIC), 13, MetadataResponseData.class);
    vacate();
    realm.skipMs(20_000);
    assertThat(client.isClosedByBroker()).isTrue();

    Thread.sleep(2_500);
    assertThat(stats().getDependentClients()).isOne();
    client.close();
    awaitNoDependents(0);
  }

  @ParameterizedTest
  @CsvSource({"2.8.2, 11, 1", "4.4.0, 13, 0"})
  void waitsPastItsPatienceForAnUntoldJavaThatNeverBootstrapsAgain(
      String version, int metadata, int awaited) throws Exception {
    var hello = hello("apache-kafka-java").setClientSoftwareVersion(version);
    client.call(hello, 3, ApiVersionsResponseData.class);
    client.call(metadata(TOPIC), metadata, MetadataResponseData.class);
    vacate();
    realm.skipMs(20_000);
    assertThat(client.isClosedByBroker()).isTrue();

    realm.skipMs(400_000);

    assertThat(stats().getDependentClients()).isEqualTo(awaited);
    realm.skipMs(200_000);
    awaitNoDependents(1);
  }

  @ParameterizedTest
  @CsvSource({"app, 0", "kafka-python-producer-1, 1"})
  void waitsPastItsPatienceOnlyForAPlainProducerThatIsKnownToFollow(String id, int awaited)
      throws Exception {
    vacate();
    realm.skipMs(100_000);
    try (var producer = new RawClient(realm.old, id)) {
      producer.call(produce(0, batch(1)), 7, ProduceResponseData.class);

      assertThat(stats().getDependentClients()).isEqualTo(awaited);
    }
  }

  @Test
  void turnsNobodyAwayOnceItLeadsAgain() throws Exception {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
    client.call(new OffsetFetchRequestData(), 7, OffsetFetchResponseData.class);
    client.call(new OffsetFetchRequestData(), 7, OffsetFetchResponseData.class);
    vacate();
    realm.skipMs(20_000);
    assertThat(client.isClosedByBroker()).isTrue();

    realm.reroute(TOPIC, 0, route -> route.setLeader(1));
    stats();

    try (var again = new RawClient(realm.old)) {
      assertThat(again.call(hello("librdkafka"), 3, ApiVersionsResponseData.class).errorCode())
          .isZero();
    }
  }

  /** A connection that only asked for Metadata shows when that has happened. */
  private void letTheNodeDismissWhomItLikes() throws Exception {
    try (var idle = new RawClient(realm.old)) {
      idle.call(metadata(TOPIC), 13, MetadataResponseData.class);
      vacate();
      realm.skipMs(20_000);
      assertThat(idle.isClosedByBroker()).isTrue();
    }
    realm.skipMs(1_000);
    Thread.sleep(300);
  }

  /** Within 2 s of the node's clock, from when no more than so many connections are left. */
  private void awaitNoDependents(int connections) throws InterruptedException {
    realm.awaitConnections(realm.old, connections);
    for (int ms = 0; ms < 2_000; ms += 100) {
      realm.skipMs(100);
      Thread.sleep(60);
      stats();
    }
    realm.await(() -> realm.old.dependentClients == 0);
  }

  private void vacate() {
    realm.move(TOPIC, 0);
    realm.move(TOPIC, 1);
    realm.run(() -> realm.old.vacating = true);
    stats();
  }

  /** On a new connection, as the last would have been idle meanwhile. */
  private void sendAfter(long ms, MemoryRecords records) throws IOException {
    client.close();
    realm.skipMs(ms);
    client = new RawClient(realm.old);
    client.call(produce(0, records), 7, ProduceResponseData.class);
  }

  private NodeStats stats() {
    return realm.stats(realm.old);
  }

  private void countClose(RawClient idle, AtomicInteger closed) {
    try (idle) {
      closed.addAndGet(idle.isClosedByBroker() ? 1 : 0);
    } catch (IOException e) {
      realm.failures.add(e);
    }
  }
}
