package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.listOffsets;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.baton.core.proto.Topic;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.message.DescribeLogDirsRequestData;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that together want more than the node's room for them take turns, and all end well. */
class ReadRoomTest extends OnFakeRealm {
  private static final int BATCH_BYTES = 8_000_000;
  private static final int BATCHES_THAT_FIT = Limits.NODE_READ_BYTES / BATCH_BYTES + 1;

  private final List<RawClient> crowd = new ArrayList<>();

  @BeforeEach
  void allowLargeBatches() {
    realm.run(
        () -> {
          realm.create(TOPIC, 2, Map.of("max.message.bytes", "16777216"));
          realm.old.showsBatches = false;
        });
  }

  @AfterEach
  void disconnect() throws IOException {
    for (RawClient each : crowd) {
      each.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1 << 20})
  void consumersOfOneLargeBatchGetItInTurnWhateverLimitTheyGive(int limit) throws Exception {
    write(client, 1, batch(BATCH_BYTES));
    FetchRequestData request = fetch(0, 0);
    request.topics().getFirst().partitions().getLast().setPartitionMaxBytes(limit);
    holdReads();
    for (int i = 0; i < 2 * BATCHES_THAT_FIT; i++) {
      join().send(request, BY_NAME);
    }

    assertThat(bytesReadWhileNoneIsAnswered()).isLessThan(Limits.NODE_READ_BYTES + BATCH_BYTES);

    assertThat(receiveAll(FetchResponseData.class))
        .allSatisfy(answer -> assertThat(records(answer)).containsExactly("1@0"));
  }

  @Test
  void lookUpsByTimeTakeTurns() throws Exception {
    write(client, 1, batch(BATCH_BYTES));
    holdReads();
    for (int i = 0; i < 2 * BATCHES_THAT_FIT; i++) {
      join().send(listOffsets(1, MAX_TIMESTAMP), 7);
    }

    assertThat(bytesReadWhileNoneIsAnswered()).isLessThan(Limits.NODE_READ_BYTES + BATCH_BYTES);

    assertThat(receiveAll(ListOffsetsResponseData.class))
        .extracting(answer -> answer.topics().getFirst().partitions().getFirst().offset())
        .containsOnly(0L);
  }

  @Test
  void pollsThatWaitForMoreRecordsGiveWayToOneThatNeedsTheirRoom() throws Exception {
    write(client, 0, batch(BATCH_BYTES));
    FetchRequestData patient = fetch(0).setMinBytes(Limits.FETCH_BYTES);
    for (int i = 0; i <= BATCHES_THAT_FIT; i++) {
      join().send(patient, BY_NAME);
    }
    realm.await(() -> realm.old.reads >= crowd.size());

    assertThat(records(client.call(fetch(0), BY_NAME, FetchResponseData.class))).hasSize(1);
  }

  @Test
  void aFetchReadsNothingWhileItsAnswerWouldWaitBehindAnother() throws Exception {
    write(client, 0, batch(100_000));
    List<Runnable> replies = new ArrayList<>();
    realm.run(() -> realm.old.heldReplies = replies);
    client.send(listOffsets(0, LATEST_TIMESTAMP), 7);
    client.send(fetch(0), BY_NAME);
    realm.await(() -> !replies.isEmpty() && !realm.log(TOPIC, 0).watchers.isEmpty());
    realm.run(() -> {});

    assertThat(realm.get(() -> realm.old.reads)).isZero();

    realm.run(() -> replies.forEach(Runnable::run));
    client.receive(ListOffsetsResponseData.class);
    assertThat(records(client.receive(FetchResponseData.class))).containsExactly("0@0");
  }

  @Test
  void aSessionDoesNotGatherNamesOfTopicsThatDoNotExist() throws IOException {
    FetchRequestData opening = fetch(0).setSessionEpoch(0).setMaxWaitMs(0);
    int session = client.call(opening, BY_NAME, FetchResponseData.class).sessionId();

    List<Errors> errors = new ArrayList<>();
    for (int epoch = 1; epoch <= 3; epoch++) {
      FetchRequestData next = fetch(0).setSessionId(session).setSessionEpoch(epoch);
      next.topics().getFirst().setTopic(String.valueOf(epoch).repeat(30_000));
      errors.add(Errors.forCode(client.call(next, BY_NAME, FetchResponseData.class).errorCode()));
    }

    assertThat(errors).containsExactly(Errors.NONE, Errors.NONE, Errors.FETCH_SESSION_ID_NOT_FOUND);
  }

  static Stream<Arguments> listingsTakeTurns() {
    var producers = new DescribeProducersRequestData();
    producers
        .topics()
        .add(
            new DescribeProducersRequestData.TopicRequest()
                .setName(TOPIC)
                .setPartitionIndexes(List.of(0)));
    return Stream.of(
        Arguments.of(
            new DescribeLogDirsRequestData().setTopics(null), 4, DescribeLogDirsResponseData.class),
        Arguments.of(producers, 0, DescribeProducersResponseData.class));
  }

