package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.PartitionId;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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
    // Whichever member first misses the heartbeats would otherwise win every election.
    int rival = realm.cluster(NEW).get(1).id();
    Wires.Mend silence = wires.drop((from, _, it) -> from == rival && it.hasVoteRequest());
    paused.pause();
    scenario.runUntil("it wins an election", () -> leads(blank) > 0);
    silence.mend();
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

  @Test
  void itHandsOnGroupShardsToo() {
    start(3, 3);
    finish(start(new MoveRequest(OLD, NEW, List.of(), 0, 0)));
    Machine blank = realm.cluster(NEW).getLast();
    wires.alter(
        (_, to, it) -> to == blank.id() && it.getPartition() == PartitionId.CATALOG.packed(),
        it -> it.toBuilder().clearKind().build());
    blank.wipe();
    blank.start();
    scenario.runFor(12_000);

    realm.cluster(NEW).getFirst().kill();
    scenario.runFor(3_000);

    assertThat(blank.process().isServing()).isFalse();
    assertThat(IntStream.range(0, PartitionId.GROUP_SHARDS))
        .noneMatch(it -> scenario.leader(new PartitionId(PartitionId.GROUPS_TOPIC, it)) == blank);
  }

  @Test
  void aNodeIsAlsoTaughtInTheCatalogsOwnCluster() {
    start(11, 0);
    List<Machine> keepers = new ArrayList<>(scenario.followers(PartitionId.CATALOG));
    keepers.add(scenario.leader(PartitionId.CATALOG));
    Machine absent = realm.allBut(keepers).getLast();
    Wires.Mend cut = isolate(absent);
    scenario.runFor(3_000);
    scenario.createTopic("later", 1);
    scenario.runFor(1_000);
    keepers.subList(0, 3).forEach(Machine::kill);
    scenario.runFor(3_000);

    cut.mend();
    scenario.runFor(10_000);

    assertThat(absent.process().broker().catalog().topic("later")).isNotNull();
  }

  @Test
  void aNodeThatIsUpgradedInACutServesAndEnlistsLater() {
    start(3, 3);
    Machine upgraded = realm.cluster(NEW).getLast();
    Wires.Mend cut = wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    upgraded.kill();
    upgraded.install("next", FeatureLevel.LATEST + 1);
    upgraded.start();

    scenario.runUntil("it serves", () -> upgraded.process().isServing());

    long version = upgraded.process().broker().catalog().version();
    cut.mend();
    scenario.runFor(10_000);
    assertThat(upgraded.process().broker().catalog().version()).isEqualTo(version + 1);
  }

  @Test
  void oneThatHasGoneBackToALowerLevelWaitsForTheCatalog() {
    start(Layout.of(3, 3), 1, it -> it.foundAt(FeatureLevel.OLDEST));
    Machine older = realm.cluster(NEW).getLast();
    older.kill();
    older.install("next", FeatureLevel.LATEST);
    older.start();
    scenario.runUntil("it serves", () -> older.process().isServing());
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    older.kill();
    older.install("earlier", FeatureLevel.OLDEST);
    older.start();

    scenario.runFor(30_000);

    assertThat(older.process().isServing()).isFalse();
  }

  private long leads(Machine machine) {
    List<PartitionId> partitions = List.copyOf(scenario.clients().partitions());
    return partitions.stream().filter(it -> scenario.route(it).getLeader() == machine.id()).count();
  }
}
