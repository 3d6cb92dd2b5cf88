package dev.baton.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WriteWaitsTest {
  @ParameterizedTest
  @CsvSource({"200, 50, true", "200, 150, false", "100, 10, false"})
  void aLateLoopIsOverloadedIfItsWritesWaitLongAndFarLongerThanItsNeighbours(
      int ownMs, int theirsMs, boolean overloaded) {
    var realm = new TestRealm();
    TestNode node = realm.start(1);
    for (TestNode neighbour : List.of(realm.start(2), realm.start(3))) {
      NodeDirectory theirs = neighbour.host.directory();
      theirs.setNodeState(theirs.nodeState().toBuilder().setWriteWaitMs(theirsMs));
    }
    realm.settle();
    node.host.directory().setNeighbours(Set.of(2, 3));

    new WriteWaits(node.host, () -> ownMs).start();
    for (int turn = 0; turn < 200; turn++) {
      realm.scheduler.stall(25);
      realm.scheduler.runFor(0);
    }

    assertThat(node.host.directory().nodeState().getOverloaded()).isEqualTo(overloaded);
  }
}
