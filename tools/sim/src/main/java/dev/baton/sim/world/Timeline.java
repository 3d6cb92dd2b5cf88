package dev.baton.sim.world;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** Simulated time. Events run one at a time, by their time and then in the order of scheduling. */
public final class Timeline {
  /** Far more than a busy realm needs, so reaching it means a loop or a storm of messages. */
  private static final int MAX_STEPS_PER_SECOND = 500_000;

  /** A realm with more nodes than any storm has gets more steps. */
  private static final int MAX_STEPS_PER_NODE = 30_000;

  private record Event(long atMicros, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atMicros, other.atMicros);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();

  /** Events with no delay are in order as they come, and so are spared the heap. */
  private final Queue<Event> immediate = new ArrayDeque<>();

  private final long maxStepsPerSecond;
  private long nowMicros;
  private long scheduled;
  private long second;
  private int stepsThisSecond;

  Timeline(int nodes) {
    maxStepsPerSecond = Math.max(MAX_STEPS_PER_SECOND, (long) nodes * MAX_STEPS_PER_NODE);
  }

  public long nowMicros() {
    return nowMicros;
  }

  public long nowMs() {
    return nowMicros / 1000;
  }

  public long eventCount() {
    return scheduled - events.size() - immediate.size();
  }

  public void afterMicros(long delayMicros, Runnable action) {
    (delayMicros == 0 ? immediate : events)
        .add(new Event(nowMicros + delayMicros, scheduled++, action));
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
      Queue<Event> queue = queueOfNext();
      Event next = queue.peek();
      if (next == null || next.atMicros > deadlineMicros) {
        nowMicros = deadlineMicros;
        return false;
      }
      queue.remove();
      advanceTo(next.atMicros);
      next.action.run();
    }
    return true;
  }

  /** Steps inside an event count too, so that a loop which never returns is noticed. */
  void countStep() {
    if (++stepsThisSecond > maxStepsPerSecond) {
      throw new Violation("NoLivelock", maxStepsPerSecond + " steps in one simulated second");
    }
  }

  private Queue<Event> queueOfNext() {
    Event now = immediate.peek();
    Event timed = events.peek();
    return now != null && (timed == null || now.compareTo(timed) < 0) ? immediate : events;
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
