package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.model.RetentionLimits;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.ChunkOrBuilder;
import dev.baton.core.proto.CleaningPass;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Trim;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.History;
import dev.baton.core.state.KafkaSegments;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A leader's care of its topic's retention. Only a committed Trim expires records, so replicas
 * never disagree on what is kept, and the only timer is for the moment when the oldest chunk
 * expires. What seems to have expired goes only once the topic's config has been confirmed.
 *
 * <p>Four things hold expired chunks back: an open transaction, whose commit would be partial, the
 * consumers that have waited for it, an adopted Kafka that has yet to get them, and a pass of
 * compaction, which a Trim of its inputs ends. All give way once a disk needs the room.
 */
final class Retention {

  /** Long waits are taken in steps, in case a clock is set meanwhile. */
  private static final long MAX_WAIT_MS = 3_600_000;

  /** While the oldest chunk is held back. A timer, unlike a notice of the end, cannot be missed. */
  private static final long LOOK_MS = 500;

  // The expired bytes that a partition may keep on a disk that is filling, and on a low one.
  private static final long OVERDUE_BYTES_IF_FILLING = 64 << 20;
  private static final long OVERDUE_BYTES_IF_LOW = 256 << 10;

  /** When records were found to have expired: by the members' clocks, and by monotonic time. */
  private record Moment(long wallMs, long steadyMs) {}

  /** The records before an offset were there at a monotonic time, whatever their dates say. */
  private record Sighting(long endOffset, long steadyMs) {}

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final MemberClocks clocks;
  private final RetentionChecks checks;
  private final OpenTransactions transactions;
  private final HeldReaders readers = new HeldReaders();
  private long keepMs = Long.MAX_VALUE;
  private long keepBytes = Long.MAX_VALUE;
  private long chunkMs = RetentionLimits.NONE.chunkMs();
  private long chunkBytes = RetentionLimits.NONE.chunkBytes();

  /** Only of a topic that was adopted from Kafka. */
  private @Nullable CleanupPolicy policy;

  private Scheduler.@Nullable Timer expiry;
  private long waitInDoubtMs = Peers.HEARTBEAT_MS;
  private @Nullable Sighting misdated;

  private boolean hasLooked;
  private boolean watchesReaders;
  private boolean isOldestHeldBack;
  private boolean yieldsToPass;

  /** A pass that starts once the present Trim has committed. */
  private @Nullable Runnable nextPass;

  /** It is set from the question to the catalog until the Trim has committed. */
  private @Nullable Runnable trimming;

