package dev.baton.control.salvage;

import dev.baton.core.model.Routes;
import dev.baton.core.proto.Holdings.Copy;
import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.Optional;

/** Finds out whether a partition went down with a cluster. Its latest route may not say so. */
public final class Stranding {
  private Stranding() {}

  /**
   * The route of the leg that was lost, or none if the partition can go on by itself.
   *
   * @param copies all that the survivors have, the latest first
   */
  public static Optional<Route> lostRoute(String lost, Route latest, List<Copy> copies) {
    if (isOn(lost, latest)) {
      return Optional.of(latest);
    }
    long leg = latest.getLeg().getNumber();
    // Survivors have forgotten the seal in a crash, but their floor shows that there was one.
    if (copies.stream()
        .anyMatch(copy -> copy.getBelowFloor() && copy.getRoute().getLeg().getNumber() == leg)) {
      return Optional.of(unknownLegAfter(latest, lost));
    }
    if (latest.getOpen() || !Routes.hasHistoryOn(latest, lost)) {
      return Optional.empty();
    }
    // Survivors have heard of a seal that names them. Unless one has it, that leg can never open.
    List<Copy> real = copies.stream().filter(Stranding::holdsAnything).toList();
    return real.isEmpty()
        ? Optional.of(unknownLegAfter(latest, lost))
        : Optional.of(real.getFirst().getRoute()).filter(route -> isOn(lost, route));
  }

  /** A survivor with a new journal has started its first legs again, empty. */
  public static boolean holdsAnything(Copy copy) {
    return !copy.hasLast() || copy.getLast().getIndex() > 0;
  }

  private static boolean isOn(String cluster, Route route) {
    return route.getLeg().getCluster().equals(cluster);
  }

  private static Route unknownLegAfter(Route route, String lost) {
    return route.toBuilder()
        .setLeg(Leg.newBuilder().setNumber(route.getLeg().getNumber() + 1).setCluster(lost))
        .addFormer(0, Routes.seats(route.getLeg()))
        .build();
  }
}
