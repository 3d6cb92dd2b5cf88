package dev.baton.bench;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.bench.client.Recorder;
import dev.baton.bench.light.CrowdPlan;
import dev.baton.bench.light.CrowdPlan.GroupPlan;
import dev.baton.bench.load.Backlog;
import dev.baton.bench.load.Light;
import dev.baton.bench.load.Load;
import dev.baton.bench.load.Plan;
import dev.baton.bench.load.Preset;
import dev.baton.bench.load.Share;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShareTest {
  @Test
  void theProcessesOfAllHostsMakeUpTheLoad() {
    Load whole = Preset.COUNTS_WIDE.load().with(new Backlog(10_000_000_001L, 48));
    List<Load> loads =
        IntStream.range(0, 3)
            .mapToObj(host -> new Share(host, 3))
            .flatMap(host -> host.amongProcesses(whole).stream())
            .map(share -> share.of(whole))
            .toList();

    assertThat(sum(loads, load -> load.topics().partitions())).isEqualTo(24_000);
    assertThat(sum(loads, load -> load.producers().count())).isEqualTo(40_000);
    assertThat(sum(loads, load -> load.producers().messagesPerSecond())).isEqualTo(100_000);
    assertThat(sum(loads, load -> load.groups().count() + light(load).dormantGroups()))
        .isEqualTo(9_000);
    assertThat(sum(loads, load -> light(load).wideProducers())).isEqualTo(200);
    assertThat(sum(loads, load -> load.backlog().bytes())).isEqualTo(10_000_000_001L);
  }

  @Test
  void aProcessOfCountsHasEveryKindOfClient() {
    Load whole = Preset.COUNTS_WIDE.load();
    Plan plan = Plan.fresh(Share.WHOLE.amongProcesses(whole).getLast().of(whole));
    Recorder recorder = new Recorder(plan.partitionsByTopic());
    CrowdPlan crowd = requireNonNull(plan.crowd(recorder.topics));
    List<GroupPlan> steady =
        crowd.groups().stream().filter(each -> !each.group().lagging()).toList();

    assertThat(crowd.producers().stream().map(List::size).distinct())
        .containsOnly(1, 2, 3, 4, 5, 1_000);
    assertThat(steady).flatMap(each -> each.group().topics()).containsAll(recorder.topics);
    // Two protocols, three ways to commit, and members that are dynamic, static or assigned.
    assertThat(
            steady.stream()
                .map(
                    each ->
                        List.of(
                            each.group().protocol(),
                            each.commit(),
                            each.isStatic(),
                            each.assigned()))
                .distinct())
        .hasSize(18);
  }

  @Test
  void aLoadWithTooFewTopicsIsNotSplit() {
    assertThatThrownBy(() -> new Share(0, 5).of(Preset.SMALL.load()))
        .hasMessageContaining("5 processes need at least as many topics");
  }

  private static Light light(Load load) {
    return requireNonNull(load.light());
  }

  private static long sum(List<Load> loads, ToLongFunction<Load> amount) {
    return loads.stream().mapToLong(amount).sum();
  }
}
