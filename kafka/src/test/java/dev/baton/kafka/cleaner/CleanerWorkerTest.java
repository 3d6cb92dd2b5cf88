package dev.baton.kafka.cleaner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import dev.baton.core.model.Digests;
import dev.baton.core.port.Cleaner;
import dev.baton.core.port.Cleaner.Rewritten;
import dev.baton.core.port.Cleaner.Tally;
import dev.baton.core.proto.Batch;
import dev.baton.kafka.produce.BatchHeader;
import dev.baton.kafka.wire.OutgoingRecords;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kafka's own classes write the batches, and read what is left of them. */
class CleanerWorkerTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final Cleaner cleaner = new CleanerWorker(Runnable::run, Runnable::run);
  private final List<String> failures = new ArrayList<>();
  private final Cleaner.KeyMap map = cleaner.open(failures::add);
  private long endOffset = 5_000_000_000L;

  @AfterEach
  void closeTheMap() {
    map.close();
  }

  @ParameterizedTest
  @EnumSource
  void passAfterPassLeavesEachKeysLatestRecordAtItsOffset(CompressionType codec) {
    List<Batch> log = List.of();
    for (int pass = 0; pass < 6; pass++) {
      long tombstonesBefore = endOffset - 100;
      List<Batch> dirty = Stream.generate(() -> randomBatch(codec)).limit(8).toList();
      List<Batch> inputs = Stream.concat(log.stream(), dirty.stream()).toList();
      Cleaner.KeyMap keys = cleaner.open(failures::add);
      assertThat(this.<Integer>await(done -> keys.note(dirty, done::accept))).isEqualTo(8);

      Rewritten left = await(done -> keys.rewrite(inputs, tombstonesBefore, done));
      List<Batch> outputs = spanningTheGaps(left.batches());

      Map<Long, SimpleRecord> expected = compacted(read(inputs), tombstonesBefore);
      assertThat(read(outputs)).isEqualTo(expected);
      Tally tally = left.tally();
      assertThat(tally.kept()).isEqualTo(expected.size());
      assertThat(tally.dropped()).isEqualTo(read(inputs).size() - expected.size()).isPositive();
      assertThat(expected.get(tally.firstTombstone()).value()).isNull();
      assertThat(this.<Tally>await(done -> keys.tally(inputs, tombstonesBefore, done)))
          .isEqualTo(tally);
      assertThat(this.<Tally>await(done -> keys.tally(outputs, tombstonesBefore, done)))
          .isEqualTo(new Tally(tally.kept(), 0, tally.fingerprint(), tally.firstTombstone()));
      assertThat(outputs)
          .allMatch(Digests::isIntact)
          .allMatch(
              it -> cleaner.endOffsetOf(it.getPayload()) == it.getBaseOffset() + it.getCount());
      keys.close();
      log = outputs;
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatExpandsToManyMegabytesKeepsItsCodec(CompressionType codec) {
    List<Batch> batch =
        List.of(
            batch(
                codec,
                IntStream.range(0, 40)
                    .mapToObj(i -> record("k" + i % 30, new byte[i == 20 ? 3 << 20 : 150_000]))));
    map.note(batch, _ -> {});

    List<Batch> left = this.<Rewritten>await(done -> map.rewrite(batch, 0, done)).batches();

    assertThat(read(left)).hasSize(30).isEqualTo(compacted(read(batch), 0));
    assertThat(OutgoingRecords.copyOf(left.getFirst()).firstBatch().compressionType())
        .isEqualTo(codec);
    if (codec == CompressionType.ZSTD) {
      byte[] frame = left.getFirst().getPayload().substring(BatchHeader.BYTES).toByteArray();
      assertThat(Zstd.getFrameContentSize(frame)).isGreaterThan(29 * 150_000 + (3 << 20));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBatchWhoseLastRecordKafkaHasRemovedKeepsItsOffsets(CompressionType codec) {
    Batch one = batch(codec, Stream.of(record("a", new byte[1])));
    var header = new BatchHeader(ByteBuffer.wrap(one.getPayload().toByteArray()));
    header.describe(1, /* lastOffsetDelta= */ 1, 0, codec);
    header.seal();
    List<Batch> cleaned =
        List.of(
            one.toBuilder().setCount(2).setPayload(ByteString.copyFrom(header.bytes())).build());

    Batch left = this.<Rewritten>await(done -> map.rewrite(cleaned, 0, done)).batches().getFirst();

    assertThat(OutgoingRecords.copyOf(left).records())
        .extracting(it -> it.offset())
        .containsExactly(one.getBaseOffset());
    assertThat(cleaner.endOffsetOf(left.getPayload()))
        .isEqualTo(left.getBaseOffset() + left.getCount());
  }

  @Test
  void aBatchThatItsProducerCompressedHardStaysSmall() {
    var document = new byte[3 << 20];
    random.nextBytes(document);
    List<Batch> batch =
        List.of(
            batch(
                Compression.zstd().level(19).build(),
                IntStream.range(0, 15).mapToObj(i -> record("k" + i % 14, document))));
    map.note(batch, _ -> {});

    List<Batch> left = this.<Rewritten>await(done -> map.rewrite(batch, 0, done)).batches();

    assertThat(read(left)).hasSize(14).isEqualTo(compacted(read(batch), 0));
    assertThat(left.getFirst().getPayload().size()).isLessThan(2 * document.length);
  }

  @Test
  void soDoesOneInLargeLz4Blocks() throws IOException {
    var document = new byte[60_000];
    random.nextBytes(document);
    Batch plain =
        batch(
            CompressionType.NONE,
            IntStream.range(0, 700).mapToObj(i -> record("k" + i % 699, document)));
    var sent = new ByteArrayOutputStream();
    plain.getPayload().substring(0, BatchHeader.BYTES).writeTo(sent);
    int blocksOf4Mb = 7;
    try (var lz4 = new Lz4BlockOutputStream(sent, blocksOf4Mb, 1, false, false)) {
      plain.getPayload().substring(BatchHeader.BYTES).writeTo(lz4);
    }
    byte[] bytes = sent.toByteArray();
    var header = new BatchHeader(ByteBuffer.wrap(bytes));
    header.describe(700, 699, 0, CompressionType.LZ4);
    header.seal();
    List<Batch> batch = List.of(plain.toBuilder().setPayload(ByteString.copyFrom(bytes)).build());
    map.note(batch, _ -> {});

    List<Batch> left = this.<Rewritten>await(done -> map.rewrite(batch, 0, done)).batches();

    assertThat(read(left)).hasSize(699).isEqualTo(compacted(read(batch), 0));
    assertThat(left.getFirst().getPayload().size()).isLessThan(2 * bytes.length);
  }

  @Test
  void aFullMapEndsAtABatchAndForgetsNoKey() {
    List<Batch> batches = List.of(numbered(0, 1 << 20), numbered(0, 50_000), numbered(0, 60_000));

    assertThat(this.<Integer>await(done -> map.note(batches, done::accept))).isEqualTo(2);

    assertThat(this.<Tally>await(done -> map.tally(batches, 0, done)).dropped()).isEqualTo(50_000);
  }

  @Test
  void aSliceKeepsTheRecordsOfARangeAtTheirOffsets() {
    List<Batch> batches = List.of(numbered(0, 10), numbered(0, 10));

    long from = batches.getFirst().getBaseOffset() + 8;

    Rewritten part = await(done -> map.slice(batches, from, from + 4, done));

    assertThat(read(part.batches()).keySet()).containsExactly(from, from + 1, from + 2, from + 3);
    assertThat(cleaner.endOffsetOf(part.batches().getLast().getPayload())).isEqualTo(from + 4);
  }

  @Test
  void theFingerprintCoversEveryPartOfARecord() {
    Header[] header = {new RecordHeader("h", new byte[1])};
    byte[] key = "ab".getBytes(UTF_8);
    List<SimpleRecord> records =
        List.of(
            new SimpleRecord(1, key, new byte[1]),
            new SimpleRecord(2, key, new byte[1]),
            new SimpleRecord(1, "ac".getBytes(UTF_8), new byte[1]),
            new SimpleRecord(1, new byte[0], new byte[1]),
            new SimpleRecord(1, null, new byte[1]),
            new SimpleRecord(1, key, new byte[0]),
            new SimpleRecord(1, key, null),
            new SimpleRecord(1, key, new byte[1], header));
    var fingerprints = new ArrayList<Long>();
    for (SimpleRecord record : records) {
      for (long offset = 0; offset < 2; offset++) {
        endOffset = offset;
        List<Batch> batch = List.of(batch(CompressionType.NONE, Stream.of(record)));
        map.tally(batch, 0, tally -> fingerprints.add(tally.fingerprint()));
      }
    }
    assertThat(fingerprints).hasSize(16).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource
  void aBatchThatCannotBeReadFailsTheCall(CompressionType codec) {
    var noise = new byte[5_000];
    random.nextBytes(noise);
    Batch whole = batch(codec, Stream.of(record("a", noise), record("b", noise)));
    Batch cut = whole.toBuilder().setPayload(whole.getPayload().substring(0, 3_000)).build();
    var results = new ArrayList<Rewritten>();

    map.rewrite(List.of(cut), 0, results::add);

    assertThat(results).isEmpty();
    assertThat(failures).singleElement().asString().contains("offset " + cut.getBaseOffset());
  }

  private <T> T await(Consumer<Consumer<T>> call) {
    var results = new ArrayList<T>();
    call.accept(results::add);
    assertThat(failures).isEmpty();
    return results.getFirst();
  }

  private static Map<Long, SimpleRecord> compacted(
      Map<Long, SimpleRecord> log, long tombstonesBefore) {
    var left = new TreeMap<>(log);
    var latest = new HashMap<ByteString, Long>();
    log.forEach(
        (offset, record) -> {
          if (record.key() != null) {
            left.remove(latest.getOrDefault(ByteString.copyFrom(record.key().duplicate()), -1L));
            latest.put(ByteString.copyFrom(record.key().duplicate()), offset);
            if (record.value() == null && offset < tombstonesBefore) {
              left.remove(offset);
            }
          }
        });
    return left;
  }

  private static Map<Long, SimpleRecord> read(List<Batch> batches) {
    var records = new TreeMap<Long, SimpleRecord>();
    for (Batch stored : batches) {
      RecordBatch batch = OutgoingRecords.copyOf(stored).firstBatch();
      batch.ensureValid();
      batch.forEach(record -> records.put(record.offset(), new SimpleRecord(record)));
      assertThat(records.lastKey()).isEqualTo(batch.lastOffset());
      assertThat(
              records.tailMap(batch.baseOffset()).values().stream()
                  .mapToLong(SimpleRecord::timestamp)
                  .max())
          .hasValue(batch.maxTimestamp())
          .hasValue(stored.getMaxTimestamp());
    }
    return records;
  }

  /** As the core stores them. */
  private static List<Batch> spanningTheGaps(List<Batch> batches) {
    var spanning = new ArrayList<Batch>();
    long from = batches.getFirst().getBaseOffset();
    for (Batch batch : batches) {
      long to = batch.getBaseOffset() + batch.getCount();
      spanning.add(batch.toBuilder().setBaseOffset(from).setCount((int) (to - from)).build());
      from = to;
    }
    return spanning;
  }

  private Batch numbered(int from, int to) {
    return batch(
        CompressionType.NONE, IntStream.range(from, to).mapToObj(i -> record("" + i, new byte[0])));
  }

  private Batch randomBatch(CompressionType codec) {
    return batch(codec, Stream.generate(this::randomRecord).limit(1L << random.nextInt(8)));
  }

  private SimpleRecord randomRecord() {
    int number = random.nextInt(1 + random.nextInt(300));
    byte[] key = number == 1 ? null : Integer.toString(number).repeat(number % 7).getBytes(UTF_8);
    var noise = new byte[random.nextInt(50) == 0 ? 40_000 : random.nextInt(100)];
    random.nextBytes(noise);
    Header[] headers = {new RecordHeader("h", noise), new RecordHeader("empty", null)};
    return new SimpleRecord(
        random.nextLong(1L << 41),
        key,
        random.nextInt(5) == 0 ? null : Arrays.copyOf(noise, 2 * noise.length),
        Arrays.copyOf(headers, random.nextInt(3)));
  }

  private static SimpleRecord record(String key, byte[] value) {
    return new SimpleRecord(0, key.getBytes(UTF_8), value);
  }

  private Batch batch(CompressionType codec, Stream<SimpleRecord> records) {
    return batch(Compression.of(codec).build(), records);
  }

  private Batch batch(Compression compression, Stream<SimpleRecord> records) {
    MemoryRecords sent =
        MemoryRecords.withRecords(compression, records.toArray(SimpleRecord[]::new));
    int count = sent.firstBatch().countOrNull();
    endOffset += count;
    return Batch.newBuilder()
        .setBaseOffset(endOffset - count)
        .setCount(count)
        .setMaxTimestamp(sent.firstBatch().maxTimestamp())
        .setPayload(ByteString.copyFrom(sent.buffer()))
        .build();
  }
}
