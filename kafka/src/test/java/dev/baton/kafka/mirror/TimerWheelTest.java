package dev.baton.kafka.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Scheduler.Timer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  private static final long MS = 1_000_000;

  private record Alarm(long atNanos, Runnable action) {}

  private final Queue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::atNanos));
  private final List<String> fired = new ArrayList<>();
  private long nowNanos = -7 * MS + 300;
  private final TimerWheel wheel =
      new TimerWheel(
          () -> nowNanos,
          (delayNanos, action) -> alarms.add(new Alarm(nowNanos + delayNanos, action)),
          Runnable::run);

  @Test
  void timersOfOneMillisecondShareAnAlarmAndFireInOrderButNeverEarly() {
    set(8, "first");
    nowNanos += 100;
    set(8, "cancelled").cancel();
    set(8, "second");
    assertThat(alarms).hasSize(1);

    pass(8 * MS - 1);
    assertThat(fired).isEmpty();
    pass(MS);
    assertThat(fired).containsExactly("first", "second");
  }

  @Test
  void aTimerMayCancelOrSetAnotherOfItsOwnMillisecond() {
    nowNanos = 0;
    var later = new ArrayList<Timer>();
    wheel.after(
        1,
        () -> {
          later.getFirst().cancel();
          set(0, "new");
        });
    later.add(set(1, "cancelled"));

    pass(MS);
    assertThat(fired).containsExactly("new");
  }

  @Test
  void aLoopThatStallsForAWholeRoundLosesNoTimerAndFiresNoneEarly() {
    set(5, "overdue");
    nowNanos += 1_024 * MS;
    set(5, "next round");

    pass(0);
    assertThat(fired).containsExactly("overdue");
    set(5, "next round too");
    pass(6 * MS);
    assertThat(fired).containsExactly("overdue", "next round", "next round too");
  }

  private Timer set(long delayMs, String name) {
    return wheel.after(delayMs, () -> fired.add(name));
  }

  private void pass(long nanos) {
    nowNanos += nanos;
    while (!alarms.isEmpty() && alarms.element().atNanos() <= nowNanos) {
      alarms.remove().action().run();
    }
  }
}
