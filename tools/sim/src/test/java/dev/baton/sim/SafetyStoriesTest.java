package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.MoveAdmin;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.client.TopicAdmin;
import dev.baton.sim.world.Dice;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever a command calls safe is so, whichever node is asked. */
class SafetyStoriesTest extends MaintenanceStories {
  @Test
  void theLastHolderOfAHistoryIsNotSafeToStopUntilOthersHaveCopiedIt() {
    start(3, 0);
    scenario.write(partition, 10);
    Machine holder = leader();
    List<Machine> emptied = realm.allBut(List.of(holder));
    emptied.forEach(this::replaceDiskAndCopyNothing);

    drain(holder);
    scenario.runFor(8_000);
    assertThat(reasonsNotToStop(holder)).singleElement().asString().contains("records that only");

    emptied.forEach(this::allowCopies);
    awaitSafeToStop(holder);
    holder.kill();
    assertThat(scenario.readAll(partition)).hasSize(10);
  }

  @Test
  void aSignalWaitsWhileOthersCopyFromTheLastHolder() {
    start(3, 0);
    scenario.write(partition, 10);
    Machine holder = leader();
    List<Machine> emptied = realm.allBut(List.of(holder));
    emptied.forEach(this::replaceDiskAndCopyNothing);

    List<Machine> ready = terminate(holder);
    scenario.runFor(10_000);
    assertThat(ready).isEmpty();

    emptied.forEach(this::allowCopies);
    scenario.runUntil("it may stop", () -> !ready.isEmpty());
    holder.kill();
    assertThat(scenario.readAll(partition)).hasSize(10);
  }

  @Test
  void aSourceNodeOnAnEmptyDiskIsNoHolder() {
    start(3, 3);
    scenario.write(partition, 10);
    moveWithoutHistory();
    Machine holder = realm.machine(1);
    List.of(realm.machine(2), realm.machine(3)).forEach(this::replaceDiskAndCopyNothing);

    drain(holder);
    scenario.runFor(8_000);

    assertThat(reasonsNotToStop(holder)).singleElement().asString().contains("records that only");
    assertThat(holder.process().status().degraded()).isEqualTo(1);
    realm.cluster(NEW).forEach(this::allowCopies);
    awaitSafeToStop(holder);
  }

  @Test
  void theNodeThatJoinsTheEndsOfACutLinkIsNotSafeToStop() {
    start(3, 0, 6);
    Machine middle = realm.machine(1);
    drain(middle);
    awaitSafeToStop(middle);

    wires.cut(List.of(realm.machine(2)), List.of(realm.machine(3)));
    scenario.runFor(10_000);

    assertThat(checkThrough(middle, middle)).isNotEmpty();
    assertThat(middle.process().status().problems())
        .anyMatch(it -> it.cause().contains("has no link with"));
  }

  /** The cause of a failure of seed 8051457, in which the stale route was that of control. */
  @Test
  void nodesAreNotRemovedByRoutesThatTheirLeadersHaveLeftBehind() {
    start(6, 1, 12);
    Machine stale = realm.cluster(NEW).getFirst();
    List<Integer> pair = List.of(5, 6);
    List<Integer> rest = List.of(1, 2, 3, 4);
    scenario.runFor(5_000);
    decommissionThrough(realm.machine(1), pair);
    scenario.runFor(25_000);
    assertThat(seatsOf(realm.machine(5)) + seatsOf(realm.machine(6))).isZero();
    stale.pause();
    scenario.runFor(20_000);
    order((core, done) -> core.undrain(pair, done));
    scenario.runFor(20_000);
    // The balancer may give the two no partition in common.
    reassign(IntStream.of(0), List.of(5, 6, 1));
    scenario.runFor(20_000);
    assertThat(realm.machine(1).process().partitions())
        .anyMatch(it -> it.name().startsWith("orders") && it.members().containsAll(pair));
    // Only the pair leads what it shares, so nobody is left to tell those routes.
    order((core, done) -> core.drain(rest, done));
    scenario.runFor(10_000);
    order((core, done) -> core.undrain(rest, done));
    pair.forEach(node -> realm.machine(node).kill());
    scenario.runFor(5_000);
    stale.resume();

    for (int attempt = 0; attempt < 30; attempt++) {
      scenario.runFor(1_000);
      assertThat(decommissionThrough(stale, pair)).isNotEqualTo(Optional.of(Replies.OK));
    }

    order((core, done) -> core.undrain(pair, done));
    scenario.recover();
  }

