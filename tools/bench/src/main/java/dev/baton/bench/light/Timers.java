package dev.baton.bench.light;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Actions by the millisecond in which they fall due. None fires early. A heap would miss the cache
 * at every level, as thousands of clients each keep a timer far ahead.
 */
final class Timers {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final Map<Long, Queue<Runnable>> byTick = new HashMap<>();
  private final Queue<Runnable> due = new ArrayDeque<>();
  private long reachedTick;

  Timers(long nowNanos) {
    reachedTick = Math.floorDiv(nowNanos, TICK_NANOS);
  }

  long nextTickNanos() {
    return (reachedTick + 1) * TICK_NANOS;
  }

  void add(long atNanos, Runnable action) {
    long tick = Math.ceilDiv(atNanos, TICK_NANOS);
    (tick <= reachedTick ? due : byTick.computeIfAbsent(tick, _ -> new ArrayDeque<>())).add(action);
  }

  /** Also fires what the actions add for a time that has been reached. */
  void fireUntil(long nowNanos, Consumer<Runnable> fire) {
    while (nextTickNanos() <= nowNanos) {
      Queue<Runnable> actions = byTick.remove(++reachedTick);
      if (actions != null) {
        due.addAll(actions);
      }
    }
    while (!due.isEmpty()) {
      fire.accept(due.remove());
    }
  }
}
