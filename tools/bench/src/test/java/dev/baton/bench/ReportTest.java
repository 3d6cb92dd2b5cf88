package dev.baton.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.bench.client.Count;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.load.Plan;
import dev.baton.bench.load.Preset;
import dev.baton.bench.load.Share;
import dev.baton.bench.report.Limits;
import dev.baton.bench.report.Report;
import dev.baton.bench.report.Results;
import dev.baton.bench.run.Tally;
import dev.baton.bench.run.Worker;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.Stage;
import dev.baton.bench.timing.Trail;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportTest {
  private static final long MS = 1_000_000;

  private final Recorder recorder = new Recorder(Map.of("t", 200));
  private long warmNanos;

  /** Partition n has waited n + 1 ms for an acknowledgement. */
  @BeforeEach
  void timedRun() {
    recorder.errors.add("send: TimeoutException", "too early to count");
    recorder.clock.startTiming();
    warmNanos = recorder.clock.nowNanos();
    warmNanos -= recorder.clock.timedNanosAt(warmNanos);
    for (int partition = 0; partition < 200; partition++) {
      recorder.ackWaits.record(partition, warmNanos, (partition + 1) * MS);
      recorder.acknowledged.increment();
    }
  }

  @Test
  void theWorstWaitIsOverPartitionsAndTakesTheLongerKind() {
    recorder.deliveryWaits.record(5, warmNanos + 1_500 * MS, 900 * MS);
    recorder.deliveryWaits.record(5, warmNanos + 1_600 * MS, 800 * MS);
    Report report = report();

    assertThat(report.ackWait().p99Ms()).isEqualTo(198);
    assertThat(report.worstWait().p99Ms()).isEqualTo(199);
    assertThat(report.worstWait().maxMs()).isEqualTo(900);
    assertThat(report.timeline())
        .containsExactly(new Report.Second(0, 200, 0, 0, 0), new Report.Second(1, 0, 900, 0, 0));
    assertThat(report.toText(Limits.PLANNED)).contains("900.0 ms on t-5, due at +1.5 s", "PASSED");
  }

  @Test
  void theSlowestWaitIsBrokenIntoStages() {
    Trail trail = new Trail();
    trail.enter(Stage.IN_FLIGHT, 7, warmNanos - 50 * MS);
    trail.backOff(Errors.NETWORK_EXCEPTION, warmNanos + 300 * MS);
    trail.enter(Stage.CONNECT, 7, warmNanos + 400 * MS);
    trail.enter(Stage.CONNECT, 7, warmNanos + 450 * MS);
    trail.enter(Stage.IN_FLIGHT, 7, warmNanos + 880 * MS);
    recorder.deliveryWaits.record(
        5, warmNanos, 900 * MS, () -> trail.spans(warmNanos, warmNanos, warmNanos + 900 * MS));

    assertThat(report().toText(Limits.NONE).lines().map(String::strip))
        .containsSequence(
            "320.0 ms   in flight to node 7, 2 times, from 0.0 ms",
            "100.0 ms   back-off after NETWORK_EXCEPTION, from 300.0 ms",
            "480.0 ms   connect to node 7, from 400.0 ms");
  }

  @Test
  void aFalseTopicExistsFailsAPlannedRun() {
    recorder.add(Count.TOPICS_RETRIED, 1);
    assertThat(report().failures(Limits.PLANNED)).isEmpty();

    recorder.add(Count.TOPICS_EXISTED, 2);
    assertThat(report().failures(Limits.PLANNED))
        .containsExactly("2 fresh topics were said to exist already");
  }

  @Test
  void theWarmUpIsNotTimed() {
    recorder.ackWaits.record(0, warmNanos - 1, Latencies.INFINITE);

    assertThat(report().worstWait().maxMs()).isEqualTo(200);
    assertThat(report().failures(Limits.PLANNED)).isEmpty();
  }

  @Test
  void errorsRebalancesAndLongWaitsFailOnlyUnderLimits() throws IOException {
    recorder.errors.add("commit: TimeoutException", "late");
    recorder.rebalances.add("rebalance", "once");
    recorder.ackWaits.record(3, warmNanos, Latencies.INFINITE);
    Report report = report();

    assertThat(report.failures(Limits.NONE)).isEmpty();
    assertThat(report.toText(Limits.NONE)).contains("1 client errors, 1 rebalances", "infinite");
    assertThat(report.failures(Limits.PLANNED)).hasSize(3);
    JsonNode json = new ObjectMapper().readTree(report.toJson(Limits.PLANNED));
    assertThat(json.at("/passed").asText()).isEqualTo("false");
    assertThat(json.at("/worstWait/maxMs").asText()).isEqualTo("Infinity");
    assertThat(json.at("/worstWait/partitionsOver3s").asInt()).isEqualTo(1);
  }

  @Test
  void aViolationAlwaysFails() {
    recorder.violations.add("NoGaps", "t-0: a gap");

    assertThat(report().failures(Limits.NONE)).containsExactly("NoGaps broken 1 times: t-0: a gap");
    assertThat(report().toText(Limits.NONE)).contains("FAILED").doesNotContain("PASSED");
  }

  @Test
  void aRunThatTimedNothingFails() {
    Report empty = results(new Recorder(Map.of("t", 1)), Share.WHOLE, 1).report();

    assertThat(empty.failures(Limits.NONE))
        .containsExactly("no message was sent after the warm-up");
  }

  @Test
  void partsMergeThroughJsonWithoutLoss() throws IOException {
    Recorder other = new Recorder(Map.of("u", 1));
    other.clock.startTiming();
    other.ackWaits.record(0, other.clock.nowNanos(), Latencies.INFINITE);
    other.violations.add("NoGaps", "u-0: a gap");
    recorder.violations.add("NoGaps", "t-0: a gap");
    other.add(Count.RETRIES, 2);
    recorder.add(Count.RETRIES, 3);
    Results first = results(recorder, new Share(0, 2), warmNanos + 2_000 * MS);
    String json =
        Worker.JSON.writeValueAsString(results(other, new Share(1, 2), other.clock.nowNanos()));
    Results whole = Results.merge(List.of(first, Worker.JSON.readValue(json, Results.class)));
    Report report = whole.asWhole().report();

    assertThat(report.ackWait().p50Ms()).isEqualTo(101);
    assertThat(report.ackWait().maxMs()).isInfinite();
    assertThat(report.latency().ack().count()).isEqualTo(201);
    assertThat(report.latency().ack().maxMs()).isInfinite();
    assertThat(report.counts()).isEqualTo(Map.of("retries", 5L));
    assertThat(report.failures(Limits.NONE)).singleElement().asString().contains("broken 2 times");
    assertThat(first.asWhole().report().failures(Limits.NONE))
        .contains("Unchecked broken 1 times: there are no results from processes [2] of 2");
    assertThatThrownBy(Results.merge(List.of(first, first))::asWhole).hasMessageContaining("twice");
  }

  private Report report() {
    return results(recorder, Share.WHOLE, warmNanos + 2_000 * MS).report();
  }

  private static Results results(Recorder of, Share share, long stoppedAtNanos) {
    return new Tally(Plan.fresh(Preset.SMALL.load()), of)
        .results("run", share, stoppedAtNanos, List.of());
  }
}
