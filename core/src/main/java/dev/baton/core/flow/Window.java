package dev.baton.core.flow;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * How many bytes of one {@link Rank} may be unreturned at one node, and who waits for room.
 *
 * <p>In each round trip it becomes what that node returns in the rank's time, plus the floor, as in
 * FAST TCP. So it fills a long link, and the feeders of a full node get shares that are as their
 * floors.
 */
final class Window {
  /** What a feeder that is not using its window may send at once. */
  private static final int BURST_BYTES = 1 << 20;

  private static final int MAX_BYTES = 16 << 20;

  private static final double MAX_GROWTH = 2;

  final Rank rank;
  private final Queue<Runnable> waiters = new ArrayDeque<>(0);
  private final long wholeBurst;
  private long burst;
  private final long most;
  private final long wholeFloor;
  private long floor;
  private double weight = 1;
  private long unreturned;
  private double size;
  private boolean serving;

  // Of what is being returned: its bytes, and those that would have come back in the rank's time.
  private long returning;
  private double worth;

  Window(Rank rank, int divisor) {
    this.rank = rank;
    wholeBurst = Math.ceilDiv(BURST_BYTES, divisor);
    burst = wholeBurst;
    most = Math.ceilDiv(MAX_BYTES, divisor);
    wholeFloor = Math.ceilDiv(rank.floorBytes, divisor);
    floor = wholeFloor;
    size = (double) burst;
  }

  void setWeight(double weight) {
    if (this.weight != weight) {
      this.weight = weight;
      floor = (long) Math.ceil(weight * wholeFloor);
      burst = (long) Math.ceil(weight * wholeBurst);
      size = Math.min(size, (double) Math.max(burst, unreturned));
    }
  }

  /** Those who wait come first. While credit is overdue, only the floor is left. */
  long room(boolean isOverdue, long overdraft) {
    long limit = overdraft + (isOverdue ? floor : (long) size);
    return serving || waiters.isEmpty() ? Math.max(0, limit - unreturned) : 0;
  }

  boolean isUnused() {
    return unreturned == 0;
  }

  boolean isHalfUsed() {
    return 2 * unreturned >= size;
  }

  boolean hasWaiters() {
    return !waiters.isEmpty();
  }

  void spend(long bytes) {
    unreturned += bytes;
  }

  void await(Runnable action) {
    waiters.add(action);
  }

  /** Counts bytes that came back after this part of the rank's time. {@link #resize} follows. */
  void onReturned(long bytes, double partOfTime) {
    returning += bytes;
    worth += bytes / Math.max(partOfTime, 1 / MAX_GROWTH);
  }

  /** One that is not in use learns from the others that the node takes no burst. */
  void limitIfUnused(long bytes) {
    if (unreturned == 0) {
      size = Math.min(size, (double) (bytes + floor));
    }
  }

  long unreturned() {
    return unreturned;
  }

  void resize() {
    if (returning == 0) {
      return;
    }
    double used = worth < returning ? Math.min(size, (double) unreturned) : size;
    double part = Math.min(1, returning / used);
    double change = worth < returning ? part * used * (worth / returning - 1) : worth - returning;
    double next = used + change + part * floor;
    long limit = Math.min(most, Math.max(burst, 2 * unreturned));
    size = Math.max((double) floor, Math.min(next, (double) limit));
    unreturned -= returning;
    returning = 0;
    worth = 0;
  }

  void forgive() {
    unreturned = 0;
  }

  /** Gives each waiter at most one turn. One that wants more goes to the back. */
  void serve(Credit credit) {
    serving = true;
    for (int left = waiters.size(); left > 0 && credit.room(rank) > 0; left--) {
      waiters.remove().run();
    }
    serving = false;
  }
}
