package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.RetentionLimits;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Trim;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import org.jspecify.annotations.Nullable;

/**
 * A leader's care of its topic's retention. Only a committed Trim expires records, so replicas
 * never disagree on what is kept, and the only timer is for the moment when the oldest chunk
 * expires. What seems to have expired goes only once the topic's config has been confirmed.
 */
final class Retention {

  /** Long waits are taken in steps, in case a clock is set meanwhile. */
  private static final long MAX_WAIT_MS = 3_600_000;

  /** When records were found to have expired: by the members' clocks, and by monotonic time. */
  private record Moment(long wallMs, long steadyMs) {}

  /** The records before an offset were there at a monotonic time, whatever their dates say. */
  private record Sighting(long endOffset, long steadyMs) {}

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final MemberClocks clocks;
  private final RetentionChecks checks;
  private long keepMs = Long.MAX_VALUE;
  private long keepBytes = Long.MAX_VALUE;
  private long chunkMs = RetentionLimits.NONE.chunkMs();
  private long chunkBytes = RetentionLimits.NONE.chunkBytes();
  private Scheduler.@Nullable Timer expiry;
  private long waitInDoubtMs = Peers.HEARTBEAT_MS;
  private @Nullable Sighting misdated;

  /** The oldest chunk has records of an open transaction, so no timer runs. */
  private boolean awaitsMarker;

  /** It is set from the question to the catalog until the Trim has committed. */
  private @Nullable Runnable trimming;

  Retention(
      Host host, Replica replica, Leadership term, MemberClocks clocks, RetentionChecks checks) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.clocks = clocks;
    this.checks = checks;
    term.whenEnded(this::stop);
    // The last records of an idle partition may be among the inherited entries.
    term.whenOpen(this::onAppended);
  }

  /** Until this is called, everything is kept. */
  void configure(Topic topic) {
    RetentionLimits limits = RetentionLimits.of(topic);
    if (limits.ms() != keepMs || limits.bytes() != keepBytes) {
      keepMs = limits.ms();
      keepBytes = limits.bytes();
      chunkMs = limits.chunkMs();
      chunkBytes = limits.chunkBytes();
      enforce();
    }
  }

  /** The first offset of the open chunk if it has grown large or old enough, or else -1. */
  long chunkToClose(long nowMs) {
    Chunk open = misdated == null ? null : records().open();
    return open != null && misdated != null && open.getFirstOffset() < misdated.endOffset()
        ? open.getFirstOffset()
        : records().openChunkIfPast(chunkBytes, nowMs - chunkMs);
  }

  long chunkBytes() {
    return chunkBytes;
  }

  long chunkMs() {
    return chunkMs;
  }

  void onAppended() {
    if (awaitsMarker) {
      return;
    }
    boolean lacksTimer = expiry == null && keepMs != Long.MAX_VALUE;
    Chunk oldest = lacksTimer || data().bytes() >= keepBytes ? data().firstChunk() : null;
    if (oldest != null && (lacksTimer || isSurplus(oldest, data().bytes()))) {
      host.stripes().onLoop(this::enforce);
    }
  }

  void onMarker() {
    if (awaitsMarker) {
      enforce();
    } else {
      onAppended();
    }
  }

  private void enforce() {
    cancelExpiry();
    // While Apache Kafka leads, the copy follows its log start.
    if (trimming != null || !term.takesWrites() || Routes.isOnKafka(replica.route())) {
      return;
    }
    var now = new Moment(clocks.passedMs(), host.scheduler().nowMs());
    long expired = expiredBefore(now);
    Chunk oldest = data().firstChunk();
    awaitsMarker = oldest != null && !isStable(oldest);
    if (expired > 0) {
      trimming = () -> trim(Math.min(expired, expiredBefore(now)));
      checks.whenConfirmed(trimming);
    } else if (oldest != null && keepMs != Long.MAX_VALUE && !awaitsMarker) {
      awaitExpiry(oldest, now);
    }
  }

  /**
   * The confirmed config judges the records as of the question. The node may have been paused since
   * the answer, and what has aged meanwhile may be under a retention that was raised meanwhile.
   */
  private void trim(long beforeOffset) {
    Runnable next =
        () -> {
          trimming = null;
          enforce();
        };
    if (beforeOffset > 0) {
      term.propose(
          Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(beforeOffset)),
          _ -> next.run());
    } else {
      next.run();
    }
  }

  /** The end of the chunks that had expired at that moment, or zero. */
  private long expiredBefore(Moment moment) {
    long outlived =
        misdated != null && moment.steadyMs() - misdated.steadyMs() >= keepMs
            ? misdated.endOffset()
            : 0;
    long bytes = data().bytes();
    long end = 0;
    for (Chunk chunk : data().chunks()) {
      if (ageMs(chunk, moment) < keepMs
          && chunk.getEndOffset() > outlived
          && !isSurplus(chunk, bytes)) {
        break;
      }
      if (!isStable(chunk)) {
        break;
      }
      bytes -= chunk.getBytes();
      end = chunk.getEndOffset();
    }
    return end;
  }

  /** A chunk that is dated in the future would hold up all behind it, so it ages from now on. */
  private void awaitExpiry(Chunk oldest, Moment now) {
    if (misdated != null && oldest.getEndOffset() > misdated.endOffset()) {
      misdated = null;
    }
    if (misdated == null && oldest.getLastAppendMs() - now.wallMs() > chunkMs) {
      misdated = new Sighting(records().endOffset(), now.steadyMs());
    }
    long seenForMs = misdated == null ? 0 : now.steadyMs() - misdated.steadyMs();
    long waitMs = keepMs - Math.max(ageMs(oldest, now), seenForMs);
    // Where clocks differ, some may be about to be set.
    boolean agree = host.scheduler().wallClockMs() - now.wallMs() < chunkMs;
    waitInDoubtMs = agree ? Peers.HEARTBEAT_MS : Math.min(2 * waitInDoubtMs, MAX_WAIT_MS);
    expiry =
        host.scheduler()
            .after(Math.min(waitMs, agree ? MAX_WAIT_MS : waitInDoubtMs), this::enforce);
  }

  /** To expire an open transaction's records would make its commit partial. */
  private boolean isStable(Chunk chunk) {
    return chunk.getEndOffset() <= data().stableOffset();
  }

  private static long ageMs(Chunk chunk, Moment moment) {
    return Math.max(moment.wallMs() - chunk.getLastAppendMs(), 0);
  }

  private boolean isSurplus(ChunkOrBuilder oldest, long totalBytes) {
    return oldest.getClosed() && totalBytes - oldest.getBytes() >= keepBytes;
  }

  private History records() {
    return data().records();
  }

  private DataContent data() {
    return replica.state().data();
  }

  private void stop() {
    cancelExpiry();
    if (trimming != null) {
      checks.cancel(trimming);
    }
  }

  private void cancelExpiry() {
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
    }
  }
}
