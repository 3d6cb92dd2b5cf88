package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A move whose target's loops come to have about a tenth spare. */
class FullTargetStoriesTest extends MaintenanceStories {
  @BeforeEach
  void startMove() {
    start(3, 3, 100);
    var request = new MoveRequest(OLD, NEW, List.of(), 10, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(request, done));
  }

  @Test
  void itWaitsWhileMuchIsLeft() {
    fillTargetWhenLeft(50);

    scenario.runFor(20_000);

    assertThat(left()).isGreaterThan(40);
  }

  @Test
  void itEndsIfTheRestFits() {
    fillTargetWhenLeft(4);

    scenario.runUntil("all have moved", () -> left() == 0);
  }

  private void fillTargetWhenLeft(int partitions) {
    scenario.runUntil("enough have moved", () -> left() <= partitions);
    scenario.order("pause", Operator::pauseMove);
    realm.cluster(NEW).forEach(it -> keepWorking(it, () -> 35, 1));
    scenario.runFor(10_000);
    assertThat(left()).isPositive();
    scenario.order("resume", Operator::resumeMove);
  }

  private long left() {
    return scenario.clients().partitions().stream()
        .filter(it -> scenario.route(it).getLeg().getCluster().equals(OLD))
        .count();
  }
}
