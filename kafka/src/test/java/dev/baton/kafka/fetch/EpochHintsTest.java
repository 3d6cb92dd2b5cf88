package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EpochHintsTest {
  private static final List<Integer> ALL = IntStream.range(0, 2_000).boxed().toList();

  private final EpochHints hints = new EpochHints();

  @Test
  void aConsumerThatSleptThroughABreakIsPromptedForEveryPartition() {
    assertThat(promptedOf(ALL, 0)).isEqualTo(ALL);
  }

  @Test
  void itIsThenServedThemInTurns() {
    assertThat(promptedOf(promptedOf(promptedOf(ALL, 0), 0), 0)).isEmpty();
  }

  @Test
  void thoseThatItNoLongerFetchesMakeWay() {
    promptedOf(ALL, 0);
    List<Integer> last = List.of(ALL.getLast());

    assertThat(promptedOf(last, 30_000)).isEqualTo(last);
    assertThat(promptedOf(last, 30_000)).isEmpty();
  }

  private List<Integer> promptedOf(List<Integer> fetched, long nowMs) {
    return fetched.stream()
        .filter(it -> hints.takePrompt(new PartitionId(9, it), -1, nowMs))
        .toList();
  }
}
