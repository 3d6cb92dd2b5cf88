package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"64, 2", "128, 4", "192, 9", "256, 16", "2048, 128"})
  void sharedRoomsShrinkFasterThanATinyHeap(long heapMib, long roomMib) {
    assertThat(new MemoryPlan(heapMib * MIB).limit(HeapShare.CLIENT_READS))
        .isEqualTo(roomMib * MIB);
  }

  /** A node of any release may be the one that checks this one's heap, by the same sums. */
  @ParameterizedTest
  @ValueSource(longs = {64, 256, 2_048, 65_536})
  void whatOtherNodesDeriveFromAHeapNeverChanges(long heapMib) {
    long heap = heapMib * MIB;
    var plan = new MemoryPlan(heap);

    assertThat(plan.limit(HeapShare.COMMITTED_OFFSETS)).isEqualTo(heap / 8);
    assertThat(plan.limit(HeapShare.PARTITIONS)).isEqualTo(heap / 10_240);
    assertThat(plan.limit(HeapShare.CATALOG)).isEqualTo(Math.clamp(heap / 16, 8 * MIB, 64 * MIB));
    assertThat(BatchLimit.of(heap)).isEqualTo(heap / 48);
  }
}
