package dev.baton.core.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.CleanupPolicy;
import dev.baton.core.model.ClockSteps;
import dev.baton.core.proto.DataState;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.PartitionState;
import dev.baton.core.testing.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compaction keeps what a Kafka broker that fetches the partition late would need. */
class AdoptedWindowTest {
  private static final CleanupPolicy AT_ONCE = new CleanupPolicy(true, false, 0, 0, 0, 0, 0, 0);

  private final DataState.Builder state = DataState.newBuilder().setEndOffset(10);

  @Test
  void tombstonesStay() {
    state.getCleanedBuilder().setNextSlot(1).setCleanedTo(5).addMarksBuilder().setOffset(5);

    assertThat(window(false).tombstonesBefore()).isEqualTo(5);
    assertThat(window(true).tombstonesBefore()).isZero();
  }

  @Test
  void aLogWithTransactionsIsNotCleaned() {
    state.addChunksBuilder().setEndOffset(10).setBytes(100).setClosed(true);
    assertThat(window(true).end()).isEqualTo(10);

    state.getImportsBuilder().setTransactionalTo(3);
    assertThat(window(true).end()).isZero();
    assertThat(window(false).end()).isEqualTo(10);
  }

  @Test
  void aBackfillKeepsItsLagWhileKafkasSegmentMayBeYoung() {
    state.getImportsBuilder().setCopiedTo(10);
    state.addChunksBuilder().setEndOffset(3).setBytes(100).setClosed(true);
    state.addChunksBuilder().setFirstOffset(3).setEndOffset(6).setBytes(100).setClosed(true);
    state.addChunksBuilder().setFirstOffset(6).setEndOffset(10).setLastAppendMs(999_000);

    assertThat(window(lagging(100), false).end()).isEqualTo(3);
    assertThat(window(lagging(101), false).end()).isZero();
  }

  private static CleanupPolicy lagging(long segmentBytes) {
    return new CleanupPolicy(true, false, 0, 5_000, 5_000, 0, 0, segmentBytes);
  }

  private Window window(boolean feedsKafka) {
    return window(AT_ONCE, feedsKafka);
  }

  private Window window(CleanupPolicy policy, boolean feedsKafka) {
    DataContent data =
        new PartitionState(Samples.emptyPartition().toBuilder().setData(state).build()).data();
    var ages = new Ages();
    ages.advance(data, 1_000_000, new ClockSteps(List.of()), 0);
    return new Window(data, policy, ages, feedsKafka, Long.MAX_VALUE);
  }
}
