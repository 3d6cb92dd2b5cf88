package dev.baton.adopt.survey;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.link.KafkaWriter;
import dev.baton.core.api.MovePlan.Result;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionalWritersTest {
  @ParameterizedTest
  @CsvSource({
    "orders, 8, false, 59, BLOCKED, OK",
    "orders, 8, false, 61, WARNING, OK",
    "orders, 9, true, 61, BLOCKED, OK",
    "orders, 9, false, 0, OK, OK",
    "__consumer_offsets, 8, false, 59, OK, WARNING",
    "__consumer_offsets, 8, false, 61, OK, OK"
  })
  void onlyAnActiveProducerBlocksThePlan(
      String topic,
      long producer,
      boolean inTransaction,
      long idleSeconds,
      Result toTopics,
      Result toGroups) {
    var writers = new TransactionalWriters(Map.of(8L, "payments"), 1_000 * idleSeconds);

    writers.add(topic, new KafkaWriter(producer, inTransaction, 0));

    assertThat(writers.toTopics().result()).isEqualTo(toTopics);
    assertThat(writers.toGroups().result()).isEqualTo(toGroups);
  }
}
