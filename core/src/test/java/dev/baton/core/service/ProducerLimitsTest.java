package dev.baton.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProducerLimitsTest {
  @Test
  void onePartitionGetsOnlyAQuarterOfASmallHeapsRoom() {
    assertThat(ProducerLimits.forHeap(256 << 20).perPartition()).isEqualTo(65_536);
    assertThat(ProducerLimits.forHeap(2L << 30).perPartition()).isEqualTo(250_000);
  }
}
