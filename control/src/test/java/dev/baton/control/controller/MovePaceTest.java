package dev.baton.control.controller;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Move;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovePaceTest {
  private static final Move MOVE =
      Move.newBuilder().setFirstId(1).setHandoffsPerSecond(400).build();
  private static final PartitionId DATA = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);

  private final MovePace pace = new MovePace();

  @ParameterizedTest
  @CsvSource({"0, 4, 400", "0, 8, 100", "0, 100, 40", "10, 20, 400", "10, 40, 100", "50, 50, 100"})
  void yieldsOnlyToLagThatIsWellAboveWhatItFound(int lagAtStartMs, int lagMs, int perSecond) {
    pace.refill(MOVE, 0, lagAtStartMs);

    assertThat(startedInASecond(DATA, 24_000, lagMs)).isBetween(perSecond - 1, perSecond);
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
    Move move = MOVE.toBuilder().setHandoffsPerSecond(perSecond).build();
    var left = new ArrayDeque<>(nCopies(PartitionId.GROUP_SHARDS, PartitionId.shardOf("any")));
    left.addAll(nCopies(partitions, DATA));
    long cost = left.stream().mapToLong(it -> MovePace.costOf(it, partitions)).sum();

    long nowMs = 0;
    for (; !left.isEmpty(); nowMs += MovePace.STEP_MS) {
      for (pace.refill(move, nowMs, 0); pace.allows() && !left.isEmpty(); ) {
        pace.spend(left.remove(), partitions);
      }
    }

    assertThat(MovePace.secondsFor(cost, move) * 1000).isCloseTo(nowMs, within(1_000L));
  }

  private int startedInASecond(PartitionId kind, int partitionsInRealm, int lagMs) {
    int started = 0;
    for (long nowMs = MovePace.STEP_MS; nowMs <= 1_000; nowMs += MovePace.STEP_MS) {
      for (pace.refill(MOVE, nowMs, lagMs); pace.allows(); started++) {
        pace.spend(kind, partitionsInRealm);
      }
    }
    return started;
  }
}
