package dev.baton.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Lineage;
import dev.baton.core.proto.Timeline;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TimelinesTest {
  @Test
  void aCopyThatOnlyLagsAgrees() {
    assertThat(Timelines.agree(log(39, 10), log(90, 10, 40, 70))).isTrue();
  }

  @Test
  void aRestartAmongCommittedEntriesIsAFork() {
    assertThat(Timelines.wentBack(log(900, 10, 40), log(40, 10))).isTrue();
    assertThat(Timelines.wentBack(log(40, 10), log(900, 10, 40))).isFalse();
  }

  @Test
  void ofTwoBranchesThatHaveRestartedTheEarlierForkWentBack() {
    assertThat(Timelines.wentBack(log(900, 40), log(95, 91))).isTrue();
    assertThat(Timelines.wentBack(log(95, 91), log(900, 40))).isFalse();
  }

  @Test
  void ofTwoStartsOfOneSnapshotTheLaterWentBack() {
    Lineage.Log.Builder later = log(50, 40).toBuilder();
    later.getTimelineBuilder().getRestartsBuilder(0).setAtMs(1);

    assertThat(Timelines.wentBack(later.build(), log(90, 40))).isTrue();
    assertThat(Timelines.wentBack(log(90, 40), later.build())).isFalse();
  }

  @Test
  void aRestartThatIsNoLongerListedProvesNothing() {
    long[] many =
        LongStream.rangeClosed(1, Timelines.MAX_RESTARTS + 5).map(it -> it * 10).toArray();

    assertThat(log(900, many).getTimeline().getRestartsCount()).isEqualTo(Timelines.MAX_RESTARTS);
    assertThat(Timelines.agree(log(25, 10, 20), log(900, many))).isTrue();
  }

  @Test
  void aForkStillShowsBehindManyRestartsInARow() {
    long[] common = LongStream.rangeClosed(1, 40).map(it -> it * 1_000).toArray();
    long[] forked =
        LongStream.concat(LongStream.of(common), LongStream.range(41_000, 41_200)).toArray();

    assertThat(Timelines.wentBack(log(41_200, forked), log(41_001, common))).isTrue();
    assertThat(log(41_200, forked).getTimeline().getOlderCount()).isEqualTo(Timelines.MAX_RESTARTS);
  }

  @Test
  void aNodeRemembersMoreRestartsThanItsLogListsButOnlyWithoutAGap() {
    Lineage.Log known = log(0);
    for (int count = 10; count <= Timelines.MAX_REMEMBERED + 50; count += 10) {
      known = Timelines.merged(known, log(count, LongStream.rangeClosed(1, count).toArray()));
    }
    Lineage.Log afterAGap = log(900, LongStream.rangeClosed(1, 900).toArray());

    assertThat(known.getTimeline().getForgottenThrough()).isEqualTo(50);
    assertThat(known.getTimeline().getRestartsCount()).isEqualTo(Timelines.MAX_REMEMBERED);
    assertThat(Timelines.merged(known, log(60, LongStream.rangeClosed(1, 60).toArray())))
        .isEqualTo(known);
    assertThat(Timelines.merged(known, afterAGap)).isEqualTo(afterAGap);
  }

  @Test
  void norDoesOneOfAnotherEra() {
    Lineage.Log.Builder recovered = log(900).toBuilder();
    recovered.getTimelineBuilder().setEra(7);

    assertThat(Timelines.wentBack(log(50, 40), recovered.build())).isFalse();
  }

  private static Lineage.Log log(long reached, long... restarts) {
    Timeline timeline = Timeline.getDefaultInstance();
    for (long index : restarts) {
      timeline =
          Timelines.with(
              timeline,
              Timeline.Restart.newBuilder().setIndex(index).setAtMs(index / 1_000).build(),
              true);
    }
    return Lineage.Log.newBuilder().setTimeline(timeline).setReached(reached).build();
  }
}
