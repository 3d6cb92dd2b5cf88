package dev.baton.core.state;

import static dev.baton.core.model.Invariants.check;

import dev.baton.core.model.Digests;
import dev.baton.core.model.Hot;
import dev.baton.core.model.PartitionId;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.BatchOrBuilder;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Compact;
import dev.baton.core.proto.Gap;
import dev.baton.core.proto.WriteOff;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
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

  /** The gaps by their first offsets, with those that touch joined. */
  private NavigableMap<Long, Long> gapEnds;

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
  @Hot private BatchSink.@Nullable Appender appender;

  History(PartitionId key, List<Chunk> chunks, long endOffset, List<Gap> gaps) {
    this.gaps = gaps;
    this.gapEnds = joined(gaps);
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
    Map.Entry<Long, Long> gap = gaps.isEmpty() ? null : gapEnds.floorEntry(offset);
    return gap == null ? offset : Math.max(offset, gap.getValue());
  }

  /** Where the first gap after an offset begins, or {@link Long#MAX_VALUE}. */
  public long gapAfter(long offset) {
    Long from = gaps.isEmpty() ? null : gapEnds.higherKey(offset);
    return from == null ? Long.MAX_VALUE : from;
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

  /** The end of the last closed chunk that was complete by that time, or zero. */
  public long endOfChunksBefore(long wallClockMs) {
    for (Chunk chunk : closed.reversed()) {
      if (chunk.getLastAppendMs() < wallClockMs) {
        return chunk.getEndOffset();
      }
    }
    return 0;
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
    for (Chunk kept : order.getKeptList()) {
      chunks.add(partOf(whole, kept.getFirstOffset(), kept.getEndOffset(), kept.getDigest()));
    }
    if (whole.getEndOffset() > seen.getEndOffset()) {
      chunks.add(
          partOf(
              whole,
              seen.getEndOffset(),
              whole.getEndOffset(),
              whole.getDigest() - seen.getDigest()));
    }
    setClosed(chunks);
    bytes = chunks.stream().mapToLong(Chunk::getBytes).sum();
    List<Gap> lost = gapsAround(order.getKeptList(), seen);
    lose(lost, List.of());
    return lost;
  }

  /** Adds gaps, and takes the end back to the last record, which may be in a cleaned chunk. */
  void lose(List<Gap> lost, List<Chunk> cleaned) {
    closeChunk();
    gaps =
        Stream.concat(gaps.stream(), lost.stream())
            .sorted(Comparator.comparingLong(Gap::getFrom))
            .toList();
    gapEnds = joined(gaps);
    resumeOffset = nextOffset();
    Chunk last = closed.isEmpty() && !cleaned.isEmpty() ? cleaned.getLast() : closed.peekLast();
    endOffset = last == null ? gaps.getFirst().getFrom() : last.getEndOffset();
  }

  /** Leaves a gap, so that the next batch gets this offset if it would have got a lower one. */
  void skipTo(long offset) {
    skipTo(offset, 0);
  }

  /** The same, for offsets that may have been given to records which were lost in this leg. */
  void skipTo(long offset, long leg) {
    if (offset > nextOffset()) {
      closeChunk();
      Gap gap =
          Gap.newBuilder()
              .setFrom(nextOffset())
              .setUnconfirmedFrom(nextOffset())
              .setTo(offset)
              .setLeg(leg)
              .build();
      gaps = Stream.concat(gaps.stream(), Stream.of(gap)).toList();
      gapEnds = joined(gaps);
      resumeOffset = offset;
    }
  }

  /** The offsets of a chunk that some parts of it, in order, leave out. */
  public static List<Gap> gapsAround(List<Chunk> parts, Chunk whole) {
    var lost = new ArrayList<Gap>();
    long from = whole.getFirstOffset();
    for (Chunk part : parts) {
      lost.add(Gap.newBuilder().setFrom(from).setTo(part.getFirstOffset()).build());
      from = part.getEndOffset();
    }
    lost.add(Gap.newBuilder().setFrom(from).setTo(whole.getEndOffset()).build());
    lost.removeIf(gap -> gap.getFrom() == gap.getTo());
    return lost;
  }

  private static NavigableMap<Long, Long> joined(List<Gap> gaps) {
    if (gaps.isEmpty()) {
      return Collections.emptyNavigableMap();
    }
    var ends = new TreeMap<Long, Long>();
    for (Gap gap : gaps.stream().sorted(Comparator.comparingLong(Gap::getFrom)).toList()) {
      boolean touches = !ends.isEmpty() && gap.getFrom() <= ends.lastEntry().getValue();
      ends.merge(touches ? ends.lastKey() : gap.getFrom(), gap.getTo(), Math::max);
    }
    return ends;
  }

  /** Returns false unless the chunk that is to be split is there, and its parts add up to it. */
  boolean cut(Compact.Cut cut) {
    if (cut.getPartsCount() == 0) {
      closeChunkAt(cut.getFirstOffset());
      return true;
    }
    var chunks = new ArrayList<>(closed);
    long digest = cut.getPartsList().stream().mapToLong(Chunk::getDigest).sum();
    if (!chunks.removeIf(
        it -> it.getFirstOffset() == cut.getFirstOffset() && it.getDigest() == digest)) {
      return false;
    }
    chunks.addAll(cut.getPartsList());
    setClosed(chunks);
    return true;
  }

  private void setClosed(List<Chunk> chunks) {
    closed.clear();
    chunks.stream().sorted(Comparator.comparingLong(Chunk::getFirstOffset)).forEach(closed::add);
  }

  /** Its size is an estimate, and its times are those of the whole. */
  static Chunk partOf(Chunk whole, long from, long to, long digest) {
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
    dropChunksBefore(offset);
    endOffset = Math.max(endOffset, offset);
    if (!gaps.isEmpty()) {
      gaps = gaps.stream().filter(gap -> gap.getTo() > offset).toList();
      gapEnds = joined(gaps);
    }
  }

  /** The gaps among them stay, as those still tell of a loss. */
  void dropChunksBefore(long offset) {
    while (!closed.isEmpty() && closed.getFirst().getEndOffset() <= offset) {
      long size = closed.removeFirst().getBytes();
      bytes -= size;
      droppedBytes += size;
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
}
