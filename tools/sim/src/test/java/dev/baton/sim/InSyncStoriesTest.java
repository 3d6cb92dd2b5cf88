package dev.baton.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Broker;
import dev.baton.core.api.DiskUsage;
import dev.baton.core.model.Assignments;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Append;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.routing.ShownReplicas;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import dev.baton.sim.world.Wires;
import dev.baton.sim.world.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What every node tells Kafka's tools of a partition is held against the stores, at each step. */
class InSyncStoriesTest extends Stories {
  private static final List<Integer> CANCEL = List.of();

  /** The records below it are what a replica in sync must have. */
  private long end;

  @Test
  void anEmptyDiskIsNeitherInSyncNorReadyUntilItHasTheHistory() {
    begin(3, 0);
    Machine emptied = follower(0);
    Wires.Mend copying = drop(PeerMessage::hasHistoryRequest);
    emptied.wipe();
    scenario.runFor(2_000);
    emptied.start();
    watchFor(15_000);

    assertEveryNodeShows(ids(members()), ids(realm.allBut(List.of(emptied))));
    assertThat(emptied.process().whyNotCaughtUp()).isPresent();

    copying.mend();
    watchUntil("it is ready", () -> emptied.process().whyNotCaughtUp().isEmpty());
    assertThat(hasAll(emptied.id())).isTrue();
    awaitAllInSync();
  }

  @Test
  void norWhileALossOfPowerWouldUndoItsCopy() {
    begin(3, 0);
    Machine emptied = follower(0);
    emptied.wipe();
    emptied.drive().slowDownBackground(1_000);
    emptied.start();
    scenario.runUntil(
        "it is out of sync", () -> !inSync(leader().process()).contains(emptied.id()));
    scenario.runUntil("it is in sync", () -> inSync(leader().process()).contains(emptied.id()));

    emptied.powerOff();
    drop(PeerMessage::hasHistoryRequest);
    emptied.start();
    scenario.runUntil("it serves", () -> realm.serving().size() == 3);

    assertThat(hasAll(emptied.id())).isTrue();
  }

  @Test
  void itsLogFolderShowsWhatItLacks() {
    begin(3, 0);
    Machine emptied = follower(0);
    Wires.Mend copying = drop(PeerMessage::hasHistoryRequest);
    emptied.wipe();
    emptied.start();
    scenario.runFor(5_000);
    assertThat(missingOffsets(emptied)).isEqualTo(end);

    copying.mend();
    awaitAllInSync();
    assertThat(missingOffsets(emptied)).isZero();
  }

  @Test
  void nodesOfAnEarlierReleaseAreInSyncWithoutReportsAndKeepNoOtherUnready() {
    start(Layout.roomy(3, 0), 1, it -> it.foundAt(FeatureLevel.HISTORY_REPORTS - 1));
    write(5);
    Machine upgraded = follower(0);
    wires.alter(
        (from, _, it) -> from != upgraded.id() && it.hasHistoryReport(),
        it -> it.toBuilder().clearKind().build());

    upgraded.kill();
    upgraded.install("next", FeatureLevel.LATEST);
    upgraded.start();
    scenario.runFor(10_000);

    assertThat(upgraded.process().whyNotCaughtUp()).isEmpty();
    assertThat(inSync(upgraded.process())).hasSize(3);
  }

  @Test
  void aMemberThatMissedTooMuchInAPauseIsNotInSync() {
    begin(3, 0);
    Machine paused = follower(0);
    paused.pause();
    Wires.Mend lateLink = wires.cut(List.of(paused), List.of(leader()));
    scenario.runFor(2_000);
    scenario.clients().padBatches(1_000_000);
    write(40);
    Wires.Mend copying = drop(PeerMessage::hasHistoryRequest);
    paused.resume();
    // Its own answers are old until it has noticed the pause.
    watchFor(500, realm.allBut(List.of(paused)));
    lateLink.mend();
    watchFor(10_000, realm.allBut(List.of(paused)));

    assertThat(hasAll(paused.id())).isFalse();
    assertEveryNodeShows(ids(members()), ids(realm.allBut(List.of(paused))));
    copying.mend();
    awaitAllInSync();
  }

