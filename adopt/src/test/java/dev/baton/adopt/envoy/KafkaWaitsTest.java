package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.testing.ManualScheduler;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class KafkaWaitsTest {
  private static final List<Node> BROKERS =
      IntStream.range(0, 3).mapToObj(id -> new Node(id, "kafka", 9092 + id)).toList();

  private final ManualScheduler scheduler = new ManualScheduler();
  private int[] delaysMs = {};
  private boolean answers = true;
  private final KafkaWaits waits =
      new KafkaWaits(
          scheduler, (to, done) -> scheduler.after(delaysMs[to.id()], () -> done.accept(answers)));

  @Test
  void queuesOnMostBrokersCountUntilTheyAreGone() {
    assertThat(after(3, 1, 1, 1)).isZero();
    assertThat(after(2, 100, 100, 1)).isGreaterThan(1_000);
    assertThat(after(1, 1, 1, 1)).isZero();
  }

  @Test
  void neitherOneSickBrokerNorOnePauseCounts() {
    assertThat(after(3, 1, 1, 1)).isZero();
    assertThat(after(1, 900, 900, 900)).isZero();
    assertThat(after(5, 900, 1, 1)).isZero();
  }

  @Test
  void neitherALoginNorDistanceNorAnOutageCounts() {
    assertThat(after(1, 900, 900, 900)).isZero();
    assertThat(after(5, 150, 150, 150)).isZero();
    answers = false;
    assertThat(after(5, 900, 900, 900)).isZero();
  }

  private long after(int probes, int... withDelaysMs) {
    delaysMs = withDelaysMs;
    for (int i = 0; i < probes; i++) {
      waits.ask(BROKERS);
      scheduler.runFor(1_000);
    }
    return waits.commonMs();
  }
}
