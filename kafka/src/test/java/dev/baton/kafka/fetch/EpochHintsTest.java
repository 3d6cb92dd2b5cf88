package dev.baton.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.PartitionId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class EpochHintsTest {
  @Test
  @ExpectedToFail(
      value = "A connection remembers its prompts for only 1,024 partitions",
      withExceptions = AssertionError.class)
  void aConsumerThatSleptThroughABreakIsPromptedForEveryPartition() {
    var hints = new EpochHints();

    long prompted =
        IntStream.range(0, 2_000)
            .filter(it -> hints.takePrompt(new PartitionId(9, it), -1))
            .count();

    assertThat(prompted).isEqualTo(2_000);
  }
}
