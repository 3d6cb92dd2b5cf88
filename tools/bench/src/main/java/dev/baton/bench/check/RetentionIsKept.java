package dev.baton.bench.check;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The log's start passes only records that are older than the retention. Otherwise a broker could
 * hide lost records by saying that they had expired.
 */
final class RetentionIsKept implements Check {
  /** So many records of each retention period are remembered, which bounds the check's error. */
  private static final int MARKS = 64;

  private record Mark(long offset, long sentEpochMs) {}

  private final Retention retention;

  /** By rising offset and time. */
  private final Deque<Mark> marks = new ArrayDeque<>(1);

  RetentionIsKept(Retention retention) {
    this.retention = retention;
  }

  /** No broker can have had the record at that offset before that time. */
  void sent(long offset, long epochMs) {
    Mark last = marks.peekLast();
    if (last == null
        || (offset > last.offset() && epochMs - last.sentEpochMs() > retention.keptMs() / MARKS)) {
      marks.add(new Mark(offset, epochMs));
      if (marks.size() > MARKS + 1) {
        marks.remove();
      }
    }
  }

  /** An offset that will be kept for about half of the retention, or 0 if no record is older. */
  long safeOffset() {
    long oldEpochMs = System.currentTimeMillis() - retention.keptMs() / 2;
    return marks.stream()
        .filter(mark -> retention.keptMs() > 0 && mark.sentEpochMs() < oldEpochMs)
        .mapToLong(Mark::offset)
        .max()
        .orElse(0);
  }

  @Override
  public @Nullable String inspect(Event event, History history) {
    if (event instanceof Event.StartAudited(long start)) {
      for (Mark mark : marks.reversed()) {
        if (mark.offset() < start) {
          long ageMs = System.currentTimeMillis() - mark.sentEpochMs();
          return ageMs >= retention.certainMs()
              ? null
              : "the log starts at %d, but the record at %d was sent only %d ms ago"
                  .formatted(start, mark.offset(), ageMs);
        }
      }
    }
    return null;
  }
}
