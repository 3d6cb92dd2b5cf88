package dev.baton.server.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Observer.Event;
import dev.baton.core.port.Observer.Timing;
import dev.baton.core.proto.NodeInfo;
import java.nio.file.Path;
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

  @ParameterizedTest
  @ValueSource(strings = {"/index.html", "/watch.css", "/watch.js", "/map.js", "/figures.js"})
  void thePageNeverMakesMarkupOfTextAndLoadsNothingFromElsewhere(String path) {
    assertThat(new String(Document.ofPage(path).bytes(), UTF_8))
        .isNotEmpty()
        .doesNotContain("innerHTML", "outerHTML", "insertAdjacentHTML", "document.write", "://");
  }
}
