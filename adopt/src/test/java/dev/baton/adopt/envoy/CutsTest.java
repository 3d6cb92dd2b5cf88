package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CutsTest {
  private static final Step BEGIN = new Step.Begin(List.of(11, 0));

  private final Cuts cuts = new Cuts(0);

  @Test
  void cutsBeginAtTheMovesPace() {
    cuts.advance(500, 20);
    assertThat(begin(0, 50)).isEqualTo(10);
  }

  @Test
  void onlySoManyAreUnderWay() {
    cuts.advance(1_000, 1_000);
    assertThat(begin(0, 500)).isEqualTo(Cuts.MAX_AT_ONCE);
    IntStream.range(0, 70).forEach(index -> cuts.noteChangingSides(partition(index), false));
    cuts.advance(2_000, 1_000);
    assertThat(begin(100, 500)).isEqualTo(Cuts.MAX_AT_ONCE - 70);
  }

  @Test
  void aStepIsRepeatedOnlyOnceKafkaHasHadTimeToShowIt() {
    var elect = new Step.Elect();
    assertThat(cuts.admit(partition(0), 1, elect)).isTrue();
    assertThat(cuts.admit(partition(0), 1, elect)).isFalse();
    cuts.advance(Cuts.RESEND_MS, 1);
    assertThat(cuts.admit(partition(0), 1, elect)).isTrue();
  }

  @Test
  void eachCancelledCutDoublesThePause() {
    var beganAtS = new ArrayList<Integer>();
    for (int second = 1; second < 20; second++) {
      cuts.advance(second * 1_000L, 10);
      if (begin(0, 1) == 1) {
        beganAtS.add(second);
        assertThat(cuts.admit(partition(0), 2, new Step.Cancel("stalled"))).isTrue();
      }
    }
    assertThat(beganAtS).containsExactly(1, 3, 7, 15);
  }

  @Test
  void theClosedTimeCountsFromTheElection() {
    cuts.noteChangingSides(partition(0), false);
    cuts.advance(4_000, 1);
    cuts.noteChangingSides(partition(0), true);
    cuts.advance(4_200, 1);
    cuts.noteChangingSides(partition(0), true);
    cuts.advance(4_300, 1);
    assertThat(cuts.joinedMs(partition(0))).isEqualTo(4_300);
    assertThat(cuts.electedMs(partition(0))).isEqualTo(300);
  }

  private long begin(int from, int to) {
    return IntStream.range(from, to)
        .filter(index -> cuts.admit(partition(index), 1, BEGIN))
        .count();
  }

  private static TopicIdPartition partition(int index) {
    return new TopicIdPartition(Uuid.ONE_UUID, index, "orders");
  }
}
