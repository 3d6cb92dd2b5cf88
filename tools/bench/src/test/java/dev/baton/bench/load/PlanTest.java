package dev.baton.bench.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.baton.bench.client.Group;
import dev.baton.bench.client.Recorder;
import dev.baton.bench.client.Schedule;
import dev.baton.bench.load.Load.CommitStyle;
import dev.baton.bench.load.Load.Protocol;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class PlanTest {
  @Property(tries = 100)
  void everyTopicHasAGroupThatKeepsUp(
      @ForAll @IntRange(min = 1, max = 20) int topics,
      @ForAll @IntRange(min = 1, max = 20) int groups) {
    Plan plan =
        Plan.fresh(
            Preset.SMALL
                .load()
                .with(new Load.Topics(topics, 53, 1))
                .with(new Load.Groups(groups, 2, 1, Protocol.MIXED, CommitStyle.MIXED, 100)));
    Recorder recorder = new Recorder(plan.partitionsByTopic());
    List<Group> caughtUp = plan.groups(recorder.topics).stream().filter(g -> !g.lagging()).toList();

    assertThat(recorder.partitions).hasSize(53);
    assertThat(caughtUp).hasSize(groups).noneMatch(group -> group.partitions().isEmpty());
    assertThat(caughtUp).flatMap(Group::topics).containsAll(recorder.topics);
  }

  @Example
  void depotTrafficHasItsRateSizesAndSkew() {
    Schedule schedule = firstSchedule(Preset.DEPOT.load());
    List<Schedule.Send> sends = Stream.generate(schedule::nextSend).limit(20_000).toList();
    double gapNanos = LongStream.generate(schedule::nextGapNanos).limit(20_000).sum() / 20_000.0;
    var byKey = sends.stream().collect(groupingBy(Schedule.Send::key, counting()));

    assertThat(300 * 1e9 / gapNanos).isCloseTo(20_000, withinPercentage(3));
    assertThat(sends).allMatch(send -> send.valueBytes() >= 200 && send.valueBytes() <= 1_000);
    // The busiest of 100,000 keys takes 1 / H(100,000), about a twelfth.
    assertThat(Collections.max(byKey.values())).isCloseTo(1_654, withinPercentage(10));
  }

  @Example
  void theSeedFixesTheTrafficButNotTheNames() {
    assertThat(keys(1)).isEqualTo(keys(1)).isNotEqualTo(keys(2));
    assertThat(Plan.fresh(Preset.SMALL.load()).run())
        .isNotEqualTo(Plan.fresh(Preset.SMALL.load()).run());
  }

  private static List<String> keys(long seed) {
    Schedule schedule = firstSchedule(Preset.SMALL.load().withSeed(seed));
    return Stream.generate(() -> schedule.nextSend().key()).limit(20).toList();
  }

  private static Schedule firstSchedule(Load load) {
    Plan plan = Plan.fresh(load);
    Recorder recorder = new Recorder(plan.partitionsByTopic());
    return plan.schedules(recorder.topics).getFirst();
  }
}
