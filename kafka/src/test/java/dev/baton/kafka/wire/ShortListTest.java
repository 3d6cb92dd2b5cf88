package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ShortListTest {
  @Test
  void behavesAsAnArrayList() {
    var random = new Random(1);
    List<Integer> list = new ShortList<>();
    List<Integer> model = new ArrayList<>();
    for (int step = 0; step < 2_000; step++) {
      int item = random.nextInt(4);
      Consumer<List<Integer>> change =
          switch (random.nextInt(6)) {
            case 0 -> List::clear;
            case 1 -> each -> each.removeIf(it -> it == item);
            case 2 -> each -> each.remove((Object) item);
            default -> each -> each.add(item);
          };
      change.accept(list);
      change.accept(model);

      assertThat(list).isEqualTo(model);
      assertThatThrownBy(() -> list.get(list.size())).isInstanceOf(IndexOutOfBoundsException.class);
    }
  }
}
