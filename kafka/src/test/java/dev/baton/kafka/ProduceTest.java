package dev.baton.kafka;

import static dev.baton.core.proto.Records.Predecessor.NONE;
import static dev.baton.core.proto.Records.Predecessor.REFUSED;
import static dev.baton.core.proto.Records.Predecessor.UNKNOWN;
import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Records.Predecessor;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ProduceTest extends OnFakeRealm {
  @Test
  void storesTheBytesAsTheyWereSent() throws IOException {
    MemoryRecords sent = batch(100);
    write(client, 0, batch(1));

    assertThat(write(client, 0, sent).baseOffset()).isEqualTo(1);
    assertThat(
            realm.get(() -> realm.log(TOPIC, 0).batches.get(1).getPayload().asReadOnlyByteBuffer()))
        .isEqualTo(sent.buffer());
  }

  @ParameterizedTest
  @CsvSource({
    "NO_LEADER, 6",
    "SEQUENCE_GAP, 6",
    "NOT_FOUND, 6",
    "OUTCOME_UNKNOWN, 7",
    "OVERLOADED, 19",
    "DISK_FULL, 56",
    "OUT_OF_SEQUENCE, 45",
    "STALE_PRODUCER_EPOCH, 47",
    "PRODUCER_FORGOTTEN, 59",
    "TOO_FEW_COPIES, 20",
    "REFUSED, 87"
  })
  void reportsAFailureWithNoOffset(Status status, short code) throws IOException {
    realm.run(() -> realm.old.callStatus = status);

    var answer = write(client, 0, idempotentBatch(0));

    assertThat(answer.errorCode()).isEqualTo(code);
    assertThat(answer.baseOffset()).isEqualTo(-1);
  }

  @Test
  void tellsSaramaAtOnceOfAGapThatFollowsAFailedSend() throws IOException {
    var record = new SimpleRecord(2, new byte[] {1});
    try (var sarama = new RawClient(realm.old)) {
      sarama.call(Samples.hello("sarama"), 3, ApiVersionsResponseData.class);
      var overtaking =
          MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 3, record);
      var stale = MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 1, 4, record);

      assertThat(write(sarama, 0, overtaking).errorCode())
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
      assertThat(write(sarama, 0, stale).errorCode())
          .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
      assertThat(realm.get(() -> realm.old.lastRequest).getFindRetry().getPredecessor())
          .as("so that it is not parked")
          .isEqualTo(Records.Predecessor.REFUSED);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void findsTheFirstOffsetsOfRetriesThatThePartitionHasForgotten(int partition) throws IOException {
    for (int sequence = 0; sequence < 10; sequence++) {
      write(client, partition, sentAt(sequence / 4, 8, sequence));
      write(client, partition, sentAt(sequence / 4, 7, sequence));
    }
    for (int sequence = 0; sequence < 10; sequence++) {
      client.send(produce(partition, sentAt(sequence / 4, 7, sequence)), BY_NAME);
    }

    for (int sequence = 0; sequence < 10; sequence++) {
      var answer = only(client.receive(ProduceResponseData.class));
      assertThat(answer.baseOffset()).isEqualTo(2L * sequence + 1);
    }
    assertThat(endOffset(partition)).isEqualTo(20);
  }

  @Test
  void acknowledgesNoRetryThatItCannotFind() throws IOException {
    for (int i = 0; i < 20; i++) {
      var later = new SimpleRecord(2, new byte[1_000_000]);
      write(client, 0, MemoryRecords.withRecords(Compression.NONE, later));
    }
    write(client, 0, sentAt(1, 7, 0));

    assertThat(write(client, 0, sentAt(1, 7, 0)).errorCode())
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    realm.run(() -> realm.old.hasReplicas = false);
    assertThat(write(client, 0, sentAt(1, 7, 0)).errorCode())
        .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    try (var java = new RawClient(realm.old)) {
      java.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
      var answer = write(java, 0, sentAt(1, 7, 0));
      assertThat(answer.errorCode()).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER.code());
      assertThat(answer.baseOffset()).isEqualTo(-1);
    }
  }

  @Test
  void aRetryGetsItsOffsetFromANodeWithNoReplica() throws IOException {
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    write(client, 0, sentAt(1, 7, 0));
    realm.run(() -> realm.old.hasReplicas = false);

    assertThat(write(client, 0, sentAt(1, 7, 0)).baseOffset()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "the table has forgotten the batch, and the log no longer has it",
      withExceptions = AssertionError.class)
  void aRetryThatTheLogCannotConfirmGetsItsOffset() throws IOException {
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    storeRemoveAndForget(sentAt(1, 7, 0));
    realm.run(() -> realm.old.callStatus = Status.OK);

    assertThat(write(client, 0, sentAt(1, 7, 0)).baseOffset()).isZero();
  }

  @Test
  void aRetryThatWaitsTooLongForItsSearchIsToldToComeAgain() throws Exception {
    write(client, 0, sentAt(1, 7, 0));
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    var reads = new ArrayList<Runnable>();
    realm.run(() -> realm.old.heldReads = reads);
    for (int i = 0; i < 5; i++) {
      client.send(produce(0, sentAt(1, 7, 0)), BY_NAME);
    }
    realm.await(() -> reads.size() == 4);
    Thread.sleep(600);
    realm.run(() -> realm.old.heldReads = null);
    realm.run(() -> reads.forEach(Runnable::run));

    for (int i = 0; i < 5; i++) {
      assertThat(only(client.receive(ProduceResponseData.class)))
          .matches(it -> it.baseOffset() == 0 || it.errorCode() == Errors.REQUEST_TIMED_OUT.code());
    }
  }

  @Test
  void dropsNoRecordsOfAClientThatOnlyCallsItselfJava() throws IOException {
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    write(client, 0, sentAt(1, 7, 0));
    realm.run(() -> realm.old.hasReplicas = false);
    var other = new SimpleRecord(2, new byte[] {42});

    var answer =
        write(
            client,
            0,
            MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, other));

    assertThat(answer.errorCode()).isNotZero();
  }

  @Test
  void lendsNoEpochToALateBatchOfOneThatItsProducerHasEnded() throws Exception {
    var replies = new ArrayList<Runnable>();
    realm.run(() -> realm.old.heldReplies = replies);
    realm.run(() -> realm.old.callStatus = Status.STALE_PRODUCER_EPOCH);
    client.send(Samples.produce(0, sentAt(1, 7, 0)), 7);
    realm.await(() -> replies.size() == 1);
    realm.run(
        () -> {
          realm.old.callStatus = Status.OK;
          realm.old.heldReplies = null;
          replies.getFirst().run();
        });

    assertThat(Samples.only(client.receive(ProduceResponseData.class)).errorCode())
        .isEqualTo(Errors.INVALID_PRODUCER_EPOCH.code());
    assertThat(endOffset(0)).isZero();
  }

  @Test
  void aStoredBatchIsNotCalledTooLargeWhenItComesAgainInAFullerRequest() throws IOException {
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);
    var zeros = new SimpleRecord[Limits.DECOMPRESSED_BYTES / (2 << 20) + 2];
    Arrays.fill(zeros, new SimpleRecord(1, new byte[1 << 20]));
    MemoryRecords half =
        MemoryRecords.withIdempotentRecords(Compression.zstd().build(), 7, (short) 0, 0, zeros);
    var both = Samples.produce(0, half);
    var second = Samples.produce(1, half).topicData().iterator().next().partitionData();
    both.topicData()
        .forEach(
            it -> it.setPartitionData(List.of(it.partitionData().getFirst(), second.getFirst())));
    assertThat(lastError(both)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(write(client, 1, half).errorCode()).isZero();

    assertThat(lastError(both)).isEqualTo(Errors.DUPLICATE_SEQUENCE_NUMBER);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void acknowledgesTheRetryOfABatchThatIsOverALimitWhichWasLoweredSince(boolean isForgotten)
      throws IOException {
    var large = new SimpleRecord(1, new byte[2 << 20]);
    MemoryRecords stored =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, large);
    var asAppended =
        Records.newBuilder()
            .setProducerId(7)
            .setCount(1)
            .setMaxTimestamp(1)
            .setPayload(ByteString.copyFrom(stored.buffer()));
    realm.run(() -> FakeRealm.append(realm.log(Samples.TOPIC, 0), asAppended.build()));
    if (isForgotten) {
      realm.run(() -> realm.old.callStatus = Status.REFUSED);
      realm.run(() -> realm.old.newAfterMs = 1);
    }

    var retry = write(client, 0, stored);
    var next =
        write(
            client,
            0,
            MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 1, large));

    assertThat(retry.errorCode()).isZero();
    assertThat(retry.baseOffset()).isZero();
    assertThat(next.errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
  }

  @Test
  void onlyTheConnectionThatHeardARefusalVouchesThatItsNextBatchIsNew() throws IOException {
    var large = new SimpleRecord(1, new byte[2 << 20]);
    write(client, 0, MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, large));
    realm.run(() -> realm.old.callStatus = Status.OVERLOADED);

    try (var other = new RawClient(realm.old)) {
      assertThat(sentAfterIndex(other, 0)).isZero();
    }
    assertThat(sentAfterIndex(client, 1)).as("one that was in flight behind it").isZero();
    assertThat(sentAfterIndex(client, 0)).isEqualTo(FakeRealm.REFUSAL_INDEX);
  }

  private long sentAfterIndex(RawClient through, int sequence) throws IOException {
    write(through, 0, sentAt(1, 7, sequence));
    return realm.get(() -> realm.old.lastRequest.getWrite().getRecords().getSentAfterIndex());
  }

  @Test
  void startsNoNewEpochForAForgottenProducersBatchThatMayHaveBeenRemoved() throws IOException {
    storeRemoveAndForget(sentAt(1, 7, 0));

    assertThat(write(client, 0, sentAt(1, 7, 0)).errorCode())
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
  }

  @Test
  void norForOneThatSeemsNewAsItsProducersClockIsAhead() throws IOException {
    long stampMs = realm.wallClockMs();
    MemoryRecords batch = sentAt(stampMs, 7, 0);
    storeRemoveAndForget(batch);
    realm.run(() -> realm.old.newAfterMs = stampMs);

    assertThat(write(client, 0, batch).errorCode()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    assertThat(write(client, 0, sentAt(stampMs + 1, 7, 1)).errorCode())
        .isEqualTo(Errors.UNKNOWN_PRODUCER_ID.code());
  }

  @Test
  void norForOneThatItsProducerHasStampedAnew() throws IOException {
    storeRemoveAndForget(sentAt(1, 7, 0));
    realm.run(() -> realm.old.sequencesDropped = true);

    assertThat(write(client, 0, sentAt(realm.wallClockMs(), 7, 0)).errorCode())
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
  }

  @Test
  void butALibraryThatKeepsItsTimestampsProvesABatchNewByThem() throws IOException {
    storeRemoveAndForget(sentAt(1, 7, 0));
    realm.run(() -> realm.old.sequencesDropped = true);
    client.call(Samples.hello("apache-kafka-java"), 3, ApiVersionsResponseData.class);

    assertThat(write(client, 0, sentAt(realm.wallClockMs(), 7, 1)).errorCode())
        .isEqualTo(Errors.UNKNOWN_PRODUCER_ID.code());
  }

  @Test
  void findsAForgottenProducersRetryThoughItHasNewTimestamps() throws IOException {
    write(client, 0, sentAt(1, 7, 0));
    for (int sequence = 0; sequence < 100; sequence++) {
      write(client, 0, sentAt(2, 8, sequence));
    }
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);

    assertThat(write(client, 0, sentAt(realm.wallClockMs(), 7, 0)).baseOffset()).isZero();
    assertThat(write(client, 0, sentAt(realm.wallClockMs(), 7, 1)).errorCode())
        .isEqualTo(Errors.UNKNOWN_PRODUCER_ID.code());
  }

  private void storeRemoveAndForget(MemoryRecords batch) throws IOException {
    write(client, 0, batch);
    realm.run(() -> realm.log(Samples.TOPIC, 0).startOffset = 1);
    realm.run(() -> realm.log(Samples.TOPIC, 0).batches.clear());
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);
  }

  @Test
  void searchesFarForAForgottenProducersBatchThatOnlySeemsNew() throws IOException {
    for (int i = 0; i < 20; i++) {
      var later = new SimpleRecord(Long.MAX_VALUE - 1, new byte[1_000_000]);
      write(client, 0, MemoryRecords.withRecords(Compression.NONE, later));
    }
    MemoryRecords batch = sentAt(realm.wallClockMs(), 7, 0);
    write(client, 0, batch);
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);

    assertThat(write(client, 0, batch).baseOffset()).isEqualTo(20);
  }

  @Test
  void letsAForgottenProducerSendANewScheduledMessageInANewEpoch() throws IOException {
    var due = new RecordHeader("baton-deliver-at", "1".getBytes(StandardCharsets.UTF_8));
    var record = new SimpleRecord(realm.wallClockMs(), null, new byte[1], new Header[] {due});
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);

    var answer =
        write(
            client,
            0,
            MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 1, record));

    assertThat(answer.errorCode()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID.code());
  }

  @Test
  void tellsAnOldRetryWithNewTimestampsFromOtherRecordsUnderItsSequence() throws IOException {
    for (int sequence = 0; sequence < 100; sequence++) {
      write(client, 0, sentAt(1, 7, sequence));
    }
    var other = new SimpleRecord(2, new byte[] {1});

    var retry = write(client, 0, sentAt(2, 7, 3));
    var reuse =
        write(
            client,
            0,
            MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 3, other));

    assertThat(retry.baseOffset()).isEqualTo(3);
    assertThat(reuse.errorCode()).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
    assertThat(endOffset(0)).isEqualTo(100);
  }

  @Test
  void acknowledgesAForgottenProducersRetryFromTheLogLestItBeSentInANewEpoch() throws IOException {
    write(client, 0, sentAt(1, 7, 0));
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);

    var retry = write(client, 0, sentAt(1, 7, 0));
    var next = write(client, 0, sentAt(1, 7, 1));

    assertThat(retry.errorCode()).isZero();
    assertThat(retry.baseOffset()).isZero();
    assertThat(next.errorCode()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID.code());
    assertThat(next.logStartOffset()).isNotNegative();
  }

  /** Java would answer UNKNOWN_PRODUCER_ID by sending the same records in a new epoch. */
  @Test
  void startsNoNewEpochForAForgottenProducersOldBatchThatMayBeStored() throws IOException {
    for (int i = 0; i < 20; i++) {
      var later = new SimpleRecord(Long.MAX_VALUE - 1, new byte[1_000_000]);
      write(client, 0, MemoryRecords.withRecords(Compression.NONE, later));
    }
    write(client, 0, sentAt(1, 7, 0));
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);
    MemoryRecords fresh = sentAt(realm.wallClockMs(), 8, 5);

    var tooFarToFind = write(client, 0, sentAt(1, 7, 0));
    assertThat(tooFarToFind.errorCode()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    assertThat(tooFarToFind.errorMessage()).contains("may be stored already");
    assertThat(write(client, 0, fresh).errorCode()).isEqualTo(Errors.UNKNOWN_PRODUCER_ID.code());

    realm.run(() -> realm.old.hasReplicas = false);
    assertThat(write(client, 0, sentAt(1, 7, 0)).errorCode())
        .as("the leader can look for it")
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(write(client, 0, fresh).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void onlyADeletedTopicsProducerThatRetriesItsOldestBatchMayBeginPastZero() throws IOException {
    realm.run(
        () ->
            realm.publish(
                realm.topic(TOPIC).toBuilder()
                    .addFormerProducers(ProducerRanges.only(7, 0))
                    .build()));

    assertThat(predecessors(7, 6, 7, 5, 6, 5))
        .containsExactly(UNKNOWN, REFUSED, UNKNOWN, REFUSED, NONE);
    assertThat(predecessors(8, 5, 5)).containsExactly(UNKNOWN, UNKNOWN);
  }

  /** What the partition is told with each batch. It refuses them all as gaps. */
  private List<Predecessor> predecessors(long producer, int... sequences) throws IOException {
    List<Predecessor> told = new ArrayList<>();
    for (int sequence : sequences) {
      write(client, 0, sentAt(1, producer, sequence));
      told.add(realm.get(() -> realm.old.lastRequest.getWrite().getRecords().getPredecessor()));
    }
    return told;
  }

  private Errors lastError(ProduceRequestData request) throws IOException {
    var topic = client.call(request, 8, ProduceResponseData.class).responses().iterator().next();
    return Errors.forCode(topic.partitionResponses().getLast().errorCode());
  }

  private static MemoryRecords sentAt(long timestamp, long producer, int sequence) {
    var record = new SimpleRecord(timestamp, new byte[50_000]);
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE, producer, (short) 0, sequence, record);
  }

  static Stream<Arguments> badBatches() {
    var record = new SimpleRecord(new byte[10]);
    ByteBuffer flipped = batch(10).buffer();
    flipped.put(70, (byte) 1);
    ByteBuffer two = ByteBuffer.allocate(1_000).put(batch(1).buffer()).put(batch(1).buffer());
    var zeros = new SimpleRecord[Limits.DECOMPRESSED_BYTES / (1 << 20) + 2];
    Arrays.fill(zeros, new SimpleRecord(new byte[1 << 20]));
    return Stream.of(
        Arguments.of(
            "a flipped bit", MemoryRecords.readableRecords(flipped), Errors.CORRUPT_MESSAGE),
        Arguments.of("no batch", MemoryRecords.EMPTY, Errors.INVALID_RECORD),
        Arguments.of("null", null, Errors.INVALID_RECORD),
        Arguments.of(
            "two batches", MemoryRecords.readableRecords(two.flip()), Errors.INVALID_RECORD),
        Arguments.of(
            "magic 1",
            MemoryRecords.withRecords((byte) 1, Compression.NONE, record),
            Errors.INVALID_RECORD),
        Arguments.of(
            "a base offset",
            MemoryRecords.withRecords(5L, Compression.NONE, record),
            Errors.INVALID_RECORD),
        Arguments.of(
            "transactional with no producer",
            edited(b -> b.put(22, (byte) 0x10)),
            Errors.INVALID_RECORD),
        Arguments.of(
            "transactional in a plain request",
            MemoryRecords.withTransactionalRecords(Compression.NONE, 7, (short) 0, 0, record),
            Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED),
        Arguments.of("control", edited(b -> b.put(22, (byte) 0x20)), Errors.INVALID_RECORD),
        Arguments.of("append time", edited(b -> b.put(22, (byte) 0x08)), Errors.INVALID_TIMESTAMP),
        Arguments.of("false gzip", edited(b -> b.put(22, (byte) 1)), Errors.CORRUPT_MESSAGE),
        Arguments.of("a wrong last offset", edited(b -> b.putInt(23, 4)), Errors.INVALID_RECORD),
        Arguments.of("an offset gap", edited(b -> b.put(64, (byte) 2)), Errors.INVALID_RECORD),
        Arguments.of("an id but no sequence", edited(b -> b.putLong(43, 9)), Errors.INVALID_RECORD),
        Arguments.of("over max.message.bytes", batch(2 << 20), Errors.MESSAGE_TOO_LARGE),
        Arguments.of(
            "a huge expansion",
            MemoryRecords.withRecords(Compression.zstd().build(), zeros),
            Errors.MESSAGE_TOO_LARGE));
  }

  /** A batch that was edited, and then given a checksum to match. */
  private static MemoryRecords edited(Consumer<ByteBuffer> edit) {
    ByteBuffer bytes = batch(10).buffer();
    edit.accept(bytes);
    var crc = new CRC32C();
    crc.update(bytes.duplicate().position(21));
    return MemoryRecords.readableRecords(bytes.putInt(17, (int) crc.getValue()));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("badBatches")
  void refusesABatchWith(String fault, MemoryRecords records, Errors error) throws IOException {
    var answer = write(client, 0, records);

    assertThat(Errors.forCode(answer.errorCode())).as(fault).isEqualTo(error);
    assertThat(answer.errorMessage()).isNotBlank();
    assertThat(write(client, 0, batch(1)).baseOffset()).isZero();
  }

  @Test
  void callsAPartitionUnknownOnlyWhenThatIsConfirmed() throws IOException {
    assertThat(write(client, 9, batch(1)).errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());

    realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.of(Status.NO_LEADER)));
    assertThat(write(client, 9, batch(1)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void keepsOrderWhileTheCatalogCatchesUp() throws Exception {
    List<Consumer<Reply>> confirmations = new ArrayList<>();
    realm.run(() -> realm.old.confirmation = confirmations::add);
    client.send(produce(2, batch(1)), BY_NAME);
    realm.await(() -> confirmations.size() == 1);
    realm.run(() -> realm.grow(realm.topic(TOPIC), 3));
    client.send(produce(2, batch(1)), BY_NAME);
    Thread.sleep(100);

    realm.run(() -> confirmations.getFirst().accept(Replies.OK));

    assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isZero();
    assertThat(only(client.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(1);
  }

  @Test
  void storesAllThatASenderWithoutAcksWroteBeforeItLeft() throws Exception {
    int sent = 2 * Limits.CONNECTION_REQUESTS_IN_FLIGHT;
    for (int i = 0; i < sent; i++) {
      client.send(produce(0, batch(1)).setAcks((short) 0), BY_NAME);
    }
    client.close();

    realm.await(() -> realm.old.calls >= sent);
    assertThat(endOffset(0)).isEqualTo(sent);
  }
}
