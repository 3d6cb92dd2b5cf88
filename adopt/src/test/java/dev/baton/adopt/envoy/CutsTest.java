package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.CutWindow;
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
    cuts.advance(500, 4);
    assertThat(begin(0, 50)).isEqualTo(2);
  }

  @Test
  void moreBeginAtOnceOnlyWhileWritesAreClosedBriefly() {
    var waves = new ArrayList<Long>();
    for (long closedMs : List.of(100, 100, 100, 100, 100, 100, 900, 900, 400, 100)) {
      long startMs = 2_000L * (waves.size() + 1);
      cuts.advance(startMs, 1_000);
      waves.add(begin(0, 500));
      List<TopicIdPartition> wave =
          IntStream.range(0, waves.getLast().intValue()).mapToObj(CutsTest::partition).toList();
      wave.forEach(it -> cuts.noteChangingSides(it, true));
      cuts.advance(startMs + closedMs, 1_000);
      wave.forEach(it -> cuts.noteChangingSides(it, true));
      wave.forEach(cuts::noteAtRest);
    }
    assertThat(waves).containsExactly(4L, 8L, 16L, 32L, 64L, 100L, 100L, 50L, 25L, 25L);
  }

  @Test
  void aSlowCutIsFollowedByARestOfItsLength() {
    cuts.noteChangingSides(partition(0), true);
    cuts.advance(900, 100);
    cuts.noteChangingSides(partition(0), true);
    cuts.noteAtRest(partition(0));
    cuts.advance(1_799, 100);
    assertThat(begin(10, 20)).isZero();
    cuts.advance(1_800, 100);
    assertThat(begin(10, 20)).isEqualTo(CutWindow.MIN_SIZE);
  }

  @Test
  void stuckPartitionsLeaveRoomForOthers() {
    IntStream.range(0, CutWindow.MIN_SIZE)
        .forEach(it -> cuts.noteChangingSides(partition(it), true));
    cuts.advance(1_000, 100);
    assertThat(begin(10, 20)).isZero();
    cuts.advance(Comparison.MAX_JOINED_MS, 100);
    assertThat(begin(10, 20)).isEqualTo(CutWindow.MIN_SIZE);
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

  @Test
  void aTopicBeyondTheWindowGoesAloneAndTheNextPaysForIt() {
    cuts.noteChangingSides(partition(0), false);
    cuts.advance(1_000, 10);
    assertThat(cuts.begin(partitions(1, 30))).isFalse();
    cuts.noteAtRest(partition(0));
    cuts.advance(1_100, 10);
    assertThat(cuts.begin(partitions(1, 30))).isTrue();
    cuts.advance(3_100, 10);
    assertThat(begin(10, 20)).isZero();
    cuts.advance(3_200, 10);
    assertThat(begin(10, 20)).isOne();
  }

  @Test
  void theRestOfATopicNeedsNoRoomButStopsAtAClosedGate() {
    List<TopicIdPartition> all = partitions(1, 30);
    all.subList(1, 30).forEach(it -> cuts.noteChangingSides(it, false));
    cuts.advance(1_000, 0);
    assertThat(cuts.begin(all.subList(0, 1))).isFalse();
    cuts.advance(2_000, 10);
    assertThat(begin(10, 20)).isZero();
    assertThat(cuts.begin(all.subList(0, 1))).isTrue();
  }

  private long begin(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(CutsTest::partition)
        .filter(it -> cuts.begin(List.of(it)) && cuts.admit(it, 1, BEGIN))
        .count();
  }

  /** Each is the only one of its topic. */
  private static TopicIdPartition partition(int topic) {
    return partitions(topic, 1).getFirst();
  }

  private static List<TopicIdPartition> partitions(int topic, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> new TopicIdPartition(new Uuid(7, topic), index, "topic" + topic))
        .toList();
  }
}
