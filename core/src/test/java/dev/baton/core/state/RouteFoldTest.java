package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Open;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Seats;
import dev.baton.core.testing.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

class RouteFoldTest {
  private static final Route FIRST = Samples.emptyPartition().getRoute();
  private static final Leg GREEN = Samples.leg(2, "green", List.of(4, 5, 6));
  private static final Plan TO_GREEN =
      Plan.newBuilder().setMoveId(1).setTarget(Routes.seats(GREEN)).build();

  @Test
  void aHandoffNamesItsSourceUntilTheRelease() {
    Route shadowing = RouteFold.plan(FIRST, TO_GREEN).build();
    Route sealed = seal(shadowing, GREEN);
    Route draining = open(sealed, Ballot.FIRST_TERM);
    Route released = RouteFold.release(draining).build();

    assertThat(sealed.getLeader()).isEqualTo(4);
    assertThat(Routes.names(draining, 1)).isTrue();
    assertThat(Routes.names(released, 1)).isFalse();
  }

  @Test
  void aSealReservesAnEpochThatNoElectedLeaderTakes() {
    Route sealed = seal(FIRST.toBuilder().setLeaderEpoch(7).build(), GREEN);

    assertThat(sealed.getLeaderEpoch()).isEqualTo(8);
    assertThat(open(sealed, Ballot.FIRST_TERM).getLeaderEpoch()).isEqualTo(8);
    assertThat(open(sealed, 5).getLeaderEpoch()).isEqualTo(9);
  }

  @Test
  void aPlanAppliesOnlyToTheVersionThatItNamesAndNeverAfterALaterMove() {
    Route planned = RouteFold.plan(FIRST, TO_GREEN).build();
    Plan cancel = Plan.newBuilder().setMoveId(1).setPlacementVersion(1).build();

    assertThat(RouteFold.admits(planned, TO_GREEN)).isFalse();
    assertThat(RouteFold.admits(planned, cancel.toBuilder().setMoveId(0).build())).isFalse();
    assertThat(RouteFold.admits(planned, cancel)).isTrue();
    assertThat(RouteFold.plan(planned, cancel).hasPlanned()).isFalse();
    assertThat(RouteFold.admits(seal(planned, GREEN), cancel)).isFalse();
  }

  @Test
  void aRenewalLeavesThePlanWaiting() {
    Route planned = RouteFold.plan(FIRST, TO_GREEN).build();
    Route renewed = seal(planned, Samples.leg(2, Samples.CLUSTER, List.of(2, 1, 3)));

    assertThat(renewed.getPlanned()).isEqualTo(planned.getPlanned());
    assertThat(renewed.getPlacementVersion()).isEqualTo(planned.getPlacementVersion());
    assertThat(renewed.getFormerList()).isEmpty();
  }

  @Test
  void handoffsInARowKeepEveryEarlierHolderWithTheLatestFirst() {
    Route route = seal(seal(FIRST, GREEN), Samples.leg(3, Samples.CLUSTER, List.of(1, 2, 7)));

    assertThat(route.getFormerList())
        .extracting(Seats::getCluster)
        .containsExactly("green", Samples.CLUSTER);
    assertThat(Routes.formerNodes(route)).containsExactly(4, 5, 6, 3);
  }

  @Test
  void legsAreNumberedInOrder() {
    assertThatIllegalStateException().isThrownBy(() -> seal(seal(FIRST, GREEN), GREEN));
  }

  private static Route seal(Route route, Leg next) {
    return RouteFold.seal(route, Seal.newBuilder().setNext(next).build()).build();
  }

  private static Route open(Route route, long term) {
    return RouteFold.open(route, Open.newBuilder().setLeader(4).build(), term).build();
  }
}
