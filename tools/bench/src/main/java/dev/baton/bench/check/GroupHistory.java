package dev.baton.bench.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one group has read of one partition, and what it has committed there. */
final class GroupHistory {
  /** Ranges, from first offset to end, that the group jumped over. Only compaction excuses any. */
  private final TreeMap<Long, Long> skipped = new TreeMap<>();

  /** Ranges, likewise, that retention deleted before the group got to them. */
  private final TreeMap<Long, Long> expired = new TreeMap<>();

  private long readEnd;
  private int expiredUnknown;
  private long commitSent = Event.NO_COMMIT;
  private long commitAcknowledged = Event.NO_COMMIT;

  /** One past the highest offset read. */
  long readEnd() {
    return readEnd;
  }

  boolean hasRead(long offset) {
    return offset < readEnd && !covers(skipped, offset) && !hasExpired(offset);
  }

  boolean hasExpired(long offset) {
    return covers(expired, offset);
  }

  /** How many of the expired offsets held messages that no client could name. */
  int expiredUnknown() {
    return expiredUnknown;
  }

  long skippedOffsets() {
    return skipped.entrySet().stream().mapToLong(it -> it.getValue() - it.getKey()).sum();
  }

  long firstUnread() {
    return skipped.isEmpty() ? readEnd : skipped.firstKey();
  }

  /** Retention has deleted the offsets from {@link #readEnd} up to a later start. */
  void expireUntil(long start, int unknown) {
    expired.put(readEnd, start);
    expiredUnknown += unknown;
    readEnd = start;
  }

  long highestCommitSent() {
    return commitSent;
  }

  long highestCommitAcknowledged() {
    return commitAcknowledged;
  }

  void read(long offset) {
    if (offset >= readEnd) {
      skip(readEnd, offset);
      readEnd = offset + 1;
      return;
    }
    Map.Entry<Long, Long> hole = skipped.floorEntry(offset);
    if (hole != null && offset < hole.getValue()) {
      skipped.remove(hole.getKey());
      skip(hole.getKey(), offset);
      skip(offset + 1, hole.getValue());
    }
  }

  void commitSent(long offset) {
    commitSent = Math.max(commitSent, offset);
  }

  void commitAcknowledged(long offset) {
    commitAcknowledged = Math.max(commitAcknowledged, offset);
  }

  private static boolean covers(NavigableMap<Long, Long> ranges, long offset) {
    Map.Entry<Long, Long> range = ranges.floorEntry(offset);
    return range != null && offset < range.getValue();
  }

  private void skip(long first, long end) {
    if (first < end) {
      skipped.put(first, end);
    }
  }
}
