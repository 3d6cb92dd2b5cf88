package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.apache.kafka.common.requests.ListOffsetsRequest.MAX_TIMESTAMP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import dev.baton.core.proto.Records;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FetchTest extends OnFakeRealm {
  @AutoClose private RawClient producer;

  @BeforeEach
  void connectProducer() throws IOException {
    producer = new RawClient(realm.old);
  }

  private FetchResponseData ask(FetchRequestData request) throws IOException {
    return client.call(request, BY_NAME, FetchResponseData.class);
  }

  private static FetchRequestData next(int sessionId, int epoch, long... offsets) {
    return fetch(offsets).setSessionId(sessionId).setSessionEpoch(epoch);
  }

  @Test
  void writesOffsetsAndEpochsIntoTheBatches() throws IOException {
    write(producer, 0, batch(1));
    realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(3));
    write(producer, 0, batch(1));

    var response = ask(fetch(1, 0));

    assertThat(records(response)).containsExactly("0@1");
    var partition = partitions(response).getFirst();
    assertThat(((MemoryRecords) partition.records()).firstBatch().partitionLeaderEpoch())
        .isEqualTo(3);
    assertThat(partitions(response)).extracting(p -> p.highWatermark()).containsExactly(2L, 0L);
    assertThat(partition.lastStableOffset()).isEqualTo(2);
  }

  @Test
  void showsABatchsTrueEpochThoughTheConsumerKnowsOnlyAnEarlierOne() throws IOException {
    write(producer, 0, batch(1));
    realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(3));
    write(producer, 0, batch(1));
    FetchRequestData request = fetch(0);
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(2);

    var records = (MemoryRecords) partitions(ask(request)).getFirst().records();

    assertThat(records.batches()).extracting(b -> b.partitionLeaderEpoch()).containsExactly(0, 3);
    assertThat(records.batches()).allMatch(b -> b.isValid());
  }

  @Test
  void refusesAnEpochThatThePartitionHasNeverHad() throws IOException {
    write(producer, 0, batch(1));
    FetchRequestData request = fetch(0);
    request.topics().getFirst().partitions().getFirst().setCurrentLeaderEpoch(1);

    assertThat(partitions(ask(request)).getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
  }

  @Test
  void givesAnErrorRatherThanAnEndThatItDoesNotKnow() throws IOException {
    realm.stopClock();
    realm.run(() -> realm.old.hasReplicas = false);

    assertThat(partitions(ask(fetch(0).setMaxWaitMs(0))).getFirst().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void aWaitingFetchKeepsItsRecordsThoughTheCacheTurnsOver() throws IOException {
    // The first fetch has this connection's loop cache both partitions, which it does for a while.
    ask(fetch(0, 0).setMaxWaitMs(0));
    client.send(fetch(0).setMinBytes(1_500), BY_NAME);
    write(producer, 0, batch(1_000));
    for (int i = 0; i < 200; i++) {
      write(producer, 1, batch(30_000));
    }
    write(producer, 0, batch(900));

    assertThat(records(client.receive(FetchResponseData.class))).containsExactly("0@0", "0@1");
  }

  @Test
  void waitsUntilItHasTheMinimumBytes() throws IOException {
    client.send(fetch(0, 0).setMinBytes(2_500), BY_NAME);
    write(producer, 0, batch(1_000));
    write(producer, 1, batch(1_000));
    write(producer, 0, batch(1_000));

    assertThat(records(client.receive(FetchResponseData.class)))
        .containsExactly("0@0", "0@1", "1@0");
  }

  @Test
  void aBatchThatArrivesDuringAReadDoesNotEndTheWait() throws Exception {
    List<Runnable> held = new ArrayList<>();
    write(producer, 1, batch(1_000));
    realm.run(() -> realm.old.heldReads = held);
    client.send(fetch(0, 0).setMinBytes(2_500), BY_NAME);
    realm.await(() -> !held.isEmpty());
    write(producer, 1, batch(1_000));
    realm.run(
        () -> {
          realm.old.heldReads = null;
          held.forEach(Runnable::run);
        });
    write(producer, 0, batch(1_000));

    assertThat(records(client.receive(FetchResponseData.class)))
        .containsExactly("0@0", "1@0", "1@1");
  }

  @Test
  void answersEmptyAtItsDeadline() throws IOException {
    var response = ask(fetch(0, 0).setMaxWaitMs(20));

    assertThat(partitions(response))
        .extracting(p -> p.errorCode())
        .containsExactly((short) 0, (short) 0);
    assertThat(records(response)).isEmpty();
  }

  @Test
  void givesWayToARequestThatQueuesBehindIt() throws IOException {
    client.send(fetch(0), BY_NAME);
    client.send(metadata(), 13);

    assertThat(records(client.receive(FetchResponseData.class))).isEmpty();
    assertThat(client.receive(MetadataResponseData.class).brokers()).hasSize(2);
  }

  @Test
  void givesOversizedBatchesOneAtATimeAndPartitionsInTurn() throws IOException {
    for (int i = 0; i < 4; i++) {
      write(producer, i % 2, batch(1_000));
    }

    var first = ask(next(0, 0, 0, 0).setMaxBytes(10));
    var second = ask(next(first.sessionId(), 1, 1).setMaxBytes(10));

    assertThat(records(first)).containsExactly("0@0");
    assertThat(records(second)).containsExactly("1@0");
  }

  @Test
  void stopsReadingOnceAnotherBatchWouldNotFit() throws IOException {
    realm.run(() -> realm.grow(realm.topic(TOPIC), 20));
    for (int partition = 0; partition < 20; partition++) {
      write(producer, partition, batch(1_000));
    }
    realm.run(() -> realm.old.reads = 0);

    assertThat(records(ask(fetch(new long[20]).setMaxBytes(2_500)))).containsExactly("0@0", "1@0");
    assertThat(realm.get(() -> realm.old.reads)).isEqualTo(2);
  }

  @Test
  void looksOnlyAtWhatChangedInASession() throws IOException {
    realm.run(() -> realm.grow(realm.topic(TOPIC), 1_000));
    var full = ask(next(0, 0, new long[1_000]).setMaxWaitMs(0));
    assertThat(partitions(full)).hasSize(1_000);
    realm.run(() -> realm.old.reads = 0);

    client.send(next(full.sessionId(), 1), BY_NAME);
    write(producer, 777, batch(1));

    var incremental = client.receive(FetchResponseData.class);
    assertThat(partitions(incremental)).hasSize(1);
    assertThat(records(incremental)).containsExactly("777@0");
    assertThat(realm.get(() -> realm.old.reads)).isZero();
  }

  @Test
  void batchesDoNotPileUpForAClientLoopThatStalls() throws IOException {
    write(producer, 0, batch(10_000));
    ask(fetch(1).setMaxWaitMs(0));
    FakeRealm.Log log = realm.get(() -> realm.log(TOPIC, 0));
    Records records =
        Records.newBuilder().setCount(1).setPayload(log.batches.getFirst().getPayload()).build();

    realm.runWhileClientLoopsStall(
        () -> IntStream.range(0, 2_000).forEach(_ -> FakeRealm.append(log, records)));

    realm.run(() -> realm.old.reads = 0);
    assertThat(records(ask(fetch(2_000)))).containsExactly("0@2000");
    assertThat(realm.get(() -> realm.old.reads)).as("it was told only of the end").isOne();
    write(producer, 0, batch(10_000));
    assertThat(records(ask(fetch(2_001)))).containsExactly("0@2001");
    assertThat(realm.get(() -> realm.old.reads)).as("it is shown batches again").isOne();
  }

  @Test
  void showsAnAcknowledgedRecordAtOnceOnAnotherClientLoop() throws IOException {
    for (int offset = 0; offset < 300; offset++) {
      write(producer, 0, batch(1));
      assertThat(records(ask(fetch(offset).setMaxWaitMs(0)))).containsExactly("0@" + offset);
    }
  }

  @Test
  void readsFromTheStoreWhatTheClientLoopNoLongerHoldsOrNeverGot() throws IOException {
    ask(fetch(0).setMaxWaitMs(0));
    for (int offset = 0; offset < 500; offset++) {
      boolean shown = offset != 490;
      realm.run(() -> realm.old.showsBatches = shown);
      write(producer, 0, batch(10_000));
    }
    realm.run(() -> realm.old.reads = 0);

    for (int offset : new int[] {491, 498, 499}) {
      assertThat(records(ask(fetch(offset)))).startsWith("0@" + offset).endsWith("0@499");
    }
    assertThat(realm.get(() -> realm.old.reads)).isZero();
    for (int offset : new int[] {0, 480, 490}) {
      assertThat(records(ask(fetch(offset)))).startsWith("0@" + offset, "0@" + (offset + 1));
    }
    assertThat(realm.get(() -> realm.old.reads)).isEqualTo(3);
  }

  @Test
  void repeatsRecordsUntilTheConsumerMovesOnOrForgetsThePartition() throws IOException {
    write(producer, 0, batch(1));
    int session = ask(next(0, 0, 0, 0)).sessionId();
    assertThat(records(ask(next(session, 1)))).containsExactly("0@0");

    var forget = new FetchRequestData.ForgottenTopic().setTopic(TOPIC).setPartitions(List.of(0));
    var response = ask(next(session, 2).setMaxWaitMs(0).setForgottenTopicsData(List.of(forget)));

    assertThat(partitions(response)).isEmpty();
  }

  @Test
  void refusesAnUnknownSessionOrAWrongEpoch() throws IOException {
    int session = ask(next(0, 0, 0).setMaxWaitMs(0)).sessionId();

    assertThat(ask(next(session ^ 1, 1)).errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    assertThat(ask(next(session, 2)).errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
  }

  /** A Java consumer does this when it learns topic ids again after a new bootstrap. */
  @Test
  void refusesASessionThatSwitchesFromNamesToIds() throws IOException {
    int session = ask(next(0, 0, 0).setMaxWaitMs(0)).sessionId();

    var response = client.call(next(session, 1).setMaxWaitMs(0), 13, FetchResponseData.class);

    assertThat(response.errorCode()).isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
  }

  @Test
  void reportsFactsAboutOffsetsAndPartitions() throws IOException {
    assertThat(partitions(ask(fetch(5, 0, 0))))
        .extracting(p -> Errors.forCode(p.errorCode()))
        .containsExactly(
            Errors.OFFSET_OUT_OF_RANGE, Errors.NONE, Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void dropsItsWatchesWithItsConnection() throws Exception {
    ask(fetch(0).setMaxWaitMs(0));
    client.send(next(0, 0, 0), BY_NAME);
    realm.await(() -> realm.log(TOPIC, 0).watchers.size() == 1);

    client.close();

    realm.await(() -> realm.log(TOPIC, 0).watchers.isEmpty());
  }

  /** The fake realm reads partition 0 at once, and partition 1 later, as if from a disk. */
  @Test
  void aBusyPartitionDoesNotStarveOneWhoseNextBatchIsLarge() throws IOException {
    write(producer, 1, batch(20_000));
    write(producer, 0, batch(1));
    var first = ask(small(fetch(0, 0).setSessionEpoch(0)));
    write(producer, 0, batch(1));

    var second = ask(small(next(first.sessionId(), 1, 1)));

    assertThat(records(first)).containsExactly("0@0");
    assertThat(records(second)).contains("1@0");
  }

  @Test
  void withoutASessionTheFirstPartitionAskedForMayExceedItsLimit() throws IOException {
    write(producer, 1, batch(20_000));
    write(producer, 0, batch(1));
    FetchRequestData request = small(fetch(0, 0));
    Collections.reverse(request.topics().getFirst().partitions());

    assertThat(records(ask(request))).containsExactly("1@0", "0@0");
  }

  @Test
  void aFirstBatchThatIsReadLateDoesNotTakeTheAnswerOverItsLimit() throws Exception {
    write(producer, 1, batch(20_000));
    write(producer, 0, batch(9_000));
    FetchRequestData request = small(fetch(0, 0)).setMaxBytes(25_000).setSessionEpoch(0);
    Collections.reverse(request.topics().getFirst().partitions());
    List<Runnable> held = new ArrayList<>();
    realm.run(() -> realm.old.heldReads = held);
    client.send(request, BY_NAME);
    realm.await(() -> realm.old.reads == 2);
    realm.run(
        () -> {
          realm.old.heldReads = null;
          held.forEach(Runnable::run);
        });

    var response = client.receive(FetchResponseData.class);

    assertThat(records(response)).containsExactly("1@0");
    assertThat(records(ask(next(response.sessionId(), 1).setMaxBytes(25_000))))
        .containsExactly("0@0");
  }

  @Test
  void theHighestTimestampIsNotThatOfADeletedRecordsBatch() throws IOException {
    write(producer, 0, batchAt(9_000, 1_000, 2_000));
    write(producer, 0, batchAt(5_000, 6_000));
    realm.run(() -> realm.log(TOPIC, 0).startOffset = 1);

    var found =
        client
            .call(Samples.listOffsets(0, MAX_TIMESTAMP), 7, ListOffsetsResponseData.class)
            .topics()
            .getFirst()
            .partitions()
            .getFirst();

    assertThat(List.of(found.offset(), found.timestamp())).containsExactly(4L, 6_000L);
  }

  @Test
  void aFetchWhoseReadHangsIsRefusedOnceTheLeadHasGone() throws Exception {
    write(client, 1, batch(1));
    realm.run(() -> realm.old.heldReads = new ArrayList<>());
    client.send(fetch(0, 0).setMaxWaitMs(0), 11);
    realm.await(() -> !realm.old.heldReads.isEmpty());

    realm.move(TOPIC, 1);

    var answer =
        assertTimeoutPreemptively(
            Duration.ofSeconds(2), () -> client.receive(FetchResponseData.class));
    assertThat(partitions(answer))
        .anyMatch(it -> it.errorCode() == Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  private static MemoryRecords batchAt(long... timestamps) {
    return MemoryRecords.withRecords(
        Compression.NONE,
        LongStream.of(timestamps)
            .mapToObj(at -> new SimpleRecord(at, new byte[1]))
            .toArray(SimpleRecord[]::new));
  }

  private static FetchRequestData small(FetchRequestData request) {
    request.topics().getFirst().partitions().forEach(asked -> asked.setPartitionMaxBytes(10_000));
    return request;
  }
}
