package dev.baton.cli.usage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.cli.console.Failure;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeUsageTest {
  @Test
  void countsOnlyTheSpanAndOnlyWhileOneProcessRan() {
    List<NodeUsage> nodes =
        NodeUsage.between(
            1000,
            9000,
            nodes(
                "0 old 1001 7 cpuMs=0", // Before the span.
                "1000 old 1001 7 cpuMs=4000",
                "2000 old 1001 7 cpuMs=4500",
                "8000 old 1001 9 cpuMs=100", // Restarted.
                "9000 old 1001 9 cpuMs=1600",
                "9000 old 1002 8 cpuMs=1600"));

    assertThat(nodes).extracting(NodeUsage::node).containsExactly(1001);
    assertThat(Figure.CORES.text(nodes.getFirst())).isEqualTo("1.00");
  }

  @Test
  void aSampleWithoutMetricsLosesNoneOfTheirRise() {
    NodeUsage node =
        nodes(
                "0 old 1001 7 cpuMs=0 writes=10 writeWaitMs=100",
                "1000 old 1001 7 cpuMs=1",
                "2000 old 1001 7 cpuMs=2 writes=30 writeWaitMs=700")
            .getFirst();

    assertThat(node.perSecond("writes")).isEqualTo(10);
    assertThat(Figure.WRITE_WAIT.text(node)).isEqualTo("30");
  }

  @Test
  void aValueSettlesWhenItLastComesNearItsEnd() {
    NodeUsage node =
        nodes(
                "0 old 1001 7 led=400 replicas=9",
                "1000 old 1001 7 led=1",
                "2000 old 1001 7 led=50",
                "3000 old 1001 7 led=2",
                "4000 old 1001 7 led=0 replicas=9")
            .getFirst();

    assertThat(node.settledAtEpochMs("led", 2)).isEqualTo(3000);
    assertThat(node.settledAtEpochMs("replicas", 2)).isEqualTo(-1);
  }

  @Test
  void thisProcessIsCountedAndReadBack() throws Exception {
    Map<String, Long> values = ProcessCounters.read(ProcessHandle.current().pid());
    var sample = new Sample(5, "old", 1001, 7, values);

    assertThat(Sample.parse(sample + "\r")).isEqualTo(sample);
    for (String name : List.of("cpuMs", "residentKb", "compilers.runMs", "host.coresMs")) {
      assertThat(values.get(name)).as(name).isPositive();
    }
    assertThatThrownBy(() -> Sample.parse("5 old 1001 7 900 1000"))
        .isInstanceOf(Failure.class)
        .hasMessageContaining("is not a line of");
  }

  @Test
  void metricsAreKeptInMillisecondsUnlessUnknown() {
    String exposition =
        """
        # HELP baton_partitions_led Partitions that this node leads
        baton_partitions_led NaN
        baton_write_wait_seconds_sum 1.4345E1
        baton_events_total{event="elected"} 12.0
        baton_events_total{event="deposed"} 3.0
        """;

    assertThat(NodeMetrics.parse(exposition))
        .isEqualTo(Map.of("writeWaitMs", 14_345L, "elected", 12L));
  }

  private static List<NodeUsage> nodes(String... lines) {
    return NodeUsage.of(Stream.of(lines).map(Sample::parse).toList());
  }
}
