package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.metadata;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** In each test some clients behave badly, and {@code client} must be served all the same. */
class MisbehaviourTest extends OnFakeRealm {
  private final List<RawClient> offenders = new ArrayList<>();

  @AfterEach
  void disconnect() throws IOException {
    for (RawClient offender : offenders) {
      offender.close();
    }
  }

  @Test
  void requestsThatStopHalfWayLoseTheirRoomWhenOthersNeedIt() throws Exception {
    for (int i = 0; i < Limits.NODE_BYTES_IN_FLIGHT / Limits.REQUEST_BYTES; i++) {
      offender().sendBytes(ByteBuffer.allocate(6).putInt(Limits.REQUEST_BYTES).array());
    }
    Thread.sleep(200);

    // The client gives up sooner than a request's time to arrive would end.
    assertThat(write(client, 0, batch(1)).baseOffset()).isZero();
    assertThat(write(client, 0, batch(2 * Limits.SMALL_REQUEST_BYTES)).baseOffset()).isEqualTo(1);
  }

  @Test
  void aSlowRequestIsLeftAloneWhileThereIsRoom() throws Exception {
    var slow = offender();
    slow.sendBytes(ByteBuffer.allocate(8).putInt(1 << 20).putShort((short) 18).array());
    Thread.sleep(1_200);

    slow.sendBytes(new byte[(1 << 20) - 4]);

    assertThat(slow.receiveFrame().remaining()).isPositive();
  }

  @Test
  void clientsThatDoNotReadAreClosedOnceTheirAnswersFillTheNode() throws Exception {
    realm.run(() -> realm.create(Samples.TOPIC, 1, Map.of("max.message.bytes", "16777216")));
    write(client, 0, batch(15 << 20));
    for (int i = 0; i < 2 * Limits.NODE_UNSENT_BYTES / (15 << 20); i++) {
      offender().send(fetch(0), BY_NAME);
      Thread.sleep(10);
    }

    assertThat(records(client.call(fetch(0), BY_NAME, FetchResponseData.class))).hasSize(1);
    realm.awaitConnections(realm.old, offenders.size());
  }

  /** Each round's Metadata is the only request that can find the room full. */
  @Test
  void theyAreClosedForAnAnswerThatHasAwaitedAQuorumToo() throws Exception {
    realm.stopClock();
    realm.run(() -> realm.create(Samples.TOPIC, 1, Map.of("max.message.bytes", "16777216")));
    write(client, 0, batch(15 << 20));
    realm.createTopic("gained", 1);
    try (var asker = new RawClient(realm.old)) {
      asker.call(metadata("gained"), 13, MetadataResponseData.class);
      realm.move("gained", 0);
      asker.call(metadata("gained"), 13, MetadataResponseData.class);
      realm.reroute("gained", 0, route -> route.setLeader(1).setLeaderEpoch(6));

      for (int i = 0; i <= Limits.NODE_UNSENT_BYTES / (10 << 20); i++) {
        var questions = new ArrayList<Runnable>();
        realm.skipMs(250);
        realm.run(() -> realm.old.heldReplies = questions);
        asker.send(metadata("gained"), 13);
        realm.await(() -> !questions.isEmpty());
        realm.run(() -> realm.old.heldReplies = null);
        offender().send(fetch(0), BY_NAME);
        offenders.getLast().isPrompted();
        realm.run(() -> questions.forEach(Runnable::run));

        assertThat(asker.receive(MetadataResponseData.class).topics()).hasSize(1);
      }
    }
  }

  @Test
  void whileAnswersCrowdTheNodeAFetchGetsLessAndDoesNotWait() throws Exception {
    realm.run(() -> realm.create(Samples.TOPIC, 2, Map.of("max.message.bytes", "16777216")));
    int batches = 7;
    int batchBytes = 1_000_000;
    for (int i = 0; i < batches; i++) {
      write(client, 0, batch(batchBytes));
    }
    awaitBatchesInAFetch(batches);

    // A socket's buffers take at most a third of each of these answers.
    write(client, 1, batch(15 << 20));
    for (int i = 0; i <= Limits.CROWDED_ANSWER_BYTES / (10 << 20); i++) {
      offender().send(fetch(batches, 0), BY_NAME);
    }
    awaitBatchesInAFetch(1);

    disconnect();
    awaitBatchesInAFetch(batches);
  }

  @Test
  void pollsThatWaitForMoreTakeNothingFromOthers() throws Exception {
    int batches = 7;
    int batchBytes = 1_000_000;
    for (int i = 0; i < batches; i++) {
      write(client, 0, batch(batchBytes));
    }
    int earlierReads = realm.get(() -> realm.old.reads);
    for (int i = 0; i <= Limits.CROWDED_ANSWER_BYTES / (batches * batchBytes); i++) {
      offender().send(fetchAll().setMinBytes(Limits.FETCH_BYTES).setMaxWaitMs(30_000), BY_NAME);
    }
    realm.await(() -> realm.old.reads >= earlierReads + offenders.size());

    awaitBatchesInAFetch(batches);
  }

