package dev.baton.core.state;

import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.proto.Chunk;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Dates the chunks that came from Apache Kafka, whose times of append nobody knows.
 *
 * <p>The fold dates them by their records' timestamps, which a backfill makes far too old. Kafka
 * gives a record the age of the newest in its segment, and shows nobody where segments end. So a
 * chunk counts as young as any that may share a segment with it.
 */
public final class KafkaSegments {
  private KafkaSegments() {}

  /** Takes all of a partition's chunks from one on, and leaves Baton's own as they are. */
  public static Stream<Chunk> dated(List<Chunk> chunks, DataContent data, CleanupPolicy policy) {
    long copiedTo = data.imports().getCopiedTo();
    return IntStream.range(0, chunks.size())
        .mapToObj(i -> dateFirst(chunks.subList(i, chunks.size()), copiedTo, policy));
  }

  private static Chunk dateFirst(List<Chunk> chunks, long copiedTo, CleanupPolicy policy) {
    Chunk first = chunks.getFirst();
    long laterMs = 0;
    long bytesBetween = 0;
    for (Chunk next : chunks.subList(1, chunks.size())) {
      if (next.getFirstOffset() >= copiedTo || bytesBetween >= policy.segmentBytes()) {
        break;
      }
      laterMs = Math.max(laterMs, next.getLastAppendMs() - first.getLastAppendMs());
      bytesBetween += next.getBytes();
    }
    // Kafka's cleaner joins segments, whatever their times.
    laterMs = policy.compacts() ? laterMs : Math.min(laterMs, policy.segmentMs());
    return laterMs == 0
        ? first
        : first.toBuilder().setLastAppendMs(first.getLastAppendMs() + laterMs).build();
  }
}
