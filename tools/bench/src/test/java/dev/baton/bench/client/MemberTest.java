package dev.baton.bench.client;

import static dev.baton.bench.timing.Incidents.countAfterWarmUp;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.bench.check.Event;
import dev.baton.bench.check.PartitionLedger;
import dev.baton.bench.check.Payloads;
import dev.baton.bench.check.Stamp;
import dev.baton.bench.check.Violations.Violation;
import dev.baton.bench.timing.Latencies;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a consumer does reaches the checks and the meters. */
@Timeout(30)
class MemberTest {
  private final Recorder recorder = new Recorder(Map.of("t", 1));
  private final PartitionLedger partition = recorder.partitions.getFirst();
  private final Group group =
      new Group("g", recorder.topics, 1, GroupProtocol.CLASSIC, true, 1, false);
  private final MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("earliest");

  @Test
  void timesDeliveriesOnlyAfterTheWarmUp() throws InterruptedException {
    run(() -> deliver(0), recorder.clock::startTiming, () -> deliver(1));

    assertThat(recorder.read.sum()).isEqualTo(2);
    assertThat(recorder.deliveryWaits.latencies().summary().count()).isEqualTo(1);
    assertThat(recorder.rebalances.list()).isEmpty();
    assertThat(broken()).isEmpty();
  }

  @Test
  void recordsItsCommitsForTheAudit() throws InterruptedException {
    run(() -> deliver(0), () -> deliver(1));

    audit(2);
    assertThat(broken()).isEmpty();
    audit(1);
    assertThat(broken()).containsExactly("CommitsKept");
  }

  @Test
  void showsAResetToTheEarliestOffset() throws InterruptedException {
    run(
        () -> deliver(0),
        () -> {
          consumer.seek(partition.name(), 0);
          consumer.addRecord(record(0));
        });

    assertThat(broken()).containsExactly("SteadyPositions");
  }

  @Test
  void aJumpIsAGapIfTheLogStillHoldsWhatWasSkipped() throws InterruptedException {
    run(() -> deliver(0), this::skipOne);

    assertThat(broken()).contains("NoGaps").doesNotContain("ReadBeforeExpiry");
  }

  @Test
  void aJumpToTheLogsStartIsRetentionsDoing() throws InterruptedException {
    run(
        () -> deliver(0),
        () -> {
          consumer.updateBeginningOffsets(Map.of(partition.name(), 2L));
          consumer.seek(partition.name(), 2);
          skipOne();
        });

    assertThat(broken()).containsExactly("ReadBeforeExpiry");
  }

  @Test
  void aJumpThatNoBrokerExplainsSaysSo() throws InterruptedException {
    run(
        () -> deliver(0),
        () -> {
          consumer.setOffsetsException(new KafkaException("timed out"));
          skipOne();
        });

    assertThat(broken()).contains("NoGaps", Recorder.UNCHECKED);
  }

  @Test
  void countsErrorsAndRebalancesAndCarriesOn() throws InterruptedException {
    run(
        recorder.clock::startTiming,
        () -> consumer.setPollException(new KafkaException("unexpected")),
        () -> consumer.rebalance(List.of(partition.name())),
        () -> deliver(0));

    assertThat(countAfterWarmUp(recorder.errors.list())).isEqualTo(1);
    assertThat(countAfterWarmUp(recorder.rebalances.list())).isEqualTo(1);
    assertThat(recorder.read.sum()).isEqualTo(1);
  }

  @Test
  void whatIsNeverDeliveredWaitsForEver() throws InterruptedException {
    run(
        recorder.clock::startTiming,
        () -> partition.record(new Event.Acknowledged(partition.nextMessage("key"), 0)));

    assertThat(recorder.deliveryWaits.worstOn(0).nanos()).isEqualTo(Latencies.INFINITE);
    assertThat(broken()).containsExactly("AcknowledgedIsRead", "GroupsReachTheEnd");
  }

  /** Runs the member to its end, with one step in each poll after its first assignment. */
  private void run(Runnable... steps) throws InterruptedException {
    Member member = new Member(group, 0, consumer, () -> 0, recorder);
    consumer.updateBeginningOffsets(Map.of(partition.name(), 0L));
    consumer.schedulePollTask(() -> consumer.rebalance(List.of(partition.name())));
    List.of(steps).forEach(consumer::schedulePollTask);
    consumer.schedulePollTask(member::stop);
    member.start().join();
    recorder.finished(group, recorder.clock.nowNanos());
  }

  private void skipOne() {
    partition.record(new Event.Acknowledged(partition.nextMessage("key"), 1));
    deliver(2);
  }

  private void deliver(int offset) {
    partition.record(new Event.Acknowledged(partition.nextMessage("key"), offset));
    consumer.addRecord(record(offset));
  }

  private ConsumerRecord<byte[], byte[]> record(int offset) {
    byte[] key = {1};
    Stamp stamp = new Stamp(0, offset, 0, recorder.clock.nowNanos());
    return new ConsumerRecord<>(
        "t", 0, offset, key, Payloads.write(stamp, key, 50, new SplittableRandom(1)));
  }

  private void audit(long committed) {
    partition.record(new Event.CommitAuditBegan("g"));
    partition.record(new Event.CommitAudited("g", committed));
  }

  private List<String> broken() {
    return recorder.violations.list().stream().map(Violation::check).toList();
  }
}