  @Test
  void aRestartedNodeGetsInSyncAndReadyThoughAnotherStaysDown() {
    begin(3, 0);
    Machine dead = follower(0);
    Machine restarted = follower(1);
    restarted.kill();
    scenario.runFor(2_000);
    restarted.start();
    drop(PeerMessage::hasHistoryHeld);
    scenario.runUntil("it is renewed", () -> route().getUnreleased() && route().getOpen());
    dead.kill();
    watchFor(10_000);

    assertEveryNodeShows(ids(members()), ids(realm.allBut(List.of(dead))));
    // Some internal partitions have lost their quorum.
    scenario.runFor(60_000);
    assertThat(restarted.process().whyNotCaughtUp()).isEmpty();
  }

  /** Of an earlier leg, or from a deposed leader of this one, which sends with no term. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLateAppendLeavesAnIdleMemberInSync(int legsAgo) {
    begin(3, 3);
    Append late = Append.newBuilder().setTerm(legsAgo).setRound(1).build();
    var message = PeerMessage.newBuilder().setPartition(partition.packed()).setAppend(late);
    changeLeader(Change.HANDOFF);
    awaitAllInSync();
    scenario.runFor(30_000);
    message.setLeg(route().getLeg().getNumber() - legsAgo);

    wires.slipIn(follower(1), follower(0), message.build());
    scenario.runFor(6_000);
    wires.reset(follower(1), follower(1).process().member(), follower(0));
    scenario.runFor(8_000);

    assertEveryNodeShows(ids(members()), ids(members()));
  }

  @Test
  void allNodesGetReadyAfterAColdStart() {
    begin(3, 0);
    realm.machines().forEach(Machine::powerOff);
    realm.machines().forEach(Machine::start);

    scenario.runUntil("all serve", () -> realm.serving().size() == 3);
    awaitAllInSync();
  }

  @Test
  void aNodeThatComesBackEmptyIsNotReadyWhileOthersMakeUpForIt() {
    begin(6, 0);
    List<Integer> before = ids(members());
    Machine emptied = follower(0);
    Wires.Mend copying = drop(PeerMessage::hasHistoryRequest);
    emptied.wipe();
    scenario.runUntil("it is replaced", () -> !members().contains(emptied) && route().getOpen());
    watchFor(1_000);
    assertEveryNodeShows(before, before.stream().filter(it -> it != emptied.id()).toList());

    emptied.start();
    watchFor(10_000);
    assertThat(emptied.process().whyNotCaughtUp()).isPresent();
    copying.mend();
    awaitAllInSync();
  }

  @ParameterizedTest
  @CsvSource({"3, 5000", "3, 90000", "6, 5000"})
  void anEmptiedNodeThatIsCutOffIsNotReady(int nodes, long cutMs) {
    Machine emptied = emptyAFollower(nodes);

    Wires.Mend cut = wires.cut(List.of(emptied), realm.allBut(List.of(emptied)));
    assertUnreadyFor(emptied, cutMs);
    cut.mend();
    assertUnreadyFor(emptied, 10_000);

    wires.heal();
    awaitAllInSync();
  }

  /**
   * The successor's zone has no other node that takes seats, so it keeps its seat while it is dead.
   */
  @Test
  void aMemberThatIsDownIsWaitedForOnlyAMinute() {
    Machine emptied = emptyAFollower(6);
    Machine successor = members().stream().filter(it -> !hasAll(it.id())).findAny().orElseThrow();

    successor.kill();
    assertUnreadyFor(emptied, 55_000);
    scenario.runFor(15_000);

    assertThat(members()).contains(successor).doesNotContain(emptied);
    assertThat(emptied.process().whyNotCaughtUp()).isEmpty();
  }

  @Test
  void soIsTheLastHolderOfTheHistory() {
    Machine emptied = emptyAFollower(3);
    List<Machine> others = realm.allBut(List.of(emptied));
    others.getFirst().wipe();
    others.getFirst().start();
    scenario.runFor(10_000);

    others.getLast().kill();
    assertUnreadyFor(emptied, 55_000);
    scenario.runFor(15_000);

    assertThat(emptied.process().whyNotCaughtUp()).isEmpty();
  }

