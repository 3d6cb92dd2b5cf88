package dev.baton.control.move;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.control.move.MoveScope.Phase;
import dev.baton.control.placement.Survey;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.core.proto.Upstream;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KafkaMoveTest {
  private final Move.Builder move =
      Move.newBuilder()
          .setWithKafka(true)
          .setFrom("kafka")
          .setTo("new")
          .setId(3)
          .setFirstId(3)
          .setWave(3)
          .setHold(true);
  private final Route.Builder route = Route.newBuilder().setUpstream(Upstream.getDefaultInstance());
  private FreshCopies.State topic = FreshCopies.State.ARRIVED;

  @Test
  void aPartitionIsReleasedOnlyAfterTheHoldAndWithAllItsCopies() {
    assertThat(phase()).isEqualTo(Phase.PLANNED);
    assertThat(tell(true).getOnBaton()).isTrue();
    assertThat(phase()).isEqualTo(Phase.SHADOWING);
    adopt();
    assertThat(tell(true).getReleased()).isFalse();
    assertThat(phase()).isEqualTo(Phase.HELD);
    move.setHold(false).setId(4);
    route.setUnreleased(true);
    assertThat(tell(true).getReleased()).isFalse();
    assertThat(phase()).isEqualTo(Phase.DRAINING);
    route.setUnreleased(false);
    assertThat(tell(false).getReleased()).as("of an earlier wave too").isTrue();
    assertThat(phase()).isEqualTo(Phase.RELEASED);
  }

  @Test
  void aPartitionThatIsNotSelectedStaysOnKafka() {
    assertThat(new KafkaMove(move.build()).nextWish(route.build(), false, topic)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPauseLeavesEachPartitionOnItsSide(boolean adopted) {
    tell(true);
    if (adopted) {
      adopt();
    }
    move.setState(Move.State.PAUSED).setId(4);
    assertThat(tell(true).getOnBaton()).isEqualTo(adopted);
    assertThat(new MoveScope(move.build()).isSettled(route.build())).isTrue();
  }

  @Test
  void aPartitionOnItsWayBackIsNeverReleased() {
    tell(true);
    adopt();
    move.setFrom("new").setTo("kafka").setHold(false).setId(4).setFirstId(4);
    assertThat(tell(true)).isEqualTo(Upstream.Wish.newBuilder().setMoveId(4).setWave(3).build());
    assertThat(MoveScope.takesEverythingFrom(move.build(), "new")).isFalse();
  }

  @Test
  void aPartitionIsNotReleasedAheadOfItsTopicAndGoesBackIfThatIsCopiedAfresh() {
    move.setHold(false);
    tell(true);
    adopt();
    var other = Upstream.newBuilder().setWish(Upstream.Wish.newBuilder().setOnBaton(true));

    topic = stateBeside(other);
    assertThat(tell(true).getReleased()).isFalse();
    topic = stateBeside(other.setPhase(Upstream.Phase.BROKEN));
    assertThat(tell(true).getOnBaton()).isTrue();
    topic = stateBeside(other.setDiscarded(true));
    assertThat(tell(true).getOnBaton()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTopicThatAShareOrACancelHasSplitStaysHeld(boolean cancels) {
    move.setHold(false).setPercent(cancels ? 0 : 1);
    tell(true);
    adopt();
    if (cancels) {
      move.setState(Move.State.CANCELLED).setId(4);
    }
    topic = stateBeside(Upstream.newBuilder());

    assertThat(tell(true).getReleased()).isFalse();
    assertThat(phase()).isEqualTo(Phase.HELD);
  }

  @Test
  void onlyAMoveToKafkaGivesUpRecordsThatKafkaLacks() {
    tell(true);
    route.getUpstreamBuilder().setPhase(Upstream.Phase.BROKEN);
    move.setState(Move.State.CANCELLED).setId(4);
    tell(true);
    assertThat(Adoptions.canDiscard(route.build())).isFalse();

    move.setState(Move.State.RUNNING).setFrom("new").setTo("kafka").setId(5).setFirstId(5);
    tell(true);
    assertThat(Adoptions.canDiscard(route.build())).isTrue();
  }

  private FreshCopies.State stateBeside(Upstream.Builder other) {
    Topic adopted = Topic.newBuilder().setKafkaId(ByteString.copyFromUtf8("id")).build();
    return FreshCopies.stateOf(
        List.of(
            new Survey.Item(new PartitionId(100, 0), adopted, route.build()),
            new Survey.Item(
                new PartitionId(100, 1), adopted, Route.newBuilder().setUpstream(other).build())));
  }

  private void adopt() {
    route.getUpstreamBuilder().setPhase(Upstream.Phase.ADOPTED);
  }

  private Upstream.Wish tell(boolean selected) {
    new KafkaMove(move.build())
        .nextWish(route.build(), selected, topic)
        .ifPresent(wish -> route.setMoveId(wish.getMoveId()).getUpstreamBuilder().setWish(wish));
    return route.getUpstream().getWish();
  }

  private Phase phase() {
    return new MoveScope(move.build()).phase(route.build());
  }
}
