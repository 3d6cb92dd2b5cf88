package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Entry;
import dev.baton.sim.world.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults after which a partition waits, as going on could lose what was acknowledged. */
class StalledPartitionStoriesTest extends MaintenanceStories {
  @Test
  @ExpectedToFail("The restarted member may have an old disk, and the lost one the only copy")
  void aPartitionGoesOnWithOneMemberGoneAndAnotherRestarted() {
    start(5, 0);
    Machine restarted = follower(1);
    follower(0).kill();
    restarted.kill();
    restarted.start();

    assertThatItServes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainedMemberThatRunsStillMakesAQuorum(boolean leaderFails) {
    start(3, 0);
    Machine drained = follower(0);
    drain(drained);
    awaitSafeToStop(drained);

    (leaderFails ? leader() : realm.allBut(List.of(leader(), drained)).getFirst()).kill();

    assertThatItServes();
    scenario.write(partition, 5);
  }

  @Test
  @ExpectedToFail("A drained node keeps its seats, so two of three members are down")
  void aPartitionOutlivesAFaultWhileADrainedMemberIsDown() {
    start(5, 0);
    Machine drained = follower(0);
    drain(drained);
    awaitSafeToStop(drained);
    drained.kill();
    scenario.runFor(10_000);
    leader().kill();

    assertThatItServes();
  }

  @Test
  @ExpectedToFail("The source cannot know whether the target has heard of the seal")
  void aPartitionThatIsSealedAsTheClustersAreCutApartGoesOn() {
    start(3, 3);
    wires.drop(
        (_, to, message) ->
            realm.machine(to).cluster().equals(NEW)
                && isOurs(message)
                && appending(Entry::hasSeal).test(message));
    scenario.startMove(OLD, NEW);
    scenario.runUntil("the seal", () -> isOn(NEW));
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));

    assertThatItServes();
  }

  private void assertThatItServes() {
    scenario.runFor(10_000);
    assertThat(realm.machines())
        .filteredOn(machine -> machine.process() != null)
        .anyMatch(machine -> bounds(machine).filter(Replies::isOk).isPresent());
  }
}
