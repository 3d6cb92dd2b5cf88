package dev.baton.kafka.fetch;

import dev.baton.core.model.PartitionId;
import dev.baton.core.port.Scheduler;
import dev.baton.kafka.memory.Limits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.requests.FetchMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that a consumer fetches from this node. It queues those in which something may
 * have changed, and a fetch looks at no others. A fetch without a session gets one for its own
 * length.
 */
final class FetchSession {
  private final Scheduler scheduler;
  private final Tails tails;

  private final int id;
  private final boolean usesTopicIds;
  private final Map<Cursor.Key, Cursor> cursors = new LinkedHashMap<>();
  private final Map<Integer, Integer> cursorsByTopic = new HashMap<>();
  private final Deque<Cursor> changed = new ArrayDeque<>();
  private List<Cursor> added = new ArrayList<>(0);
  private int nextEpoch = 1;
  private long missingBytes;
  private long nextAnswerAtMs;
  private @Nullable LongPoll poll;

  FetchSession(Scheduler scheduler, Tails tails, int id, boolean usesTopicIds) {
    this.scheduler = scheduler;
    this.tails = tails;

    this.id = id;
    this.usesTopicIds = usesTopicIds;
  }

  /** Otherwise it ends with its one fetch. */
  boolean isLasting() {
    return id != FetchMetadata.INVALID_SESSION_ID;
  }

  int id() {
    return id;
  }

  /** Cursors are keyed, and answered, in the way that the first request named their topics. */
  boolean usesTopicIds() {
    return usesTopicIds;
  }

  int size() {
    return cursors.size();
  }

  Set<Integer> topicNumbers() {
    return cursorsByTopic.keySet();
  }

  /** Whether the epoch is the one that follows the last request's. If so, it is used up. */
  boolean advance(int epoch) {
    if (epoch != nextEpoch) {
      return false;
    }
    nextEpoch = FetchMetadata.nextEpoch(epoch);
    return true;
  }

  /** Counts what a request names in vain, and says whether the session can still hold that. */
  boolean takesMissing(long bytes) {
    missingBytes += bytes;
    return missingBytes <= Limits.SESSION_MISSING_BYTES;
  }

  void update(FetchMessage request) {
    for (int i = 0; i < request.positions.size(); i++) {
      FetchMessage.Position asked = request.positions.get(i);
      Cursor cursor = cursors.get(asked.key());
      if (cursor == null) {
        cursor = new Cursor(this, asked.key());
        cursors.put(asked.key(), cursor);
        added.add(cursor);
      }
      cursor.offset = asked.offset();
      cursor.oversizedAt = cursor.maxBytes == asked.maxBytes() ? cursor.oversizedAt : -1;
      cursor.maxBytes = asked.maxBytes();
      cursor.leaderEpoch = asked.leaderEpoch();
      queue(cursor);
    }
    for (int i = 0; i < request.forgotten.size(); i++) {
      Cursor cursor = cursors.remove(request.forgotten.get(i));
      if (cursor != null) {
        cursor.removed = true;
        unbind(cursor);
      }
    }
  }

  /** The cursors that are new since this was last asked. */
  List<Cursor> takeAdded() {
    if (added.isEmpty()) {
      return List.of();
    }
    List<Cursor> taken = added;
    added = new ArrayList<>(0);
    return taken;
  }

  void bind(Cursor cursor, PartitionId partition) {
    cursor.tail = tails.of(partition);
    cursor.tail.add(cursor);
    cursorsByTopic.merge(partition.topic(), 1, Integer::sum);
  }

  void unbind(Cursor cursor) {
    Tail tail = cursor.tail;
    if (tail != null) {
      tail.remove(cursor);
      cursorsByTopic.computeIfPresent(tail.partition.topic(), (_, n) -> n == 1 ? null : n - 1);
      cursor.tail = null;
    }
    cancelRevisit(cursor);
  }

  /** Has the cursor looked at again after a delay, for a change that no watch would report. */
  void revisit(Cursor cursor, long delayMs) {
    cancelRevisit(cursor);
    if (!cursor.removed) {
      cursor.revisit = scheduler.after(delayMs, () -> wake(cursor));
    }
  }

  /** Puts the cursor at the end of the line, so that partitions with a backlog take turns. */
  void queue(Cursor cursor) {
    if (!cursor.queued) {
      cursor.queued = true;
      changed.add(cursor);
    }
  }

  void queueFirst(Cursor cursor) {
    if (cursor.queued) {
      changed.removeLastOccurrence(cursor);
    }
    cursor.queued = true;
    changed.addFirst(cursor);
  }

  @Nullable Cursor nextChanged() {
    Cursor cursor = changed.poll();
    while (cursor != null && cursor.removed) {
      cursor = changed.poll();
    }
    if (cursor != null) {
      cursor.queued = false;
    }
    return cursor;
  }

  Iterable<Cursor> cursors() {
    return cursors.values();
  }

  /** Records wait until then, so that more can share the answer. */
  long nextAnswerAtMs() {
    return nextAnswerAtMs;
  }

  void setNextAnswerAtMs(long atMs) {
    nextAnswerAtMs = atMs;
  }

  /** The fetch in progress. A session has one at a time. */
  @Nullable LongPoll poll() {
    return poll;
  }

  void setPoll(@Nullable LongPoll poll) {
    this.poll = poll;
  }

  void close() {

    for (Cursor cursor : cursors.values()) {
      cursor.removed = true;
      unbind(cursor);
    }
    cursors.clear();
  }

  void wake(Cursor cursor) {
    queue(cursor);
    if (poll != null) {
      poll.wake();
    }
  }

  private static void cancelRevisit(Cursor cursor) {
    if (cursor.revisit != null) {
      cursor.revisit.cancel();
      cursor.revisit = null;
    }
  }
}
