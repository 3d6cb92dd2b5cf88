package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.proto.Batch;
import org.junit.jupiter.api.Test;

/**
 * Digests are stored, so these values must never change. They were worked out apart from the code.
 */
class DigestsTest {
  private static final int CHECK_VALUE = 0xE3069283;
  private static final Batch BATCH =
      Batch.newBuilder()
          .setBaseOffset(5_000_000_000L)
          .setCount(3)
          .setLeaderEpoch(7)
          .setMaxTimestamp(1_700_000_000_000L)
          .build();

  @Test
  void theChecksumIsCrc32c() {
    assertThat(Digests.checksum(ByteString.copyFromUtf8("123456789"))).isEqualTo(CHECK_VALUE);
  }

  @Test
  void aKnownBatchHasAKnownDigest() {
    assertThat(Digests.of(BATCH, CHECK_VALUE)).isEqualTo(0xCC5D28F3A0A1980EL);
  }

  @Test
  void twoBatchesThatSwapPayloadsChangeTheirChunksDigest() {
    Batch next = BATCH.toBuilder().setBaseOffset(5_000_000_003L).build();

    assertThat(Digests.of(BATCH, 1) + Digests.of(next, 2))
        .isNotEqualTo(Digests.of(BATCH, 2) + Digests.of(next, 1));
  }
}
