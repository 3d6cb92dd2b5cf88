package dev.baton.core.model;

import dev.baton.core.proto.Topic;

/** How much of each partition a topic keeps. {@link Long#MAX_VALUE} is no limit. */
public record RetentionLimits(long ms, long bytes) {
  public static final RetentionLimits NONE = new RetentionLimits(Long.MAX_VALUE, Long.MAX_VALUE);

  private static final long MAX_CHUNK_BYTES = 16 << 20;
  private static final long MIN_CHUNK_BYTES = 16 << 10;

  /** Whole chunks expire, so a partition keeps up to about this share more than it must. */
  private static final int CHUNKS_PER_RETENTION = 8;

  /** Under {@code cleanup.policy=compact} alone, nothing expires. */
  public static RetentionLimits of(Topic topic) {
    return CleanupPolicy.deletes(topic)
        ? new RetentionLimits(
            orNone(TopicSetting.RETENTION_MS.of(topic)),
            orNone(TopicSetting.RETENTION_BYTES.of(topic)))
        : NONE;
  }

  /** The size at which a chunk is closed. */
  public long chunkBytes() {
    return Math.clamp(bytes / CHUNKS_PER_RETENTION, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
  }

  /** The age at which a chunk is closed. */
  public long chunkMs() {
    return Math.max(ms / CHUNKS_PER_RETENTION, 1_000);
  }

  private static long orNone(long limit) {
    return limit < 0 ? Long.MAX_VALUE : limit;
  }
}
