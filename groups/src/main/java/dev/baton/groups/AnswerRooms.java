package dev.baton.groups;

import dev.baton.core.model.HeapShare;
import dev.baton.core.model.MemoryPlan;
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
  private static final int MEDIUM_BYTES = HeapShare.MEDIUM_GROUP_ANSWERS.unitBytes();

  /** The rooms of one size. A connection waits for at most one. */
  private static final class Turns {
    final Queue<Runnable> waiting = new ArrayDeque<>();
    long free;

    Turns(long free) {
      this.free = free;
    }
  }

  private final Scheduler scheduler;
  private final MemoryPlan memory;
  private final Turns medium;
  private final Turns large = new Turns(1);

  public AnswerRooms(Scheduler scheduler, MemoryPlan memory) {
    this.scheduler = scheduler;
    this.memory = memory;
    medium = new Turns(memory.limit(HeapShare.MEDIUM_GROUP_ANSWERS));
  }

  /** Any thread may ask. */
  public static AnswerRoom small() {
    return new AnswerRoom(SMALL_BYTES, SMALL_BYTES);
  }

  /** Gives a room that is not small, now or later. It must be {@linkplain #release released}. */
  public void take(Size size, Consumer<AnswerRoom> then) {
    long largeBytes = memory.limit(HeapShare.LARGE_GROUP_ANSWER);
    // A shard's groups take at most a quarter of that.
    AnswerRoom room =
        size == Size.MEDIUM
            ? new AnswerRoom(MEDIUM_BYTES, MEDIUM_BYTES)
            : new AnswerRoom(largeBytes, Math.clamp(largeBytes / 4, 1, 128 << 20));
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
