package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Losses;
import dev.baton.core.api.RecoveryPlan;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Reply;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.storage.simulated.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An operator asks a node whose copy of the catalog is old what has been lost. */
class StaleCatalogStoriesTest extends MaintenanceStories {
  private static final String REFERRAL = "has a later copy of the catalog";

  private final Map<Machine, MemoryDisk> backups = new LinkedHashMap<>();

  @Test
  void aBackupFromBeforeALinkForgetsNothingThatTheLinkedClusterKnows() throws IOException {
    startWithBackupsFromBeforeTheLink();
    goBack();

    assertThat(scenario.askToRecover(realm.cluster(OLD).getFirst(), true))
        .asString()
        .contains(REFERRAL);
    scenario.recoverLostDisks();
    assertThat(realm.serving())
        .hasSize(6)
        .allMatch(server -> server.broker().catalog().topic("orders") != null);
  }

  @Test
  void norDoesOneWhoseClusterHasRetiredSince() throws IOException {
    startWithBackupsFromBeforeTheLink();
    moveEverything();
    retireButKeepRunning();
    realm.cluster(OLD).forEach(Machine::powerOff);
    scenario.runFor(10_000);

    goBack();

    assertThat(scenario.askToRecover(realm.cluster(OLD).getFirst(), true))
        .asString()
        .contains(REFERRAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClusterThatARecoveryHasForgottenKeepsItsRecords(boolean sourceHadRetired)
      throws IOException {
    recoverBehindTheTargetsBack(sourceHadRetired);

    demandThatTheTargetKeepsItsRecords(Machine::kill);
  }

  @Test
  void evenIfOneOfItsNodesStartsBlank() throws IOException {
    recoverBehindTheTargetsBack(false);

    demandThatTheTargetKeepsItsRecords(
        it -> {
          it.powerOff();
          it.wipe();
        });
  }

  @Test
  @ExpectedToFail("Nothing on the restored disks names that cluster, and it cannot be heard")
  void andNoRecoveryForgetsOneThatIsOutOfReach() throws IOException {
    recoverBehindTheTargetsBack(false);

    assertThat(realm.cluster(OLD).getFirst().process().broker().catalog().topic("orders"))
        .isNotNull();
  }

  @Test
  void aTargetNodeWithAnEmptyDiskJoinsItsOwnSide() throws IOException {
    recoverBehindTheTargetsBack(true);
    Machine blank = realm.cluster(NEW).getFirst();
    blank.wipe();

    realm.heal();
    scenario.runFor(20_000);

    assertThat(realm.serving()).map(Incarnation::machine).isEqualTo(realm.cluster(NEW));
    assertThat(realm.serving())
        .allMatch(it -> it.broker().catalog().topic("orders") != null, "knows the topic")
        .allMatch(it -> it.status().unavailable() + it.status().degraded() == 0, "is well");
  }

  @Test
  void aForgottenNodeIsHeardAgainOnceItIsBlank() throws IOException {
    recoverBehindTheTargetsBack(false);
    realm.heal();
    scenario.runFor(3_000);

    realm.cluster(NEW).forEach(Machine::wipe);
    realm.cluster(OLD).forEach(Machine::kill);
    realm.heal();
    var heard = new ArrayList<PeerMessage>();
    wires.drop(
        (from, to, message) -> {
          if (realm.machine(from).cluster().equals(OLD)
              && realm.machine(to).cluster().equals(NEW)) {
            heard.add(message);
          }
          return false;
        });

    scenario.runUntil(
        "they are told of other nodes",
        () -> heard.stream().anyMatch(PeerMessage::hasIntroduction));
  }

  private void recoverBehindTheTargetsBack(boolean sourceHadRetired) throws IOException {
    startWithBackupsFromBeforeTheLink();
    realm.keepRemovedNodes();
    moveEverything();
    if (sourceHadRetired) {
      retireButKeepRunning();
    }
    restoreBackups();
    wires.cut(realm.cluster(OLD), realm.cluster(NEW));
    realm.cluster(OLD).forEach(Machine::start);
    scenario.runFor(10_000);
    scenario.runUntil(
        "the source has recovered",
        () ->
            scenario.askToRecover(realm.cluster(OLD).getFirst(), true) instanceof RecoveryPlan it
                && it.done());
  }

  private void demandThatTheTargetKeepsItsRecords(Consumer<Machine> stop) {
    List<Machine> others = realm.cluster(NEW).subList(1, 3);
    long end = others.getFirst().process().broker().endOffset(partition);
    stop.accept(realm.cluster(NEW).getFirst());
    realm.heal();
    scenario.runFor(20_000);

    assertThat(others)
        .map(Machine::process)
        .allMatch(it -> it.broker().catalog().topic("orders") != null, "knows the topic")
        .allMatch(it -> it.broker().endOffset(partition) == end && end > 0, "has its records");
  }

  private void moveEverything() {
    scenario.write(partition, 3);
    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();
    scenario.runFor(1_000);
  }

  private void startWithBackupsFromBeforeTheLink() {
    start(
        Layout.of(3, 3),
        1,
        booting ->
            booting.prepareMachines(
                machine -> {
                  if (machine.cluster().equals(NEW) && backups.isEmpty()) {
                    backUp(booting.cluster(OLD));
                  }
                }));
    scenario.runFor(1_000);
  }

  @Test
  void aRestoredNodeGivesNoListThatLacksALaterTopic() throws IOException {
    start(3, 3);
    backUp(realm.cluster(NEW));
    scenario.createTopic("invoices", 1);
    goBack();

    assertThat(scenario.askToRecover(realm.cluster(NEW).getFirst(), false))
        .asString()
        .contains(REFERRAL);
    assertThat(scenario.askToRecover(realm.cluster(OLD).getFirst(), false))
        .isInstanceOf(RecoveryPlan.class);
  }

  @Test
  void norDoesASurvivorThatWasDown() {
    start(3, 3);
    Machine absent = realm.cluster(NEW).getFirst();
    absent.kill();
    scenario.createTopic("invoices", 1);
    scenario.runFor(1_000);
    realm.cluster(OLD).forEach(Machine::powerOff);
    scenario.runFor(3_000);
    keepCatalogFrom(absent);
    absent.start();
    scenario.runFor(15_000);

    assertThat(abandonOld(absent, false)).asString().contains(REFERRAL);
    assertThat(((Losses) abandonOld(realm.cluster(NEW).getLast(), false)).partitions())
        .anyMatch(loss -> loss.partition().equals("invoices-0"));
  }

  @Test
  void signpostsThatABackupTakesForMembersAreNotWaitedFor() throws IOException {
    start(3, 3);
    moveEverything();
    backUp(realm.cluster(NEW));
    retireButKeepRunning();
    goBack();
    Machine asked = realm.cluster(NEW).getFirst();

    realm.demand(
        "only the old cluster is left",
        Scenario.STEP_LIMIT_MS,
        () -> {
          String answer = scenario.askToRecover(asked, true).toString();
          return answer.contains("baton abandon old") ? null : answer;
        });
    scenario.runUntil(
        "it is abandoned", () -> abandonOld(asked, true) instanceof Losses it && it.abandoned());
    assertThat(scenario.askToRecover(asked, false)).matches(it -> ((RecoveryPlan) it).done());
    assertThat(asked.process().broker().catalog().topic("orders")).isNotNull();
  }

  @Test
  void aClusterThatOnlyTheBackupsKnowIsAbandonedFirst() throws IOException {
    start(3, 3);
    moveEverything();
    backUp(realm.cluster(NEW));
    retireTheOldCluster();
    goBack();
    Machine asked = realm.cluster(NEW).getFirst();

    scenario.runUntil("the losses are listed", () -> abandonOld(asked, false) instanceof Losses);
    assertThat(abandonOld(asked, false).toString()).contains("catalog");
    assertThat(scenario.askToRecover(asked, true).toString()).contains("baton abandon old");
    scenario.runUntil(
        "it is abandoned", () -> abandonOld(asked, true) instanceof Losses it && it.abandoned());
    scenario.recoverLostDisks();

    assertThat(readFrom(leader())).hasSize(3);
  }

  @Test
  void norIsOneThatStoppedFollowingAtAnEarlierLevel() {
    start(Layout.of(4, 0), 1, booting -> booting.foundAt(FeatureLevel.STEADY_AGES));
    realm.keepRemovedNodes();
    realm.machines().forEach(Machine::kill);
    realm.machines().forEach(machine -> machine.install("v2", FeatureLevel.LATEST));
    realm.heal();
    realm.demandAllServing(Scenario.STEP_LIMIT_MS);
    order((core, done) -> core.decommission(ids(realm.machines().getLast()), done));
    scenario.runFor(2_000);
    List<Machine> lost = scenario.followers(partition);
    scenario.checks().witnesses().forEach(realm::removeWitness);
    lost.forEach(Machine::powerOff);
    lost.forEach(Machine::wipe);
    realm.heal();

    assertThat(scenario.recoverLostDisks()).anyMatch(it -> it.partition().equals("orders-0"));
  }

  private void retireButKeepRunning() {
    realm.keepRemovedNodes();
    var admin = new MoveAdmin(scenario.clients());
    scenario.<Reply>insist("retire", (via, next) -> admin.retire(via, OLD, next), Replies::isOk);
    scenario.runFor(3_000);
    assertThat(realm.cluster(OLD)).allMatch(it -> it.process().status().stage().equals("retired"));
  }

  private void backUp(List<Machine> machines) {
    machines.forEach(machine -> backups.put(machine, machine.drive().backup()));
  }

  private void goBack() throws IOException {
    restoreBackups();
    realm.heal();
    scenario.runFor(10_000);
  }

  private void restoreBackups() throws IOException {
    // They would stop the run at the first leg that is led twice.
    scenario.checks().witnesses().forEach(realm::removeWitness);
    backups.keySet().forEach(Machine::powerOff);
    for (var backup : backups.entrySet()) {
      backup.getValue().openOrCreate("restored").close();
      backup.getKey().restore(backup.getValue());
    }
  }

  /** Gives the losses, or the reason why not. */
  private Object abandonOld(Machine via, boolean acceptLoss) {
    Incarnation server = via.process();
    var answers = new ArrayList<>();
    var request = scenario.abandonment(OLD, acceptLoss);
    server.run(
        () -> server.operator().abandon(request, answers::add, it -> answers.add(it.getReason())));
    scenario.runUntil("the round ends", () -> !answers.isEmpty());
    return answers.getFirst();
  }
}
