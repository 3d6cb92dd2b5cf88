package dev.baton.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.leg.LinkResets;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.leg.ReplicaListener;
import dev.baton.core.leg.Replicas;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Queues;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderOffloadTest {
  @ParameterizedTest
  @CsvSource({
    "70, false, 1200, true",
    "70, false, 200, false",
    "10, false, 1200, false",
    "10, true, 1200, true"
  })
  void aNodeIsOverloadedIfItsWritesWaitLongAndItsLoopOrLinkHasNoRoom(
      int turnMs, boolean outOfPackets, int waitMs, boolean overloaded) {
    assertThat(becomesOverloaded(turnMs, waitMs, state -> state.setOutOfPackets(outOfPackets)))
        .isEqualTo(overloaded);
  }

  @ParameterizedTest
  @CsvSource({"100, 1200, true", "100, 200, false", "10, 1200, false"})
  void orIfItsDiskHasNone(int diskPercent, int waitMs, boolean overloaded) {
    var queues = Queues.newBuilder().setDiskPercent(diskPercent);

    assertThat(
            becomesOverloaded(10, waitMs, state -> state.setQueues(queues).setUsualQueues(queues)))
        .isEqualTo(overloaded);
  }

  private static boolean becomesOverloaded(
      int turnMs, int waitMs, UnaryOperator<NodeState.Builder> change) {
    var realm = new TestRealm();
    TestNode node = realm.start(1);
    realm.start(2);
    realm.start(3);
    realm.settle();
    node.host.directory().setNeighbours(Set.of(2, 3));

    var replicas =
        new Replicas(
            node.host,
            RelaySettings.DEFAULT,
            LinkResets.REPLICAS_PER_TURN,
            new ReplicaListener() {});
    var offload = new LeaderOffload(node.host, replicas);
    for (int turn = 0; turn < 10_000 / turnMs; turn++) {
      realm.scheduler.stall(turnMs);
      realm.scheduler.runFor(0);
      var directory = node.host.directory();
      directory.setNodeState(change.apply(directory.nodeState().toBuilder()));
      offload.onWait(waitMs);
    }

    return node.host.directory().nodeState().getOverloaded();
  }
}
