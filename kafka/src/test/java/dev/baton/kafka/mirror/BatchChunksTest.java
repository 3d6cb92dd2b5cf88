package dev.baton.kafka.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BatchChunksTest {
  private static final int SIZE = 5_000;
  private static final int CACHED = 50;

  private final BatchChunks chunks = new BatchChunks();
  private final Queue<CachedBatch> cache = new ArrayDeque<>();
  private final byte[] source = new byte[SIZE + 3];
  private int nextOffset;

  @Test
  void aHeldBatchKeepsItsBytesThoughItsChunkIsUsedAgain() {
    List<CachedBatch> held = new ArrayList<>();
    for (int i = 0; i < 1_000; i++) {
      CachedBatch batch = pass();
      if (i % 7 == 0) {
        batch.hold();
        batch.hold();
        batch.release();
        held.add(batch);
      }
    }

    held.forEach(BatchChunksTest::assertIntact);
    cache.forEach(BatchChunksTest::assertIntact);
  }

  @Test
  void oneBatchThatIsNotEvictedKeepsItsChunkFromUse() {
    CachedBatch kept = pass();
    cache.remove();
    for (int i = 0; i < 1_000; i++) {
      pass();
    }

    assertIntact(kept);
  }

  @Test
  void anEvictedBatchThatNobodyHoldsCannotBeRead() {
    CachedBatch batch = pass();
    batch.hold();
    batch.release();
    batch.evict();

    assertThatThrownBy(() -> assertIntact(batch)).hasMessageContaining("evicted");
  }

  @Test
  void aSteadyStreamTakesNoNewChunks() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int i = 0; i < 10_000; i++) {
      pass();
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - before) / 10_000).isLessThan(SIZE / 10);
  }

  private CachedBatch pass() {
    Arrays.fill(source, 3, source.length, (byte) nextOffset);
    CachedBatch batch = chunks.copy(_ -> {}, nextOffset++, 1, 0, source, 3, SIZE);
    cache.add(batch);
    if (cache.size() > CACHED) {
      cache.remove().evict();
    }
    return batch;
  }

  private static void assertIntact(CachedBatch batch) {
    var out = ByteBuffer.allocate(SIZE);
    batch.copyTo(out);
    assertThat(out.array()).containsOnly((byte) batch.baseOffset());
  }
}
