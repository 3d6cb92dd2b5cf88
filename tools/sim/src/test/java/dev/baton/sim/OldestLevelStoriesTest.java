package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Maintenance.UpgradeRequest;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Realms below the oldest feature level, whose nodes are started with this build. */
class OldestLevelStoriesTest extends MaintenanceStories {
  private static final int BELOW = FeatureLevel.OLDEST - 1;

  @Test
  void aNodeStartedAmongBuildsThatAreTooOldNamesTheStepAndStopsNobody() {
    startAt(BELOW, 3, 0);
    Machine early = realm.machines().getLast();

    upgrade(List.of(early));

    scenario.runUntil("it gives up", () -> early.process() == null);
    assertThat(early.lastRefusal()).contains("first upgrade to a build of feature level 10");
    scenario.write(partition, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.STEADY_AGES, FeatureLevel.CLUSTER_LEASES, BELOW})
  void aRealmThatIsStartedWholeRaisesItselfBeforeItServes(int level) {
    startAt(level, 3, 3);

    upgrade(realm.machines());

    scenario.runUntil("a node serves", () -> !realm.serving().isEmpty());
    assertThat(levelOf(realm.serving().getFirst())).isEqualTo(FeatureLevel.OLDEST);
    demandTheOldestLevel();
  }

  @Test
  void nodesThatLastRanAnOldBuildHoldAllBackUntilTheyAreStarted() {
    startAt(BELOW, 3, 3);
    limitRetention(TopicSetting.RETENTION_MS, 10_000);
    realm.cluster(NEW).forEach(Machine::kill);
    upgrade(realm.cluster(OLD));
    BooleanSupplier expired = sent(appending(Entry::hasTrim));

    scenario.runFor(120_000);

    assertThat(realm.serving()).isEmpty();
    assertThat(expired.getAsBoolean()).as("a leader has written").isFalse();
    assertThat(realm.machines().getFirst().process().whyBelowOldestLevel().orElseThrow())
        .contains(
            "nodes " + ids(realm.cluster(NEW).toArray(Machine[]::new)), "start them with this one");

    upgrade(realm.cluster(NEW));
    scenario.runUntil("its leader writes", expired);
    demandTheOldestLevel();
  }

  @Test
  void soDoThoseThatAreCutOffFromTheCatalog() {
    startAt(BELOW, 3, 3);
    Wires.Mend cut = wires.cut(realm.cluster(OLD), realm.cluster(NEW));

    upgrade(realm.machines());
    scenario.runFor(30_000);

    assertThat(realm.serving()).isEmpty();
    cut.mend();
    demandTheOldestLevel();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeLearnsOfTheLevelWhileTheCatalogIsOutOfReach(boolean empty) {
    start(Layout.of(3, 3), 1);
    scenario.runFor(3_000);
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    Machine node = realm.cluster(NEW).getLast();
    node.kill();
    if (empty) {
      node.wipe();
    }

    node.start();

    scenario.runUntil("it serves", () -> realm.serving().contains(node.process()));
  }

  @Test
  void anUpgradeThatIsUnderWayCanBeCancelledThoughNoNodeServes() {
    startAt(BELOW, 3, 0);
    var request = new UpgradeRequest("driver", OLD, "new", false, 30_000);
    order((core, done) -> core.startUpgrade(request, done));
    upgrade(realm.machines());
    scenario.runFor(10_000);
    Incarnation node = realm.machines().getFirst().process();
    assertThat(realm.serving()).isEmpty();
    assertThat(node.whyBelowOldestLevel().orElseThrow()).contains("baton upgrade cancel");

    var replies = new ArrayList<Reply>();
    node.run(() -> node.maintenance().cancelUpgrade(replies::add));

    scenario.runUntil("it answers", () -> !replies.isEmpty());
    assertThat(replies).allMatch(Replies::isOk);
    demandTheOldestLevel();
  }

  @Test
  void aSignpostOfAnOldBuildStopsNobody() {
    startAt(BELOW, 4, 0);
    realm.keepRemovedNodes();
    Machine signpost = realm.machines().getLast();
    signpost.kill();
    signpost.install("old", BELOW);
    signpost.start();
    scenario.recover();
    order((core, done) -> core.decommission(ids(signpost), done));
    scenario.runUntil("it is a signpost", () -> !signpost.process().isServing());
    List<Machine> others = realm.allBut(List.of(signpost));

    upgrade(others);

    scenario.runUntil(
        "they serve",
        () -> others.stream().allMatch(it -> it.process() != null && it.process().isServing()));
    scenario.write(partition, 3);
  }

  private void startAt(int level, int oldNodes, int newNodes) {
    start(Layout.of(oldNodes, newNodes), 1, it -> it.foundAt(level));
    scenario.write(partition, 3);
  }

  private void demandTheOldestLevel() {
    scenario.recover();
    assertThat(realm.machines()).allMatch(it -> levelOf(it.process()) == FeatureLevel.OLDEST);
    scenario.write(partition, 3);
  }

  private static int levelOf(Incarnation node) {
    return node.broker().catalog().featureLevel();
  }

  private static void upgrade(List<Machine> machines) {
    machines.forEach(Machine::kill);
    machines.forEach(machine -> machine.install("new", FeatureLevel.LATEST));
    machines.forEach(Machine::start);
  }
}
