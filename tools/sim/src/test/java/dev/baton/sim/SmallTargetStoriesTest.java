package dev.baton.sim;

import static dev.baton.sim.world.Layout.NEW;
import static dev.baton.sim.world.Layout.OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.api.Operator;
import dev.baton.core.api.Operator.MoveRequest;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.sim.world.Incarnation;
import dev.baton.sim.world.Layout;
import dev.baton.sim.world.Machine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Moves to a cluster with fewer nodes or smaller heaps than the source. */
class SmallTargetStoriesTest extends OperatorStories {
  private static final int MIB = 1 << 20;

  @Test
  void aMoveIsRefusedIfTheTargetWouldRefuseBatchesThatTheSourceTakes() {
    start(3, 3);
    shrinkTarget(256 * MIB);
    var replies = new ArrayList<Reply>();
    Incarnation node = leader().process();
    var configs = Map.of("max.message.bytes", "8000000");
    node.run(() -> node.broker().topics().create("scans", 1, 3, configs, replies::add));
    scenario.runUntil("an answer", () -> !replies.isEmpty());

    assertThat(start(moveOf()).getReason())
        .contains("scans takes batches of 8000000 bytes", "too small for more than 5592405");
    assertThat(start(moveOf("orders"))).matches(Replies::isOk);
    awaitOpenOn(NEW);
  }

  @Test
  void aLaterTopicThatWouldLoseReplicasStaysUntilThatIsAccepted() {
    start(5, 3);
    finish(start(moveOf("ord*")));
    var replies = new ArrayList<Reply>();
    Incarnation node = realm.cluster(OLD).getFirst().process();
    var configs = Map.of("min.insync.replicas", "4");
    node.run(() -> node.broker().topics().create("ordinals", 1, 5, configs, replies::add));
    scenario.runFor(20_000);
    assertThat(replies).singleElement().matches(Replies::isOk);
    partition = new PartitionId(node.broker().catalog().topic("ordinals").getNumber(), 0);

    assertThat(isOn(OLD)).isTrue();
    status();
    scenario.runFor(5_000);
    assertThat(status().stuck())
        .singleElement()
        .matches(it -> it.cause().contains("would lose replicas"));

    var accept = List.of(Operator.Risk.REPLICATION);
    start(
        new Operator.MoveRequest(
            OLD, NEW, List.of("ord*"), List.of(), 0, 0, 0, false, false, accept));
    awaitOpenOn(NEW);
  }

  @Test
  void aRepeatedStartKeepsTheAcceptanceOfFewerReplicas() {
    start(3, 2, 50);
    var accept = List.of(Operator.Risk.REPLICATION);
    start(new MoveRequest(OLD, NEW, List.of(), List.of(), 0, 0, 0, false, false, accept));

    finish(start(moveOf()));

    assertThat(status().stuck()).isEmpty();
  }

  @Test
  void aMoveIsRefusedIfItsPartitionsTogetherWouldFillTheTargetsHeaps() {
    start(3, 3, 500);
    shrinkTarget(4 * MIB);

    assertThat(start(moveOf()).getReason()).contains("of heap for the state of its partitions");
  }

  @Test
  void aPartitionThatOutgrowsTheTargetDuringAMoveWaitsForLargerHeaps() {
    start(Layout.roomy(3, 3), 1);
    shrinkTarget(MIB);
    realm.cluster(NEW).forEach(Machine::kill);
    assertThat(start(moveOf())).matches(Replies::isOk);
    scenario.clients().padBatches(1);
    scenario.schedule(partition, Collections.nCopies(20_000, 86_400_000L));

    List.of(11, 12, 13).forEach(id -> realm.machine(id).start());
    scenario.runFor(20_000);

    assertThat(isOn(OLD)).isTrue();
    assertThat(status().gate()).contains("of heap for the state of orders-0", "larger heaps");
    shrinkTarget(64 * MIB);
    awaitOpenOn(NEW);
  }

  @Test
  void aLeaderThatGivesNoCountDoesNotHideItsPartition() {
    start(Layout.roomy(3, 3), 1);
    shrinkTarget(MIB);
    scenario.clients().padBatches(1);
    scenario.schedule(partition, Collections.nCopies(20_000, 86_400_000L));
    scenario.runFor(1_000);
    withholdCounts(leader());

    assertThat(start(moveOf()).getReason()).contains("of heap for the state of orders-0");
  }

  @Test
  void aClosedGateStaysClosedWhenTheSourceStopsCounting() {
    start(Layout.roomy(3, 3), 1);
    shrinkTarget(MIB);
    realm.cluster(NEW).forEach(Machine::kill);
    assertThat(start(moveOf())).matches(Replies::isOk);
    scenario.clients().padBatches(1);
    scenario.schedule(partition, Collections.nCopies(20_000, 86_400_000L));
    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(10_000);

    realm.cluster(OLD).forEach(this::withholdCounts);
    scenario.runFor(30_000);

    assertThat(isOn(OLD)).isTrue();
  }

  @Test
  void aPartitionStaysWhileNoneOfItsMembersHasEverGivenACount() {
    start(Layout.roomy(3, 3), 1);
    shrinkTarget(MIB);
    realm.cluster(NEW).forEach(Machine::kill);
    assertThat(start(moveOf())).matches(Replies::isOk);
    scenario.clients().padBatches(1);
    scenario.schedule(partition, Collections.nCopies(20_000, 86_400_000L));
    realm.cluster(OLD).forEach(this::withholdCounts);

    realm.cluster(NEW).forEach(Machine::start);
    scenario.runFor(40_000);

    assertThat(isOn(OLD)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "Only its count tells a node's heap",
      withExceptions = AssertionError.class)
  void andWhileTheTargetsSmallNodeHasGivenNone() {
    start(Layout.roomy(3, 3), 1);
    scenario.clients().padBatches(1);
    scenario.schedule(partition, Collections.nCopies(20_000, 86_400_000L));
    Machine small = scenario.followers(PartitionId.control(NEW)).getFirst();
    withholdCounts(small);
    realm.limitHeap(MIB);
    small.kill();
    small.start();
    scenario.runFor(5_000);

    start(moveOf());
    scenario.runFor(40_000);

    assertThat(isOn(OLD)).isTrue();
  }

  @Test
  void aMoveIsRefusedIfAStoredScheduledMessageIsTooLargeForTheTarget() {
    start(Layout.roomy(3, 3), 1);
    shrinkTarget(64 * MIB);
    scenario.clients().padBatches(3 * MIB);
    scenario.schedule(partition, List.of(10_000L));

    assertThat(start(moveOf()).getReason()).contains("orders-0 has a scheduled message of");

    scenario.runFor(11_000);
    assertThat(start(moveOf())).matches(Replies::isOk);
  }

  @Test
  @ExpectedToFail(
      value = "Only the topic's limit is weighed, and not the batches that an earlier one let in",
      withExceptions = AssertionError.class)
  void orAStoredBatch() {
    start(Layout.roomy(3, 3), 1);
    configure("max.message.bytes", 8 * MIB);
    scenario.clients().padBatches(3 * MIB);
    scenario.write(partition, 1);
    configure("max.message.bytes", MIB);
    shrinkTarget(64 * MIB);

    assertThat(start(moveOf()).getReason()).contains("too small for more than");
  }

  private void withholdCounts(Machine machine) {
    wires.alter(
        (from, _, message) -> from == machine.id() && message.getFinding().hasCount(),
        message -> message.toBuilder().clearKind().build());
  }

  private static MoveRequest moveOf(String... topics) {
    return new MoveRequest(OLD, NEW, List.of(topics), 0, 0);
  }
}
