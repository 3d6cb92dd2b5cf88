package dev.baton.cli.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeUsageTest {
  @Test
  void countsOnlyTheSpanAndOnlyWhileOneProcessRan() {
    List<Sample> samples =
        Stream.of(
                "0 old 1001 7 0 900000", // Before the span.
                "1000 old 1001 7 4000 1000",
                "2000 old 1001 7 4500 2000",
                "8000 old 1001 9 100 1000", // Restarted.
                "9000 old 1001 9 1600 1000",
                "9000 old 1002 8 1600 1000")
            .map(Sample::parse)
            .toList();

    assertThat(NodeUsage.between(1000, 9000, samples))
        .containsExactly(new NodeUsage("old", 1001, 1.0, 1.5, 2.048));
  }
}
