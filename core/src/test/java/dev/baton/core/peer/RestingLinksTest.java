package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.PeerMessage;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sixty nodes that have no partitions, so each watches only its sentinels. */
class RestingLinksTest {
  private static final int SIZE = 60;
  private static final int STRANGER = 30;

  private final TestRealm realm = new TestRealm();
  private final List<TestNode> nodes =
      IntStream.rangeClosed(1, SIZE).mapToObj(realm::start).toList();
  private final TestNode one = nodes.getFirst();
  private int envelopes;

  @BeforeEach
  void comeToRest() {
    realm.scheduler.runFor(3_000);
    nodes.forEach(node -> node.resets.clear());
  }

  @Test
  void allMeetThroughOneSeedAndStayUpOnAFractionOfTheHeartbeats() {
    realm.setWeather(
        (_, _) -> {
          envelopes++;
          return List.of(1);
        });
    int beats = 50;
    realm.scheduler.runFor(beats * Peers.HEARTBEAT_MS);

    assertThat(envelopes / beats / SIZE).as("envelopes of a node in a beat").isBetween(4, 10);
    for (TestNode node : nodes) {
      assertThat(IntStream.rangeClosed(1, SIZE)).allMatch(node::sees);
      assertThat(node.resets).isEmpty();
    }
  }

  @Test
  void aSilentPeerIsFoundOutAsSoonAsItIsUsed() {
    realm.stop(STRANGER);
    one.host.peers().send(STRANGER, PeerMessage.getDefaultInstance());
    realm.scheduler.runFor(6 * Peers.HEARTBEAT_MS);

    assertThat(one.sees(STRANGER)).isFalse();
  }

  @Test
  void everyNodeFindsOutInTheEnd() {
    realm.stop(STRANGER);
    realm.scheduler.runFor(3_000);

    assertThat(nodes.stream().filter(node -> node.sees(STRANGER)))
        .containsExactly(nodes.get(STRANGER - 1));
  }

  @Test
  void aNodeThatIsCutOffSoonKnowsIt() {
    realm.setWeather((from, to) -> from == 1 || to == 1 ? List.of() : List.of(1));
    realm.scheduler.runFor(11 * Peers.HEARTBEAT_MS);

    assertThat(IntStream.rangeClosed(2, SIZE)).noneMatch(one::sees);
  }
}
