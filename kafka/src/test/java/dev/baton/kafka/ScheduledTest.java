package dev.baton.kafka;

import static dev.baton.kafka.Samples.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Scheduled;
import dev.baton.kafka.memory.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScheduledTest extends OnFakeRealm {
  private static final Header TRACE = new RecordHeader("trace", new byte[] {1});

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void splitsAMixedBatch(String codec) throws IOException {
    var first = record(10, new byte[5], TRACE);
    var small = record(99, null, TRACE, due("2000"));
    var second = record(20, new byte[5]);
    var large = record(30, new byte[5_000], due("0"));

    write(
        client,
        0,
        MemoryRecords.withIdempotentRecords(
            Compression.of(codec).build(), 7, (short) 0, 0, first, small, second, large));

    Records entry = lastEntry();
    assertThat(entry.getCount()).isEqualTo(4);
    assertThat(entry.getProducerId()).isEqualTo(7);
    assertThat(entry.getMaxTimestamp()).isEqualTo(20);
    assertThat(entry.getChecksum()).isEqualTo(Digests.checksum(entry.getPayload()));
    assertThat(read(entry.getPayload())).containsExactly(first, second);
    assertThat(entry.getPayload().asReadOnlyByteBuffer().slice().getLong(43))
        .isEqualTo(SplitBatches.name(entry))
        .matches(SplitBatches::isName);
    assertThat(entry.getScheduledList()).map(Scheduled::getDueMs).containsExactly(2_000L, 0L);
    assertThat(entry.getScheduledList()).map(Scheduled::getTimestamp).containsExactly(99L, 30L);
    assertThat(entry.getScheduledList())
        .map(message -> read(message.getPayload()))
        .containsExactly(List.of(small), List.of(large));
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java, -1", "kafka-python, -1", "librdkafka, -3", "kgo, -3"})
  void noLibraryWorksOutAnOffsetForTheRecordsBesideAScheduledOne(String library, long baseOffset)
      throws IOException {
    client.call(Samples.hello(library), 3, ApiVersionsResponseData.class);
    var future = record(1, null, due(Long.toString(System.currentTimeMillis() + 3_600_000)));
    var batch =
        MemoryRecords.withRecords(Compression.NONE, future, record(1, null), record(1, null));

    assertThat(write(client, 0, batch).baseOffset()).isEqualTo(baseOffset);
  }

  @Test
  void offersTheLeaderABatchWhoseTimesArePastAsItCame() throws IOException {
    var batch =
        MemoryRecords.withRecords(Compression.NONE, record(9, null, due("5")), record(1, null));

    write(client, 0, batch);

    assertThat(lastEntry().getPast().getPayload()).isEqualTo(ByteString.copyFrom(batch.buffer()));
    assertThat(lastEntry().getPast().getMaxTimestamp()).isEqualTo(9);
  }

  @Test
  void theZstdFramesThatItMakesStateTheirSize() throws IOException {
    var scheduled = record(1, new byte[1_500_000], due("5"));
    var plain = record(2, new byte[1_500_000]);

    write(client, 0, MemoryRecords.withRecords(Compression.zstd().build(), scheduled, plain));

    for (var made : List.of(lastEntry().getPayload(), lastEntry().getScheduled(0).getPayload())) {
      byte[] frame = made.substring(DefaultRecordBatch.RECORD_BATCH_OVERHEAD).toByteArray();
      assertThat(Zstd.decompress(frame, 2 << 20)).hasSize((int) Zstd.getFrameContentSize(frame));
      MemoryRecords.readableRecords(made.asReadOnlyByteBuffer()).firstBatch().ensureValid();
    }
  }

  @Test
  void aBatchThatIsStoredWholeInPlaceGetsItsOffset() throws IOException {
    var batch = MemoryRecords.withRecords(Compression.NONE, record(9, null, due("5")));

    write(client, 0, MemoryRecords.withRecords(Compression.NONE, record(1, null)));

    assertThat(write(client, 0, batch).baseOffset()).isOne();
  }

  @Test
  void andLeavesOutOfThatOfferWhatIsNotDue() throws IOException {
    var past = record(1, null, due("5"));
    var future = record(3, null, due(Long.toString(System.currentTimeMillis() + 3_600_000)));
    var plain = record(2, null);

    write(client, 0, MemoryRecords.withRecords(Compression.lz4().build(), past, future, plain));

    Records.Past offer = lastEntry().getPast();
    assertThat(read(offer.getPayload())).containsExactly(past, plain);
    assertThat(offer.getChecksum()).isEqualTo(Digests.checksum(offer.getPayload()));
    assertThat(offer.getDueMs()).isEqualTo(5);
  }

  @Test
  void leavesNoPayloadWhenAllAreScheduled() throws IOException {
    write(
        client,
        0,
        MemoryRecords.withRecords(Compression.gzip().build(), record(1, null, due("5"))));

    assertThat(lastEntry().getPayload()).isEmpty();
    assertThat(lastEntry().getScheduledCount()).isEqualTo(1);
  }

  static Stream<Arguments> badTimes() {
    String tooLate = Long.toString(System.currentTimeMillis() + 367 * 86_400_000L);
    return Stream.of(
        Arguments.of(List.of(due("soon")), "\"soon\" must be"),
        Arguments.of(List.of(due("-1")), "\"-1\" must be"),
        Arguments.of(List.of(due("1\n\u00e9")), "\"1???\" must be"),
        Arguments.of(List.of(due("9".repeat(9_000))), '"' + "9".repeat(40) + "...\" must be"),
        Arguments.of(List.of(new RecordHeader("baton-deliver-at", null)), "\"\" must be"),
        Arguments.of(List.of(due("1"), due("2")), "\"2\" is the second"),
        Arguments.of(List.of(due(tooLate)), '"' + tooLate + "\" is more than 366 days ahead"));
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("badTimes")
  void refusesTheWholeBatch(List<Header> headers, String cause) throws IOException {
    var bad = record(1, null, headers.toArray(Header[]::new));

    var answer =
        write(client, 0, MemoryRecords.withRecords(Compression.NONE, record(1, null), bad));

    assertThat(answer.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
    assertThat(answer.errorMessage()).contains("baton-deliver-at=" + cause);
    assertThat(endOffset(0)).isZero();
  }

  @Test
  void leavesItToTheLeadersClocksToRefuseATimeThatIsTooFarAhead() throws IOException {
    long dueMs = System.currentTimeMillis() + 367 * 86_400_000L;

    write(client, 0, MemoryRecords.withRecords(Compression.NONE, record(1, null, due("" + dueMs))));

    assertThat(lastEntry().getTooFar().getUntilMs()).isEqualTo(dueMs - 366 * 86_400_000L);
    assertThat(lastEntry().getTooFar().getRefusal())
        .contains("baton-deliver-at=\"" + dueMs + "\" is more than 366 days ahead");
  }

  @Test
  void holdsScheduledRecordsToTheTopicsSizeLimit() throws IOException {
    var huge = record(1, new byte[2 << 20], due("1"));

    var answer = write(client, 0, MemoryRecords.withRecords(Compression.NONE, huge));

    assertThat(answer.errorMessage()).contains("max.message.bytes");
  }

  @Test
  void refusesABatchThatOnlyCompressesAsAWhole() throws IOException {
    byte[] value = new byte[100_000];
    new Random(1).nextBytes(value);
    var copies = new SimpleRecord[Limits.SPLIT_BYTES / value.length + 1];
    Arrays.fill(copies, record(1, value, due("1")));

    var answer = write(client, 0, MemoryRecords.withRecords(Compression.zstd().build(), copies));

    assertThat(answer.errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
    assertThat(answer.errorMessage()).contains("each scheduled record in a batch of its own");
  }

  private Records lastEntry() {
    return realm.get(() -> realm.old.lastRequest.getWrite().getRecords());
  }

  private static Header due(String value) {
    return new RecordHeader("baton-deliver-at", value.getBytes(UTF_8));
  }

  private static SimpleRecord record(long timestamp, byte[] value, Header... headers) {
    return new SimpleRecord(timestamp, "key".getBytes(UTF_8), value, headers);
  }

  private static List<SimpleRecord> read(ByteString payload) {
    RecordBatch batch = MemoryRecords.readableRecords(payload.asReadOnlyByteBuffer()).firstBatch();
    batch.ensureValid();
    assertThat(batch.hasProducerId()).isFalse();
    List<SimpleRecord> records = new ArrayList<>();
    for (var record : batch) {
      assertThat(record.offset()).isEqualTo(records.size());
      records.add(new SimpleRecord(record));
    }
    return records;
  }
}
