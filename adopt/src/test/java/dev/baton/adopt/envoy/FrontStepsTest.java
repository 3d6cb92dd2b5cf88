package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.envoy.FrontSteps.Writers;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FrontStepsTest {
  private final Upstream.Builder first = fronted();
  private final Upstream.Builder second = fronted();

  @Test
  void writersAreLeftAloneUntilTheMoveWantsTheTopic() {
    assertThat(steps().writers()).isEqualTo(Writers.LET_IN);

    first.getWishBuilder().setOnBaton(true);
    assertThat(steps().writers()).isEqualTo(Writers.SHUT_OUT);
    assertThat(steps().awaitingFence()).hasSize(1);
  }

  @Test
  void aDirectWriterOfAnyPartitionHoldsTheFenceBack() {
    first.getWishBuilder().setOnBaton(true);
    second.setQuiet(false);
    assertThat(steps().writers()).isEqualTo(Writers.LEFT_AS_THEY_ARE);

    second.setQuiet(true).setCaughtUp(false);
    assertThat(steps().writers()).isEqualTo(Writers.LEFT_AS_THEY_ARE);
  }

  @Test
  void theFenceStaysUntilTheLastPartitionIsBack() {
    first.setPhase(Upstream.Phase.ADOPTED);
    second.setQuiet(false);
    assertThat(steps().writers()).isEqualTo(Writers.SHUT_OUT);

    first.setPhase(Upstream.Phase.SHADOWING);
    assertThat(steps().writers()).isEqualTo(Writers.LET_IN);
  }

  @Test
  void onlyAWhollyDiscardedTopicMayBeDeleted() {
    first.setDiscarded(true);
    assertThat(steps().isDiscarded()).isFalse();

    second.setDiscarded(true);
    assertThat(steps().isDiscarded()).isTrue();
  }

  @Test
  void aCopyIsStartedOnlyOnce() {
    first.clearWish();
    assertThat(steps().unstarted()).hasSize(1);
  }

  private static Upstream.Builder fronted() {
    return Upstream.newBuilder()
        .setFronted(true)
        .setWish(Upstream.Wish.getDefaultInstance())
        .setCaughtUp(true)
        .setQuiet(true);
  }

  private FrontSteps steps() {
    return new FrontSteps(
        Stream.of(first, second).map(it -> Route.newBuilder().setUpstream(it).build()).toList());
  }
}
