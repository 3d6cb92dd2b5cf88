package dev.baton.control.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.leg.LinkResets;
import dev.baton.core.leg.RelaySettings;
import dev.baton.core.leg.ReplicaListener;
import dev.baton.core.leg.Replicas;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.Set;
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
      directory.setNodeState(directory.nodeState().toBuilder().setOutOfPackets(outOfPackets));
      offload.onWait(waitMs);
    }

    assertThat(node.host.directory().nodeState().getOverloaded()).isEqualTo(overloaded);
  }
}
