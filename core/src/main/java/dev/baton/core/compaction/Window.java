package dev.baton.core.compaction;

import dev.baton.core.api.ReadLease;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Compact;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.KafkaSegments;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a partition's policy asks to have cleaned at one moment.
 *
 * @param feedsKafka whether an adopted Kafka's brokers may yet fetch the partition and lead it. One
 *     that missed a tombstone would bring its key back, and one that missed a marker would keep its
 *     transaction open for good
 * @param unwrittenFrom see {@link Adoptions#unwrittenFrom}
 */
record Window(
    DataContent data, CleanupPolicy policy, Ages ages, boolean feedsKafka, long unwrittenFrom) {
  /** Kafka's 1 GiB would leave most of a table's bytes to superseded values. */
  private static final long MAX_SEGMENT_BYTES = 64 << 20;

  /** A record waits for the youngest of its chunk, so it lags by up to this share more. */
  private static final int CHUNKS_PER_LAG = 4;

  /** Bounds the chunks of a partition whose two lags are equal. */
  private static final int MOST_CHUNKS_PER_LAG = 64;

  /** Most transactions end sooner. */
  private static final long HELD_AFTER_MS = 5_000;

  /** Where a pass should end, or zero if none is due. */
  long end() {
    List<Chunk> cleanable = cleanable();
    if (isWorthCleaning(cleanable)) {
      return cleanable.getLast().getEndOffset();
    }
    long horizon = tombstonesBefore();
    List<Chunk> cleaned = data.cleaned().chunks();
    return cleaned.stream().anyMatch(chunk -> hasTombstoneBefore(chunk, horizon))
        ? cleaned.getLast().getEndOffset()
        : 0;
  }

  /** The chunks that would be due for a pass, but for an open transaction. */
  List<Chunk> heldBack() {
    List<Chunk> held =
        data.records().chunks().stream()
            .filter(chunk -> chunk.getEndOffset() > data.stableOffset() && !keepsMarkers())
            .takeWhile(
                chunk -> ages.ofOldestMs(chunk) >= Math.max(policy.minLagMs(), HELD_AFTER_MS))
            .toList();
    // The first can be far older than the transaction.
    return held.size() > 1 && isWorthCleaning(held.subList(1, held.size())) ? held : List.of();
  }

  /** The open chunk, if it must be closed for a pass to come in time. */
  @Nullable Chunk chunkToClose() {
    Chunk open = data.records().open();
    return open != null && !keepsMarkers() && (holdsUpPass(open) || spansBothLags(open))
        ? open
        : null;
  }

  private boolean holdsUpPass(Chunk open) {
    return open.getFirstOffset() <= data.stableOffset()
        && ages.ofOldestMs(open) >= policy.minLagMs() / CHUNKS_PER_LAG
        && isWorthCleaning(data.records().chunks())
        && !isWorthCleaning(cleanable());
  }

  /** A later record would not have the minimum lag by the time that the first has the maximum. */
  private boolean spansBothLags(Chunk open) {
    long spanMs =
        Math.max(policy.maxLagMs() - policy.minLagMs(), policy.minLagMs() / MOST_CHUNKS_PER_LAG);
    return policy.minLagMs() > 0 && ages.ofOldestMs(open) >= spanMs;
  }

  /**
   * Tombstones below this offset may go. Their time counts from when they were first cleaned, as a
   * consumer may have read an older value until then. The last stable record always stays, or a
   * consumer that waits to reach the end never would.
   */
  long tombstonesBefore() {
    long leaseMs = ReadLease.lengthUnder(policy);
    return data.cleaned().marks().stream()
        .filter(mark -> !feedsKafka && ages.ofMs(mark) - leaseMs >= policy.tombstoneMs())
        .mapToLong(mark -> Math.min(mark.getOffset(), data.stableOffset() - 1))
        .reduce(0, Math::max);
  }

  /** Whether some cleaned tombstones have yet to be given a time. */
  boolean needsMark() {
    List<Compact.Mark> marks = data.cleaned().marks();
    long markedTo = marks.isEmpty() ? 0 : marks.getLast().getOffset();
    return data.cleaned().chunks().stream()
        .anyMatch(chunk -> chunk.hasFirstTombstone() && chunk.getEndOffset() > markedTo);
  }

  static boolean hasTombstoneBefore(Chunk cleaned, long offset) {
    return cleaned.hasFirstTombstone() && cleaned.getFirstTombstone() < offset;
  }

  /** The chunks that may be cleaned for the first time. Every bound on a window belongs here. */
  private List<Chunk> cleanable() {
    return KafkaSegments.dated(data.records().chunks(), data, policy)
        // Every pass removes markers.
        .takeWhile(_ -> !keepsMarkers())
        .takeWhile(chunk -> chunk.getEndOffset() <= unwrittenFrom)
        // A record that may yet be aborted must not supersede a committed one.
        .takeWhile(chunk -> chunk.getEndOffset() <= data.stableOffset())
        .takeWhile(chunk -> !mayEndInLastStableAbort(chunk))
        .takeWhile(chunk -> chunk.getClosed() && ages.ofYoungestMs(chunk) >= policy.minLagMs())
        .toList();
  }

  /** Without that batch, nothing would take a consumer up to the stable offset. */
  private boolean mayEndInLastStableAbort(Chunk chunk) {
    return chunk.getEndOffset() == data.stability().openFrom()
        && chunk.getEndOffset() < data.stability().abortedBefore();
  }

  private boolean keepsMarkers() {
    return feedsKafka && data.imports().getTransactionalTo() > 0;
  }

  private boolean isWorthCleaning(List<Chunk> dirty) {
    if (dirty.isEmpty()) {
      return false;
    }
    long ageMs = ages.ofOldestMs(dirty.getFirst());
    long bytes = dirty.stream().mapToLong(Chunk::getBytes).sum();
    boolean rolled =
        ageMs >= policy.segmentMs() || bytes >= Math.min(policy.segmentBytes(), MAX_SEGMENT_BYTES);
    return ageMs >= policy.maxLagMs()
        || (rolled && bytes >= policy.dirtyRatio() * (bytes + data.cleaned().bytes()));
  }
}
