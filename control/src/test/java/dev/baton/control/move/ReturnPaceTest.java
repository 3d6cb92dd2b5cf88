package dev.baton.control.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.CutWindow;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Upstream;
import dev.baton.core.proto.Upstream.Phase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReturnPaceTest {
  private final Upstream.Builder all = Upstream.newBuilder().setPhase(Phase.ADOPTED);
  private final ReturnPace pace = new ReturnPace(_ -> Route.newBuilder().setUpstream(all).build());
  private int perSecond = 1_000;
  private int partitionsOfATopic = 1;
  private long nowMs;
  private int told;

  @Test
  void returnsBeginAtTheMovesPace() {
    perSecond = 2;
    all.setPhase(Phase.SHADOWING).setCaughtUp(true);
    while (nowMs < 60_000) {
      tellAfter(50);
    }
    assertThat(told).isBetween(120, 125);
  }

  @Test
  void moreGoBackAtOnceOnlyWhileWritesAreClosedBriefly() {
    var waves = new ArrayList<>(List.of(tellAfter(0)));
    for (long closedMs : List.of(100, 100, 100, 1_900, 800)) {
      all.setPhase(Phase.RETURNED).setCaughtUp(false);
      assertThat(tellAfter(10) + tellAfter(closedMs)).isZero();
      all.setPhase(Phase.SHADOWING).setCaughtUp(true);
      assertThat(tellAfter(10) + tellAfter(ReturnPace.REST_MS - 1)).isZero();
      waves.add(tellAfter(1));
    }
    assertThat(waves).containsExactly(4, 8, 16, 32, 16, 16);
  }

  @Test
  void theNextWaitUntilKafkasBrokersServeTheLastOrAreStuck() {
    assertThat(tellAfter(0)).isEqualTo(CutWindow.MIN_SIZE);
    all.setPhase(Phase.SHADOWING);
    assertThat(tellAfter(ReturnPace.STUCK_MS - 1)).isZero();
    assertThat(tellAfter(1)).isEqualTo(CutWindow.MIN_SIZE);
  }

  @Test
  void aTopicGoesBackWholeAndTheNextPaysForIt() {
    partitionsOfATopic = 30;
    perSecond = 2;
    assertThat(tellAfter(0)).isEqualTo(30);
    all.setPhase(Phase.SHADOWING).setCaughtUp(true);
    assertThat(tellAfter(12_000)).isZero();
    assertThat(tellAfter(1_000)).isEqualTo(30);
  }

  private int tellAfter(long ms) {
    nowMs += ms;
    int before = told;
    while (pace.admit(
        new PartitionId(100 + told / partitionsOfATopic, told % partitionsOfATopic),
        perSecond,
        nowMs)) {
      told++;
    }
    return told - before;
  }
}