  @Test
  void aRestartedNodeDoesNotReleaseAHoldWhoseTargetIsDown() {
    start(4, 3);
    Machine bystander =
        realm.cluster(OLD).stream().filter(it -> !members().contains(it)).findAny().orElseThrow();
    var held =
        new MoveRequest(OLD, NEW, List.of("orders"), List.of(), 0, 0, 0, false, true, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(held, done));
    awaitOpenOn(NEW);
    awaitRelease();
    realm.cluster(NEW).forEach(Machine::kill);
    bystander.kill();
    bystander.start();
    scenario.runFor(5_000);

    var admin = new MoveAdmin(scenario.clients());
    MoveAdmin.Command release = (operator, done) -> operator.releaseMove(List.of(), done);

    assertThat(
            scenario.<Reply>ask(
                bystander.process(), (via, next) -> admin.order(via, "release", release, next)))
        .hasValueSatisfying(reply -> assertThat(reply.getReason()).contains("orders-0"));
  }

  @Test
  void aClusterIsNotRetiredWhileOnlyOthersReachOneOfItsNodes() {
    start(3, 3);
    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();
    Machine asked = realm.cluster(NEW).getFirst();
    wires.cut(List.of(asked), List.of(realm.machine(2)));
    scenario.runFor(10_000);

    var admin = new MoveAdmin(scenario.clients());
    Reply reply =
        scenario
            .<Reply>ask(asked.process(), (via, next) -> admin.retire(via, OLD, next))
            .orElseThrow();

    assertThat(reply.getStatus()).isEqualTo(Status.NOT_YET);
    assertThat(reply.getReason()).contains("[2] have not reported their clients");
  }

  @Test
  void neitherAMoveNorANewTopicNorARepairSeatsADrainedNode() {
    start(3, 6, 12);
    List<Machine> drained = realm.cluster(NEW).subList(1, 3);
    drained.forEach(this::drain);
    awaitSafeToStop(drained.toArray(Machine[]::new));

    scenario.startMove(OLD, NEW);
    new Recovery(scenario).demandThatTheMoveEnds();
    scenario.createTopic("later", 12);
    realm.cluster(NEW).getLast().kill();
    scenario.runFor(10_000);

    assertThat(partitions())
        .filteredOn(it -> !it.name().startsWith("control"))
        .allSatisfy(
            it ->
                assertThat(it.members())
                    .doesNotContainAnyElementsOf(ids(drained.toArray(Machine[]::new))));
  }

  @Test
  void aDrainGivesAwayTheSeatsThatMinInSyncReplicasCannotSpare() {
    start(4, 0, 4);
    requireInSync(3);
    Machine node = follower(0);

    drain(node);
    awaitSafeToStop(node);
    node.kill();

    scenario.clients().partitions().forEach(each -> scenario.write(each, 1));
    assertThat(members()).doesNotContain(node);
  }

  @Test
  void theGapOfARecoveryDoesNotKeepANodeAmongReleasedBuilds() {
    start(3, 0);
    scenario.write(partition, 3);
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    Machine node = realm.machine(1);
    for (Machine lost : realm.allBut(List.of(node))) {
      lost.powerOff();
      lost.wipe();
    }
    realm.heal();
    scenario.runFor(3_000);
    scenario.recoverLostDisks();
    new UncheckedClients(scenario, new Dice(1)).insistOnWrite(partition, (_, _, _) -> {});
    // A released build ignores the field, and lists only what its store has.
    wires.alter(
        (_, to, message) -> to != node.id() && message.getInquiry().hasCensus(),
        it -> it.toBuilder().setInquiry(it.getInquiry().toBuilder().clearCensus()).build());
    drain(node);
    scenario.runFor(30_000);

    List<List<String>> verdicts = new ArrayList<>();
    Incarnation judge = node.process();
    judge.run(
        () -> judge.maintenance().checkStop(ids(node), it -> verdicts.add(it.reasons()), _ -> {}));
    scenario.runFor(5_000);

    assertThat(verdicts).containsExactly(List.of());
  }

  @Test
  void aTopicOnAnotherClusterDoesNotBarADecommission() {
    start(4, 4);
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "create", (via, next) -> admin.create(via, "wide", 1, 4, next), Replies::isOk);
    Machine unused = realm.cluster(NEW).getLast();

