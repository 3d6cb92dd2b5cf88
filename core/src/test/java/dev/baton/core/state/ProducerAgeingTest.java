package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.ProducerRanges;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.DataState;
import dev.baton.core.proto.ForgetProducers;
import dev.baton.core.proto.Producer;
import dev.baton.core.proto.ProducerRange;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Whom a {@link ProducerTable} forgets. All replicas must choose alike, or they would fork. */
class ProducerAgeingTest {
  private static final int MAX_PRODUCERS = 250_000;
  private static final long HOUR_MS = 3_600_000;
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

  @Test
  void aLeaderCanTellWhomAnEvictionBelowLevelFourTook() {
    for (int producer = 0; producer < MAX_PRODUCERS; producer++) {
      sendAfter(table, producer, 0, producer == 6_000 ? HOUR_MS / 2 : 0, START_MS);
    }

    sendAfter(table, MAX_PRODUCERS, 0, HOUR_MS, START_MS);

    assertThat(table.hasUnrecordedLoss(4_999, 0)).isTrue();
    assertThat(table.hasUnrecordedLoss(4_999, 1)).isFalse();
    assertThat(table.hasUnrecordedLoss(MAX_PRODUCERS + 1, 0)).isFalse();
    assertThat(snapshot(table).getForgottenList()).isEmpty();
    assertThat(new ProducerTable(snapshot(table)).hasUnrecordedLoss(4_999, 0))
        .as("after a restart")
        .isTrue();
  }

  @Test
  void atLevelFourARetryOutlivesAnyNumberOfOtherProducers() {
    table.leaveLegacyRules();
    for (int producer = 0; producer < 262_000; producer++) {
      sendAfter(table, producer, 0, producer % 12 == 0 ? 1 : 0, START_MS);
    }

    assertThat(table.forget(forget(HOUR_MS - 30_000, 1_000)))
        .returns(Status.NOT_YET, Reply::getStatus);
    assertThat(send(new ProducerTable(snapshot(table)), 0, 0, 0)).isEqualTo(Replies.OK);
  }

  @Test
  void onlyTheIdlestAreForgottenAndTheyAreRefusedUntilANewEpoch() {
    table.leaveLegacyRules();
    for (int producer = 1; producer <= 3; producer++) {
      sendAfter(table, producer, 0, 1_000, START_MS);
    }

    table.forget(forget(2 * HOUR_MS, 2));
    var restored = new ProducerTable(snapshot(table));

    assertThat(snapshot(restored)).isEqualTo(snapshot(table));
    assertThat(send(restored, 1, 0, 0)).isEqualTo(ProducerTable.FORGOTTEN);
    assertThat(restored.admit(2, 0, 1, 1, 0, true, 0, 0, 0)).isEqualTo(ProducerTable.FORGOTTEN);
    assertThat(send(restored, 3, 0, 0)).isEqualTo(Replies.OK);
    assertThat(send(restored, 4, 0, 0)).isNull();
    assertThat(restored.admit(1, 1, 0, 1, 0, false, 0, 0, 0)).isNull();
    assertThat(restored.admit(3, 1, 0, 1, 0, false, 0, 0, 0)).isNull();
    assertThat(send(restored, 1, 1, 0)).returns(true, Reply::getWasForgotten);
    assertThat(send(restored, 3, 1, 0)).returns(false, Reply::getWasForgotten);
  }

  @Test
  void atLevelFourOneThatAgedOutIsRefusedEvenAtSequenceZero() {
    table.leaveLegacyRules();
    sendAfter(table, 1, 0, 1, START_MS);
    for (int week = 0; week < 27; week++) {
      sendAfter(table, 2, week, WEEK_MS, START_MS);
    }

    assertThat(send(new ProducerTable(snapshot(table)), 1, 0, 0))
        .isEqualTo(ProducerTable.FORGOTTEN);
  }

  @Property(tries = 20)
  void boundedRangesCoverAllTheForgottenButNoLaterIdOfABlock(@ForAll long seed) {
    var random = new Random(seed);
    List<ProducerRange> ranges = List.of();
    List<ProducerRange> all = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      List<ProducerRange> more =
          Stream.generate(
                  () ->
                      ProducerRanges.only(
                          ((long) random.nextInt(150) << 28) + random.nextInt(100_000),
                          random.nextInt(3)))
              .limit(1_000)
              .toList();
      ranges = ProducerRanges.union(ranges, more, 1_024);
      all.addAll(more);
    }

    List<ProducerRange> forgotten = ranges;
    assertThat(forgotten).hasSizeLessThanOrEqualTo(1_024);
    assertThat(all)
        .allMatch(one -> ProducerRanges.cover(forgotten, one.getFirstId(), one.getEpoch()));
    assertThat(LongStream.range(0, 150))
        .noneMatch(block -> ProducerRanges.cover(forgotten, (block << 28) + 100_000, 0));
  }

  private static ForgetProducers forget(long elapsedMs, int atMost) {
    return ForgetProducers.newBuilder()
        .setElapsedMs(elapsedMs)
        .setIdleMs(HOUR_MS)
        .setAtMost(atMost)
        .build();
  }

  private static void sendAfter(
      ProducerTable to, long producer, int sequence, long elapsedMs, long wallClockMs) {
    long nowMs = to.advance(elapsedMs, wallClockMs);
    assertThat(to.admit(producer, 0, sequence, 1, 0, false, 0, sequence, nowMs)).isNull();
  }

  /** As a leader does below feature level 3. */
  private static @Nullable Reply send(ProducerTable to, long producer, int sequence, long atMs) {
    return to.admit(producer, 0, sequence, 1, 0, false, 0, sequence, to.advance(-1, atMs));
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
