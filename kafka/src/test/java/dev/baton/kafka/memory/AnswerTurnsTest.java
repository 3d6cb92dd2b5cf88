package dev.baton.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class AnswerTurnsTest implements Scheduler {
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Integer> built = new ArrayList<>();
  private final AnswerTurns turns = new AnswerTurns(this);
  private final Queue<Runnable> awaitingRoom = new ArrayDeque<>();
  private Executor room = Runnable::run;

  @Test
  void answersAreBuiltOneATurnInOrderAndOnlyWhileThereIsRoom() {
    List.of(1, 2, 3)
        .forEach(answer -> turns.join(step -> room.execute(step), () -> built.add(answer)));

    takeTurn();
    assertThat(built).containsExactly(1);

    room = awaitingRoom::add;
    takeTurn();
    assertThat(built).containsExactly(1);

    room = Runnable::run;
    awaitingRoom.remove().run();
    takeTurn();
    assertThat(built).containsExactly(1, 2, 3);
    assertThat(tasks).isEmpty();
  }

  private void takeTurn() {
    tasks.remove().run();
  }

  @Override
  public long nowMs() {
    return 0;
  }

  @Override
  public long wallClockMs() {
    return 0;
  }

  @Override
  public Timer after(long delayMs, Runnable action) {
    tasks.add(action);
    return () -> tasks.remove(action);
  }

  @Override
  public void soon(Runnable action) {
    tasks.add(action);
  }
}
