package dev.baton.storage.packs;

import dev.baton.storage.run.Rest;
import java.io.IOException;

/** Holds one merge below a rate, which it asks for afresh now and then, and within its room. */
public final class MergePace {
  private static final long STEP_BYTES = 1 << 20;
  private static final int STEPS_AT_ONE_RATE = 16;

  /** What a merge takes beyond the rate that it needs, if the node has that to spare. */
  private static final long EXTRA_BYTES_PER_SECOND = 16 << 20;

  /**
   * So much of the need may wait for room. More is not background work, as unmerged runs fill the
   * heap and dead bytes the disk.
   */
  static final long PUT_OFF_BYTES_PER_SECOND = 64 << 20;

  /** No dead pack is deleted during a merge, and a stop waits for its step, so each must end. */
  private static final long LEAST_BYTES_PER_SECOND = 2 << 20;

  /** The rate that merges need to keep up. */
  public interface Rate {
    long bytesPerSecond() throws IOException;
  }

  public interface Room {
    boolean isLeft() throws IOException;
  }

  private final Rest rest;
  private final Room room;
  private final Rate rate;
  private long bytesPerSecond;
  private long bytesInStep;
  private long steps;

  public MergePace(Rest rest, Rate rate, Room room) {
    this.room = room;
    this.rest = rest;
    this.rate = rate;
  }

  /** Rests if it is time to, and returns whether to go on. */
  public boolean after(int bytes) throws IOException {
    rest.spend(bytes);
    bytesInStep += (long) bytes * rest.scale().traffic();
    if (bytesInStep < STEP_BYTES) {
      return rest.take(0);
    }
    if (steps++ % STEPS_AT_ONE_RATE == 0) {
      bytesPerSecond = rate.bytesPerSecond() * rest.scale().partitions();
    }
    bytesInStep -= STEP_BYTES;
    double wanted = (double) bytesPerSecond + EXTRA_BYTES_PER_SECOND;
    long least = Math.max(LEAST_BYTES_PER_SECOND, bytesPerSecond - PUT_OFF_BYTES_PER_SECOND);
    long allowed = Math.max(rest.spareBytesPerSecond(), least);
    long restMs = (long) (STEP_BYTES * 1000 / Math.min(wanted, (double) allowed));
    return room.isLeft() && rest.take(restMs) && after(0);
  }
}
