package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node joins its cluster while the catalog is out of its reach. */
class JoiningStoriesTest extends OperatorStories {
  @Test
  void itLeadsNothingUntilItServes() {
    start(3, 5, 30);
    finish(start(new MoveRequest(OLD, NEW, List.of("orders"), 0, 0)));
    Machine blank = realm.cluster(NEW).getLast();
    Wires.Mend cut =
        wires.alter(
            (_, to, it) -> to == blank.id() && it.getPartition() == PartitionId.CATALOG.packed(),
            it -> it.toBuilder().clearKind().build());
    blank.wipe();
    blank.start();

    assertThat(realm.timeline().runUntil(() -> leads(blank) == 0, 5_000)).isTrue();
    assertThat(realm.timeline().runUntil(() -> leads(blank) > 0, 20_000)).isFalse();

    realm.cluster(NEW).getFirst().kill();
    scenario.runUntil("it wins an election", () -> leads(blank) > 0);
    scenario.runFor(1_000);
    assertThat(leads(blank)).isZero();
    assertThat(blank.process().isServing()).isFalse();

    realm.cluster(NEW).getFirst().start();
    cut.mend();
    scenario.runUntil("it leads", () -> leads(blank) > 0);
  }

  @Test
  void itAlsoHandsOnWhatItWinsRightAfterItsStart() {
    start(3, 3, 30);
    finish(start(new MoveRequest(OLD, NEW, List.of("orders"), 0, 0)));
    Machine blank = realm.cluster(NEW).getLast();
    realm.cluster(OLD).forEach(Machine::kill);
    blank.wipe();
    keepCatalogFrom(blank);
    blank.start();
    scenario.runFor(2_000);
    Machine paused = realm.cluster(NEW).getFirst();
    paused.pause();
    scenario.runUntil("it wins an election", () -> leads(blank) > 0);
    paused.resume();

    scenario.runFor(12_000);

    assertThat(leads(blank)).isZero();
    assertThat(blank.process().isServing()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itsClusterTeachesItWhatItHasMissed(boolean withNewDisk) {
    start(3, 4);
    Machine absent = realm.cluster(NEW).getLast();
    absent.kill();
    if (withNewDisk) {
      absent.wipe();
    }
    scenario.createTopic("later", 1);
    scenario.runFor(1_000);
    realm.cluster(OLD).forEach(Machine::kill);
    scenario.runFor(5_000);

    absent.start();

    scenario.runUntil("it serves", () -> absent.process().isServing());
    assertThat(absent.process().broker().catalog().topic("later")).isNotNull();
  }

  @Test
  void alsoWhileTheCatalogsLeaderRunsWithNoQuorum() {
    start(3, 4);
    Machine absent = realm.cluster(NEW).getLast();
    absent.kill();
    scenario.createTopic("later", 1);
    scenario.runFor(1_000);
    scenario.followers(PartitionId.CATALOG).forEach(Machine::kill);
    scenario.runFor(5_000);

    absent.start();

    scenario.runUntil("it serves", () -> absent.process().isServing());
    assertThat(absent.process().broker().catalog().topic("later")).isNotNull();
  }

  private long leads(Machine machine) {
    List<PartitionId> partitions = List.copyOf(scenario.clients().partitions());
    return partitions.stream().filter(it -> scenario.route(it).getLeader() == machine.id()).count();
  }
}
