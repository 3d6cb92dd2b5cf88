package dev.baton.core.compaction;

import dev.baton.core.model.RetentionLimits;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.state.Slots;

/**
 * Which neighbours may become one chunk. Whole chunks expire, so under {@code compact,delete} each
 * covers only a share of the retention.
 *
 * @param sealOffset no chunk spans it, so that a move's report can tell what was sealed
 */
record Merging(long maxBytes, long maxMs, long sealOffset) {
  private static final long MAX_BYTES = 8 << 20;

  Merging(RetentionLimits retention, long sealOffset) {
    this(Math.min(MAX_BYTES, retention.chunkBytes()), retention.chunkMs(), sealOffset);
  }

  /** Whether it is worth rewriting only to be merged. */
  boolean isSmall(Chunk chunk) {
    return chunk.getBytes() < maxBytes / 2;
  }

  boolean joins(ChunkOrBuilder first, Chunk next) {
    return first.getBytes() < maxBytes
        && next.getLastAppendMs() - first.getFirstAppendMs() <= maxMs
        && next.getEndOffset() - first.getFirstOffset() <= Slots.MAX_SPAN
        && (first.getEndOffset() > sealOffset || next.getEndOffset() <= sealOffset);
  }
}