  @Test
  void aMoveListsItsSourceUntilTheTargetHasTheHistoryAndKeepsTheFactor() {
    begin(3, 3);
    List<Integer> source = ids(members());
    Wires.Mend copying = drop(PeerMessage::hasHistoryRequest);
    scenario.startMove(Layout.OLD, Layout.NEW);
    watchUntil("it is on the target", () -> isOn(Layout.NEW) && route().getOpen());
    watchFor(10_000);

    for (Incarnation server : realm.serving()) {
      assertThat(shown(server).replicas()).hasSize(3).contains(route().getLeader());
      assertThat(inSync(server)).hasSize(2).isSubsetOf(source);
      assertThat(server.whyNotCaughtUp()).isEmpty();
    }
    copying.mend();
    awaitAllInSync();
    assertEveryNodeShows(ids(members()), ids(members()));
  }

  @Test
  void aReassignmentAndItsCancelAreListedUntilTheirCopiesEnd() {
    begin(6, 0);
    List<Integer> origin = ids(members());
    List<Integer> target = ids(realm.allBut(members()));
    List<Integer> all = ids(realm.machines());
    drop(PeerMessage::hasHistoryRequest);
    Wires.Mend release = drop(PeerMessage::hasHistoryHeld);
    reassign(target);
    watchUntil("they have the seats", () -> ids(members()).containsAll(target));
    watchFor(3_000);
    assertEveryNodeShows(all, origin);

    reassign(CANCEL);
    watchUntil("it is back", () -> ids(members()).containsAll(origin));
    watchFor(10_000);
    assertThat(isListed()).isTrue();
    assertEveryNodeShows(all, origin);

    release.mend();
    watchUntil("it is over", () -> !isListed());
    assertThat(route().getUnreleased()).isFalse();
  }

