package dev.baton.sim.world;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run one at a time, by their time and then in the order of scheduling. */
public final class Timeline {
  /** Far more than a busy realm needs, so reaching it means a loop or a storm of messages. */
  private static final int MAX_STEPS_PER_SECOND = 500_000;

  private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atMicros, other.atMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMicros;
  private long scheduled;
  private long second;
  private int stepsThisSecond;

  public long nowMicros() {
    return nowMicros;
  }

  public long nowMs() {
    return nowMicros / 1000;
  }

  public long eventCount() {
    return scheduled - events.size();
  }

  public void afterMicros(long delayMicros, Runnable action) {
    events.add(new Event(nowMicros + delayMicros, scheduled++, action));
  }

  public void afterMs(long delayMs, Runnable action) {
    afterMicros(delayMs * 1000, action);
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Tests the condition after every event. False if the time ran out first. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    long deadlineMicros = nowMicros + limitMs * 1000;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atMicros > deadlineMicros) {
        nowMicros = deadlineMicros;
        return false;
      }
      events.remove();
      advanceTo(next.atMicros);
      next.action.run();
    }
    return true;
  }

  /** Steps inside an event count too, so that a loop which never returns is noticed. */
  void countStep() {
    if (++stepsThisSecond > MAX_STEPS_PER_SECOND) {
      throw new Violation("NoLivelock", MAX_STEPS_PER_SECOND + " steps in one simulated second");
    }
  }

  private void advanceTo(long micros) {
    nowMicros = micros;
    if (micros / 1_000_000 != second) {
      second = micros / 1_000_000;
      stepsThisSecond = 0;
    }
    countStep();
  }
}