  @Test
  void aRequestOfTooManyFieldsIsNotParsed() throws IOException {
    String[] names = new String[Limits.REQUEST_FIELDS / 10];
    Arrays.fill(names, "");
    RawClient offender = offender();

    offender.send(metadata(names), 1);

    assertThat(offender.isClosedByBroker()).isTrue();
    assertThat(write(client, 0, batch(1)).baseOffset()).isZero();
  }

  @Test
  void aConnectionRestsAfterRecordsThatExpandHugely() throws Exception {
    var zeros = new SimpleRecord[Limits.DECOMPRESSED_BYTES / (1 << 20) + 2];
    Arrays.fill(zeros, new SimpleRecord(new byte[1 << 20]));
    var huge = produce(0, MemoryRecords.withRecords(Compression.zstd().build(), zeros));
    RawClient offender = offender();
    long sentAtMs = realm.nowMs();
    offender.send(huge, BY_NAME);
    offender.send(produce(0, batch(1)), BY_NAME);

    assertThat(only(offender.receive(ProduceResponseData.class)).errorCode())
        .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
    assertThat(only(offender.receive(ProduceResponseData.class)).errorCode()).isZero();
    assertThat(realm.nowMs() - sentAtMs)
        .isGreaterThan(Limits.DECOMPRESSED_BYTES / Limits.EXPANDED_BYTES_PER_REST_MS * 9 / 10);
  }

  @Test
  void theyAreExpandedOffTheLoopAndKeepTheirPlace() throws Exception {
    var zeros = new SimpleRecord[64];
    Arrays.fill(zeros, new SimpleRecord(new byte[1 << 20]));
    long beforeNanos = decompressionNanos();
    client.send(produce(0, MemoryRecords.withRecords(Compression.zstd().build(), zeros)), BY_NAME);
    client.send(produce(0, batch(1)), BY_NAME);

    assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isZero();
    assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(64);
    assertThat(decompressionNanos()).isGreaterThan(beforeNanos);
  }

  @Test
  void thoseThatGrowThereDoNotPileUpBehindASlowLeader() throws Exception {
    var zeros = new SimpleRecord[20];
    Arrays.fill(zeros, new SimpleRecord(new byte[1 << 20]));
    Header[] due = {
      new RecordHeader("baton-deliver-at", ("" + (realm.wallClockMs() + 600_000)).getBytes(UTF_8))
    };
    var scheduled = new SimpleRecord[Limits.SPLIT_BYTES * 6 / 10 / 1_000];
    Arrays.fill(scheduled, new SimpleRecord(realm.wallClockMs(), null, new byte[850], due));
    var request = produce(0, MemoryRecords.withRecords(Compression.zstd().build(), scheduled));
    var topic = request.topicData().iterator().next();
    topic.setPartitionData(
        List.of(
            topic.partitionData().getFirst(),
            new PartitionProduceData()
                .setIndex(1)
                .setRecords(MemoryRecords.withRecords(Compression.zstd().build(), zeros))));
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());

    try (var second = new RawClient(realm.old)) {
      client.send(request, BY_NAME);
      second.send(request, BY_NAME);
      realm.await(() -> realm.old.heldReplies.size() >= 2);
      Thread.sleep(1_500);
      assertThat(realm.get(() -> realm.old.heldReplies.size())).isEqualTo(2);

      realm.run(
          () -> {
            realm.old.heldReplies.forEach(Runnable::run);
            realm.old.heldReplies = null;
          });
      client.receive(ProduceResponseData.class);
      second.receive(ProduceResponseData.class);
      assertThat(endOffset(1)).isEqualTo(40);
    }
  }

  private static long decompressionNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("decompression"))
        .mapToLong(it -> ManagementFactory.getThreadMXBean().getThreadCpuTime(it.threadId()))
        .sum();
  }

  private static FetchRequestData fetchAll() {
    FetchRequestData request = fetch(0).setMaxBytes(Limits.FETCH_BYTES);
    request.topics().getFirst().partitions().getFirst().setPartitionMaxBytes(Limits.FETCH_BYTES);
    return request;
  }

  private void awaitBatchesInAFetch(int expected) throws Exception {
    int got = -1;
    for (int tries = 0; tries < 200 && got != expected; tries++) {
      Thread.sleep(20);
      got = records(client.call(fetchAll(), BY_NAME, FetchResponseData.class)).size();
    }
    assertThat(got).isEqualTo(expected);
  }

  private RawClient offender() throws IOException {
    offenders.add(new RawClient(realm.old));
    return offenders.getLast();
  }
}