    assertThat(order((core, done) -> core.decommission(ids(unused), done)).getReason()).isEmpty();
  }

  @Test
  void aTopicThatAMoveIsToBringBarsADecommission() {
    start(4, 4);
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "create", (via, next) -> admin.create(via, "wide", 1, 4, next), Replies::isOk);
    var slowly = new MoveRequest(OLD, NEW, List.of(), 1, 0);
    scenario.order("start move", (operator, done) -> operator.startMove(slowly, done));
    Machine needed = realm.cluster(NEW).getLast();

    assertThat(order((core, done) -> core.decommission(ids(needed), done)).getReason())
        .contains("its partitions need 4");
  }

  @Test
  void soDoesOneThatHasStandbysOnTheCluster() {
    start(4, 4);
    var admin = new TopicAdmin(scenario.clients());
    scenario.<Reply>insist(
        "create", (via, next) -> admin.create(via, "wide", 1, 4, next), Replies::isOk);
    var held = new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, true, List.of());
    scenario.order("start move", (operator, done) -> operator.startMove(held, done));
    new Recovery(scenario).demandThatTheMoveEnds();
    Machine standby = realm.cluster(OLD).getLast();

    assertThat(order((core, done) -> core.decommission(ids(standby), done)).getReason())
        .contains("its partitions need 4");
  }

  @Test
  void aSignalWaitsForTheSeatsThatMinInSyncReplicasCannotSpare() {
    start(4, 0, 4);
    requireInSync(3);
    Machine node = follower(0);

    List<Machine> ready = terminate(node);
    scenario.runUntil("it may stop", () -> !ready.isEmpty());

    assertThat(members()).doesNotContain(node);
  }

  @Test
  void withNoNodeToSpareMinInSyncReplicasForbidsAStop() {
    start(3, 0);
    requireInSync(3);
    Machine node = follower(0);
    drain(node);
    scenario.runFor(8_000);
    assertThat(reasonsNotToStop(node)).singleElement().asString().contains("min.insync.replicas");

    node.kill();
    scenario.runFor(2_000);

    assertThat(leader().process().status().unavailable()).isEqualTo(1);
  }

  @Test
  void aSignalLeavesAQuorumBesideANodeThatWasCalledSafe() {
    start(6, 0);
    Machine drained = follower(0);
    Machine signalled = follower(1);
    drain(drained);
    awaitSafeToStop(drained);

    List<Machine> ready = terminate(signalled);
    scenario.runUntil("it may stop", () -> !ready.isEmpty());
    signalled.kill();
    drained.kill();

    scenario.write(partition, 1);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 16);
  }

  /** Weakens a realm at random, stops each node that any other calls safe, and reads everything. */
  @ParameterizedTest
  @MethodSource("seeds")
  void whatIsCalledSafeCanBeStopped(long seed) {
    var dice = new Dice(seed);
    start(dice.between(3, 5), 3, 4);
    List<PartitionId> all = List.copyOf(scenario.clients().partitions());
    all.forEach(each -> scenario.write(each, 3));
    if (dice.nextBoolean()) {
      moveWithoutHistory();
    }
    var inTurn = new ArrayList<>(realm.machines());
    while (!inTurn.isEmpty()) {
      Machine machine = dice.pick(inTurn);
      inTurn.remove(machine);
      drain(machine);
      scenario.runFor(6_000);
      List<Machine> others =
          realm.cluster(machine.cluster()).stream().filter(it -> !it.equals(machine)).toList();
      if (dice.chance(0.3)) {
        wires.cut(others.subList(0, 1), others.subList(1, 2));
        scenario.runFor(5_000);
      }
      if (checkThrough(dice.pick(realm.machines()), machine).isEmpty()) {
        machine.kill();
        for (PartitionId each : all) {
          assertThat(scenario.readAll(each)).hasSize(3);
        }
        wires.heal();
        replaceDiskAndCopyNothing(machine);
      }
      wires.heal();
      order((core, done) -> core.undrain(ids(machine), done));
    }
  }

  private Optional<Reply> decommissionThrough(Machine asked, List<Integer> nodes) {
    var admin = new NodeAdmin(scenario.clients());
    NodeAdmin.Command command = (core, done) -> core.decommission(nodes, done);
    return scenario
        .<Reply>ask(asked.process(), (via, next) -> admin.order(via, "decommission", command, next))
        .map(reply -> Replies.isOk(reply) ? Replies.OK : reply);
  }

  private List<String> checkThrough(Machine asked, Machine node) {
    var answers = new ArrayList<List<String>>();
    Consumer<Reply> failed = reply -> answers.add(List.of(reply.toString()));
    Incarnation server = asked.process();
    server.run(
        () -> server.maintenance().checkStop(ids(node), it -> answers.add(it.reasons()), failed));
    scenario.runUntil("an answer", () -> !answers.isEmpty());
    return answers.getFirst();
  }

  private void replaceDiskAndCopyNothing(Machine machine) {
    machine.wipe();
    machine.start();
    forbidCopies(machine);
    scenario.runFor(5_000);
  }

  private static List<Machine> terminate(Machine machine) {
    var ready = new ArrayList<Machine>();
    Incarnation process = machine.process();
    process.run(() -> process.maintenance().prepareToStop(() -> ready.add(machine)));
    return ready;
  }
}
