package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Suspect;
import dev.baton.core.testing.Samples;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private final TestRealm realm = new TestRealm();
  private final List<NodeDirectory> nodes =
      IntStream.rangeClosed(1, 6)
          .mapToObj(id -> realm.start(Samples.node(id, "zone")).host.directory())
          .toList();

  @BeforeEach
  void meet() {
    realm.scheduler.runFor(1_000);
  }

  @Test
  void ofTwoJudgesVerdictsAllNodesFollowTheSameOne() {
    change(5, state -> state.setVerdict(suspect(4)));
    assertSlow(4);

    change(2, state -> state.setVerdict(suspect(6)));
    assertSlow(6);
  }

  @Test
  void aVerdictLapsesWithItsJudge() {
    change(6, state -> state.setVerdict(suspect(4)));

    realm.stop(6);
    realm.scheduler.runFor(SlowNodes.FLAP_MS + 1_000);

    assertThat(nodes.getFirst().slowNodes().all()).isEmpty();
  }

  @Test
  void twoAccusersOfAnEarlierBuildMakeOneNodeSlowAndNoFurtherOne() {
    change(1, state -> state.addSuspects(suspect(4)));
    assertSlow();

    change(3, state -> state.addSuspects(suspect(4)));
    assertSlow(4);

    change(1, state -> state.addSuspects(suspect(2)));
    change(3, state -> state.addSuspects(suspect(2)));
    assertSlow(4);
  }

  @Test
  void aVerdictThatIsRepeatedForEarlierBuildsDoesNotOutliveTheJudges() {
    change(5, state -> state.setVerdict(suspect(4)));
    List<Suspect> repeated = nodes.getFirst().slowNodes().repeatedVerdicts();
    assertThat(repeated).map(Suspect::getNode).containsExactly(4);
    change(1, state -> state.addAllSuspects(repeated));
    change(3, state -> state.addAllSuspects(repeated));

    change(5, NodeState.Builder::clearVerdict);

    assertSlow();
  }

  private void assertSlow(Integer... slow) {
    assertThat(nodes).allSatisfy(it -> assertThat(it.slowNodes().all()).containsExactly(slow));
  }

  private void change(int node, UnaryOperator<NodeState.Builder> change) {
    NodeDirectory directory = nodes.get(node - 1);
    directory.setNodeState(change.apply(directory.nodeState().toBuilder()));
    realm.scheduler.runFor(500);
  }

  private static Suspect suspect(int node) {
    return Suspect.newBuilder().setNode(node).build();
  }
}
