package dev.baton.storage;

import com.sun.management.ThreadMXBean;
import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.Journal;
import dev.baton.core.proto.JournalRecord;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.host.StorageSettings.TailLimits;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The most that a {@code segments} node takes in over thousands of partitions, with its journal and
 * checkpoints. It runs only when asked for by name, as docs/testing.md shows.
 */
class ManyPartitionsBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final String KERNEL = System.getProperty("os.version");
  private static final int PARTITIONS = Integer.getInteger("partitions", 4_800);
  private static final int BATCH_BYTES = 700;
  private static final int BATCHES_A_SYNC = 1_000;
  private static final long WARM_UP_MS = 3_000;
  private static final long TIMED_MS = 9_000;
  private static final JournalRecord ENTRIES = Samples.record(0, BATCHES_A_SYNC * BATCH_BYTES);

  enum Design {
    A_FILE_FOR_EACH,
    LARGER_AND_RARER,
    TAIL_FILES
  }

  @TempDir Path dir;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] payload = new byte[BATCH_BYTES];
  private final BatchSink.Appender[] appenders = new BatchSink.Appender[PARTITIONS];
  private final long[] ends = new long[PARTITIONS];
  private boolean checkpointing;

  @AfterEach
  void restoreKernel() {
    System.setProperty("os.version", KERNEL);
  }

  @ParameterizedTest
  @CsvSource({
    "A_FILE_FOR_EACH, 5, 6.1", "LARGER_AND_RARER, 5, 6.1", "TAIL_FILES, 5, 6.1",
        "TAIL_FILES, 6, 6.1",
    "A_FILE_FOR_EACH, 5, 5.14", "LARGER_AND_RARER, 5, 5.14", "TAIL_FILES, 5, 5.14",
        "TAIL_FILES, 6, 5.14"
  })
  void highestRate(Design design, int level, String kernel) throws Exception {
    System.setProperty("os.version", kernel);
    try (var node = new LocalNode(dir, StoreFormat.SEGMENTS, settings(design), _ -> {})) {
      node.await(
          node.<Boolean>ask(
              done -> {
                node.storage.folder().enterFeatureLevel(level);
                long interval = design == Design.LARGER_AND_RARER ? 512 << 20 : 128 << 20;
                node.storage.journal().whenLongerThan(interval, () -> checkpoint(node.storage));
                for (int index = 0; index < PARTITIONS; index++) {
                  appenders[index] = node.storage.store().appender(new PartitionId(16, index));
                }
                done.accept(true);
              }));
      run(node, WARM_UP_MS);
      long cpuNanos = -storeNanos();
      long nanos = -System.nanoTime();
      double megabytes = run(node, TIMED_MS) / 1e6;
      System.out.printf(
          ">> %s at level %d on %s: %.0f MB/s, and %.1f ms of the store's CPU a MB%n",
          design,
          level,
          kernel,
          megabytes / (nanos + System.nanoTime()) * 1e9,
          (cpuNanos + storeNanos()) / 1e6 / megabytes);
    }
  }

  private static StorageSettings settings(Design design) {
    var usual = StorageSettings.fitting(new DiskSpace(0, 1L << 40), 1 << 30);
    return new StorageSettings(
        usual.journalFileBytes(),
        design == Design.LARGER_AND_RARER ? 512 << 20 : usual.unwrittenBytes(),
        usual.cacheBytes(),
        usual.blockBytes(),
        usual.runBytes(),
        usual.packBytes(),
        design == Design.TAIL_FILES ? usual.tails() : new TailLimits(1, Integer.MAX_VALUE, 1),
        usual.packWriters(),
        usual.flushGapMs());
  }

  private long run(LocalNode node, long durationMs) {
    long bytes = 0;
    for (long end = System.nanoTime() + durationMs * 1_000_000; System.nanoTime() < end; ) {
      node.await(
          node.<Boolean>ask(
              done -> {
                for (int i = 0; i < BATCHES_A_SYNC; i++) {
                  // A few partitions are far busier than the rest.
                  int index = (int) (Math.pow(random.nextDouble(), 2) * PARTITIONS);
                  long offset = ends[index]++;
                  appenders[index].add(offset, 1, 0, offset, 0, payload, 0, BATCH_BYTES);
                }
                node.storage.journal().append(ENTRIES);
                node.storage.journal().whenDurableAndCaughtUp(() -> done.accept(true));
              }));
      bytes += BATCHES_A_SYNC * BATCH_BYTES;
    }
    return bytes;
  }

  private void checkpoint(NodeStorage storage) {
    if (!checkpointing) {
      checkpointing = true;
      Journal journal = storage.journal();
      long start = journal.position();
      storage.store().flush(() -> journal.discardBefore(start, () -> checkpointing = false));
    }
  }

  private static long storeNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("baton-storage"))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