  @ParameterizedTest
  @MethodSource
  void listingsTakeTurns(ApiMessage request, int version, Class<? extends ApiMessage> answer)
      throws Exception {
    int fit = Math.ceilDiv(Limits.NODE_PARTITION_BYTES, Limits.LISTING_BYTES);
    List<Runnable> held = new ArrayList<>();
    realm.run(() -> realm.old.heldReplies = held);
    for (int i = 0; i < fit + 10; i++) {
      join().send(request, version);
    }
    realm.await(() -> held.size() >= fit);
    Thread.sleep(300);

    assertThat(realm.get(held::size)).isEqualTo(fit);

    realm.run(
        () -> {
          realm.old.heldReplies = null;
          held.forEach(Runnable::run);
        });
    assertThat(receiveAll(answer)).hasSize(fit + 10);
  }

  @Test
  void aProduceRequestOfOver32MiBTakesTurnsWithThem() throws Exception {
    int fit = Math.ceilDiv(Limits.NODE_PARTITION_BYTES, Limits.LISTING_BYTES);
    List<Runnable> held = new ArrayList<>();
    realm.run(() -> realm.old.heldReplies = held);
    for (int i = 0; i < fit; i++) {
      join().send(new DescribeLogDirsRequestData().setTopics(null), 4);
    }
    realm.await(() -> held.size() == fit);
    realm.run(() -> realm.old.heldReplies = null);
    var request = produce(0, batch(1));
    var batch = new PartitionProduceData().setRecords(batch(1_000_000));
    request.topicData().iterator().next().setPartitionData(Collections.nCopies(34, batch));

    var answer = new FutureTask<>(() -> client.call(request, 7, ProduceResponseData.class));
    Thread.startVirtualThread(answer);
    Thread.sleep(1_000);
    assertThat(endOffset(0)).isZero();

    realm.run(() -> held.forEach(Runnable::run));
    answer.get();
    assertThat(endOffset(0)).isEqualTo(34);
  }

  @Test
  void produceRequestsKeepToTheirRoom() throws Exception {
    List<Runnable> held = new ArrayList<>();
    realm.run(() -> realm.old.heldReplies = held);
    var request = produce(0, batch(1));
    var batch = new PartitionProduceData().setRecords(batch(1_000_000));
    request.topicData().iterator().next().setPartitionData(Collections.nCopies(31, batch));
    int fit = Limits.NODE_BYTES_IN_FLIGHT / 31_000_000;
    var read = new CountDownLatch(fit + 1);
    for (int i = 0; i <= fit; i++) {
      RawClient producer = join();
      Callable<Void> send =
          () -> {
            producer.send(request.duplicate(), 7);
            read.countDown();
            return null;
          };
      Thread.startVirtualThread(new FutureTask<>(send));
    }

    assertThat(read.await(20, TimeUnit.SECONDS)).as("all were read at once").isFalse();
  }

  @Test
  void metadataForAllOfManyTopicsWaitsItsTurn() throws Exception {
    int topics = Limits.QUEUED_WORK * Limits.TOPICS_PER_WORK / 8;
    realm.run(
        () -> {
          for (int i = 0; i < topics; i++) {
            realm.topics.put(
                "t" + i, Topic.newBuilder().setNumber(1_000 + i).setName("t" + i).build());
          }
          realm.catalogVersion++;
        });
    client.call(Samples.metadata(TOPIC), 13, MetadataResponseData.class);

    realm.runWhileClientLoopsStall(
        () ->
            assertThatNoException()
                .isThrownBy(
                    () -> {
                      for (int i = 0; i < 8; i++) {
                        client.send(new MetadataRequestData().setTopics(null), 13);
                      }
                    }));

    for (int i = 0; i < 8; i++) {
      assertThat(client.receive(MetadataResponseData.class).topics()).hasSize(topics + 1);
    }
    assertThat(realm.stats(realm.old).getDeferredRequests()).isPositive();
  }

  private void holdReads() {
    realm.run(() -> realm.old.heldReads = new ArrayList<>());
  }

  private long bytesReadWhileNoneIsAnswered() throws InterruptedException {
    realm.await(
        () -> realm.old.bytesRead >= Math.min(BATCHES_THAT_FIT / 2, 8) * (long) BATCH_BYTES);
    Thread.sleep(300);
    return realm.get(
        () -> {
          List<Runnable> held = realm.old.heldReads;
          realm.old.heldReads = null;
          held.forEach(Runnable::run);
          return realm.old.bytesRead;
        });
  }

  /** Each reads on a thread of its own, as one that left its answer unread would be closed. */
  private <T extends ApiMessage> List<T> receiveAll(Class<T> type) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads
          .invokeAll(crowd.stream().<Callable<T>>map(it -> () -> it.receive(type)).toList())
          .stream()
          .map(Future::resultNow)
          .toList();
    }
  }

  private RawClient join() throws IOException {
    crowd.add(new RawClient(realm.old));
    return crowd.getLast();
  }
}
