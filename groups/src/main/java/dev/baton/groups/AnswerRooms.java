package dev.baton.groups;

import dev.baton.core.port.Scheduler;
import dev.baton.groups.request.AnswerRoom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A node's room for the answers that can be large. Each request is first tried in a small room,
 * which is free. One that does not fit waits its turn for the next size.
 */
public final class AnswerRooms {
  public enum Size {
    SMALL,
    MEDIUM,
    LARGE
  }

  private static final int SMALL_BYTES = 32 << 10;
  private static final int MEDIUM_BYTES = 1 << 20;

  /** The rooms of one size. A connection waits for at most one. */
  private static final class Turns {
    final Queue<Runnable> waiting = new ArrayDeque<>();
    long free;

    Turns(long free) {
      this.free = free;
    }
  }

  private final Scheduler scheduler;
  private final long heapBytes;
  private final Turns medium;
  private final Turns large = new Turns(1);

  public AnswerRooms(Scheduler scheduler, long heapBytes) {
    this.scheduler = scheduler;
    this.heapBytes = heapBytes;
    medium = new Turns(Math.max(1, heapBytes / 64 / MEDIUM_BYTES));
  }

  /** Any thread may ask. */
  public static AnswerRoom small() {
    return new AnswerRoom(SMALL_BYTES, SMALL_BYTES);
  }

  /** Gives a room that is not small, now or later. It must be {@linkplain #release released}. */
  public void take(Size size, Consumer<AnswerRoom> then) {
    // A shard's groups take at most a 32nd of the heap.
    AnswerRoom room =
        size == Size.MEDIUM
            ? new AnswerRoom(MEDIUM_BYTES, MEDIUM_BYTES)
            : new AnswerRoom(heapBytes / 8, Math.clamp(heapBytes / 32, 1, 128 << 20));
    Turns turns = turnsOf(size);
    if (turns.free > 0) {
      turns.free--;
      then.accept(room);
    } else {
      turns.waiting.add(() -> then.accept(room));
    }
  }

  public void release(Size size) {
    Turns turns = turnsOf(size);
    Runnable next = turns.waiting.poll();
    if (next == null) {
      turns.free++;
    } else {
      scheduler.soon(next);
    }
  }

  private Turns turnsOf(Size size) {
    return size == Size.MEDIUM ? medium : large;
  }
}
