package dev.baton.control.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Topic;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionGaugeTest {
  /** Three chunks of 10 records and 100 bytes, last written to 3, 2 and 1 seconds ago. */
  @ParameterizedTest
  @CsvSource({
    "4000, -1, 0, 0.75",
    "4000, -1, 9, 0.75",
    "4000, -1, 10, 0.5",
    "4000, -1, 30, 0",
    "1000, -1, 0, 1",
    "-1, 250, 0, 0.8",
    "-1, 250, 29, 0",
    "4000, 250, 29, 0.25",
    "-1, -1, 0, 0"
  })
  void followsTheNearerLimit(String keepMs, String keepBytes, long offset, double used) {
    var topic =
        Topic.newBuilder()
            .putConfigs("retention.ms", keepMs)
            .putConfigs("retention.bytes", keepBytes);
    var chunks =
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                i ->
                    Chunk.newBuilder()
                        .setEndOffset(10L * i)
                        .setBytes(100)
                        .setLastAppendMs(1_000L * i)
                        .build());

    assertThat(new RetentionGauge(topic.build(), chunks.toList(), 4_000).usedAt(offset))
        .isEqualTo(used);
  }
}
