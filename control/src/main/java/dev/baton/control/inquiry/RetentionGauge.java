package dev.baton.control.inquiry;

import dev.baton.core.model.RetentionLimits;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Topic;
import java.util.Arrays;
import java.util.List;

/**
 * Tells how near a partition's records are to deletion. Retention deletes a whole chunk, once its
 * last record is old enough or enough bytes follow it.
 */
final class RetentionGauge {
  private final long[] endOffsets;
  private final double[] used;

  RetentionGauge(Topic topic, List<Chunk> chunks, long wallClockMs) {
    RetentionLimits keep = RetentionLimits.of(topic);
    endOffsets = new long[chunks.size()];
    used = new double[chunks.size()];
    long laterBytes = 0;
    for (int i = chunks.size() - 1; i >= 0; i--) {
      Chunk chunk = chunks.get(i);
      long ageMs = wallClockMs - chunk.getLastAppendMs();
      endOffsets[i] = chunk.getEndOffset();
      used[i] = Math.max(share(ageMs, keep.ms()), share(laterBytes, keep.bytes()));
      laterBytes += chunk.getBytes();
    }
  }

  /** From 0 to 1, and 0 beyond the last record. */
  double usedAt(long offset) {
    int found = Arrays.binarySearch(endOffsets, offset);
    int chunk = found >= 0 ? found + 1 : -found - 1;
    return chunk < used.length ? used[chunk] : 0;
  }

  private static double share(long amount, long limit) {
    return limit == Long.MAX_VALUE ? 0 : Math.clamp((double) amount / Math.max(limit, 1), 0, 1);
  }
}
