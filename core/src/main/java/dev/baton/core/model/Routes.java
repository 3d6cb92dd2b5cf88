package dev.baton.core.model;

import dev.baton.core.proto.Leg;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import dev.baton.core.proto.Upstream;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Questions about legs and routes. */
public final class Routes {
  private Routes() {}

  /** The route of a partition that has no entry yet. */
  public static Route first(PartitionId partition, Leg leg) {
    Route.Builder route =
        Route.newBuilder()
            .setPartition(partition.packed())
            .setLeg(leg)
            .setWave(leg.getWave())
            .setLeader(leg.getMembers(0).getNode());
    if (leg.getUpstream()) {
      route.setUpstream(Upstream.newBuilder().setFronted(leg.getFronted()));
    }
    return route.build();
  }

  /** Whether clients get the partition's leader and epoch from an adopted Kafka's metadata. */
  public static boolean hasKafkasEpochs(Route route) {
    return route.hasUpstream() && !route.getUpstream().getFronted();
  }

  /** Whether the partition is Apache Kafka's, or between the two, so that Baton takes no write. */
  public static boolean isOnKafka(Route route) {
    return route.hasUpstream() && route.getUpstream().getPhase() != Upstream.Phase.ADOPTED;
  }

  public static PartitionId partition(Route route) {
    return PartitionId.unpack(route.getPartition());
  }

  public static List<Integer> nodes(Leg leg) {
    var nodes = new Integer[leg.getMembersCount()];
    Arrays.setAll(nodes, i -> leg.getMembers(i).getNode());
    return List.of(nodes);
  }

  /** What leading the partition costs, counted in light partitions. */
  public static int weight(Route route) {
    return Math.max(1, route.getWeight());
  }

  public static Seats seats(Leg leg) {
    return Seats.newBuilder().setCluster(leg.getCluster()).addAllNodes(nodes(leg)).build();
  }

  /** The incarnation that a leg names for a node, if the node is a member. */
  public static @Nullable Member member(Leg leg, int node) {
    for (int i = 0; i < leg.getMembersCount(); i++) {
      if (leg.getMembers(i).getNode() == node) {
        return leg.getMembers(i);
      }
    }
    return null;
  }

  public static List<Integer> formerNodes(Route route) {
    return switch (route.getFormerCount()) {
      case 0 -> List.of();
      case 1 -> route.getFormer(0).getNodesList();
      default ->
          route.getFormerList().stream().flatMap(seats -> seats.getNodesList().stream()).toList();
    };
  }

  /** The nodes outside the leg that hold history: former members, and then standbys. */
  public static List<Integer> otherHolders(Route route) {
    if (!route.hasStandbys()) {
      return formerNodes(route);
    }
    return Stream.concat(formerNodes(route).stream(), route.getStandbys().getNodesList().stream())
        .distinct()
        .toList();
  }

  /** Whether the node has a lent seat. */
  public static boolean isStandIn(Route route, int node) {
    return route.hasLoan()
        && !route.getLoan().getOwnersList().contains(node)
        && member(route.getLeg(), node) != null;
  }

  /** Whether seats are lent, are about to be, or are back but their stand-ins not yet released. */
  public static boolean isLent(Route route) {
    return route.hasLoan() && (route.hasPlanned() || route.getFormerCount() > 0);
  }

  /**
   * Whether a handoff's history goes to this node first, and from there to the other new members.
   */
  public static boolean isFirstToCopy(Route route, int node) {
    return node
        == (route.getCopyFirst() && route.hasPlanned()
            ? route.getPlanned().getNodes(0)
            : route.getLeader());
  }

  public static boolean isStandby(Route route, int node) {
    return route.hasStandbys() && route.getStandbys().getNodesList().contains(node);
  }

  /** Whether the partition needs the node: as a member, for its next leg, or for its history. */
  public static boolean names(Route route, int node) {
    return keepsHistory(route, node)
        || (!route.getDeleted() && route.getPlanned().getNodesList().contains(node));
  }

  /** Whether the node is one that the partition's leader would ask for records. */
  public static boolean keepsHistory(Route route, int node) {
    return !route.getDeleted()
        && (member(route.getLeg(), node) != null
            || isStandby(route, node)
            || (route.getFormerCount() > 0 && formerNodes(route).contains(node)));
  }

  /** Whether the plan would make such a node a member, which is none yet. */
  public static boolean wouldSeat(Route route, IntPredicate such) {
    return route.getPlanned().getNodesList().stream()
        .anyMatch(node -> such.test(node) && member(route.getLeg(), node) == null);
  }

  public static boolean isPlannedOn(Route route, String cluster) {
    return route.hasPlanned() && route.getPlanned().getCluster().equals(cluster);
  }

  public static boolean hasHistoryOn(Route route, String cluster) {
    return route.getFormerList().stream().anyMatch(seats -> seats.getCluster().equals(cluster));
  }

  /** It reads neither if they are one object, which is seldom in the processor's cache. */
  @SuppressWarnings("ReferenceEquality")
  public static boolean isOtherVersion(Route route, Route other) {
    return route != other && route.getVersion() != other.getVersion();
  }
}
