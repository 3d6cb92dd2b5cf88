package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.DataState;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whom a {@link ProducerTable} forgets. All replicas must choose alike, or they would fork. */
class ProducerAgeingTest {
  private static final int MAX_PRODUCERS = 250_000;
  private static final long WEEK_MS = 7 * 24 * 3_600_000L;
  private static final long START_MS = 1_800_000_000_000L;

  private final ProducerTable table = new ProducerTable(DataState.getDefaultInstance());

  @Test
  void aFullTableForgetsTheIdlestAndSoDoesOneBuiltFromItsSnapshot() {
    for (int producer = 0; producer < MAX_PRODUCERS; producer++) {
      send(table, producer, 0, START_MS + producer);
    }
    long laterMs = START_MS + 2 * MAX_PRODUCERS;
    send(table, 0, 1, laterMs);
    var restored = new ProducerTable(snapshot(table));

    send(table, MAX_PRODUCERS, 0, laterMs);
    send(restored, MAX_PRODUCERS, 0, laterMs);

    List<Long> kept = ids(table);
    assertThat(kept.size()).isEqualTo(245_001);
    assertThat(kept.subList(0, 2)).containsExactly(0L, 5_001L);
    assertThat(kept.getLast()).isEqualTo(MAX_PRODUCERS);
    assertThat(snapshot(restored).equals(snapshot(table))).isTrue();
  }

  @Test
  void aProducerIsForgottenAfterTwentySixIdleWeeksAndIsThenRefusedNotStoredAgain() {
    send(table, 1, 0, START_MS);
    send(table, 1, 1, START_MS);
    for (int week = 1; week <= 26; week++) {
      send(table, 2, week - 1, START_MS + week * WEEK_MS);
    }
    assertThat(ids(table)).containsExactly(1L, 2L);

    send(table, 2, 26, START_MS + 27 * WEEK_MS);

    assertThat(ids(table)).containsExactly(2L);
    assertThat(send(table, 1, 1, START_MS + 27 * WEEK_MS))
        .extracting(Reply::getStatus)
        .isEqualTo(Status.SEQUENCE_GAP);
  }

  @Test
  void theProducerWhoseBatchBeginsTheLastWeekIsKept() {
    send(table, 1, 0, START_MS);
    for (int week = 1; week <= 26; week++) {
      send(table, 2, week - 1, START_MS + week * WEEK_MS);
    }

    assertThat(send(table, 1, 1, START_MS + 27 * WEEK_MS)).isNull();
    assertThat(send(table, 1, 2, START_MS + 27 * WEEK_MS)).isNull();
  }

  @Test
  void aClockThatJumpsByYearsForgetsNobody() {
    send(table, 1, 0, START_MS);
    send(table, 2, 0, START_MS + 500 * WEEK_MS);
    send(table, 2, 1, 0);

    assertThat(send(table, 1, 1, START_MS)).isNull();
  }

  @Test
  void aFullTableKeepsAnActiveProducerThoughTheWallClockHasSteppedBack() {
    for (int producer = 1; producer < MAX_PRODUCERS; producer++) {
      sendAfter(table, producer, 0, 1, START_MS);
    }
    sendAfter(table, 0, 0, 1_000, START_MS - 3_600_000);
    sendAfter(table, MAX_PRODUCERS, 0, 1, START_MS - 3_600_000);

    assertThat(ids(table).subList(0, 2)).containsExactly(0L, 5_001L);
  }

  @Test
  void measuredTimeAgesProducersAndOutlastsASnapshotAndAnUnmeasuredBatch() {
    send(table, 1, 0, START_MS);
    for (int week = 0; week < 25; week++) {
      sendAfter(table, 2, week, WEEK_MS, START_MS);
    }
    var restored = new ProducerTable(snapshot(table));
    send(restored, 2, 25, START_MS);
    sendAfter(restored, 2, 26, WEEK_MS, START_MS);
    assertThat(ids(restored)).containsExactly(1L, 2L);

    sendAfter(restored, 2, 27, WEEK_MS, START_MS);

    assertThat(ids(restored)).containsExactly(2L);
  }

  private static void sendAfter(
      ProducerTable to, long producer, int sequence, long elapsedMs, long wallClockMs) {
    var batch = Records.newBuilder().setProducerId(producer).setFirstSequence(sequence).setCount(1);
    assertThat(
            to.admit(batch.setElapsedMs(elapsedMs).setAppendTimeMs(wallClockMs).build(), sequence))
        .isNull();
  }

  /** As a leader does below the feature level. */
  private static @Nullable Reply send(ProducerTable to, long producer, int sequence, long atMs) {
    var batch = Records.newBuilder().setProducerId(producer).setFirstSequence(sequence);
    return to.admit(batch.setCount(1).setAppendTimeMs(atMs).build(), sequence);
  }

  private static DataState snapshot(ProducerTable of) {
    DataState.Builder state = DataState.newBuilder();
    of.writeTo(state);
    return state.build();
  }

  private static List<Long> ids(ProducerTable of) {
    return snapshot(of).getProducersList().stream().map(Producer::getId).toList();
  }
}
