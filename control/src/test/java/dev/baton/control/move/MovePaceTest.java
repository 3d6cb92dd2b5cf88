package dev.baton.control.move;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Move;
import java.util.ArrayDeque;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovePaceTest {
  private static final Move MOVE =
      Move.newBuilder().setFirstId(1).setHandoffsPerSecond(400).build();
  private static final int NODES = 5;
  private static final PartitionId DATA = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);

  private final MovePace pace = new MovePace();
  private Move move = MOVE;

  @ParameterizedTest
  @CsvSource({"0, 1", "150, 1", "300, 0.25", "5000, 0.1"})
  void yieldsOnlyToWaitsAboveTheMarkAndNeverStops(int waitMs, double share) {
    assertThat(MovePace.shareAt(waitMs, 150)).isEqualTo(share);
  }

  @ParameterizedTest
  @CsvSource({"50, 400", "100, 100", "101, 0"})
  void slowsDownBeforeTheOperatorsLimitAndStopsPastIt(int waitMs, int perSecond) {
    move = MOVE.toBuilder().setMaxWaitMs(100).build();

    assertThat(startedInASecond(DATA, 24_000, waitMs)).isEqualTo(perSecond);
  }

  @ParameterizedTest
  @CsvSource({"475, 500, 800", "1500, 0, 0"})
  void theDefaultPaceHardlyRisesWhileCongestedNodesHoldItBack(int waitMs, int least, int most) {
    move = MOVE.toBuilder().clearHandoffsPerSecond().build();
    pace.refill(move, NODES, 0, 0, 1);

    int started = 0;
    for (long nowMs = MovePace.STEP_MS; nowMs <= 20_000; nowMs += MovePace.STEP_MS) {
      for (pace.refill(move, NODES, nowMs, waitMs, 0.1); pace.allows(); started++) {
        pace.spend(DATA, 24_000);
      }
    }

    assertThat(started).isBetween(least, most);
  }

  @Test
  void theDefaultPaceFallsWhileWritesWaitLongAndRisesAgainFromThere() {
    Move unlimited = MOVE.toBuilder().clearHandoffsPerSecond().clearMaxWaitMs().build();
    var paces = new ArrayList<Double>();
    for (int second = 0; second < 40; second++) {
      int waitMs = second >= 20 && second < 25 ? 900 : 0;
      paces.add(pace.refill(unlimited, NODES, second * 1_000L, waitMs, 1));
    }

    assertThat(paces.get(19)).isEqualTo(400);
    assertThat(paces.get(25)).isLessThan(50);
    assertThat(paces.getLast()).isEqualTo(400);
  }

  @Test
  void theDefaultPaceTakes24000PartitionsTo90NodesWithinAMinute() {
    long cost =
        24_000
            + (long) PartitionId.GROUP_SHARDS * MovePace.costOf(PartitionId.shardOf("any"), 24_000);

    assertThat(MovePace.secondsFor(cost, Move.getDefaultInstance(), 90)).isLessThan(55);
  }

  @Test
  void aLargeRealmsGroupShardsGoOneByOne() {
    assertThat(startedInASecond(PartitionId.shardOf("any"), 24_000, 0)).isEqualTo(5);
  }

  @Test
  void aSmallRealmsGroupShardsCostNoMoreThanItsPartitions() {
    assertThat(startedInASecond(PartitionId.shardOf("any"), 200, 0)).isEqualTo(400);
  }

  @ParameterizedTest
  @CsvSource({"1200, 0", "24000, 0", "24000, 400", "100000, 50"})
  void theEstimateIsWhatThePaceTakes(int partitions, int perSecond) {
    move = MOVE.toBuilder().setHandoffsPerSecond(perSecond).build();
    var left = new ArrayDeque<>(nCopies(PartitionId.GROUP_SHARDS, PartitionId.shardOf("any")));
    left.addAll(nCopies(partitions, DATA));
    long cost = left.stream().mapToLong(it -> MovePace.costOf(it, partitions)).sum();

    long nowMs = 0;
    for (; !left.isEmpty(); nowMs += MovePace.STEP_MS) {
      for (pace.refill(move, NODES, nowMs, 0, 1); pace.allows() && !left.isEmpty(); ) {
        pace.spend(left.remove(), partitions);
      }
    }

    assertThat(MovePace.secondsFor(cost, move, NODES) * 1000).isCloseTo(nowMs, within(1_000L));
  }

  private int startedInASecond(PartitionId kind, int partitionsInRealm, int waitMs) {
    int started = 0;
    for (long nowMs = MovePace.STEP_MS; nowMs <= 1_000; nowMs += MovePace.STEP_MS) {
      for (pace.refill(move, NODES, nowMs, waitMs, 1); pace.allows(); started++) {
        pace.spend(kind, partitionsInRealm);
      }
    }
    return started;
  }
}