  /** Of four nodes, one zone has two, so a dead member of another zone keeps its seat. */
  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void aReassignmentEndsThoughAReplicaThatItKeepsDies(int nodes) {
    begin(nodes, 0);
    List<Integer> target = withOneSeatMoved();
    drop(PeerMessage::hasHistoryRequest);
    reassign(target);
    watchUntil("it has the seat", () -> ids(members()).containsAll(target));
    realm.machine(target.get(1)).kill();
    scenario.runFor(10_000);
    assertThat(isListed()).isTrue();

    wires.heal();
    watchUntil("it is over", () -> !isListed());
    assertThat(hasAll(target.getLast())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void itCanAlsoBeCancelled(int nodes) {
    begin(nodes, 0);
    List<Integer> target = withOneSeatMoved();
    drop(PeerMessage::hasHistoryRequest);
    reassign(target);
    watchUntil("it has the seat", () -> ids(members()).containsAll(target));
    realm.machine(target.get(1)).kill();
    scenario.runFor(10_000);

    reassign(CANCEL);
    scenario.runUntil("it has left", () -> !ids(members()).contains(target.getLast()));
    wires.heal();
    watchUntil("it is over", () -> !isListed());
  }

  @Test
  void aDiskThatIsSlowToReportRefusesNothing() {
    begin(6, 0);
    List<Integer> target = ids(realm.allBut(members()));
    Wires.Mend reports =
        wires.alter(
            (from, _, it) -> from == target.getLast() && it.hasFinding(),
            it -> it.toBuilder().clearKind().build());

    reassign(target);

    reports.mend();
    watchUntil("it is over", () -> !isListed());
    assertThat(ids(members())).hasSameElementsAs(target);
  }

  @Test
  void aNewLeaderCostsNoReport() {
    begin(3, 0);
    var reports = new AtomicLong();
    realm.addWitness(
        new Witness() {
          @Override
          public void sent(Envelope envelope) {
            reports.addAndGet(
                Wires.messagesIn(envelope).stream().filter(PeerMessage::hasHistoryReport).count());
          }
        });

    List<Integer> order = ids(List.of(follower(0), follower(1), leader()));
    reassign(order);
    scenario.runUntil(
        "it leads",
        () -> {
          realm.serving().forEach(server -> assertThat(inSync(server)).hasSize(3));
          return route().getLeader() == order.getFirst() && !route().getUnreleased();
        });

    assertThat(reports).hasValue(0);
  }

  private void begin(int oldNodes, int newNodes) {
    start(Layout.roomy(oldNodes, newNodes), 1);
    write(5);
    scenario.runFor(6_000);
  }

  /** Its copy is held up. Among six nodes, another one has taken its seat before it is back. */
  private Machine emptyAFollower(int nodes) {
    begin(nodes, 0);
    Machine emptied = follower(0);
    drop(PeerMessage::hasHistoryRequest);
    emptied.wipe();
    if (nodes > 3) {
      scenario.runUntil("it is replaced", () -> !members().contains(emptied) && route().getOpen());
      // Otherwise the balancer would give it a seat again.
      Incarnation server = leader().process();
      server.run(() -> server.maintenance().drain(List.of(emptied.id()), _ -> {}));
      scenario.runFor(2_000);
    }
    emptied.start();
    scenario.runFor(10_000);
    return emptied;
  }

  private void assertUnreadyFor(Machine machine, long ms) {
    for (long passed = 0; passed < ms; passed += 50) {
      scenario.runFor(50);
      assertThat(machine.process().whyNotCaughtUp()).as("after %d ms", passed).isPresent();
    }
  }

  private void write(int batches) {
    scenario.write(partition, batches);
    end = bounds(leader()).orElseThrow().getOffset();
  }

  /** The two members that stay, and then a node of the third one's zone. */
  private List<Integer> withOneSeatMoved() {
    Broker broker = leader().process().broker();
    int added = realm.allBut(members()).getFirst().id();
    var nodes = new ArrayList<>(ids(members()));
    nodes.removeIf(it -> broker.node(it).getZone().equals(broker.node(added).getZone()));
    nodes.add(added);
    return nodes;
  }

  private void reassign(List<Integer> nodes) {
    reassign(IntStream.of(0), nodes);
  }

  private long missingOffsets(Machine machine) {
    var usage = new ArrayList<DiskUsage>();
    Incarnation server = machine.process();
    server.run(() -> server.broker().diskUsage(usage::add));
    scenario.runUntil("an answer", () -> !usage.isEmpty());
    return usage.getFirst().partitions().getFirst().missingOffsets();
  }

  private boolean isListed() {
    return realm.serving().stream().anyMatch(it -> Assignments.underWay(topic(it), 0) != null);
  }

  private void awaitAllInSync() {
    watchUntil(
        "all are in sync and ready", () -> InSyncSets.flaw(realm, List.of(partition)) == null);
    watchFor(2_000);
  }

  private void watchFor(long ms) {
    watchFor(ms, realm.machines());
  }

  private void watchFor(long ms, List<Machine> asked) {
    long untilMs = realm.timeline().nowMs() + ms;
    scenario.runUntil("time passes", () -> isTrueAt(asked) && realm.timeline().nowMs() >= untilMs);
  }

  private void watchUntil(String goal, BooleanSupplier condition) {
    scenario.runUntil(goal, () -> isTrueAt(realm.machines()) && condition.getAsBoolean());
  }

  private boolean isTrueAt(List<Machine> asked) {
    for (Incarnation server : realm.serving()) {
      if (asked.contains(server.machine())) {
        // The release that has let a former holder go may still be on its way to this node.
        assertThat(inSync(server))
            .as("in sync at %s", server)
            .allMatch(node -> hasAll(node) || !Routes.names(route(), node));
        assertThat(shown(server).replicas()).as("replicas at %s", server).anyMatch(this::hasAll);
      }
    }
    return true;
  }

  /** A node that has just died is taken to have what it had. */
  private boolean hasAll(int node) {
    Incarnation process = realm.machine(node).process();
    return process == null || process.store().firstMissing(partition, 0) >= end;
  }

  private void assertEveryNodeShows(List<Integer> replicas, List<Integer> inSync) {
    for (Incarnation server : realm.serving()) {
      assertThat(shown(server).replicas()).containsExactlyInAnyOrderElementsOf(replicas);
      assertThat(inSync(server)).containsExactlyInAnyOrderElementsOf(inSync);
    }
  }

  private List<Integer> inSync(Incarnation server) {
    ShownReplicas shown = shown(server);
    return shown.replicas().stream().filter(shown::isInSync).toList();
  }

  private ShownReplicas shown(Incarnation server) {
    return ShownReplicas.of(server.broker(), topic(server), server.broker().route(partition));
  }

  private Topic topic(Incarnation server) {
    return server.broker().catalog().topic(partition.topic());
  }

  private static List<Integer> ids(List<Machine> machines) {
    return machines.stream().map(Machine::id).toList();
  }
}
