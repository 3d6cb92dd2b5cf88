package dev.baton.sim.crowd;

import dev.baton.sim.world.Violation;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Every message, by its number in the order of sending. It fails unless each is read once, in its
 * partition, at the offset that it was acknowledged at, and in its producer's order.
 */
final class Ledger {
  static final long NONE = -1;

  /** Of a message that is known to be stored, but not where. */
  static final long SOMEWHERE = -2;

  private record Lane(int producer, int partition) {}

  private final LongArrayList sentAtMs = new LongArrayList();
  private final IntArrayList producers = new IntArrayList();
  private final IntArrayList partitions = new IntArrayList();
  private final LongArrayList acknowledgedOffsets = new LongArrayList();
  private final LongArrayList readOffsets = new LongArrayList();
  private final Map<Lane, Integer> lastRead = new HashMap<>();
  private int firstUnread;

  /** Gives the message its number. */
  int sent(int producer, int partition, long nowMs) {
    sentAtMs.addLong(nowMs);
    producers.addInt(producer);
    partitions.addInt(partition);
    acknowledgedOffsets.addLong(NONE);
    readOffsets.addLong(NONE);
    return count() - 1;
  }

  void acknowledged(int message, long offset) {
    acknowledgedOffsets.setLong(message, offset);
    compareOffsets(message);
  }

  /** Gives the time at which it was sent. */
  long read(int message, int partition, long offset) {
    Violation.unless(
        message >= 0 && message < count() && partitions.getInt(message) == partition,
        this,
        () ->
            "partition %d has a message at %d that was not sent there"
                .formatted(partition, offset));
    Integer before = lastRead.put(new Lane(producers.getInt(message), partition), message);
    Violation.unless(
        before == null || before < message,
        this,
        () -> "message %d is at %d, after its producer's %d".formatted(message, offset, before));
    readOffsets.setLong(message, offset);
    compareOffsets(message);
    return sentAtMs.getLong(message);
  }

  int count() {
    return sentAtMs.size();
  }

  /** When the oldest message was sent that nobody has read, or {@link #NONE}. */
  long oldestUnreadMs() {
    while (firstUnread < count() && readOffsets.getLong(firstUnread) != NONE) {
      firstUnread++;
    }
    return firstUnread < count() ? sentAtMs.getLong(firstUnread) : NONE;
  }

  private void compareOffsets(int message) {
    long acknowledged = acknowledgedOffsets.getLong(message);
    long read = readOffsets.getLong(message);
    Violation.unless(
        acknowledged < 0 || read < 0 || acknowledged == read,
        this,
        () ->
            "message %d was acknowledged at %d, and read at %d"
                .formatted(message, acknowledged, read));
  }
}
