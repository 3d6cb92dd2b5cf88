package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DueTimesTest {
  private final DueTimes times = new DueTimes(List.of());

  @Property(tries = 30)
  void agreesWithAPlainMapAcrossPagesAndSnapshots(@ForAll Random random) {
    var subject = new DueTimes(List.of());
    var model = new TreeMap<Long, Long>();
    long end = 0;
    for (int round = 0; round < 20; round++) {
      for (int i = random.nextInt(700); i > 0; i--) {
        long dueMs = random.nextInt(1_000);
        subject.add(end, dueMs);
        model.put(end++, dueMs);
      }
      long from = random.nextLong(end + 1);
      int stride = 1 + random.nextInt(2);
      for (long offset = from; offset < from + 1_500; offset += stride) {
        assertThat(subject.remove(offset)).isEqualTo(model.remove(offset) != null);
      }
      if (random.nextBoolean()) {
        subject = new DueTimes(subject.pages().stream().map(DueTimes.Page::stored).toList());
      }

      var pending = new TreeMap<Long, Long>();
      subject.pages().forEach(page -> page.forEachDue(1_000, pending::put));
      assertThat(pending).isEqualTo(model);
      assertThat(subject.pending()).isEqualTo(model.size());
      assertThat(subject.firstPending())
          .isEqualTo(model.keySet().stream().mapToLong(offset -> offset).findFirst());
      assertThat(subject.pages().stream().map(DueTimes.Page::soonestMs).min(Long::compare))
          .isEqualTo(model.values().stream().min(Long::compare));
    }
  }

  @Test
  void onePendingMessagePinsOnlyItsOwnPage() {
    LongStream.range(0, 10_000).forEach(offset -> times.add(offset, 5));
    assertThat(times.bytes()).isEqualTo(80_000);

    LongStream.range(1, 10_000).forEach(times::remove);
    assertThat(times.bytes()).isEqualTo(8_192);

    times.remove(0);
    assertThat(times.bytes()).isZero();
  }
}
