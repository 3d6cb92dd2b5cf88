package dev.baton.core.state;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.BatchOrBuilder;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.WriteOff;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of batches whose payloads are in the store, summed up in chunks. A partition has one
 * for its records, and one for each lane of its schedule.
 *
 * <p>Its offsets are dense, but for the gaps that recoveries have left between chunks. The end
 * stays before a gap until a batch follows it, so that a consumer can always reach the end.
 */
public final class History {
  private final PartitionId key;
  private final Deque<Chunk> closed = new ArrayDeque<>(1);

  private long endOffset;
  private long bytes;
  private long droppedBytes;
  private List<Gap> gaps;

  /** No batch gets an offset below it, though the end may lie before it. */
  private long resumeOffset;

  private final long loadedBytes;

  // The chunk that the next batch would join, which ends at the end. Every batch changes it, so it
  // is no object of its own.
  private boolean isOpen;
  private long openFirstOffset;
  private long openBytes;
  private long openMaxTimestamp;
  private long openFirstAppendMs;
  private long openLastAppendMs;
  private long openDigest;

  // The store that was last given, with this key looked up.
  private BatchSink store = BatchSink.NONE;
  private BatchSink.@Nullable Appender appender;

  History(PartitionId key, List<Chunk> chunks, long endOffset, List<Gap> gaps) {
    this.gaps = gaps;
    this.resumeOffset = gaps.stream().mapToLong(Gap::getTo).max().orElse(0);
    this.key = key;
    this.endOffset = endOffset;
    for (Chunk chunk : chunks) {
      bytes += chunk.getBytes();
      if (chunk.getClosed()) {
        closed.add(chunk);
      } else {
        check(chunk.getEndOffset() == endOffset, "the open chunk reaches the end", key);
        openWith(chunk);
      }
    }
    this.loadedBytes = bytes;
  }

  /** What the store knows these batches by. */
  public PartitionId key() {
    return key;
  }

  /** The first offset that members keep. Whole chunks are kept, so that their digests hold. */
  public long retainedFrom() {
    Chunk first = first();
    return first == null ? endOffset : first.getFirstOffset();
  }

  public long endOffset() {
    return endOffset;
  }

  /** The offset that the next batch will get. */
  public long nextOffset() {
    return Math.max(endOffset, resumeOffset);
  }

  /** By their first offsets. */
  public List<Gap> gaps() {
    return gaps;
  }

  /** The first offset at or after this one that lies in no gap. */
  public long skipGaps(long offset) {
    for (int i = 0; i < gaps.size(); i++) {
      Gap gap = gaps.get(i);
      offset = gap.getFrom() <= offset && offset < gap.getTo() ? gap.getTo() : offset;
    }
    return offset;
  }

  /** Where the first gap after an offset begins, or {@link Long#MAX_VALUE}. */
  public long gapAfter(long offset) {
    for (int i = 0; i < gaps.size(); i++) {
      if (gaps.get(i).getFrom() > offset) {
        return gaps.get(i).getFrom();
      }
    }
    return Long.MAX_VALUE;
  }

  /** A copy, oldest first. */
  public List<Chunk> chunks() {
    var all = new ArrayList<>(closed);
    if (isOpen) {
      all.add(openChunk().build());
    }
    return all;
  }

  public @Nullable Chunk first() {
    return closed.isEmpty() ? open() : closed.getFirst();
  }

  /** The chunk that the next batch would join. */
  public @Nullable Chunk open() {
    return isOpen ? openChunk().build() : null;
  }

  /** The first offset of the open chunk if it has reached a size or began before a time, or -1. */
  public long openChunkIfPast(long maxBytes, long oldestMs) {
    return isOpen && (openBytes >= maxBytes || openFirstAppendMs < oldestMs) ? openFirstOffset : -1;
  }

  public long bytes() {
    return bytes;
  }

  /** Since this object was made. It is for metrics, and differs between replicas. */
  public long appendedBytes() {
    return bytes + droppedBytes - loadedBytes;
  }

  /** Gives the batch the next offsets, passes it to the store, and returns its base offset. */
  long append(BatchOrBuilder batch, long nowMs, BatchSink store) {
    byte[] payload = batch.getPayload().toByteArray();
    return append(
        batch.getCount(),
        batch.getLeaderEpoch(),
        batch.getMaxTimestamp(),
        batch.getChecksum(),
        payload,
        0,
        payload.length,
        nowMs,
        store);
  }

