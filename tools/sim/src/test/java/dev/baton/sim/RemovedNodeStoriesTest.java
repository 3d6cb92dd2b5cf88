package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Losses;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Decommissioned nodes run on as signposts, and nothing waits for them. */
class RemovedNodeStoriesTest extends MaintenanceStories {
  @BeforeEach
  void removeTwoOfFiveTargets() {
    start(3, 5);
    realm.keepRemovedNodes();
    List<Integer> removed = realm.cluster(NEW).stream().limit(2).map(Machine::id).toList();
    assertThat(order((core, done) -> core.decommission(removed, done)).getReason()).isEmpty();
    scenario.runFor(2_000);
  }

  @Test
  void aMoveToTheirClusterGoesOn() {
    scenario.startMove(OLD, NEW);

    awaitOpenOn(NEW);
  }

  @Test
  void recoverFindsTheRealmWhole() {
    var plan = (RecoveryPlan) scenario.askToRecover(leader(), false);

    assertThat(plan.done()).isTrue();
  }

  @Test
  void theyDoNotJudgeLossesByTheirOldCatalog() {
    Object answer = scenario.askToRecover(realm.cluster(NEW).getFirst(), false);

    assertThat(answer).asString().contains("ask a node that serves");
  }

  @Test
  void theOtherClusterCanBeAbandoned() {
    realm.cluster(OLD).forEach(Machine::kill);
    scenario.runFor(12_000);
    Incarnation via = realm.cluster(NEW).getLast().process();
    var answers = new ArrayList<Object>();

    via.run(
        () -> via.operator().abandon(scenario.abandonment(OLD, false), answers::add, answers::add));
    scenario.runUntil("an answer", () -> !answers.isEmpty());

    assertThat(answers.getFirst()).isInstanceOf(Losses.class);
  }
}
