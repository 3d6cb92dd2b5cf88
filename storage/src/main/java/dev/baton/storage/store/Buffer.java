package dev.baton.storage.store;

import dev.baton.core.model.PartitionId;
import dev.baton.storage.host.StorageSettings;
import dev.baton.storage.run.BlockPart;
import dev.baton.storage.run.RangeMap.Range;
import dev.baton.storage.run.Unwritten;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/** The batches in memory: all unwritten ones, and the latest of those at partitions' ends. */
final class Buffer {
  /** Holds four of the largest batches that topics take by default. */
  private static final int MAX_SLAB_BYTES = (4 << 20) + (4 << 10);

  /** Frequent flushes make arenas that are nearly empty, and each holds a slab. */
  private static final int MAX_CACHED_ARENAS = 4;

  private final long cacheBytes;
  private final int slabBytes;
  private final Queue<ByteBuffer> pool = new ArrayDeque<>();

  /** Oldest first. */
  private final Deque<Arena> cached = new ArrayDeque<>();

  private Arena live;

  /** Copied history is kept apart, so that it does not push out what consumers are reading. */
  private Arena backfill;

  private final List<Arena> closed = new ArrayList<>();
  private final List<BatchSpan> writing = new ArrayList<>();

  /** The size of the live arena at which the oldest cached one has had its time. */
  private long evictAtBytes = Long.MAX_VALUE;

  Buffer(StorageSettings settings) {
    cacheBytes = settings.cacheBytes();
    slabBytes = (int) Math.min(MAX_SLAB_BYTES, settings.unwrittenBytes() / 2);
    live = new Arena(pool, slabBytes);
    backfill = new Arena(pool, slabBytes);
  }

  long openBytes() {
    return live.bytes() + backfill.bytes();
  }

  /** The open span that takes a batch at an offset which is not held. */
  BatchSpan spanAt(BufferedPartition partition, long offset) {
    Range<BatchSpan> before = partition.inMemory().at(offset - 1);
    if (before != null && before.value().continuesAt(offset)) {
      return before.value();
    }
    return open(partition, partition.held().atOrAfter(offset) == null ? live : backfill, offset);
  }

  /** The same for a whole block of copied history. */
  BatchSpan blockSpanFor(BufferedPartition partition, BlockPart block) {
    Range<BatchSpan> before = partition.inMemory().at(block.from() - 1);
    if (before != null && before.value().takesBlockAt(block.from())) {
      return before.value();
    }
    BatchSpan span = open(partition, backfill, block.from());
    span.holdsBlocks = true;
    return span;
  }

  /** A new span at the partition's end. */
  BatchSpan liveSpanAt(BufferedPartition partition, long offset) {
    return open(partition, live, offset);
  }

  private static BatchSpan open(BufferedPartition partition, Arena arena, long offset) {
    var span = new BatchSpan(partition, arena, offset, partition.takeExpectedBatches());
    arena.spans.add(span);
    return span;
  }

  /** Makes room for a batch, as several threads may at once, or else gives -1. */
  long addConcurrently(BatchSpan span, long offset, int records, int batchBytes) {
    long address =
        span.arena.equals(live) && span.continuesAt(offset)
            ? live.allocateConcurrently(batchBytes)
            : -1;
    return address < 0 ? -1 : span.addAt(address, records, batchBytes);
  }

  /** Returns whether any batch was added in that way. */
  boolean endConcurrentAdds() {
    return live.endConcurrentAllocations();
  }

  void added() {
    if (live.bytes() > evictAtBytes) {
      trimCache();
    }
  }

  /** Closes the open arenas. Gives what is left to write, which another thread may then read. */
  List<Unwritten> startWritingAll() {
    List<Unwritten> batches = startWriting(_ -> true);
    closed.addAll(List.of(live, backfill));
    if (live.bytes() > 0) {
      cached.add(live);
    }
    live = new Arena(pool, slabBytes);
    backfill = new Arena(pool, slabBytes);
    trimCache();
    return batches;
  }

  /** The same for some partitions, whose bytes count as open until their arena is closed. */
  List<Unwritten> startWriting(Predicate<PartitionId> partitions) {
    var batches = new ArrayList<Unwritten>();
    for (Arena arena : List.of(live, backfill)) {
      for (BatchSpan span : arena.spans) {
        if (span.state == BatchSpan.State.OPEN && partitions.test(span.partition.id)) {
          span.state = BatchSpan.State.WRITING;
          writing.add(span);
          span.partition.expectBatches(span.batchCount());
          for (Range<BatchSpan> part : span.partition.partsOf(span)) {
            batches.addAll(span.pieces(part.from(), part.to(), slabBytes));
          }
        }
      }
    }
    return batches;
  }

  static List<Unwritten> sorted(List<Unwritten> batches) {
    return batches.stream()
        .sorted(
            Comparator.comparing(Unwritten::partition)
                .thenComparingLong(it -> it.batches().offset()))
        .toList();
  }

  /**
   * Cuts a list into at most so many parts, which have about the same number of bytes. A stretch of
   * history stays in one, as it is appended to one file.
   */
  static List<List<Unwritten>> divided(List<Unwritten> batches, int parts) {
    long total = batches.stream().mapToLong(Unwritten::bytes).sum();
    var divided = new ArrayList<List<Unwritten>>();
    long before = 0;
    for (Unwritten next : batches) {
      boolean staysWithLast =
          next.isHistory() && !divided.isEmpty() && next.continues(divided.getLast().getLast());
      if (!staysWithLast && divided.size() < parts && before >= total * divided.size() / parts) {
        divided.add(new ArrayList<>());
      }
      divided.getLast().add(next);
      before += next.bytes();
    }
    return divided;
  }

  void finishWriting() {
    writing.forEach(span -> span.state = BatchSpan.State.WRITTEN);
    writing.clear();
    closed.stream().filter(arena -> !cached.contains(arena)).forEach(Buffer::evict);
    closed.clear();
    trimCache();
  }

  /** An arena stays until the cache's size in newer batches has come. */
  private void trimCache() {
    evictAtBytes = Long.MAX_VALUE;
    while (!cached.isEmpty() && !closed.contains(cached.getFirst())) {
      long newerBytes = cached.stream().skip(1).mapToLong(Arena::bytes).sum();
      if (cached.size() <= MAX_CACHED_ARENAS && newerBytes + live.bytes() <= cacheBytes) {
        evictAtBytes = cacheBytes - newerBytes;
        return;
      }
      evict(cached.removeFirst());
    }
  }

  private static void evict(Arena arena) {
    arena.spans.forEach(span -> span.partition.evict(span));
    arena.release();
  }
}