  /** The same for a payload in part of an array. */
  long append(
      int count,
      int leaderEpoch,
      long maxTimestamp,
      int checksum,
      byte[] payload,
      int from,
      int size,
      long nowMs,
      BatchSink store) {
    long offset = nextOffset();
    if (!isOpen) {
      openWith(
          Chunk.newBuilder()
              .setFirstOffset(offset)
              .setFirstAppendMs(nowMs)
              .setMaxTimestamp(maxTimestamp));
    }
    endOffset = offset + count;
    bytes += size;
    openBytes += size;
    openMaxTimestamp = Math.max(openMaxTimestamp, maxTimestamp);
    openLastAppendMs = Math.max(openLastAppendMs, nowMs);
    openDigest += Digests.of(offset, count, leaderEpoch, maxTimestamp, checksum);
    appenderOf(store).add(offset, count, leaderEpoch, maxTimestamp, checksum, payload, from, size);
    return offset;
  }

  void closeChunk() {
    if (isOpen) {
      closed.add(openChunk().setClosed(true).build());
      isOpen = false;
    }
  }

  /** Closes the open chunk only if it is the one that the leader saw. */
  void closeChunkAt(long firstOffset) {
    if (isOpen && openFirstOffset == firstOffset) {
      closeChunk();
    }
  }

  /**
   * Puts the kept parts of a chunk in its place, and gives the gaps between them. There are none if
   * the chunk has expired, or has been written off already.
   */
  List<Gap> writeOff(WriteOff order) {
    Chunk seen = order.getChunk();
    Chunk whole =
        chunks().stream()
            .filter(
                it ->
                    it.getFirstOffset() == seen.getFirstOffset()
                        && it.getEndOffset() >= seen.getEndOffset())
            .findAny()
            .orElse(null);
    if (whole == null) {
      return List.of();
    }
    closeChunk();
    var chunks = new ArrayList<>(closed);
    chunks.removeIf(it -> it.getFirstOffset() == whole.getFirstOffset());
    var lost = new ArrayList<Gap>();
    long from = seen.getFirstOffset();
    for (Chunk kept : order.getKeptList()) {
      lost.add(Gap.newBuilder().setFrom(from).setTo(kept.getFirstOffset()).build());
      from = kept.getEndOffset();
      chunks.add(partOf(whole, kept.getFirstOffset(), from, kept.getDigest()));
    }
    lost.add(Gap.newBuilder().setFrom(from).setTo(seen.getEndOffset()).build());
    lost.removeIf(gap -> gap.getFrom() == gap.getTo());
    if (whole.getEndOffset() > seen.getEndOffset()) {
      chunks.add(
          partOf(
              whole,
              seen.getEndOffset(),
              whole.getEndOffset(),
              whole.getDigest() - seen.getDigest()));
    }
    chunks.sort(Comparator.comparingLong(Chunk::getFirstOffset));
    closed.clear();
    closed.addAll(chunks);
    bytes = chunks.stream().mapToLong(Chunk::getBytes).sum();
    gaps =
        Stream.concat(gaps.stream(), lost.stream())
            .sorted(Comparator.comparingLong(Gap::getFrom))
            .toList();
    resumeOffset = nextOffset();
    endOffset = chunks.isEmpty() ? gaps.getFirst().getFrom() : chunks.getLast().getEndOffset();
    return lost;
  }

  /** Its size is an estimate, and its times are those of the whole. */
  private static Chunk partOf(Chunk whole, long from, long to, long digest) {
    return whole.toBuilder()
        .setFirstOffset(from)
        .setEndOffset(to)
        .setBytes(whole.getBytes() * (to - from) / (whole.getEndOffset() - whole.getFirstOffset()))
        .setDigest(digest)
        .setClosed(true)
        .build();
  }

  void dropBefore(long offset) {
    if (endOffset <= offset) {
      closeChunk();
    }
    while (!closed.isEmpty() && closed.getFirst().getEndOffset() <= offset) {
      long size = closed.removeFirst().getBytes();
      bytes -= size;
      droppedBytes += size;
    }
    endOffset = Math.max(endOffset, offset);
    if (!gaps.isEmpty()) {
      gaps = gaps.stream().filter(gap -> gap.getTo() > offset).toList();
    }
  }

  private void openWith(ChunkOrBuilder chunk) {
    isOpen = true;
    openFirstOffset = chunk.getFirstOffset();
    openBytes = chunk.getBytes();
    openMaxTimestamp = chunk.getMaxTimestamp();
    openFirstAppendMs = chunk.getFirstAppendMs();
    openLastAppendMs = chunk.getLastAppendMs();
    openDigest = chunk.getDigest();
  }

  private Chunk.Builder openChunk() {
    return Chunk.newBuilder()
        .setFirstOffset(openFirstOffset)
        .setEndOffset(endOffset)
        .setBytes(openBytes)
        .setMaxTimestamp(openMaxTimestamp)
        .setFirstAppendMs(openFirstAppendMs)
        .setLastAppendMs(openLastAppendMs)
        .setDigest(openDigest);
  }

  @SuppressWarnings("ReferenceEquality")
  private BatchSink.Appender appenderOf(BatchSink given) {
    if (appender == null || given != store) {
      store = given;
      appender = given.appender(key);
    }
    return appender;
  }

public long touch(int d){ return appender==null?0:appender.touch(d); }
}
