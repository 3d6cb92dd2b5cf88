package dev.baton.kafka.mirror;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.port.Scheduler.Timer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Short timers, by the millisecond in which they fall due. None fires early. Every fetch sets one
 * or two, and the loop's own heap would miss the cache at each level to add, cancel and fire them.
 * Here all of a millisecond's timers share one of the loop's. For one loop only.
 */
final class TimerWheel {
  /** The loop's own timers. */
  interface Alarms {
    void set(long delayNanos, Runnable action);
  }

  private static final int SLOTS = 1 << 10;
  private static final long TICK_NANOS = MILLISECONDS.toNanos(1);

  /** The longest delay that it takes. */
  static final long MAX_DELAY_MS = SLOTS - 2;

  private final @Nullable Slot[] slots = new Slot[SLOTS];
  private final LongSupplier nowNanos;
  private final Alarms alarms;
  private final Consumer<Runnable> runner;

  TimerWheel(LongSupplier nowNanos, Alarms alarms, Consumer<Runnable> runner) {
    this.nowNanos = nowNanos;
    this.alarms = alarms;
    this.runner = runner;
  }

  Timer after(long delayMs, Runnable action) {
    long now = nowNanos.getAsLong();
    long tick = Math.ceilDiv(now, TICK_NANOS) + delayMs;
    int index = Math.floorMod(tick, SLOTS);
    Slot slot = slots[index];
    // A slot of an earlier round that is overdue still has its own alarm.
    if (slot == null || slot.tick != tick) {
      slot = new Slot(tick);
      slots[index] = slot;
      alarms.set(tick * TICK_NANOS - now, slot);
    }
    var entry = new Entry(action);
    slot.last.next = entry;
    slot.last = entry;
    return entry;
  }

  private final class Slot implements Runnable {
    final long tick;
    final Entry head = new Entry(null);
    Entry last = head;

    Slot(long tick) {
      this.tick = tick;
    }

    @Override
    public void run() {
      int index = Math.floorMod(tick, SLOTS);
      if (slots[index] == this) {
        slots[index] = null;
      }
      for (Entry entry = head.next; entry != null; entry = entry.unlink()) {
        if (entry.action != null) {
          runner.accept(entry.action);
        }
      }
    }
  }

  private static final class Entry implements Timer {
    @Nullable Runnable action;
    @Nullable Entry next;

    Entry(@Nullable Runnable action) {
      this.action = action;
    }

    /** Gives the next. Whoever keeps this timer must not keep the later ones alive. */
    @Nullable Entry unlink() {
      Entry later = next;
      next = null;
      return later;
    }

    @Override
    public void cancel() {
      action = null;
    }
  }
}
