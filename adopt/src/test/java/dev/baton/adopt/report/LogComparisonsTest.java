package dev.baton.adopt.report;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;

class LogComparisonsTest {
  @Test
  void aFetchThatKafkaThrottlesIsTriedAgain() {
    assertThatThrownBy(
            () -> LogComparisons.withinQuota(new FetchResponseData().setThrottleTimeMs(1)))
        .isInstanceOf(RetriableException.class)
        .hasMessageContaining("quota");
  }
}
