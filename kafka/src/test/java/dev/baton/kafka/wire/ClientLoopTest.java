package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.mirror.Lane;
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
    Lane lane = ClientLoop.toSockets(loop::add);

    lane.execute(() -> written.add("first"));
    lane.execute(
        () -> {
          throw new OutOfMemoryError("no direct memory");
        });
    lane.execute(() -> written.add("last"));
    while (!loop.isEmpty()) {
      loop.remove().run();
    }

    assertThat(written).containsExactly("first", "last");
  }
}
