package dev.baton.storage.host;

import dev.baton.core.model.DiskSpace;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;

/**
 * File sizes and memory limits. They may differ from one run of a node to the next.
 *
 * @param journalFileBytes the size that journal files grow to, doubling from a 32nd of it
 * @param unwrittenBytes how much may wait for the store before the journal holds back its answers
 *     (a write under way may hold as much again in memory)
 * @param cacheBytes written batches stay in memory for tail reads until this many bytes have
 *     followed them
 * @param blockBytes the size of a checksummed block of batches, and the spacing of index entries
 * @param runBytes the size at which a segment, or a partition's run in a pack, is closed
 * @param packBytes the size at which a pack is no longer merged with others
 * @param tails when {@code segments} uses shared tail files
 * @param packWriters how many threads write packs at once, when one does not keep up
 * @param flushGapMs the pause before a flush of some partitions, and for which removals are
 *     gathered
 * @param references when the store refers to the journal's copy of a batch
 */
public record StorageSettings(
    int journalFileBytes,
    long unwrittenBytes,
    long cacheBytes,
    int blockBytes,
    long runBytes,
    long packBytes,
    TailLimits tails,
    int packWriters,
    long flushGapMs,
    ReferenceLimits references) {
  public static final int MAX_PACK_WRITERS = 4;

  /** Just under the full batch of a Java producer with its defaults. */
  private static final int MIN_REFERENCED_BATCH_BYTES = 12 << 10;

  /**
   * What a write of the store must have, for it to keep the journal's files.
   *
   * @param batchBytes the least in a batch. Each is read by itself, from wherever it lies
   * @param runBytes the least in such batches of one partition, whose run is kept in memory
   * @param shortRuns while the store has fewer runs of references, a few batches will do
   * @param percent the least share that they have of the journal meanwhile, whose rest is waste
   */
  public record ReferenceLimits(int batchBytes, long runBytes, long shortRuns, int percent) {
    private static final int BATCHES_IN_A_SHORT_RUN = 4;
    public static final ReferenceLimits NEVER = new ReferenceLimits(Integer.MAX_VALUE, 0, 0, 0);

    public ReferenceLimits {
      if (batchBytes < 32) {
        throw new IllegalArgumentException("a batch must be longer than a reference to it");
      }
    }

    public long leastRunBytes(long runs) {
      return runs < shortRuns
          ? Math.min(runBytes, (long) BATCHES_IN_A_SHORT_RUN * batchBytes)
          : runBytes;
    }
  }

  /** For a store that writes every batch itself. */
  public StorageSettings(
      int journalFileBytes,
      long unwrittenBytes,
      long cacheBytes,
      int blockBytes,
      long runBytes,
      long packBytes,
      TailLimits tails,
      int packWriters,
      long flushGapMs) {
    this(
        journalFileBytes,
        unwrittenBytes,
        cacheBytes,
        blockBytes,
        runBytes,
        packBytes,
        tails,
        packWriters,
        flushGapMs,
        ReferenceLimits.NEVER);
  }

  public StorageSettings with(ReferenceLimits limits) {
    return new StorageSettings(
        journalFileBytes,
        unwrittenBytes,
        cacheBytes,
        blockBytes,
        runBytes,
        packBytes,
        tails,
        packWriters,
        flushGapMs,
        limits);
  }

  /**
   * Limits of the shared tail files.
   *
   * @param bytes how much they may hold together
   * @param minPartitions a write with fewer quiet partitions makes none
   * @param quietBytes a partition with this much in one write is cheaper to append to its segment
   *     than to write twice. Smaller writes wait until they add up to four times as much.
   */
  public record TailLimits(long bytes, int minPartitions, int quietBytes) {
    public TailLimits {
      if (bytes <= 0 || minPartitions <= 0 || quietBytes <= 0) {
        throw new IllegalArgumentException("the limits of tail files must be positive");
      }
    }
  }

  public StorageSettings {
    if (packWriters < 1 || packWriters > MAX_PACK_WRITERS) {
      throw new IllegalArgumentException("there must be 1 to 4 writers of packs");
    }
    if (journalFileBytes <= 0 || unwrittenBytes <= 0 || blockBytes <= 0) {
      throw new IllegalArgumentException("journal, unwritten and block sizes must be positive");
    }
    if (runBytes <= 0 || packBytes <= 0) {
      throw new IllegalArgumentException("run and pack sizes must be positive");
    }
    if (cacheBytes < 0 || flushGapMs < 0) {
      throw new IllegalArgumentException("the cache size and the flush gap must not be negative");
    }
  }

  /**
   * Whatever can grow after a disk counts as full takes only a share of its reserve. Memory grows
   * with the heap, so that a slow write does not hold back the answers of a large node, and so that
   * each write gives a partition more.
   */
  public static StorageSettings fitting(DiskSpace disk, long heapBytes) {
    return fitting(disk, disk.reserveBytes(), heapBytes, Integer.MAX_VALUE);
  }

  /**
   * The same with the journal's own reserve, and on so many cores, of which the writers of packs
   * leave one to the protocol loop.
   */
  public static StorageSettings fitting(
      DiskSpace disk, long journalReserve, long heapBytes, int cores) {
    long reserve = disk.reserveBytes();
    var memory = new MemoryPlan(heapBytes);
    long runs = memory.limit(HeapShare.REFERENCE_RUNS);
    long unwrittenBytes =
        Math.clamp(reserve / 8, 1 << 20, memory.limit(HeapShare.UNWRITTEN_RECORDS));
    return new StorageSettings(
        Math.clamp(journalReserve / 32, 64 << 10, 32 << 20),
        unwrittenBytes,
        memory.limit(HeapShare.RECENT_RECORDS),
        64 << 10,
        Math.clamp(reserve / 16, 1 << 20, 64 << 20),
        Math.clamp(reserve / 3, 1 << 20, 4L << 30),
        new TailLimits(
            Math.clamp(Math.min(reserve / 4, 8 * unwrittenBytes), 1 << 20, 1 << 30), 64, 32 << 10),
        Math.clamp(cores - 1, 1, MAX_PACK_WRITERS),
        1_000,
        new ReferenceLimits(MIN_REFERENCED_BATCH_BYTES, disk.totalBytes() / runs, runs, 75));
  }

  /** Whether the node, which counts what waits in memory as used, may call such a disk full. */
  public boolean mayRefuseWrites(DiskSpace disk) {
    return new DiskSpace(disk.freeBytes() - restingBytes(), disk.totalBytes()).isFull(true);
  }

  /** So much starts no write, and can stay in memory for as long as no more records come. */
  public long restingBytes() {
    return unwrittenBytes / 2;
  }
}
