package dev.baton.control.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Ballot;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Move;
import dev.baton.core.proto.Open;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seal;
import dev.baton.core.proto.Seats;
import dev.baton.core.state.RouteFold;
import dev.baton.core.testing.Samples;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MoveScopeTest {
  @Test
  void aHandoffPassesThroughEveryPhase() {
    var scope =
        new MoveScope(
            Move.newBuilder()
                .setId(1)
                .setFirstId(1)
                .setFrom(Samples.CLUSTER)
                .setTo("green")
                .build());
    Leg green = Samples.leg(2, "green", List.of(4, 5, 6));
    Route first = Samples.emptyPartition().getRoute();
    Plan plan = Plan.newBuilder().setMoveId(1).setHold(true).setTarget(Routes.seats(green)).build();
    Route shadowing = RouteFold.plan(first, plan).build();
    Route sealed = RouteFold.seal(shadowing, Seal.newBuilder().setNext(green).build()).build();
    Route draining =
        RouteFold.open(sealed, Open.newBuilder().setLeader(4).build(), Ballot.FIRST_TERM).build();
    Route held = RouteFold.release(draining).build();
    Plan letGo = Plan.newBuilder().setMoveId(1).setStandbys(Seats.getDefaultInstance()).build();
    Route released = RouteFold.plan(held, letGo).build();

    assertThat(Stream.of(first, shadowing, sealed, draining, held, released).map(scope::phase))
        .containsExactly(MoveScope.Phase.values());
  }
}
