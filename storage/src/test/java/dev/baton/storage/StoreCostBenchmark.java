package dev.baton.storage;

import com.sun.management.ThreadMXBean;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.port.RecordStore;
import dev.baton.storage.store.BufferedStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a batch costs the store at a steady rate, with a checkpoint's flush every 128 MiB. It runs
 * only when asked for by name, as docs/testing.md shows.
 */
class StoreCostBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int TICK_MS = 5;
  private static final int WARM_UP_MS = 6_000;
  private static final int TIMED_MS = 14_000;

  @TempDir Path dir;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] noise = new byte[4 << 20];
  private BatchSink.Appender[] appenders;
  private long[] ends;
  private long bytesSinceFlush;
  private long loopNanos;
  private long heldTicks;

  @ParameterizedTest
  @CsvSource({
    "SEGMENTS, 1200, 75000, 270, 1070",
    "PACKS, 1200, 75000, 270, 1070",
    "SEGMENTS, 1200, 300000, 270, 1070",
    "PACKS, 1200, 300000, 270, 1070",
    "SEGMENTS, 12, 200, 500000, 1000000",
    "PACKS, 12, 200, 500000, 1000000"
  })
  void steadyLoad(StoreFormat format, int partitions, int perSecond, int minBytes, int maxBytes)
      throws Exception {
    random.nextBytes(noise);
    appenders = new BatchSink.Appender[partitions];
    ends = new long[partitions];
    try (var node = new LocalNode(dir, format, _ -> {})) {
      RecordStore store = node.storage.store();
      for (int index = 0; index < partitions; index++) {
        appenders[index] = store.appender(new PartitionId(16, index));
      }
      Runnable tick = () -> addSome(store, perSecond * TICK_MS / 1000, minBytes, maxBytes);
      run(node, tick, WARM_UP_MS);
      loopNanos = 0;
      heldTicks = 0;
      long cpuNanos = -backgroundNanos();
      long allocated = -THREADS.getTotalThreadAllocatedBytes();
      run(node, tick, TIMED_MS);
      double batches = perSecond * (TIMED_MS / 1000.0);
      System.out.printf(
          "%s, up to %d B: a batch takes %.2f µs on the loop, %.2f µs beside it, and %.0f B; %d holds%n",
          format,
          maxBytes,
          loopNanos / batches / 1e3,
          (cpuNanos + backgroundNanos()) / batches / 1e3,
          (allocated + THREADS.getTotalThreadAllocatedBytes()) / batches,
          heldTicks);
    }
  }

  private void run(LocalNode node, Runnable tick, int durationMs) {
    long startNanos = System.nanoTime();
    for (long ms = 0; ms < durationMs; ms += TICK_MS) {
      LockSupport.parkNanos(startNanos + ms * 1_000_000 - System.nanoTime());
      node.await(
          node.<Boolean>ask(
              done -> {
                loopNanos -= THREADS.getCurrentThreadCpuTime();
                tick.run();
                loopNanos += THREADS.getCurrentThreadCpuTime();
                heldTicks += ((BufferedStore) node.storage.store()).backlog().isOverLimit() ? 1 : 0;
                node.storage.journal().whenDurableAndCaughtUp(() -> done.accept(true));
              }));
    }
  }

  private void addSome(RecordStore store, int count, int minBytes, int maxBytes) {
    for (int i = 0; i < count; i++) {
      // A few partitions are far busier than the rest.
      double draw = random.nextDouble();
      int index = (int) (draw * draw * draw * ends.length);
      int bytes = random.nextInt(minBytes, maxBytes);
      long offset = ends[index]++;
      appenders[index].add(offset, 1, 0, offset, 0, noise, random.nextInt(1 << 20), bytes);
      bytesSinceFlush += bytes;
    }
    if (bytesSinceFlush > 128 << 20) {
      bytesSinceFlush = 0;
      store.flush(() -> {});
    }
  }

  private static long backgroundNanos() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().startsWith("baton-"))
        .mapToLong(thread -> THREADS.getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
