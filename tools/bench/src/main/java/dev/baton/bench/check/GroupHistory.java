package dev.baton.bench.check;

import java.util.Map;
import java.util.TreeMap;

/** What one group has read of one partition, and what it has committed there. */
final class GroupHistory {
  /** Ranges, from first offset to end, that the group jumped over. Empty in a sound run. */
  private final TreeMap<Long, Long> skipped = new TreeMap<>();

  private long readEnd;
  private long commitSent = Event.NO_COMMIT;
  private long commitAcknowledged = Event.NO_COMMIT;

  /** One past the highest offset read. */
  long readEnd() {
    return readEnd;
  }

  boolean hasRead(long offset) {
    Map.Entry<Long, Long> hole = skipped.floorEntry(offset);
    return offset < readEnd && (hole == null || offset >= hole.getValue());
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

  private void skip(long first, long end) {
    if (first < end) {
      skipped.put(first, end);
    }
  }
}
