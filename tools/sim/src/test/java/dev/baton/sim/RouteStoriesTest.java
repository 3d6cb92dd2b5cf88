package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.Broker.Reading;
import dev.baton.core.proto.Batch;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node tells its clients about a partition that it no longer leads. */
class RouteStoriesTest extends Stories {
  @Test
  void aDeposedLeaderLearnsOfItsSuccessorFromANodeThatReachesBoth() {
    start(3, 3);
    Machine deposed = depose(it -> wires.cut(List.of(it), scenario.followers(partition)));

    scenario.runFor(5_000);

    assertThat(deposed.process().broker().route(partition).getLeader()).isEqualTo(leader().id());
  }

  @Test
  void aMinorityThatLeadsNothingKnowsThatItIsCutOffUntilTheCutHeals() {
    start(6, 0);
    Machine bystander =
        realm.machines().stream().filter(it -> !members().contains(it)).findFirst().get();
    List<Machine> minority = List.of(leader(), bystander);
    Broker deposed = leader().process().broker();
    Wires.Mend cut = wires.cut(minority, realm.allBut(minority));

    scenario.runFor(5_000);

    assertThat(deposed.lostLeads()).contains(partition);
    assertThat(deposed.isCutOff()).isTrue();
    assertThat(realm.allBut(minority)).noneMatch(it -> it.process().broker().isCutOff());
    cut.mend();
    scenario.runFor(2_000);
    assertThat(deposed.lostLeads()).isEmpty();
    assertThat(deposed.isCutOff()).isFalse();
  }

  @Test
  void aNodeWithNoReplicaLooksUpByTimeThroughTheLeader() {
    start(3, 3);
    scenario.write(partition, 5);
    Batch first = scenario.readAll(partition).getFirst();

    var found =
        scenario.<Reading>ask(
            realm.cluster(NEW).getFirst().process(),
            (via, next) -> errands.lookUp(via, partition, first.getMaxTimestamp(), next));

    assertThat(found.orElseThrow().batches()).containsExactly(first);
  }
}
