package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Suspect;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private final TestRealm realm = new TestRealm();
  private final List<NodeDirectory> nodes =
      IntStream.rangeClosed(1, 6)
          .mapToObj(id -> realm.start(Samples.node(id, "zone")).host.directory())
          .toList();

  @Test
  void aFurtherSlowNodeDoesNotClearOneThatIsStillAccused() {
    realm.scheduler.runFor(1_000);
    accuse(4);
    accuse(6);
    accuse(2);

    assertThat(nodes).allSatisfy(it -> assertThat(it.slowNodes().all()).containsExactly(4, 6));
  }

  private void accuse(int node) {
    for (NodeDirectory accuser : List.of(nodes.get(0), nodes.get(2))) {
      accuser.setNodeState(
          accuser.nodeState().toBuilder().addSuspects(Suspect.newBuilder().setNode(node)));
    }
    realm.scheduler.runFor(500);
  }
}
