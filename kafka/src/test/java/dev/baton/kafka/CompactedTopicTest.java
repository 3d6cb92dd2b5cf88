package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.AppendTimes;
import dev.baton.core.port.Cleaner;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Status;
import dev.baton.kafka.cleaner.CleanerWorker;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

class CompactedTopicTest extends OnFakeRealm {
  @Test
  void theCacheServesNoLongerThanTheReplicasLease() throws IOException {
    setPolicy("compact");
    write(client, 0, keyed(1, 1, "first"));
    fetchFrom(0);
    write(client, 0, keyed(2, 1, "second"));
    int reads = realm.get(() -> realm.old.reads);

    assertThat(fetchFrom(1)).containsExactly("0@1");
    assertThat(realm.get(() -> realm.old.reads)).isEqualTo(reads);

    configure("delete.retention.ms", "8000");
    realm.skipMs(1_000);

    assertThat(fetchFrom(1)).containsExactly("0@1");
    assertThat(realm.get(() -> realm.old.reads)).isGreaterThan(reads);
  }

  @Test
  void aRecordWithNoKeyIsRefusedUnlessItsBatchWasStoredBefore() throws IOException {
    write(client, 0, idempotentBatch(0));
    setPolicy("compact");

    assertThat(write(client, 0, idempotentBatch(0)).baseOffset()).isZero();
    for (MemoryRecords keyless : List.of(idempotentBatch(1), Samples.batch(1))) {
      var answer = write(client, 0, keyless);
      assertThat(answer.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
      assertThat(answer.errorMessage()).contains("no key", TOPIC);
    }
    assertThat(write(client, 0, keyed(8, 1, "")).baseOffset()).isOne();
  }

  @Test
  void recordsKeepTheirOffsetsInFetchesAndInLookupsByTime() throws IOException {
    write(client, 0, keyed(1, 10, "a", "b"));
    write(client, 0, keyed(2, 20, "a", "c", "b", "d", "b"));
    write(client, 0, keyed(3, 30, "a", "b"));
    compact();

    assertThat(fetchFrom(0)).containsExactly("0@3", "0@5", "0@7", "0@8");
    assertThat(fetchFrom(6)).containsExactly("0@7", "0@8");
    assertThat(offsetAt(10)).isEqualTo(3);
    assertThat(offsetAt(21)).isEqualTo(7);
  }

  @Test
  void aRemovedRecordLeavesTheCacheOfAPartitionThatIsStillRead() throws IOException {
    write(client, 0, keyed(1, 1, "first"));
    fetchFrom(0);
    write(client, 0, keyed(2, 1, "a", "a"));
    compact();

    assertThat(fetchFrom(1)).containsExactly("0@2");
  }

  @Test
  void aForgottenProducerIsNotMadeToSendAReplacedValueAgain() throws IOException {
    write(client, 0, keyed(1, 1, "a"));
    write(client, 0, keyed(2, 2, "a"));
    compact();
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);

    assertThat(write(client, 0, keyed(1, 1, "a")).errorCode())
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    assertThat(write(client, 0, keyed(2, 2, "a")).baseOffset()).isOne();
  }

  @Test
  void aRetryIsToldTheAppendTimeOfItsOwnBatchOrNone() throws IOException {
    write(client, 0, keyed(1, 10, "a"));
    write(client, 0, keyed(2, 20, "a", "a"));
    stampWithTheirOwnTimes();
    compact();

    assertThat(appendTimeOfRetry(0, keyed(1, 10, "a"))).isEqualTo(AppendTimes.NONE);
    assertThat(appendTimeOfRetry(1, keyed(2, 20, "a", "a"))).isEqualTo(20);
  }

  @Test
  void aRetryFindsItsFirstCopyAndItsTimeAfterAppendTimesAreSwitchedOff() throws IOException {
    write(client, 0, keyed(1, 10, "a"));
    stampWithTheirOwnTimes();
    realm.run(() -> realm.old.appendTimesTo = 1);
    configure("message.timestamp.type", "CreateTime");
    // Its producer's clock was ahead of the leader's.
    MemoryRecords retry = keyed(1, 20, "a");

    assertThat(appendTimeOfRetry(0, retry)).isEqualTo(10);
    realm.run(() -> realm.old.callStatus = Status.PRODUCER_FORGOTTEN);
    assertThat(appendTimeOfRetry(0, retry)).isEqualTo(10);
  }

  @Test
  void aBatchWhoseScheduledTimeIsPastIsToldItsAppendTime() throws IOException {
    write(client, 0, keyed(1, 10, "a"));
    stampWithTheirOwnTimes();
    Header[] due = {new RecordHeader("baton-deliver-at", new byte[] {'1'})};
    var record = new SimpleRecord(10, new byte[1], new byte[1], due);
    var past = MemoryRecords.withIdempotentRecords(Compression.NONE, 1, (short) 0, 0, record);

    assertThat(appendTimeOfRetry(0, past)).isEqualTo(10);
  }

