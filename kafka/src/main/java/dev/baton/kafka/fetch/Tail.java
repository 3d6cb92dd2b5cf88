package dev.baton.kafka.fetch;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.Broker;
import dev.baton.core.api.ReadLease;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Stability;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.CachedBatch;
import dev.baton.kafka.mirror.Mirror;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The end of a partition, as one client loop knows it: the route, the bounds and the latest small
 * batches. They are facts, so a consumer that keeps up is served without the protocol loop.
 */
final class Tail implements Broker.Watcher {
  /** For how long it follows the leader's end once it has been asked to. */
  static final long FOLLOW_MS = 2_000;

  final PartitionId partition;

  /** The room that one batch took in the last read from the store, as a guess for the next. */
  long batchCost;

  /** The replica's, as of that read. The batches here are its copies, and no fresher. */
  ReadLease readLease = ReadLease.NONE;

  /** Reads of the replica that took too long for their fetches, and have yet to end. */
  int abandonedReads;

  private final ObjIntConsumer<Tail> whenCached;
  private final Broker.Watch watch;
  private final Mirror mirror;
  private final Deque<CachedBatch> batches = new ArrayDeque<>(2);
  private @Nullable Route route;
  private boolean known;
  private long startOffset = -1;
  private long endOffset = -1;
  private Stability stability = Stability.PLAIN;

  /** The batches from here to the end are all held. */
  private long cachedFrom;

  /** The first of the cursors that are bound here, which are linked to each other. */
  private @Nullable Cursor cursors;

  private boolean usedSinceSweep;
  private @Nullable LeaderEnd leader;
  private @Nullable FollowerLease lease;

  Tail(Mirror mirror, PartitionId partition, ObjIntConsumer<Tail> whenCached) {
    this.partition = partition;
    this.whenCached = whenCached;
    this.mirror = mirror;
    this.route = mirror.route(partition);
    this.watch = mirror.watch(partition, this, this::cache);
  }

  /** False until the protocol loop has first given the bounds. */
  boolean isKnown() {
    return known;
  }

  @Nullable Route route() {
    return route;
  }

  /** Of this node's replica. */
  long startOffset() {
    return startOffset;
  }

  /** -1 if this node has no replica, and does not follow the leader's end. */
  long endOffset() {
    return leader == null ? endOffset : Math.max(endOffset, leader.endOffset());
  }

  /** Kafka's last stable offset, or likewise -1. */
  long stableOffset() {
    long here = ownReadableEnd(true);
    return leader == null ? here : Math.max(here, leader.stableOffset());
  }

  /** Where the records end that a consumer may be given. */
  long readableEnd(boolean readCommitted) {
    return readCommitted ? stableOffset() : endOffset();
  }

  /** For a consumer that stays here, though this node's replica may fall behind or be deleted. */
  void followLeader() {
    if (leader == null) {
      leader = new LeaderEnd(mirror, partition, this::wakeCursors);
    }
    leader.follow(FOLLOW_MS, endOffset, ownReadableEnd(true));
  }

  FollowerLease lease() {
    if (lease == null) {
      lease = new FollowerLease(mirror, this);
    }
    return lease;
  }

  /** False for a while after the leader has failed to give its end. */
  boolean reachesLeader() {
    return leader == null || !leader.hasJustFailed();
  }

  boolean isOnlyAtLeader(long offset, boolean readCommitted) {
    long own = ownReadableEnd(readCommitted);
    return offset >= own && readableEnd(readCommitted) > own;
  }

  /** As {@link Broker#read} or {@link Broker#readCommitted}, or null if that must be asked. */
  @Nullable Found readCached(long offset, int maxBytes, boolean readCommitted, boolean atLeader) {
    long start =
        isOnlyAtLeader(offset, readCommitted) ? requireNonNull(leader).startOffset() : startOffset;
    if (offset < start || offset > endOffset()) {
      return null;
    }
    if (offset >= readableEnd(readCommitted)) {
      return reading(List.of(), start);
    }
    // Only the core knows which transactions were aborted.
    boolean mayMeetAborted = readCommitted && offset < stability.abortedBefore();
    return atLeader || offset < cachedFrom || mayMeetAborted || !isLeased()
        ? null
        : reading(cached(offset, ownReadableEnd(readCommitted), maxBytes), start);
  }

  void add(Cursor cursor) {
    cursor.previous = null;
    cursor.next = cursors;
    if (cursors != null) {
      cursors.previous = cursor;
    }
    cursors = cursor;
  }

  void remove(Cursor cursor) {
    if (cursor.previous == null) {
      cursors = cursor.next;
    } else {
      cursor.previous.next = cursor.next;
    }
    if (cursor.next != null) {
      cursor.next.previous = cursor.previous;
    }
    cursor.previous = null;
    cursor.next = null;
    usedSinceSweep = true;
  }

  void onRoute(@Nullable Route latest) {
    route = latest;
    wakeCursors();
  }

  private void cache(CachedBatch batch) {
    if (batch.baseOffset() != endOffset) {
      cachedFrom = batch.baseOffset();
    }
    endOffset = batch.endOffset();
    batches.add(batch);
    whenCached.accept(this, batch.size());
    wakeCursors();
  }

  @Override
  public void onBounds(long start, long end) {
    if (end != endOffset) {
      cachedFrom = end;
    }
    known = true;
    startOffset = start;
    endOffset = end;
    wakeCursors();
  }

  @Override
  public void onStability(Stability latest) {
    stability = latest;
    wakeCursors();
  }

  /** A cached value must not outlive its tombstone in the store, or a deleted key would return. */
  @Override
  public void onCleaned(long cleanedTo) {
    cachedFrom = Math.max(cachedFrom, cleanedTo);
  }

  /** Gives the size of its payload. */
  int evictOldest() {
    CachedBatch oldest = batches.removeFirst();
    cachedFrom = Math.max(cachedFrom, oldest.endOffset());
    oldest.evict();
    return oldest.size();
  }

  boolean closeIfUnused() {
    boolean unused = cursors == null && !usedSinceSweep;
    usedSinceSweep = false;
    if (unused) {
      watch.cancel();
    }
    return unused;
  }

  private boolean isLeased() {
    Topic topic = mirror.catalog().topic(partition.topic());
    return topic != null && readLease.allows(topic, mirror.scheduler());
  }

  /** The leader may have ended a transaction of whose abort this replica has yet to hear. */
  private long ownReadableEnd(boolean readCommitted) {
    return readCommitted ? stability.stableOffset(startOffset, endOffset) : endOffset;
  }

  private Found reading(List<CachedBatch> found, long start) {
    return new Found(Status.OK, found, start, endOffset(), stableOffset(), List.of());
  }

  private List<CachedBatch> cached(long offset, long until, int maxBytes) {
    if (batches.getLast().baseOffset() <= offset) {
      return List.of(batches.getLast());
    }
    var run = new ArrayList<CachedBatch>(4);
    for (var older = batches.descendingIterator(); older.hasNext(); ) {
      CachedBatch batch = older.next();
      if (batch.baseOffset() < until) {
        run.add(batch);
      }
      if (batch.baseOffset() <= offset) {
        break;
      }
    }
    Collections.reverse(run);
    long bytes = 0;
    for (int i = 0; i < run.size(); i++) {
      bytes += run.get(i).size();
      if (bytes > maxBytes && i > 0) {
        return run.subList(0, i);
      }
    }
    return run;
  }

  void wakeCursors() {
    for (Cursor cursor = cursors; cursor != null; cursor = cursor.next) {
      cursor.session.wake(cursor);
    }
  }
}
