package dev.baton.core.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.NodeState;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CongestedCopiesTest {
  private static final int UNHINDERED = 1_000;

  private final TestRealm realm = new TestRealm();
  private final TestNode holder = realm.start(1);
  private final TestNode reader = realm.start(2);
  private final CongestedCopies copies =
      new CongestedCopies(reader.host.directory(), realm.scheduler);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyTricklesWhileEitherEndIsCongested(boolean atHolder) {
    TestNode node = atHolder ? holder : reader;

    change(node, it -> it.setRoundTripMs(400).setWriteWaitMs(900));
    assertThat(megabytesInTenSeconds()).isBetween(45, 55);

    change(node, it -> it.setWriteWaitMs(100));
    assertThat(megabytesInTenSeconds()).isEqualTo(UNHINDERED);
  }

  @Test
  void writesThatWaitOnANodeWithRoomDoNotSlowIt() {
    change(holder, it -> it.setWriteWaitMs(2_000));

    assertThat(megabytesInTenSeconds()).isEqualTo(UNHINDERED);
  }

  @Test
  void historyStillLeavesADiskThatIsFillingUp() {
    change(holder, it -> it.setRoundTripMs(400).setWriteWaitMs(900).setDiskFilling(true));

    assertThat(megabytesInTenSeconds()).isEqualTo(UNHINDERED);
  }

  private void change(TestNode node, UnaryOperator<NodeState.Builder> change) {
    var directory = node.host.directory();
    directory.setNodeState(change.apply(directory.nodeState().toBuilder()));
    realm.settle();
    node.host.peers().announceNodeState();
    realm.settle();
  }

  private int megabytesInTenSeconds() {
    int megabytes = 0;
    for (int i = 0; i < UNHINDERED; i++) {
      if (copies.mayReadFrom(1)) {
        copies.spend(1, 1_000_000);
        megabytes++;
      }
      realm.scheduler.runFor(10);
    }
    return megabytes;
  }
}