  @Test
  void recordsAreDeletedOnlyIfThePolicyHasDelete() throws IOException {
    write(client, 0, keyed(1, 1, "a"));

    setPolicy("compact");
    assertThat(deleteFirstRecord()).isEqualTo(Errors.POLICY_VIOLATION);
    setPolicy("compact,delete");
    assertThat(deleteFirstRecord()).isEqualTo(Errors.NONE);
  }

  @Test
  void aDeletionThatHasWaitedForAPassIsJudgedByThePolicyOfThen() throws Exception {
    deleteBehindAPass(30_000);

    setPolicy("compact");
    realm.run(() -> realm.log(TOPIC, 0).isCompacting = false);

    assertThat(deletionError()).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void andIsDroppedIfItsClientHasHungUp() throws Exception {
    deleteBehindAPass(30_000);

    client.close();
    realm.awaitConnections(realm.old, 0);
    realm.run(() -> realm.log(TOPIC, 0).isCompacting = false);
    Thread.sleep(500);

    assertThat(realm.get(() -> realm.log(TOPIC, 0).startOffset)).isZero();
  }

  @Test
  void andGoesAheadBeforeItsTimeout() throws Exception {
    deleteBehindAPass(600);

    assertThat(deletionError()).isEqualTo(Errors.NONE);
  }

  private void deleteBehindAPass(int timeoutMs) throws Exception {
    setPolicy("compact,delete");
    write(client, 0, keyed(1, 1, "first"));
    realm.run(() -> realm.log(TOPIC, 0).isCompacting = true);
    int calls = realm.get(() -> realm.old.calls);
    sendDeletion(timeoutMs);
    realm.await(() -> realm.old.calls >= calls + 2);
  }

  private long appendTimeOfRetry(long firstOffset, MemoryRecords retry) throws IOException {
    realm.run(() -> realm.log(TOPIC, 0).retryOffset = firstOffset);
    var answer = write(client, 0, retry);
    assertThat(answer.baseOffset()).isEqualTo(firstOffset);
    return answer.logAppendTimeMs();
  }

  private Errors deleteFirstRecord() throws IOException {
    sendDeletion(30_000);
    return deletionError();
  }

  private void sendDeletion(int timeoutMs) throws IOException {
    var topic =
        new DeleteRecordsTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new DeleteRecordsPartition().setOffset(1)));
    client.send(
        new DeleteRecordsRequestData().setTopics(List.of(topic)).setTimeoutMs(timeoutMs), 2);
  }

  private Errors deletionError() throws IOException {
    var response = client.receive(DeleteRecordsResponseData.class);
    return Errors.forCode(response.topics().find(TOPIC).partitions().find(0).errorCode());
  }

  private List<String> fetchFrom(long offset) throws IOException {
    return Samples.records(client.call(Samples.fetch(offset), BY_NAME, FetchResponseData.class));
  }

  private long offsetAt(long timestamp) throws IOException {
    var response = client.call(Samples.listOffsets(0, timestamp), 7, ListOffsetsResponseData.class);
    return response.topics().getFirst().partitions().getFirst().offset();
  }

  private static MemoryRecords keyed(long producer, long timestamp, String... keys) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        producer,
        (short) 0,
        0,
        Arrays.stream(keys)
            .map(key -> new SimpleRecord(timestamp, key.getBytes(UTF_8), new byte[1]))
            .toArray(SimpleRecord[]::new));
  }

  private void setPolicy(String policy) {
    configure("cleanup.policy", policy);
  }

  private void configure(String key, String value) {
    realm.run(() -> realm.publish(realm.topic(TOPIC).toBuilder().putConfigs(key, value).build()));
  }

  /** The fake realm has no leader to stamp the batches. */
  private void stampWithTheirOwnTimes() {
    configure("message.timestamp.type", "LogAppendTime");
    realm.run(() -> realm.log(TOPIC, 0).batches.replaceAll(CompactedTopicTest::stamped));
  }

  private static Batch stamped(Batch batch) {
    Records sent = Records.newBuilder().setPayload(batch.getPayload()).build();
    Records stamped = AppendTimes.stamp(sent, batch.getMaxTimestamp());
    return batch.toBuilder()
        .setPayload(stamped.getPayload())
        .setChecksum(stamped.getChecksum())
        .build();
  }

  /** Does to the whole of the first partition what the core's pass would. */
  private void compact() {
    setPolicy("compact");
    realm.run(
        () -> {
          FakeRealm.Log log = realm.log(TOPIC, 0);
          List<Batch> inputs = List.copyOf(log.batches);
          log.batches.clear();
          Cleaner.KeyMap keys =
              new CleanerWorker(Runnable::run, Runnable::run).open(Assertions::fail);
          keys.note(inputs, _ -> {});
          keys.rewrite(inputs, 0, left -> left.batches().forEach(it -> addCleaned(log, it)));
          keys.close();
        });
  }

  private static void addCleaned(FakeRealm.Log log, Batch batch) {
    long from = log.cleanedTo;
    log.cleanedTo = batch.getBaseOffset() + batch.getCount();
    log.batches.add(
        batch.toBuilder().setBaseOffset(from).setCount((int) (log.cleanedTo - from)).build());
  }
}
