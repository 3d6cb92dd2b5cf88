package dev.baton.storage;

import com.google.protobuf.ByteString;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.Invariants;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Journal;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.host.StorageSettings;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rough speeds on real files. It runs only when asked for by name, as docs/testing.md shows. */
class StorageBenchmark {
  private static final int DISTINCT_PAYLOADS = 4093;

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({"1, 20000", "64, 500000", "1024, 2000000"})
  void journal(int inFlight, int count) throws Exception {
    var latenciesNs = new long[count];
    try (var node = new LocalNode(dir, StoreFormat.PACKS, _ -> {})) {
      long start = System.nanoTime();
      node.await(
          node.<Boolean>ask(
              done -> {
                var appender = new Appender(node.storage.journal(), latenciesNs, done);
                IntStream.range(0, inFlight).forEach(_ -> appender.appendNext());
              }));
      double seconds = secondsSince(start);
      Arrays.sort(latenciesNs);
      System.out.printf(
          "journal, %d in flight: %.0f appends/s, p50 %.2f ms, p99 %.2f ms%n",
          inFlight,
          count / seconds,
          latenciesNs[count / 2] / 1e6,
          latenciesNs[count / 100 * 99] / 1e6);
    }
  }

  @ParameterizedTest
  @CsvSource({"SEGMENTS, 1200, 600", "PACKS, 1200, 600", "SEGMENTS, 16, 16000", "PACKS, 16, 16000"})
  void store(StoreFormat format, int partitions, int payloadBytes) throws Exception {
    List<ByteString> payloads =
        IntStream.range(0, DISTINCT_PAYLOADS)
            .mapToObj(i -> Samples.payload(i, payloadBytes))
            .toList();
    int rounds = 250;
    int batchesARound = 4_000_000 / payloadBytes;
    double megabytes = (double) rounds * batchesARound * payloadBytes / 1e6;
    var ends = new long[partitions];
    var random = new SplittableRandom(1);
    Consumer<LocalNode> addOne =
        node -> {
          // Log-uniform, so that a few partitions are far busier than the rest.
          int index = (int) Math.pow(partitions + 1, random.nextDouble()) - 1;
          long offset = ends[index]++;
          Batch batch = Samples.batch(offset, 1, offset, expected(payloads, index, offset));
          node.storage.store().add(new PartitionId(16, index), batch);
        };
    double writeSeconds;
    double flushSeconds;
    try (var node = new LocalNode(dir, format, _ -> {})) {
      long start = System.nanoTime();
      for (int round = 0; round < rounds; round++) {
        addWhenThereIsRoom(node, batchesARound, addOne);
      }
      node.flush();
      writeSeconds = secondsSince(start);
      Thread.sleep(1000);
      addWhenThereIsRoom(node, batchesARound, addOne);
      start = System.nanoTime();
      node.flush();
      flushSeconds = secondsSince(start);
    }
    long start = System.nanoTime();
    try (var node = new LocalNode(dir, format, _ -> {})) {
      double openSeconds = secondsSince(start);
      start = System.nanoTime();
      for (int index = 0; index < partitions; index++) {
        for (long offset = 0; offset < ends[index]; ) {
          List<Batch> batches = node.read(new PartitionId(16, index), offset, 1 << 20);
          Invariants.check(!batches.isEmpty(), "all is held");
          for (Batch batch : batches) {
            Invariants.check(
                batch
                    .getPayload()
                    .asReadOnlyByteBuffer()
                    .equals(expected(payloads, index, offset++).asReadOnlyByteBuffer()),
                "all is right");
          }
        }
      }
      System.out.printf(
          "%s, %d partitions, %d B: write %.0f MB/s, flush of 4 MB %.0f ms, open %.0f ms, read %.0f MB/s%n",
          format,
          partitions,
          payloadBytes,
          megabytes / writeSeconds,
          flushSeconds * 1e3,
          openSeconds * 1e3,
          megabytes / secondsSince(start));
    }
  }