  Retention(
      Host host,
      Replica replica,
      Leadership term,
      MemberClocks clocks,
      RetentionChecks checks,
      OpenTransactions transactions) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.clocks = clocks;
    this.checks = checks;
    this.transactions = transactions;
    term.whenEnded(this::stop);
    // The last records of an idle partition may be among the inherited entries.
    term.whenOpen(this::onAppended);
  }

  /** Until this is called, everything is kept. */
  void configure(Topic topic) {
    RetentionLimits limits = RetentionLimits.of(topic);
    policy = topic.getKafkaId().isEmpty() ? null : CleanupPolicy.of(topic);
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
    if (!watchesReaders && data().stableOffset() < data().endOffset()) {
      watchesReaders = true;
      host.stripes().onLoop(this::watchReaders);
    }
    if (isOldestHeldBack) {
      return;
    }
    boolean lacksTimer = expiry == null && keepMs != Long.MAX_VALUE;
    Chunk oldest = lacksTimer || data().bytes() >= keepBytes ? data().firstChunk() : null;
    if (oldest != null && (lacksTimer || isSurplus(oldest, data().bytes()))) {
      host.stripes().onLoop(this::enforce);
    }
  }

  /**
   * Starts a pass after the Trim that is under way, and spares its inputs until {@link #resume}.
   */
  void yieldTo(Runnable pass) {
    if (trimming == null) {
      yieldsToPass = true;
      pass.run();
    } else {
      nextPass = pass;
    }
  }

  void resume() {
    nextPass = null;
    yieldsToPass = false;
    enforce();
  }

  /** For chunks that are due to be cleaned. That may free nothing, so one disk is no reason. */
  void makeRoomAmong(List<Chunk> held) {
    long spareBytes = Shares.ofMostMembers(host, replica.route(), Retention::overdueShare);
    transactions.abortBefore(crowdingBefore(held, spareBytes));
  }

  private long swappedTo() {
    CleaningPass pass = data().cleaned().pass();
    return pass == null ? 0 : pass.getDoneTo();
  }

  private long spareBytes() {
    return Shares.leastOfAll(host, replica.route(), Retention::overdueShare);
  }

  private void enforce() {
    cancelExpiry();
    // While Apache Kafka leads, the copy follows its log start.
    if (trimming != null || !term.takesWrites() || Routes.isOnKafka(replica.route())) {
      return;
    }
    var now = new Moment(clocks.agedToMs(), host.scheduler().nowMs());
    Chunk oldest = data().firstChunk();
    List<Chunk> expired = expiredAt(now);
    if (watchesReaders) {
      noteReaders();
    } else {
      watchReaders();
    }
    if (trimmableBefore(expired) > 0 || crowdingBefore(expired) > 0) {
      long end = expired.getLast().getEndOffset();
      trimming =
          () -> trim(expiredAt(now).stream().takeWhile(it -> it.getEndOffset() <= end).toList());
      checks.whenConfirmed(trimming);
    } else if (!expired.isEmpty()) {
      isOldestHeldBack = true;
      expiry = host.scheduler().after(LOOK_MS, this::enforce);
    } else if (oldest != null && keepMs != Long.MAX_VALUE) {
      awaitExpiry(datedChunks().next(), now);
    }
  }

  /**
   * While a transaction is open, as what it holds back may expire just after its end, even under a
   * retention that is set only then.
   */
  private void watchReaders() {
    boolean leads = term.takesWrites();
    watchesReaders = leads && data().stableOffset() < data().endOffset();
    if (leads) {
      noteReaders();
    }
    if (watchesReaders) {
      host.scheduler().after(LOOK_MS, this::watchReaders);
    }
  }

  /**
   * A new leader cannot know who has waited, or for how long. So it takes all records for held
   * back, since the oldest was written.
   */
  private void noteReaders() {
    long nowMs = host.scheduler().nowMs();
    Chunk oldest = hasLooked ? null : data().firstChunk();
    if (oldest != null && data().hadTransactions()) {
      readers.inherit(data().startOffset(), clocks.agedToMs() - oldest.getFirstAppendMs(), nowMs);
    }
    hasLooked = true;
    readers.note(data().stableOffset(), data().endOffset(), keepMs, nowMs);
  }

  /**
   * The confirmed config judges the records as of the question. The node may have been paused since
   * the answer, and what has aged meanwhile may be under a retention that was raised meanwhile.
   */
  private void trim(List<Chunk> expired) {
    transactions.abortBefore(crowdingBefore(expired));
    long beforeOffset = trimmableBefore(expired);
    if (beforeOffset > 0) {
      term.propose(
          Entry.newBuilder().setTrim(Trim.newBuilder().setBeforeOffset(beforeOffset)),
          _ -> onTrimmed());
    } else {
      onTrimmed();
    }
  }

  private void onTrimmed() {
    trimming = null;
    Runnable pass = nextPass;
    nextPass = null;
    if (pass != null) {
      yieldTo(pass);
    }
    enforce();
  }

  /** No chunk that ends past this offset may go while the disks have room. */
  private long heldFrom() {
    long readTo = Math.min(data().stableOffset(), readers.offset());
    long sentTo = Math.min(readTo, Adoptions.unwrittenFrom(replica.route(), data().imports()));
    return Math.min(sentTo, yieldsToPass ? swappedTo() : Long.MAX_VALUE);
  }

  /** The end of those that may go, or zero. */
  private long trimmableBefore(List<Chunk> expired) {
    long limit = crowdingBefore(expired) > 0 ? data().stableOffset() : heldFrom();
    return expired.stream()
        .mapToLong(Chunk::getEndOffset)
        .filter(it -> it <= limit)
        .max()
        .orElse(0);
  }

  /** Whatever holds back a record before this offset keeps more than the disks can spare. */
  private long crowdingBefore(List<Chunk> expired) {
    return crowdingBefore(expired, spareBytes());
  }

  private long crowdingBefore(List<Chunk> due, long spareBytes) {
    for (Chunk chunk : due.reversed()) {
      spareBytes -= chunk.getBytes();
      if (spareBytes < 0) {
        return chunk.getEndOffset() > heldFrom() ? chunk.getEndOffset() : 0;
      }
    }
    return 0;
  }

  private static long overdueShare(NodeState node) {
    if (node.getDiskLow()) {
      return OVERDUE_BYTES_IF_LOW;
    }
    return node.getDiskFilling() ? OVERDUE_BYTES_IF_FILLING : 0;
  }

  /** The chunks that had expired at that moment, oldest first. */
  private List<Chunk> expiredAt(Moment moment) {
    long outlived =
        misdated != null && moment.steadyMs() - misdated.steadyMs() >= keepMs
            ? misdated.endOffset()
            : 0;
    long bytes = data().bytes();
    var expired = new ArrayList<Chunk>();
    for (Iterator<Chunk> chunks = datedChunks(); chunks.hasNext(); ) {
      Chunk chunk = chunks.next();
      if (ageMs(chunk, moment) < keepMs
          && chunk.getEndOffset() > outlived
          && !isSurplus(chunk, bytes)) {
        break;
      }
      bytes -= chunk.getBytes();
      expired.add(chunk);
    }
    return expired;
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
    boolean agree =
        host.scheduler().wallClockMs() - now.wallMs() < chunkMs && clocks.areStepsFinal();
    waitInDoubtMs = agree ? Peers.HEARTBEAT_MS : Math.min(2 * waitInDoubtMs, MAX_WAIT_MS);
    expiry =
        host.scheduler()
            .after(Math.min(waitMs, agree ? MAX_WAIT_MS : waitInDoubtMs), this::enforce);
  }

  private Iterator<Chunk> datedChunks() {
    ClockSteps steps = clocks.steps();
    Stream<Chunk> chunks =
        policy == null
            ? data().chunks().stream()
            : KafkaSegments.dated(data().chunks(), data(), policy);
    return chunks
        .map(it -> it.toBuilder().setLastAppendMs(steps.redate(it.getLastAppendMs())).build())
        .iterator();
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
    isOldestHeldBack = false;
    if (expiry != null) {
      expiry.cancel();
      expiry = null;
    }
  }
}
