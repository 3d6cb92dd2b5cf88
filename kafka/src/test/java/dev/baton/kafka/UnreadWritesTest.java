package dev.baton.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Request;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An old leader's port is asked whether it has passed on all of a producer's batches. */
class UnreadWritesTest extends OnFakeRealm {
  private final List<Runnable> questions = new ArrayList<>();

  @Test
  void itLeavesTimeForABatchThatIsStillOnItsWay() throws Exception {
    realm.stopClock();
    try (var distant = new RawClient(realm.old, "distant")) {
      distant.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      realm.skipMs(300);
      distant.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
      long askedAtNanos = System.nanoTime();

      ask(realm.old, "distant", 0, 5).get();

      assertThat(Duration.ofNanos(System.nanoTime() - askedAtNanos))
          .as("its round trip, and a packet that is sent again")
          .isGreaterThan(Duration.ofMillis(500));
    }
  }

  @Test
  void itClosesTheIdleConnectionThatLibrdkafkaHasLeftSoThatNoOtherPartitionWaitsForIt()
      throws Exception {
    realm.stopClock();
    client.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
    client.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
    realm.skipMs(300);
    ask(realm.old, "test", 1, 5).get();
    client.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
    realm.move(Samples.TOPIC, 0);
    realm.skipMs(300);

    ask(realm.old, "test", 0, 5).get();

    assertThat(client.isClosedByBroker()).isTrue();
  }

  @Test
  void oneWaitForLibrdkafkasBatchesInTransitDoesForThePartitionsThatMovedEarlier()
      throws Exception {
    realm.stopClock();
    realm.createTopic("wide", 3);
    try (var direct = new RawClient(realm.fresh)) {
      direct.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
      for (int index = 0; index < 3; index++) {
        direct.call(Samples.metadata("wide"), 13, MetadataResponseData.class);
        realm.move("wide", index);
        realm.connections(realm.fresh);
        realm.skipMs(10);
      }
      assertThat(isKnownForLong(direct, 1)).isFalse();
      Thread.sleep(500);

      assertThat(isKnownForLong(direct, 0)).isTrue();
      assertThat(isKnownForLong(direct, 2)).as("one that it may have just heard of").isFalse();
    }
  }

