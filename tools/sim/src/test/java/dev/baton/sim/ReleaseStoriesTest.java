package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import org.junit.jupiter.api.Test;

/** Earlier members are let go only on a check of every chunk that still stands. */
class ReleaseStoriesTest extends MaintenanceStories {
  @Test
  void aMemberThatFindsAHoleTakesItsReportBack() {
    start(3, 3);
    scenario.write(partition, 10);
    Wires.Mend slow =
        wires.alter(
            (from, _, it) -> isOurs(it) && it.hasHistoryHeld() && from == follower(0).id(),
            it -> it.toBuilder().clearKind().build());
    scenario.startMove(OLD, NEW);
    awaitOpenOn(NEW);
    scenario.runFor(3_000);
    Incarnation damaged = follower(1).process();
    forbidCopies(follower(1));

    damaged.run(() -> damaged.store().remove(partition, 0, route().getSealOffset()));
    resetLinkToLeader(follower(1));
    scenario.runFor(1_000);
    slow.mend();
    resetLinkToLeader(follower(0));
    scenario.runFor(2_000);

    assertThat(route().getUnreleased()).isTrue();
    allowCopies(follower(1));
    awaitRelease();
  }

  /** The member then looks at its history again, and reports. */
  private void resetLinkToLeader(Machine member) {
    wires.reset(member, member.process().member(), leader());
  }
}
