package dev.baton.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
  @ParameterizedTest
  @CsvSource({"64, 32", "128, 64", "192, 144", "256, 256", "4096, 4096"})
  void sharedRoomsShrinkFasterThanASmallHeap(long heapMib, long roomMib) {
    assertThat(Limits.roomIn(heapMib << 20)).isEqualTo(roomMib << 20);
  }
}
