package dev.baton.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Usage;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.Observer.Timing;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.NodeState;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitorTest {
  @Test
  void aNodeWhoseLoopIsStuckStillGivesItsCounts() {
    var meters = new Meters();
    meters.count(Event.ELECTED);
    LongStream.of(-3, 20, 21, 60_000).forEach(ms -> meters.time(Timing.SEAL_TO_OPEN, ms));

    String text =
        new Metrics(NodeInfo.getDefaultInstance(), Path.of("."), meters, () -> 86_400).scrape(null);

    assertThat(text.lines())
        .contains(
            "baton_ready 0.0",
            "baton_certificate_expiry_seconds 86400.0",
            "baton_connections NaN",
            "baton_events_total{event=\"elected\"} 1.0",
            "baton_seal_to_open_seconds_bucket{le=\"0.015\"} 1",
            "baton_seal_to_open_seconds_bucket{le=\"0.02\"} 2",
            "baton_seal_to_open_seconds_bucket{le=\"10.0\"} 3",
            "baton_seal_to_open_seconds_count 4",
            "baton_seal_to_open_seconds_sum 60.041");
  }

  @Test
  void itAlsoGivesItsLoadAndAWaitThatGrows() throws InterruptedException {
    var meters = new Meters();
    var state = NodeState.newBuilder().setWriteWaitMs(3).setRecordAgeMs(30_000);
    state.getUsualQueuesBuilder().setLoopPercent(25).setDiskPercent(140);
    meters.measured(state.build());
    var metrics = new Metrics(NodeInfo.getDefaultInstance(), Path.of("."), meters, () -> 0);

    Thread.sleep(700);

    assertThat(meters.writeWaitMs()).isGreaterThanOrEqualTo(200);
    assertThat(metrics.scrape(null).lines())
        .contains(
            "baton_record_age_seconds 30.0",
            "baton_spare_ratio{resource=\"loop\"} 0.75",
            "baton_spare_ratio{resource=\"disk\"} 0.0");
  }

  @Test
  void aGroupsNameStaysInsideItsLabel() {
    var lag = new Usage.Lag("a\"} 1\nb\\", 7, 0.25, "orders-0");
    var usage = new Usage(1, List.of(lag), List.of(new Usage.Topic("orders", 10, 30)));

    assertThat(UsageMetrics.scrape(usage).lines())
        .contains(
            "baton_group_lag_records{group=\"a\\\"} 1\\nb\\\\\"} 7.0",
            "baton_topic_size_bytes{topic=\"orders\"} 10.0",
            "baton_topic_written_bytes_total{topic=\"orders\"} 30.0");
  }

  @Test
  void theLimitOnSeriesKeepsTheGroupsAndTopicsThatMatterMost() {
    var groups =
        IntStream.range(0, UsageMetrics.MAX_GROUPS + 3)
            .mapToObj(i -> new Usage.Lag("g" + i, i, i == 0 ? 0.9 : 0, "orders-0"));
    var topics =
        IntStream.range(0, UsageMetrics.MAX_TOPICS + 1)
            .mapToObj(i -> new Usage.Topic("t" + i, i, 0));

    String text = UsageMetrics.scrape(new Usage(1, groups.toList(), topics.toList()));

    assertThat(text.lines().filter(line -> !line.startsWith("#")).count()).isEqualTo(24_002);
    assertThat(text)
        .contains("ratio{group=\"g0\"} 0.9", "\"g4\"", "omitted{kind=\"group\"} 3.0", "\"t1\"")
        .doesNotContain("\"g3\"", "\"t0\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/index.html",
        "/watch.css",
        "/watch.js",
        "/map.js",
        "/figures.js",
        "/warnings.js"
      })
  void thePageNeverMakesMarkupOfTextAndLoadsNothingFromElsewhere(String path) {
    assertThat(new String(Document.ofPage(path).bytes(), UTF_8))
        .isNotEmpty()
        .doesNotContain("innerHTML", "outerHTML", "insertAdjacentHTML", "document.write", "://");
  }
}