  private boolean isKnownForLong(RawClient producer, int index) throws Exception {
    var request = Samples.produce(index, Samples.batch(1));
    request.topicData().forEach(topic -> topic.setName("wide"));
    realm.run(() -> realm.fresh.heldReplies = questions);
    producer.send(request, 8);
    realm.await(() -> !questions.isEmpty());
    boolean known = lastQuestion().getKnownForLong();
    answerQuestions();
    producer.receive(ProduceResponseData.class);
    realm.run(questions::clear);
    return known;
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1})
  void aNodeThatHasLedOnlyBrieflyAwaitsItsPredecessorAndIsAwaitedInTurn(int next) throws Exception {
    try (var producer = newcomer()) {
      lead(producer, next, 6);

      sendAndAwaitQuestions(producer, 1);

      assertThat(lastQuestion().getBehindWritesAt()).isOne();
      assertThat(lastQuestion().getWriterEpoch()).isEqualTo(5);
      var endWhenConfirmed = ask(realm.fresh, "app", 0, 6);
      Thread.sleep(400);
      answerQuestions();
      assertThat(endWhenConfirmed.get()).isOne();
    }
  }

  @Test
  void noNodeWaitsForBatchesOfALaterEpochOrAnotherPartition() throws Exception {
    try (var producer = newcomer()) {
      lead(producer, 1, 6);
      sendAndAwaitQuestions(producer, 1);

      assertThat(ask(realm.fresh, "app", 0, 4).get()).isZero();
      assertThat(ask(realm.fresh, "app", 1, 6).get()).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "it looks like the batch of a producer that has been there, and has come back",
      withExceptions = AssertionError.class)
  void aBatchThatWasSentBeforeItsProducerHeardOfTheLeaderInBetweenIsAwaited() throws Exception {
    try (var producer = newcomer()) {
      lead(producer, 1, 6);
      lead(producer, 2, 7);
      sendAndAwaitQuestions(producer, 1);

      var confirmed = ask(realm.fresh, "app", 0, 6);
      ask(realm.fresh, "app", 1, 6).get();

      assertThat(confirmed).isNotDone();
    }
  }

  @Test
  void javasCorrelationIdsShowWhichWasSentFirst() throws Exception {
    try (var producer = newcomer("apache-kafka-java")) {
      lead(producer, 1, 6);
      lead(producer, 2, 7);
      sendAndAwaitQuestions(producer, 1);
      int held = lastQuestion().getWriterRequest();

      var later = ask(realm.fresh, 0, question("app", 6, OptionalInt.of(held + 1)));
      var earlier = ask(realm.fresh, 0, question("app", 6, OptionalInt.of(held - 1)));

      assertThat(earlier.get()).isZero();
      answerQuestions();
      assertThat(later.get()).isOne();
    }
  }

  @Test
  void aProducerIsANewcomerAgainWhenItsPartitionComesBack() throws Exception {
    try (var producer = newcomer()) {
      producer.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
      lead(producer, 1, 6);
      lead(producer, 2, 7);

      sendAndAwaitQuestions(producer, 1);

      assertThat(lastQuestion().getBehindWritesAt()).isOne();
      assertThat(lastQuestion().getWriterEpoch()).isEqualTo(7);
    }
  }

  @Test
  void itsBatchesOfEachEpochThenGoInTheirOwnTurn() throws Exception {
    try (var producer = newcomer()) {
      sendAndAwaitQuestions(producer, 1);
      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(1).setLeaderEpoch(6));
      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(2).setLeaderEpoch(7));
      realm.connections(realm.fresh);
      sendAndAwaitQuestions(producer, 2);
      var endWhenConfirmed = ask(realm.fresh, "app", 0, 6);

      realm.run(() -> questions.removeFirst().run());

      assertThat(endWhenConfirmed.get()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewLeaderNamesItselfToAProducerOnlyOnceAQuorumHasJustAnswered(boolean stalls)
      throws Exception {
    try (var producer = newcomer()) {
      realm.skipMs(1_000);
      realm.run(() -> realm.fresh.heldReplies = questions);
      producer.send(Samples.metadata(Samples.TOPIC), 13);
      realm.await(() -> questions.size() == 1);
      if (stalls) {
        realm.skipMs(2_000);
        realm.run(() -> questions.getFirst().run());
        realm.await(() -> questions.size() == 2);
      }

      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(1).setLeaderEpoch(6));
      answerQuestions();

      var topic = producer.receive(MetadataResponseData.class).topics().find(Samples.TOPIC);
      assertThat(topic.partitions().getFirst().leaderId()).isOne();
    }
  }

  @Test
  void itDoesSoInMetadataForAllTopicsToo() throws Exception {
    try (var producer = newcomer()) {
      realm.skipMs(1_000);
      realm.run(() -> realm.fresh.heldReplies = questions);
      producer.send(Samples.metadata().setTopics(null), 13);
      realm.await(() -> !questions.isEmpty());

      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(1).setLeaderEpoch(6));
      answerQuestions();

      var topic = producer.receive(MetadataResponseData.class).topics().find(Samples.TOPIC);
      assertThat(topic.partitions().getFirst().leaderId()).isOne();
    }
  }

  @Test
  void metadataThatAwaitsAQuorumKeepsNothingForEachPartition() throws Exception {
    realm.stopClock();
    realm.createTopic("wide", 4_000);
    var askers = new ArrayList<RawClient>();
    try {
      while (askers.size() < 500) {
        askers.add(new RawClient(realm.fresh));
        askers.getLast().call(Samples.metadata(), 13, MetadataResponseData.class);
      }
      askers.getFirst().call(Samples.metadata("wide"), 13, MetadataResponseData.class);
      IntStream.range(0, 4_000).forEach(index -> realm.move("wide", index));
      realm.connections(realm.fresh);
      realm.run(() -> realm.fresh.heldReplies = questions);
      long before = liveBytes();

      for (RawClient asker : askers) {
        asker.send(Samples.metadata("wide"), 13);
        // Requests start in order, so each id shows that its Metadata is waiting.
        asker.send(new InitProducerIdRequestData().setTransactionalId(null), 4);
      }
      realm.await(() -> questions.size() >= 4_000 && realm.nextProducerId == askers.size());

      assertThat(liveBytes() - before).isLessThan(16 << 20);
    } finally {
      for (RawClient asker : askers) {
        asker.close();
      }
    }
  }

  @Test
  void metadataThatWaitsBehindABatchIsNoOlderForIt() throws Exception {
    try (var producer = new RawClient(realm.old, "app")) {
      realm.run(() -> realm.old.heldReplies = questions);
      producer.send(Samples.produce(1, Samples.batch(1)), 8);
      producer.send(Samples.metadata(Samples.TOPIC), 13);
      producer.send(Samples.produce(1, Samples.batch(1)), 8);
      realm.await(() -> questions.size() == 2);

      realm.move(Samples.TOPIC, 0);
      realm.run(() -> questions.forEach(Runnable::run));

      producer.receive(ProduceResponseData.class);
      var topic = producer.receive(MetadataResponseData.class).topics().find(Samples.TOPIC);
      assertThat(topic.partitions().getFirst().leaderId()).isEqualTo(2);
    }
  }

  @Test
  void aConnectionWhoseFirstBatchIsUnreadOutlastsALossOfLinks() throws Exception {
    try (var producer = newcomer()) {
      byte[] frame = frameOf(Samples.produce(0, Samples.batch(1_000)));
      producer.sendBytes(Arrays.copyOf(frame, 104));
      ask(realm.fresh, "other", 0, 5).get();

      realm.run(() -> realm.fresh.cutOff = true);
      Thread.sleep(300);
      assertThat(realm.connections(realm.fresh)).isOne();
      realm.run(() -> realm.fresh.cutOff = false);
      producer.sendBytes(Arrays.copyOfRange(frame, 104, frame.length));

      assertThat(producer.receiveFrame().getInt()).isEqualTo(9);
      assertThat(endOffset(0)).isOne();
    }
  }

  @Test
  void itWaitsForNoUploadButThatProducersOwn() throws Exception {
    realm.stopClock();
    try (var uploader = new RawClient(realm.old, "bulk")) {
      uploader.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
      uploader.sendBytes(ByteBuffer.allocate(100).putInt(500_000).array());

      var own = ask(realm.old, "bulk", 0, 5);
      ask(realm.old, "other", 0, 5).get();

      assertThat(own).isNotDone();
    }
  }

  @Test
  void aBacklogOfThePartitionsTopicIsAwaitedLongAfterThatOfAnother() throws Exception {
    realm.stopClock();
    realm.createTopic("other", 1);
    try (var own = new RawClient(realm.old, "own");
        var namesake = new RawClient(realm.old, "namesake")) {
      beginUpload(own, Samples.TOPIC);
      beginUpload(namesake, "other");

      var confirmed = ask(realm.old, "own", 0, 5);
      Thread.sleep(500);
      ask(realm.old, "namesake", 0, 5).get();
      assertThat(confirmed).isNotDone();

      realm.skipMs(60_000);
      assertThat(confirmed.get()).as("though not for ever").isOne();
    }
  }

  /** The two nodes could be waiting for each other, so the one with the later change gives way. */
  @Test
  void aBacklogBehindAHeldBatchIsAwaitedOnlyByALaterChangeOfLeader() throws Exception {
    try (var producer = newcomer()) {
      sendAndAwaitQuestions(producer, 1);
      long heldAtMs = lastQuestion().getWriterTurnedAtMs();
      assertThat(heldAtMs).isPositive();
      producer.sendBytes(ByteBuffer.allocate(3).array());

      var later = ask(realm.fresh, 1, turnedAt(heldAtMs + 1));
      Thread.sleep(500);
      ask(realm.fresh, 1, turnedAt(heldAtMs)).get();

      assertThat(later).isNotDone();
    }
  }

  /** The held batch waits for the asker's, whose node has a fast clock or saw its lead late. */
  @Test
  @ExpectedToFail(
      value = "the times of two changes can disagree with their epochs",
      withExceptions = TimeoutException.class)
  void norByAnEarlierEpochOfTheHeldPartition() throws Exception {
    try (var producer = newcomer()) {
      lead(producer, 1, 6);
      lead(producer, 2, 7);
      sendAndAwaitQuestions(producer, 1);
      producer.sendBytes(ByteBuffer.allocate(3).array());

      var confirmed = ask(realm.fresh, 0, turnedAt(lastQuestion().getWriterTurnedAtMs() + 1));

      assertThat(confirmed.get(8, TimeUnit.SECONDS)).isZero();
    }
  }

  @Test
  void aBacklogKeepsItsPlaceThoughItsPartitionComesBackBeforeItIsRead() throws Exception {
    try (var producer = newcomer()) {
      producer.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
      lead(producer, 1, 6);
      byte[] frame = frameOf(Samples.produce(0, Samples.batch(1)));
      producer.sendBytes(Arrays.copyOf(frame, 20));
      var endWhenConfirmed = ask(realm.fresh, "app", 0, 6);
      Thread.sleep(1_000);
      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(2).setLeaderEpoch(7));
      realm.connections(realm.fresh);
      realm.run(() -> realm.fresh.heldReplies = questions);

      producer.sendBytes(Arrays.copyOfRange(frame, 20, frame.length));

      realm.await(() -> !questions.isEmpty());
      assertThat(realm.get(() -> realm.fresh.lastRequest).hasBarrier()).as("it waits").isFalse();
      realm.skipMs(1_000);
      assertThat(endWhenConfirmed.get()).isEqualTo(2);
      sendAndAwaitQuestions(producer, 2);
      assertThat(lastQuestion().getWriterEpoch()).as("a later batch").isEqualTo(7);
    }
  }

  @Test
  void orMovesOnOnceMore() throws Exception {
    try (var producer = newcomer()) {
      producer.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
      lead(producer, 1, 6);
      byte[] frame = frameOf(Samples.produce(0, Samples.batch(1)));
      producer.sendBytes(Arrays.copyOf(frame, 20));
      var _ = ask(realm.fresh, "app", 0, 6);
      Thread.sleep(1_000);
      realm.skipMs(11_000);
      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(3).setLeaderEpoch(7));
      realm.connections(realm.fresh);
      var _ = ask(realm.fresh, "app", 0, 7);
      Thread.sleep(1_000);
      realm.run(() -> realm.fresh.heldReplies = questions);

      producer.sendBytes(Arrays.copyOfRange(frame, 20, frame.length));

      realm.await(() -> !questions.isEmpty());
      assertThat(realm.get(() -> realm.fresh.lastRequest).hasBarrier()).as("it waits").isFalse();
    }
  }

  @Test
  @ExpectedToFail(
      value = "what leaves the producer's socket after the return looks like a new batch",
      withExceptions = AssertionError.class)
  void soDoesThePartOfItThatHasNotArrivedByThen() throws Exception {
    try (var producer = newcomer()) {
      producer.call(Samples.produce(0, Samples.batch(1)), 8, ProduceResponseData.class);
      lead(producer, 1, 6);
      byte[] frame = frameOf(Samples.produce(0, Samples.batch(1)));
      byte[] backlog = ByteBuffer.allocate(2 * frame.length).put(frame).put(frame).array();
      producer.sendBytes(Arrays.copyOf(backlog, 20));
      var endWhenConfirmed = ask(realm.fresh, "app", 0, 6);
      Thread.sleep(1_000);
      realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(2).setLeaderEpoch(7));
      realm.connections(realm.fresh);
      realm.run(() -> realm.fresh.heldReplies = questions);

      producer.sendBytes(Arrays.copyOfRange(backlog, 20, backlog.length));

      realm.await(() -> questions.size() == 2);
      realm.skipMs(1_000);
      assertThat(endWhenConfirmed.get()).isEqualTo(3);
    }
  }

  private static byte[] frameOf(ProduceRequestData request) {
    var header = new RequestHeader(ApiKeys.PRODUCE, (short) 8, "app", 9);
    var body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) 8);
    return ByteBuffer.allocate(4 + body.remaining()).putInt(body.remaining()).put(body).array();
  }

  private static void beginUpload(RawClient producer, String topic) throws IOException {
    producer.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
    var request = Samples.produce(0, Samples.batch(1));
    request.topicData().forEach(it -> it.setName(topic));
    producer.call(request, 8, ProduceResponseData.class);
    producer.sendBytes(ByteBuffer.allocate(3).array());
  }

  /** It would send the unread batches again, behind those that it has sent to the new leader. */
  @Test
  void librdkafkaIsNotClosedWithABacklog() throws Exception {
    realm.stopClock();
    realm.move(Samples.TOPIC, 0);
    realm.connections(realm.old);
    realm.skipMs(2_100);
    beginUpload(client, Samples.TOPIC);
    ask(realm.old, "another", 0, 5).get();

    realm.skipMs(5_000);
    Thread.sleep(600);

    var confirmed = ask(realm.old, "test", 0, 5);
    Thread.sleep(600);
    assertThat(confirmed).isNotDone();
  }

  @Test
  void norOnceItHasTurnedToTheNewLeaderWhileItsCloseAwaitsAnswers() throws Exception {
    realm.stopClock();
    client.call(Samples.hello("librdkafka"), 3, ApiVersionsResponseData.class);
    realm.move(Samples.TOPIC, 0);
    realm.connections(realm.old);
    realm.skipMs(2_100);
    realm.run(() -> realm.old.heldReplies = questions);
    client.send(Samples.produce(0, Samples.batch(1)), 8);
    realm.await(() -> questions.size() == 1);
    realm.run(() -> realm.old.heldReplies = null);
    realm.skipMs(5_000);
    Thread.sleep(600);
    client.send(Samples.produce(0, Samples.batch(1)), 8);

    assertThat(ask(realm.old, "test", 0, 5).get()).isEqualTo(2);
  }

  @Test
  void aProducerThatComesAtItsOwnRefreshAwaitsEachLeaderThatItMayHaveUsed() throws Exception {
    try (var producer = newcomer()) {
      lead(producer, 3, 6);
      realm.skipMs(100_000);
      lead(producer, 2, 7);
      realm.skipMs(200_000);

      realm.run(() -> realm.fresh.heldReplies = questions);
      producer.send(Samples.produce(0, Samples.batch(1)), 8);
      realm.await(() -> !questions.isEmpty());

      assertThat(endOffset(0)).isZero();
      realm.await(() -> questions.size() == 2);
      answerQuestions();
      assertThat(Samples.only(producer.receive(ProduceResponseData.class)).baseOffset()).isZero();
    }
  }

  /** A producer at the fresh node, which has just taken partition 0 over, at epoch 5. */
  private RawClient newcomer() throws IOException {
    return newcomer("librdkafka");
  }

  private RawClient newcomer(String software) throws IOException {
    realm.stopClock();
    var producer = new RawClient(realm.fresh, "app");
    producer.call(Samples.hello(software), 3, ApiVersionsResponseData.class);
    producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
    realm.move(Samples.TOPIC, 0);
    producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
    return producer;
  }

  private void lead(RawClient producer, int node, int epoch) throws IOException {
    realm.reroute(Samples.TOPIC, 0, route -> route.setLeader(node).setLeaderEpoch(epoch));
    producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
  }

  private void sendAndAwaitQuestions(RawClient producer, int open) throws Exception {
    realm.run(() -> realm.fresh.heldReplies = questions);
    producer.send(Samples.produce(0, Samples.batch(1)), 8);
    realm.await(() -> questions.size() == open);
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private Request.Barrier lastQuestion() {
    return realm.get(() -> realm.fresh.lastRequest).getBarrier();
  }

  private void answerQuestions() {
    realm.run(() -> realm.fresh.heldReplies = null);
    realm.run(() -> questions.forEach(Runnable::run));
  }

  /** Gives the partition's end as it was when the node confirmed. */
  private Future<Long> ask(FakeBroker node, String clientId, int index, int epoch) {
    return ask(node, index, question(clientId, epoch, OptionalInt.empty()));
  }

  private static AwaitEarlierWrites question(String clientId, int epoch, OptionalInt request) {
    return new AwaitEarlierWrites(
        0, clientId.hashCode(), OptionalInt.of(epoch), request, false, OptionalLong.empty());
  }

  private static AwaitEarlierWrites turnedAt(long atMs) {
    return new AwaitEarlierWrites(
        0, "app".hashCode(), OptionalInt.of(6), OptionalInt.empty(), false, OptionalLong.of(atMs));
  }

  private Future<Long> ask(FakeBroker node, int index, AwaitEarlierWrites question) {
    var end = new CompletableFuture<Long>();
    realm.run(
        () -> {
          var log = realm.log(Samples.TOPIC, index);
          node.intake.afterUnreadWrites(
              Routes.partition(log.route), question, () -> end.complete(log.endOffset));
        });
    return end;
  }
}
