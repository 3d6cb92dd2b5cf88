package dev.baton.core.service;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.MemoryPlan;
import org.junit.jupiter.api.Test;

class ProducerLimitsTest {
  @Test
  void onePartitionGetsOnlyAQuarterOfASmallHeapsRoom() {
    assertThat(ProducerLimits.of(new MemoryPlan(256 << 20)).perPartition()).isEqualTo(65_536);
    assertThat(ProducerLimits.of(new MemoryPlan(2L << 30)).perPartition()).isEqualTo(250_000);
  }
}
