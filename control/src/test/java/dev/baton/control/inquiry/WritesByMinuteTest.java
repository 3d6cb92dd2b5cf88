package dev.baton.control.inquiry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Chunk;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WritesByMinuteTest {
  private static final long MINUTE_MS = 60_000;

  @Test
  void aChunkIsSpreadOverItsTimeAndOnlyTheLastDayCounts() {
    var written = new WritesByMinute(2_000 * MINUTE_MS);

    written.add(chunk(900, 1_000 * MINUTE_MS + 30_000, 1_002 * MINUTE_MS - 1));
    written.add(chunk(50, 1_001 * MINUTE_MS, 1_001 * MINUTE_MS));
    written.add(chunk(7_000, 500 * MINUTE_MS, 501 * MINUTE_MS));

    assertThat(written.toMap()).isEqualTo(Map.of(1_000, 300L, 1_001, 650L));
  }

  private static Chunk chunk(long bytes, long firstMs, long lastMs) {
    return Chunk.newBuilder()
        .setBytes(bytes)
        .setFirstAppendMs(firstMs)
        .setLastAppendMs(lastMs)
        .build();
  }
}
