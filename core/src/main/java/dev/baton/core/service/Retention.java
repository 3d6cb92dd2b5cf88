package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Trim;
import dev.baton.core.state.History;
import org.jspecify.annotations.Nullable;

/**
 * A leader's care of its topic's retention. Only a committed Trim expires records, so replicas
 * never disagree on what is kept, and the only timer is for the moment when the oldest chunk
 * expires.
 */
final class Retention {
  private static final long MAX_CHUNK_BYTES = 16 << 20;
  private static final long MIN_CHUNK_BYTES = 16 << 10;

  /** Whole chunks expire, so a partition keeps up to about this share more than it must. */
  private static final int CHUNKS_PER_RETENTION = 8;

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final RetentionClock clock;
  private long keepMs = Long.MAX_VALUE;
  private long keepBytes = Long.MAX_VALUE;
  private Scheduler.@Nullable Timer expiry;
  private boolean trimming;

  Retention(Host host, Replica replica, Leadership term) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    clock = new RetentionClock(host, replica);
    term.whenEnded(this::cancelExpiry);
    // The last records of an idle partition may be among the inherited entries.
    term.whenOpen(this::onAppended);
  }

  /** Until this is called, everything is kept. */
  void configure(Topic topic) {
    long ms = orForEver(TopicSetting.RETENTION_MS.of(topic));
    long bytes = orForEver(TopicSetting.RETENTION_BYTES.of(topic));
    if (ms != keepMs || bytes != keepBytes) {
      keepMs = ms;
      keepBytes = bytes;
      enforce();
    }
  }

  /** The time to give a batch that is appended now. */
  long appendMs() {
    return clock.appendMs();
  }

  /** The first offset of the open chunk if it has grown large or old enough, or else -1. */
  long chunkToClose(long nowMs) {
    long maxBytes = Math.clamp(keepBytes / CHUNKS_PER_RETENTION, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    long maxMs = Math.max(keepMs / CHUNKS_PER_RETENTION, 1_000);
    return records().openChunkIfPast(maxBytes, nowMs - maxMs);
  }

  void onAppended() {
    boolean lacksTimer = expiry == null && keepMs != Long.MAX_VALUE;
    Chunk oldest = lacksTimer || records().bytes() >= keepBytes ? records().first() : null;
    if (oldest != null && (lacksTimer || isSurplus(oldest, records().bytes()))) {
      enforce();
    }
  }

  private void enforce() {
    cancelExpiry();
    if (trimming || !term.takesWrites()) {
      return;
    }
    long nowMs = clock.expiryMs();
    long bytes = records().bytes();
    long trimBefore = 0;
    for (Chunk chunk : records().chunks()) {
      long ageMs = Math.max(nowMs - chunk.getLastAppendMs(), 0);
      if (ageMs < keepMs && !isSurplus(chunk, bytes)) {
        if (trimBefore == 0 && keepMs != Long.MAX_VALUE) {
          expiry =
              host.scheduler().after(Math.min(keepMs - ageMs, clock.nextLookMs()), this::enforce);
        }
        break;
      }
      bytes -= chunk.getBytes();
      trimBefore = chunk.getEndOffset();
    }
    if (trimBefore > 0) {
      trimming = true;
      term.propose(
          Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(trimBefore)),
          _ -> {
            trimming = false;
            enforce();
          });
    }
  }

  private boolean isSurplus(ChunkOrBuilder oldest, long totalBytes) {
    return oldest.getClosed() && totalBytes - oldest.getBytes() >= keepBytes;
  }

  private History records() {
    return replica.state().data().records();
  }

  private void cancelExpiry() {
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
    }
  }

  private static long orForEver(long limit) {
    return limit < 0 ? Long.MAX_VALUE : limit;
  }
}
