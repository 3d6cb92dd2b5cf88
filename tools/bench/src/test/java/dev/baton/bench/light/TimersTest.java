package dev.baton.bench.light;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimersTest {
  private final Timers timers = new Timers(0);
  private final List<String> fired = new ArrayList<>();

  @Test
  void firesInOrderAndNeverEarly() {
    timers.add(2_000_001, () -> fired.add("late"));
    timers.add(2_000_000, () -> fired.add("second"));
    timers.add(1, () -> fired.add("first"));

    timers.fireUntil(2_000_000, Runnable::run);
    assertThat(fired).containsExactly("first", "second");

    timers.fireUntil(9_000_000, Runnable::run);
    assertThat(fired).containsExactly("first", "second", "late");
  }

  @Test
  void firesWhatIsAddedForThePastInTheSameTurn() {
    timers.add(1_000_000, () -> timers.add(0, () -> fired.add("overdue")));

    timers.fireUntil(1_000_000, Runnable::run);

    assertThat(fired).containsExactly("overdue");
  }
}
