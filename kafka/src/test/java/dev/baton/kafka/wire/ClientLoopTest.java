package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.mirror.TaskQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class ClientLoopTest {
  @Test
  void anErrorOnTheWayToOneSocketStrandsNoOtherAnswer() {
    Queue<Runnable> loop = new ArrayDeque<>();
    List<String> written = new ArrayList<>();
    TaskQueue taskQueue = ClientLoop.toSockets(loop::add);

    taskQueue.execute(() -> written.add("first"));
    taskQueue.execute(
        () -> {
          throw new OutOfMemoryError("no direct memory");
        });
    taskQueue.execute(() -> written.add("last"));
    while (!loop.isEmpty()) {
      loop.remove().run();
    }

    assertThat(written).containsExactly("first", "last");
  }
}
