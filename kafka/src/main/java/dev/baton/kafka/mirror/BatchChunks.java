package dev.baton.kafka.mirror;

import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;

/**
 * The memory of one client loop's {@link CachedBatch}es. The protocol loop fills one chunk after
 * another, and the client loop gives each back once it has evicted all of its batches. A chunk that
 * is never given back is merely collected.
 */
final class BatchChunks {
  static final int CHUNK_BYTES = 64 << 10;

  private static final int MAX_SPARE_CHUNKS = 16;
  private static final int STILL_FILLING = -1;

  final class Chunk {
    final byte[] bytes;

    /** How many batches it has in all, once the protocol loop has gone on to the next. */
    private volatile int batches = STILL_FILLING;

    /** Counted by the client loop. */
    private int evicted;

    private Chunk(byte[] bytes) {
      this.bytes = bytes;
    }

    /** One that is never used again. */
    Chunk copyOfRange(int from, int length) {
      return new Chunk(Arrays.copyOfRange(bytes, from, from + length));
    }

    void onEvicted() {
      if (++evicted == batches) {
        spare.offer(bytes);
      }
    }
  }

  private final Queue<byte[]> spare = new ArrayBlockingQueue<>(MAX_SPARE_CHUNKS);
  private Chunk filling = new Chunk(new byte[0]);
  private int filledBytes;
  private int filledBatches;

  /** For the protocol loop. The payload may be no larger than a chunk. */
  CachedBatch copy(
      Consumer<CachedBatch> receiver,
      long baseOffset,
      int count,
      int leaderEpoch,
      byte[] bytes,
      int from,
      int length) {
    if (length > filling.bytes.length - filledBytes) {
      startChunk();
    }
    int at = filledBytes;
    System.arraycopy(bytes, from, filling.bytes, at, length);
    filledBytes += length;
    filledBatches++;
    return new CachedBatch(receiver, baseOffset, count, leaderEpoch, filling, at, length);
  }

  private void startChunk() {
    filling.batches = filledBatches;
    byte[] used = spare.poll();
    filling = new Chunk(used == null ? new byte[CHUNK_BYTES] : used);
    filledBytes = 0;
    filledBatches = 0;
  }
}
