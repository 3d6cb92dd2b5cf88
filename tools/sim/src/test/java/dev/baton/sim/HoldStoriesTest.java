package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.api.RealmStatus;
import dev.baton.core.health.PeerLatencyProbes;
import dev.baton.core.model.Digests;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Observer.Event;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.sim.client.NodeAdmin;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A move that holds its release, so that the source's nodes stay on as standbys. */
class HoldStoriesTest extends OperatorStories {
  @Test
  void outAndBackAndOutAgainCopiesTheHistoryOnce() {
    goOutHeld(5, 5);
    scenario.write(partition, 20);
    scenario.schedule(partition, List.of(3_600_000L));
    scenario.runFor(20_000);
    assertThat(status().held()).isEqualTo(status().total());
    assertThat(status().wayBack().heldBytes()).isGreaterThan(3 * bytesOfOurPartition());
    assertThat(status().wayBack().bytesToCopy()).isZero();
    long copies = count(Event.HISTORY_COPIED);

    finish(back());
    assertThat(isOn(OLD)).isTrue();
    scenario.write(partition, 20);
    finish(start(new MoveRequest(OLD, NEW, List.of(), 0, 0)));

    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
    assertThat(retire(OLD).getReason()).contains("baton move release");
    finish(release());
    assertThat(route().hasStandbys()).isFalse();
    retireTheOldCluster();
    assertThat(scenario.moveStatus().orElseThrow().wayBack().partitions()).isZero();
    assertThat(scenario.readAll(partition)).hasSize(60);
  }

