package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import dev.baton.core.proto.Batch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** What a topic's configs do to the batches that are sent to it. */
class TopicRulesTest extends OnFakeRealm {
  private static final long HOUR_MS = 3_600_000;
  private static final byte[] TEXT =
      IntStream.range(0, 20_000)
          .mapToObj(i -> "parcel " + i * i % 9_973)
          .collect(joining())
          .getBytes(UTF_8);
  private static final SimpleRecord[] RECORDS = {
    new SimpleRecord(5, new byte[] {1}, TEXT), new SimpleRecord(3, null, new byte[0])
  };

  @ParameterizedTest
  @EnumSource
  void everyCodecIsStoredAsTheTopicsWithTheSameRecords(CompressionType target) throws IOException {
    set("compression.type", target == CompressionType.NONE ? "uncompressed" : target.name);
    for (CompressionType source : CompressionType.values()) {
      assertThat(errorOf(idempotent(source, 2 * source.id, RECORDS))).isEqualTo(Errors.NONE);

      RecordBatch batch = parsed(stored().getLast());
      batch.ensureValid();
      assertThat(batch.compressionType()).isEqualTo(target);
      assertThat(batch.baseSequence()).isEqualTo(2 * source.id);
      assertThat(batch).map(SimpleRecord::new).containsExactly(RECORDS);
    }
  }

  @ParameterizedTest
  @CsvSource({"gzip, 1, 9", "lz4, 1, 17", "zstd, 1, 22"})
  void aHigherLevelStoresLess(String codec, String low, String high) throws IOException {
    set("compression.type", codec);
    for (String level : List.of(low, high)) {
      set("compression." + codec + ".level", level);
      write(client, 0, MemoryRecords.withRecords(Compression.NONE, RECORDS));
    }

    assertThat(stored().get(1).getPayload().size()).isLessThan(stored().get(0).getPayload().size());
  }

  /** Without it, kafka-python reads at most 1 MiB. */
  @Test
  void aZstdFrameStatesItsSize() throws IOException {
    set("compression.type", "zstd");
    MemoryRecords sent = MemoryRecords.withRecords(Compression.NONE, RECORDS);
    write(client, 0, sent);

    byte[] frame = stored().getFirst().getPayload().substring(61).toByteArray();
    assertThat(Zstd.getFrameContentSize(frame)).isEqualTo(sent.sizeInBytes() - 61);
  }

  @Test
  void aQuickBatchDoesNotOvertakeASlowOneOfItsConnection() throws IOException {
    set("compression.type", "gzip");
    for (long time = 0; time < 20; time++) {
      Compression codec = time % 2 == 0 ? Compression.NONE : Compression.gzip().build();
      var batch = MemoryRecords.withRecords(codec, new SimpleRecord(time, TEXT));
      client.send(Samples.produce(0, batch), Samples.BY_NAME);
    }
    for (int answers = 0; answers < 20; answers++) {
      client.receiveFrame();
    }

    assertThat(stored())
        .map(Batch::getMaxTimestamp)
        .isEqualTo(LongStream.range(0, 20).boxed().toList());
  }

  @Test
  void aBatchThatOutgrowsTheLimitIsRefusedUnlessItIsARetry() throws IOException {
    var zeros = new SimpleRecord(1, new byte[2 << 20]);
    assertThat(errorOf(idempotent(CompressionType.ZSTD, 0, zeros))).isEqualTo(Errors.NONE);
    set("compression.type", "uncompressed");

    assertThat(errorOf(idempotent(CompressionType.ZSTD, 0, zeros))).isEqualTo(Errors.NONE);
    assertThat(errorOf(idempotent(CompressionType.ZSTD, 1, zeros)))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(stored()).hasSize(1);
  }

  @Test
  void aRecordMayExpandOnlyAsFarAsItsTopicAllows() throws IOException {
    set("max.decompressed.message.bytes", "1000");

    assertThat(errorOf(idempotent(CompressionType.NONE, 0, RECORDS))).isEqualTo(Errors.NONE);
    assertThat(errorOf(idempotent(CompressionType.LZ4, 2, RECORDS)))
        .isEqualTo(Errors.INVALID_RECORD);
  }

  @ParameterizedTest
  @CsvSource({
    "before, -2, INVALID_TIMESTAMP",
    "before, 2, NONE",
    "after, -2, NONE",
    "after, 2, INVALID_TIMESTAMP",
    "difference, -2, INVALID_TIMESTAMP",
    "difference, 0, NONE",
    "difference, 2, INVALID_TIMESTAMP"
  })
  void everyTimestampMustLieWithinTheBounds(String side, int hours, Errors error)
      throws IOException {
    set("message.timestamp." + side + ".max.ms", "" + HOUR_MS);
    long nowMs = System.currentTimeMillis();

    assertThat(
            errorOf(
                idempotent(
                    CompressionType.NONE, 0, at(nowMs), at(nowMs + hours * HOUR_MS), at(-1))))
        .isEqualTo(error);
  }

  @Test
  void aRetryIsAcknowledgedThoughItHasGrownTooOld() throws IOException {
    write(client, 0, idempotent(CompressionType.NONE, 0, at(1)));
    set("message.timestamp.before.max.ms", "" + HOUR_MS);

    assertThat(errorOf(idempotent(CompressionType.NONE, 0, at(1)))).isEqualTo(Errors.NONE);
    assertThat(stored()).hasSize(1);
  }

  private void set(String name, String value) {
    realm.run(() -> realm.publish(realm.topic(TOPIC).toBuilder().putConfigs(name, value).build()));
  }

  private Errors errorOf(MemoryRecords batch) throws IOException {
    return Errors.forCode(write(client, 0, batch).errorCode());
  }

  private List<Batch> stored() {
    return realm.get(() -> List.copyOf(realm.log(TOPIC, 0).batches));
  }

  private static SimpleRecord at(long timestamp) {
    return new SimpleRecord(timestamp, new byte[1]);
  }

  private static MemoryRecords idempotent(
      CompressionType codec, int sequence, SimpleRecord... records) {
    return MemoryRecords.withIdempotentRecords(
        Compression.of(codec).build(), 7, (short) 0, sequence, records);
  }

  private static RecordBatch parsed(Batch batch) {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(batch.getPayload().toByteArray()))
        .firstBatch();
  }
}
