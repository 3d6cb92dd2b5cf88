package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class LaneTest {
  @Test
  void anErrorOnTheWayToOneSocketStrandsNoOtherAnswer() {
    Queue<Runnable> loop = new ArrayDeque<>();
    List<String> written = new ArrayList<>();
    Lane lane = Lane.toSockets(loop::add, loop::add);

    lane.add(() -> written.add("first"));
    lane.add(
        () -> {
          throw new OutOfMemoryError("no direct memory");
        });
    lane.add(() -> written.add("last"));
    while (!loop.isEmpty()) {
      loop.remove().run();
    }

    assertThat(written).containsExactly("first", "last");
  }
}
