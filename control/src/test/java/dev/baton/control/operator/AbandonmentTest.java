package dev.baton.control.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.control.placement.Survey;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Topic;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbandonmentTest {
  private static final Move MOVE =
      Move.newBuilder().setId(1).setFrom("old").setTo("new").setHold(true).build();
  private static final Seats OLD = Seats.newBuilder().setCluster("old").addNodes(1).build();
  private static final List<String> BOTH = List.of("old", "new");

  @Test
  void aMoveBetweenSurvivorsIsNotEndedWhileItIsUnfinishedOrHeld() {
    assertThat(wouldEnd(BOTH, on("old"))).isTrue();
    assertThat(wouldEnd(BOTH, on("new").addFormer(OLD))).isTrue();
    assertThat(wouldEnd(BOTH, on("new").setStandbys(OLD))).isTrue();
    assertThat(wouldEnd(BOTH, on("new"))).isFalse();
  }

  @Test
  void aMoveOfTheLostClusterEndsWithIt() {
    assertThat(wouldEnd(List.of("old"), on("new").setStandbys(OLD))).isFalse();
  }

  @Test
  void aPartitionThatDrainsUntilTheLostClusterRetiresDoesNotHoldThatUp() {
    Seats lost = Seats.newBuilder().setCluster("lost").addNodes(2).build();

    assertThat(wouldEnd(BOTH, on("new").addFormer(OLD).addFormer(lost))).isFalse();
    assertThat(wouldEnd(BOTH, on("new").addFormer(lost).setStandbys(OLD))).isTrue();
  }

  @Test
  void norDoesItKeepTheLostClusterFromRetiringBesideAHold() {
    Seats lost = Seats.newBuilder().setCluster("lost").addNodes(2).build();

    assertThat(Abandonment.reliesOn(on("new").addFormer(lost).setStandbys(OLD).build(), "lost"))
        .isFalse();
    assertThat(Abandonment.reliesOn(on("new").setStandbys(lost).build(), "lost")).isTrue();
  }

  @Test
  void whatIsLostStartsAgainOnNoClusterThatAMoveHasEmptied() {
    var kept = new Survey.Item(PartitionId.CATALOG, Topic.getDefaultInstance(), on("new").build());

    assertThat(Abandonment.heir(BOTH, "new", List.of())).isEqualTo("new");
    assertThat(Abandonment.heir(BOTH, "lost", List.of(kept))).isEqualTo("new");
  }

  private static Route.Builder on(String cluster) {
    return Route.newBuilder().setLeg(Leg.newBuilder().setCluster(cluster));
  }

  private static boolean wouldEnd(List<String> heirs, Route.Builder route) {
    var partition = new PartitionId(PartitionId.FIRST_USER_TOPIC, 0);
    var item = new Survey.Item(partition, Topic.getDefaultInstance(), route.build());
    return Abandonment.wouldEnd(MOVE, heirs, List.of(item));
  }
}