  @Test
  void aTopicThatIsCreatedDuringTheHoldGoesBackWithNoCopy() {
    goOutHeld(3, 3);
    partition = scenario.createTopic("later", 1);
    scenario.write(partition, 20);
    scenario.runFor(10_000);
    assertThat(status().wayBack().bytesToCopy()).isZero();
    long copies = count(Event.HISTORY_COPIED);

    finish(back());

    assertThat(isOn(OLD)).isTrue();
    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void soDoesOneThatIsCreatedDuringAWaveThatDoesNotSelectIt(boolean backwards) {
    goOutHeld(3, 3);
    finish(
        start(
            new MoveRequest(
                backwards ? NEW : OLD, backwards ? OLD : NEW, List.of("orders"), 0, 0)));

    partition = scenario.createTopic("later", 1);
    scenario.write(partition, 20);
    scenario.runFor(10_000);

    assertThat(isOn(NEW)).isTrue();
    assertThat(route().getStandbys().getCluster()).isEqualTo(OLD);
    long copies = count(Event.HISTORY_COPIED);
    finish(start(new MoveRequest(NEW, OLD, List.of(), 0, 0)));
    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
  }

  @Test
  void aTopicThatWasCreatedBeforeTheHoldAndNeverMovesGetsNoStandbys() {
    start(3, 3);
    PartitionId moved = scenario.createTopic("moved", 1);

    finish(start(held(0)));
    finish(release());
    PartitionId between = scenario.createTopic("between", 1);
    finish(
        start(
            new MoveRequest(
                NEW, OLD, List.of("moved"), List.of(), 0, 0, 0, false, true, List.of())));
    scenario.runFor(5_000);

    assertThat(scenario.route(moved).hasStandbys()).isTrue();
    assertThat(scenario.route(between).hasStandbys()).isFalse();
  }

  @Test
  void aStandbyThatWasAwayOrWipedCatchesUpBeforeItIsNeeded() {
    goOutHeld(3, 3);
    realm.machine(2).kill();
    scenario.write(partition, 20);
    scenario.runFor(5_000);
    assertThat(status().wayBack().bytesToCopy()).isEqualTo(bytesOfOurPartition());
    realm.machine(3).wipe();
    scenario.recover();
    scenario.runUntil("it is instant", () -> status().wayBack().bytesToCopy() == 0);
    long copies = count(Event.HISTORY_COPIED);

    finish(back());

    assertThat(count(Event.HISTORY_COPIED)).isEqualTo(copies);
  }

  @Test
  void theTargetRepairsItselfAndIsWellWithTheWholeSourceDown() {
    goOutHeld(3, 6);
    realm.cluster(OLD).forEach(Machine::powerOff);
    Machine dead = follower(0);
    dead.kill();

    scenario.runUntil("the repair", () -> !members().contains(dead) && !route().getUnreleased());
    scenario.write(partition, 5);
    // A member says that it is whole only with its next batch of reports.
    scenario.runFor(2 * PeerLatencyProbes.INTERVAL_MS);

    assertThat(leader().process().status().problems())
        .map(RealmStatus.Problem::partition)
        .doesNotContain("orders-0");
    assertThat(route().getStandbys().getNodesList()).containsExactlyInAnyOrder(1, 2, 3);
  }

  /** Together they are more than a leader keeps, and the member would be sent a snapshot. */
  @Test
  void aStandbyThatIsStuckLeavesAMemberItsRoomToFallBehind() {
    goOutHeld(Layout.roomy(3, 3));
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    wires.drop((from, _, message) -> from < 10 && isOurs(message) && message.hasAck());
    writeMegabytes(26);
    long snapshots = count(Event.SNAPSHOT_INSTALLED);

    wires.stall(List.of(follower(0)), List.of(leader()), 450);
    writeMegabytes(10);
    scenario.runFor(2_000);

    assertThat(count(Event.SNAPSHOT_INSTALLED)).isEqualTo(snapshots);
  }

  /** What a node keeps for one laggard used to count against all of its standbys. */
  @Test
  void aLaggingMemberCostsTheStandbysOfOtherPartitionsNothing() {
    start(Layout.roomy(3, 3), 12, it -> it.limitHeap(128 << 20));
    finish(start(held(0)));
    scenario.checks().witnessesOfRecords().forEach(realm::removeWitness);
    PartitionId other =
        IntStream.range(1, 12)
            .mapToObj(index -> new PartitionId(partition.topic(), index))
            .filter(it -> scenario.leader(it).equals(leader()))
            .findFirst()
            .orElseThrow();
    int laggard = follower(0).id();
    wires.drop((from, _, message) -> from == laggard && isOurs(message) && message.hasAck());
    writeMegabytes(7);
    long snapshots = count(Event.SNAPSHOT_INSTALLED);

    scenario.write(other, 200);
    scenario.runFor(500);

    assertThat(count(Event.SNAPSHOT_INSTALLED)).isEqualTo(snapshots);
    assertThat(count(Event.LEFT_BEHIND)).isZero();
  }

  @Test
  void aSourceWhoseDisksFillUpNeitherStopsNorStopsTheTargetAndTheStatusSaysSo() {
    goOutHeld(3, 3);
    realm.cluster(OLD).forEach(machine -> machine.drive().shrink(1 << 20, 150_000));

    scenario.write(partition, 1_500);
    scenario.runFor(2_000);

    assertThat(realm.serving()).hasSize(6);
    assertThat(status().wayBack().bytesToCopy()).isPositive();
    scenario.recover();
    scenario.runUntil("it is instant", () -> status().wayBack().bytesToCopy() == 0);
  }

  @Test
  void goingBackTakesTheStandbysEvenIfOtherNodesWouldBeBetterPlaced() {
    goOutHeld(6, 3);
    List<Integer> standbys = route().getStandbys().getNodesList();
    for (int node : standbys) {
      realm.machine(node).kill();
      realm.machine(node).moveToHost("crowded");
      scenario.recover();
    }

    finish(back());

    assertThat(report().handovers().getLast().toNodes())
        .containsExactlyInAnyOrderElementsOf(standbys);
  }

  @Test
  void aLaterWaveNeitherReleasesAnEarlierOneNorForgetsToHold() {
    start(3, 3, 20);
    finish(start(held(25)));
    finish(start(new MoveRequest(OLD, NEW, List.of("orders"), 0, 0)));

    assertThat(status().held()).isEqualTo(20);
  }

  @Test
  void aReleaseWaitsWhileAHeldPartitionIsWeak() {
    goOutHeld(3, 3);
    follower(0).kill();
    scenario.runFor(2_000);

    assertThat(release().getReason()).contains("below full strength", "--accept health");
    assertThat(route().hasStandbys()).isTrue();
  }

  @Test
  void aStandbyThatIsDecommissionedIsReplaced() {
    goOutHeld(6, 3);
    int leaver =
        route().getStandbys().getNodesList().stream().filter(it -> it != 1).findAny().orElseThrow();
    var admin = new NodeAdmin(scenario.clients());

    scenario.<Reply>insist(
        "decommission", (via, next) -> admin.decommission(via, leaver, next), Replies::isOk);

    assertThat(route().getStandbys().getNodesList()).hasSize(3).doesNotContain(leaver);
    scenario.runUntil("it is instant", () -> status().wayBack().bytesToCopy() == 0);
  }

  private void goOutHeld(int oldNodes, int newNodes) {
    goOutHeld(Layout.of(oldNodes, newNodes));
  }

  private void goOutHeld(Layout layout) {
    start(layout, 1);
    scenario.write(partition, 20);
    finish(start(held(0)));
    assertThat(route().getStandbys().getCluster()).isEqualTo(OLD);
  }

  private void writeMegabytes(int count) {
    var payload = ByteString.copyFrom(new byte[1 << 20]);
    var records =
        Records.newBuilder().setCount(1).setPayload(payload).setChecksum(Digests.checksum(payload));
    var replies = new ArrayList<Reply>();
    Incarnation server = leader().process();
    while (replies.stream().filter(Replies::isOk).count() < count) {
      int answered = replies.size();
      Request write = Requests.write(Entry.newBuilder().setRecords(records));
      server.run(() -> server.broker().call(partition, write, replies::add));
      scenario.runUntil("an answer", () -> replies.size() > answered);
      assertThat(replies.getLast().getStatus()).isIn(Status.OK, Status.OVERLOADED);
      scenario.runFor(2);
    }
  }

  private Reply release() {
    return ask((operator, done) -> operator.releaseMove(List.of(), done));
  }

  private static MoveRequest held(int percent) {
    return new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, percent, false, true, List.of());
  }
}
