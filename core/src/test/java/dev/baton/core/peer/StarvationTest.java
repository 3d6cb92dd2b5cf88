package dev.baton.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.codec.EncodedEnvelope;
import dev.baton.core.proto.Envelope;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Suspect;
import dev.baton.core.testing.TestNode;
import dev.baton.core.testing.TestRealm;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node whose loop gets so little CPU that its turn does not end. */
class StarvationTest {
  private final TestRealm realm = new TestRealm();
  private final TestNode starved = realm.start(1);
  private final List<Integer> sentTo = new ArrayList<>();

  @BeforeEach
  void meet() {
    realm.start(2);
    realm.start(3);
    realm.settle();
    starved.host.directory().setNeighbours(Set.of(2, 3));
    realm.setWeather(
        (_, to) -> {
          sentTo.add(to);
          return List.of();
        });
  }

  @Test
  void itsNeighboursHearFromItInMidTurn() {
    readAfterAPause();

    assertThat(sentTo).containsExactlyInAnyOrder(2, 3);
  }

  @Test
  void itDropsItsClientsAtTheSecondPauseOfOneTurn() {
    readAfterAPause();
    assertThat(starved.host.directory().starvation().isOn()).isFalse();

    readAfterAPause();
    assertThat(starved.host.directory().starvation().isOn()).isTrue();
  }

  @Test
  void besideAnotherStarvedNodeItDoesSoOnlyOnceItIsNamed() {
    UnaryOperator<NodeState.Builder> alike = state -> state.setLagMs(20);
    for (int pause = 0; pause < 5; pause++) {
      readAfterAPause(alike);
    }
    assertThat(starved.host.directory().starvation().isOn()).isFalse();

    readAfterAPause(judge -> judge.setVerdict(Suspect.newBuilder().setNode(1)));
    assertThat(starved.host.directory().starvation().isOn()).isTrue();
  }

  @Test
  void aPeerThatWasLateForAMomentDelaysThatOnlyForThatMoment() {
    for (int pause = 0; pause < 5; pause++) {
      readAfterAPause(peer -> peer.setLagMs(20));
    }

    readAfterAPause(peer -> peer.setLagMs(0));

    assertThat(starved.host.directory().starvation().isOn()).isTrue();
  }

  private void readAfterAPause() {
    readAfterAPause(UnaryOperator.identity());
  }

  private void readAfterAPause(UnaryOperator<NodeState.Builder> change) {
    realm.scheduler.stall(200);
    Link link = Objects.requireNonNull(starved.host.directory().link(2));
    Envelope next =
        Envelope.newBuilder()
            .setFrom(link.peer)
            .setToIncarnation(starved.host.self().getIncarnation())
            .setSequence(link.receivedSequence + 1)
            .setResets(link.peerResets)
            .setHearsYou(true)
            .setNodeState(change.apply(link.nodeState.toBuilder()))
            .build();
    starved.host.peers().receive(EncodedEnvelope.empty(next));
  }
}
