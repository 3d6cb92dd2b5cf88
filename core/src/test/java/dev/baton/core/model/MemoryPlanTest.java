package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemoryPlanTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @ValueSource(longs = {256, 384, 512, 1_024, 2_048, 4_096, 16_384, 262_144})
  void allThatStaysInAHeapFitsIt(long heapMib) {
    assertThat(new MemoryPlan(heapMib * MIB).leftForLoadBytes()).isPositive();
  }

  /** Past three quarters, a node warns at its start, and cannot move to a node like itself. */
  @ParameterizedTest
  @ValueSource(longs = {64, 128, 256, 2_048, 262_144})
  void stateStaysWithinWhatAMoveToEqualHeapsTakes(long heapMib) {
    assertThat(new MemoryPlan(heapMib * MIB).mostStateBytes()).isLessThan(heapMib * MIB * 3 / 4);
  }

  @Test
  @ExpectedToFail("The shares of load alone are more than the heap")
  void andSoDoesEveryKindOfLoadAtOnce() {
    var plan = new MemoryPlan(2_048 * MIB);

    assertThat(plan.bytes(HeapShare.Kind.LOAD)).isLessThan(plan.leftForLoadBytes());
  }

  @Test
  void aNodeOfTheReferenceSizeCanReachItsLimitsOnProducersOffsetsAndScheduledMessagesAtOnce() {
    var plan = new MemoryPlan(2_048 * MIB);

    long bytes =
        24_000L * HeapShare.Bytes.ROUTE
            + 3_600L * HeapShare.Bytes.REPLICA
            + plan.limit(HeapShare.PRODUCERS) * HeapShare.PRODUCERS.unitBytes()
            + plan.limit(HeapShare.COMMITTED_OFFSETS)
            + plan.limit(HeapShare.SCHEDULE_INDEX);

    assertThat(bytes).isLessThan(plan.stateBytes());
  }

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
