package dev.baton.control.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.List;
import org.junit.jupiter.api.Test;

class StrandingTest {
  private final Route onLost = route("lost", 1).setOpen(true).build();
  private final Route sealed =
      route("heir", 2).addFormer(Seats.newBuilder().setCluster("lost")).build();

  @Test
  void aSealThatNoSurvivorHasIsLostThoughItsRouteIsKnown() {
    assertThat(Stranding.lostRoute("lost", sealed, List.of(copy(onLost).build()))).contains(onLost);
    assertThat(Stranding.lostRoute("lost", sealed, List.of())).isPresent();
  }

  @Test
  void oneSurvivorWithTheSealIsEnough() {
    List<Copy> copies = List.of(copy(sealed).build(), copy(onLost).build());

    assertThat(Stranding.lostRoute("lost", sealed, copies)).isEmpty();
  }

  @Test
  void aLegBelowItsFloorWentOnInTheLostCluster() {
    Route forgetful = route("heir", 3).setOpen(true).build();
    List<Copy> barred = List.of(copy(forgetful).setBelowFloor(true).build());

    assertThat(Stranding.lostRoute("lost", forgetful, barred))
        .contains(
            route("lost", 4)
                .setOpen(true)
                .addFormer(Seats.newBuilder().setCluster("heir"))
                .build());
    assertThat(Stranding.lostRoute("lost", route("heir", 4).setOpen(true).build(), barred))
        .isEmpty();
  }

  private static Route.Builder route(String cluster, long leg) {
    return Route.newBuilder().setLeg(Leg.newBuilder().setCluster(cluster).setNumber(leg));
  }

  private static Copy.Builder copy(Route route) {
    return Copy.newBuilder().setRoute(route);
  }
}
