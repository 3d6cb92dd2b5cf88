package dev.baton.bench.light;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.baton.bench.check.Violations.Violation;
import dev.baton.bench.client.Count;
import dev.baton.bench.client.Countdown;
import dev.baton.bench.client.Delays;
import dev.baton.bench.client.Group;
import dev.baton.bench.client.KeyedTraffic;
import dev.baton.bench.client.Probes;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.client.Zipf;
import dev.baton.bench.light.CrowdPlan.Commit;
import dev.baton.bench.light.CrowdPlan.GroupPlan;
import dev.baton.bench.light.CrowdPlan.Habit;
import dev.baton.bench.light.ToyBroker.Flaw;
import dev.baton.bench.timing.Latencies;
import dev.baton.bench.timing.Stage;
import dev.baton.bench.timing.Trail;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Light clients over real sockets, against a sound broker and against one with each flaw. */
class CrowdTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Delays SOME_SCHEDULED = new Delays(0.3, 300, 400, 0.2);
  private static final int PRODUCERS = 6;

  private final Recorder recorder = new Recorder(Map.of(ToyBroker.TOPIC, 1));
  private int pipeline;

  @Test
  void aSoundBrokerPassesAStormWithScheduledMessages() throws Exception {
    run(Flaw.NONE, SOME_SCHEDULED, true);

    assertThat(recorder.violations.list()).isEmpty();
    assertThat(recorder.errors.list()).isEmpty();
    assertThat(recorder.acknowledged.sum()).isEqualTo(recorder.sent.sum());
    assertThat(count(Count.STORM_BATCHES)).isBetween(1L, 5L * PRODUCERS);
    assertThat(count(Count.RETRIES)).isGreaterThanOrEqualTo(count(Count.STORM_BATCHES));
    assertThat(recorder.lateness.summary().count()).isEqualTo(count(Count.SCHEDULED)).isPositive();
    assertThat(recorder.read.sum()).isEqualTo(2 * (recorder.sent.sum() - count(Count.DISTANT)));
  }

  @Test
  void aRetryThatIsCalledADuplicateIsCountedAndNeedsNoOffset() throws Exception {
    run(Flaw.CALLS_RETRIES_DUPLICATES, Delays.NONE, true);

    assertThat(recorder.violations.list()).isEmpty();
    assertThat(count(Count.DUPLICATE_SEQUENCES)).isBetween(1L, count(Count.RETRIES));
    assertThat(recorder.acknowledged.sum()).isEqualTo(recorder.sent.sum());
    assertThat(recorder.read.sum()).isEqualTo(2 * recorder.sent.sum());
  }

  @Test
  void aWriteThatAStormCutsOffTellsItsStages() throws Exception {
    run(Flaw.NONE, Delays.NONE, true);

    var slowest = recorder.ackWaits.worstOn(0);
    assertThat(slowest.stages()).extracting(Trail.Span::stage).contains(Stage.IN_FLIGHT);
    assertThat(slowest.stages().stream().mapToDouble(Trail.Span::ms).sum())
        .isCloseTo(Latencies.toMs(slowest.nanos()), within(0.1));
  }

  @Test
  void aProducerWithAFullPipelineSkipsMessages() throws Exception {
    pipeline = 1;
    run(Flaw.NONE, Delays.NONE, true);

    assertThat(count(Count.SKIPPED)).isPositive();
    assertThat(recorder.violations.list()).isEmpty();
    assertThat(recorder.acknowledged.sum()).isEqualTo(recorder.sent.sum());
  }

  @ParameterizedTest
  @CsvSource({
    "STORES_RETRIES_AGAIN, false, true, NoDuplicates",
    "ANSWERS_RETRIES_WITH_THE_END, false, true, NoDuplicates",
    "GIVES_NO_OFFSETS, false, false, AcknowledgedIsRead",
    "CALLS_RETRIES_DUPLICATES_AND_STORES_THEM, false, true, NoDuplicates",
    "CALLS_A_NEW_BATCH_A_DUPLICATE, false, false, AcceptedIsRead",
    "FORGETS_COMMITS, false, false, SteadyPositions",
    "ONCE_CALLS_AN_OFFSET_OUT_OF_RANGE, false, false, OutOfRangeIsTrue",
    "DELETES_UNREAD_RECORDS, false, false, RetentionIsKept",
    "DELIVERS_AT_ONCE, true, false, NeverEarly",
    "DELIVERS_DISTANT_ONES, true, false, NeverEarly",
    "DELIVERS_TWICE, true, false, NoDuplicates",
    "NEVER_DELIVERS, true, false, AcceptedIsRead",
  })
  void aFlawIsCaught(Flaw flaw, boolean scheduled, boolean storm, String check) throws Exception {
    recorder.retention.set(-1, -1);
    run(flaw, scheduled ? SOME_SCHEDULED : Delays.NONE, storm);

    assertThat(recorder.violations.list())
        .extracting(Violation::check)
        .contains(check)
        .doesNotContain(Recorder.UNCHECKED);
  }

  @Test
  void aGroupThatRetentionOvertakesGoesOnFromTheStartAndIsNotTakenForLoss() throws Exception {
    recorder.retention.set(-1, 1);
    run(Flaw.DELETES_UNREAD_RECORDS, Delays.NONE, false);

    assertThat(recorder.violations.list())
        .extracting(Violation::check)
        .containsExactly("ReadBeforeExpiry");
    assertThat(recorder.partitions.getFirst().lag("steady")).isZero();
  }

  @Test
  void aSurgeMultipliesTheTrafficThatIsDueInIt() throws Exception {
    long secondNanos = Duration.ofSeconds(1).toNanos();
    recorder.clock.startTiming();
    try (ToyBroker broker = new ToyBroker(Flaw.NONE);
        Crowd crowd = new Crowd(plan(Delays.NONE, List.of(), 0), broker.address(), recorder)) {
      crowd.start();
      await(crowd::unsettledProducers);
      long before = recorder.sent.sum();
      long fromNanos = recorder.clock.nowNanos() + secondNanos;
      crowd.surge(fromNanos, fromNanos + secondNanos / 2, 10);
      crowd.stopSendingAt(fromNanos + secondNanos);
      crowd.stopProducers(PATIENCE);

      // 200 a second for 1.5 s, and 2,000 for 0.5 s.
      assertThat(recorder.sent.sum() - before).isBetween(1_100L, 1_900L);
    }
  }

  @Test
  void aNewcomerThatMeetsSilenceIsServedOverAnotherConnection() throws Exception {
    recorder.clock.startTiming();
    try (ToyBroker broker = new ToyBroker(Flaw.NONE);
        Crowd crowd = new Crowd(plan(Delays.NONE, List.of(), 20), broker.address(), recorder)) {
      crowd.start();
      await(() -> crowd.unsettledProducers() + 50 - Math.min(50, newcomers().count()));
      broker.ignoreNextProducer();
      long served = newcomers().count();
      await(() -> served + 20 - newcomers().count());
      crowd.stopSendingAt(recorder.clock.nowNanos());
      crowd.stopProducers(PATIENCE);
    }

    assertThat(newcomers().maxMs()).isGreaterThanOrEqualTo(500).isFinite();
    assertThat(count(Count.REQUEST_TIMEOUTS)).isZero();
    assertThat(recorder.errors.list()).isEmpty();
    assertThat(recorder.acknowledged.sum()).isEqualTo(recorder.sent.sum());
  }

  private Latencies.Summary newcomers() {
    return recorder.newcomerWaits.latencies().summary();
  }

  private CrowdPlan plan(Delays delays, List<GroupPlan> groups, int newcomers) {
    var traffic =
        new KeyedTraffic(
            recorder.topics, new Zipf(10, 1), 200, 40, 80, delays, new SplittableRandom(1));
    Probes probes = new Probes(recorder.partitions, PATIENCE.toNanos(), 40);
    return new CrowdPlan(
        Collections.nCopies(PRODUCERS, recorder.partitions),
        3,
        newcomers,
        traffic,
        probes,
        "lz4",
        5,
        pipeline,
        groups,
        1);
  }

  private void run(Flaw flaw, Delays delays, boolean storm) throws Exception {
    List<GroupPlan> groups =
        List.of(group("steady", Habit.STEADY), group("dormant", Habit.DORMANT));
    recorder.clock.startTiming();
    try (ToyBroker broker = new ToyBroker(flaw);
        Crowd crowd = new Crowd(plan(delays, groups, 0), broker.address(), recorder)) {
      crowd.start();
      await(() -> crowd.unsettledProducers() + crowd.unsettledGroups());
      await(() -> 50 - recorder.acknowledged.sum());
      if (storm) {
        crowd.storm();
        await(() -> PRODUCERS - count(Count.STORM_PRODUCERS));
      }
      crowd.stopSendingAt(recorder.clock.nowNanos());
      crowd.stopProducers(PATIENCE);
      crowd.catchUp();
      LongSupplier lag = () -> groups.stream().mapToLong(each -> each.group().lag()).sum();
      boolean hopeless =
          flaw == Flaw.NEVER_DELIVERS
              || flaw == Flaw.ANSWERS_RETRIES_WITH_THE_END
              || flaw == Flaw.CALLS_A_NEW_BATCH_A_DUPLICATE;
      new Countdown(lag, hopeless ? Duration.ofMillis(500) : PATIENCE).await();
      crowd.stopMembers(PATIENCE);
    }
    groups.forEach(each -> recorder.finished(each.group(), recorder.clock.nowNanos()));
  }

  private GroupPlan group(String name, Habit habit) {
    Group group =
        new Group(
            name,
            recorder.topics,
            1,
            GroupProtocol.CLASSIC,
            false,
            100_000_000,
            habit != Habit.STEADY);
    return new GroupPlan(group, true, false, Commit.SYNC, habit);
  }

  private long count(Count count) {
    return recorder.counts().getOrDefault(count.key, 0L);
  }

  private static void await(LongSupplier remaining) throws InterruptedException {
    assertThat(new Countdown(remaining, PATIENCE).await()).isTrue();
  }
}