  /** How fast a copy of one-record JSON batches can go, by the store's own signal. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 1, 4, 1, 4})
  void copyIntoPacks(int writers) throws Exception {
    var random = new SplittableRandom(1);
    List<ByteString> payloads =
        Stream.generate(() -> json(random)).limit(DISTINCT_PAYLOADS).toList();
    var usual = StorageSettings.fitting(new DiskSpace(0, 1L << 40), 2L << 30);
    var settings =
        new StorageSettings(
            usual.journalFileBytes(),
            usual.unwrittenBytes(),
            usual.cacheBytes(),
            usual.blockBytes(),
            usual.runBytes(),
            usual.packBytes(),
            usual.tails(),
            writers,
            usual.flushGapMs());
    var bytes = new AtomicLong();
    try (var node = new LocalNode(dir, StoreFormat.PACKS, settings, _ -> {})) {
      long start = System.nanoTime();
      for (int round = 0; round < 600; round++) {
        var partition = new PartitionId(16, round / 20);
        long first = round % 20 * 6_000L;
        Consumer<Consumer<Boolean>> add =
            done -> {
              for (long offset = first; offset < first + 6_000; offset++) {
                ByteString payload = payloads.get((int) (offset % DISTINCT_PAYLOADS));
                node.storage.store().add(partition, Samples.batch(offset, 1, offset, payload));
                bytes.addAndGet(payload.size());
              }
              done.accept(true);
            };
        node.await(
            node.<Boolean>ask(done -> node.storage.store().whenRoom(() -> add.accept(done))));
      }
      node.flush();
      System.out.printf(
          ">> copy into packs, %d writers: %.0f MB/s%n",
          writers, bytes.get() / 1e6 / secondsSince(start));
    }
  }

  private static ByteString json(SplittableRandom random) {
    var text = new StringBuilder("{");
    while (text.length() < 600) {
      text.append("\"field_%d\":%d,".formatted(random.nextInt(40), random.nextInt(1_000_000)));
    }
    return ByteString.copyFromUtf8(text + "}");
  }

  /** What live writes wait while a copy fills the store as fast as it can, and flushes. */
  @ParameterizedTest
  @EnumSource
  void journalDuringACopy(StoreFormat format) throws Exception {
    ByteString payload = Samples.payload(1, 16_000);
    var latenciesNs = new long[500];
    var added = new AtomicInteger();
    try (var node = new LocalNode(dir, format, _ -> {})) {
      for (int round = 0; round < latenciesNs.length; round++) {
        long start = System.nanoTime();
        addWhenThereIsRoom(
            node,
            250,
            _ -> {
              int count = added.getAndIncrement();
              var partition = new PartitionId(16, count % 1200);
              node.storage.store().add(partition, Samples.batch(count / 1200, 1, 0, payload));
              node.storage.store().flush(() -> {});
              node.storage.journal().append(Samples.record(count, 0));
            });
        latenciesNs[round] = System.nanoTime() - start;
      }
    }
    Arrays.sort(latenciesNs);
    System.out.printf(
        "journal during a copy into %s: p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        format, latenciesNs[250] / 1e6, latenciesNs[495] / 1e6, latenciesNs[499] / 1e6);
  }

  private static void addWhenThereIsRoom(LocalNode node, int count, Consumer<LocalNode> addOne) {
    node.await(
        node.<Boolean>ask(
            done -> {
              IntStream.range(0, count).forEach(_ -> addOne.accept(node));
              node.storage.journal().whenDurableAndCaughtUp(() -> done.accept(true));
            }));
  }

  private static ByteString expected(List<ByteString> payloads, int index, long offset) {
    return payloads.get((int) ((index * 31L + offset) % DISTINCT_PAYLOADS));
  }

  private static double secondsSince(long startNs) {
    return (System.nanoTime() - startNs) / 1e9;
  }

  /** Appends again as each record becomes durable, and discards as checkpoints would. */
  private static final class Appender {
    private static final JournalRecord RECORD = Samples.record(1, 600);

    private final Journal journal;
    private final long[] latenciesNs;
    private final Consumer<Boolean> done;
    private int sent;

    Appender(Journal journal, long[] latenciesNs, Consumer<Boolean> done) {
      this.journal = journal;
      this.latenciesNs = latenciesNs;
      this.done = done;
    }

    void appendNext() {
      int index = sent++;
      long start = System.nanoTime();
      if (index % 200_000 == 0) {
        journal.discardBefore(journal.position(), () -> {});
      }
      journal.append(RECORD);
      journal.whenDurable(
          () -> {
            latenciesNs[index] = System.nanoTime() - start;
            if (sent < latenciesNs.length) {
              appendNext();
            } else if (index == latenciesNs.length - 1) {
              done.accept(true);
            }
          });
    }
  }
}
