package dev.baton.control.placement;

import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** How evenly a partition's members lie over the zones and hosts of one cluster. */
final class Spread {
  private final String cluster;
  private final NodeDirectory directory;
  private final Map<String, Integer> zoneSizes = new HashMap<>();
  private final long hosts;
  private final boolean evenZones;

  /** A round asks for every partition, and few sets of members differ. */
  private final Map<List<Integer>, Boolean> crowded = new HashMap<>();

  Spread(String cluster, NodeDirectory directory, List<NodeInfo> nodes) {
    this.cluster = cluster;
    this.directory = directory;
    this.hosts = hostsOf(nodes);
    nodes.forEach(node -> zoneSizes.merge(node.getZone(), 1, Integer::sum));
    this.evenZones = Set.copyOf(zoneSizes.values()).size() == 1;
  }

  int zones() {
    return zoneSizes.size();
  }

  int zoneSize(String zone) {
    return zoneSizes.getOrDefault(zone, 0);
  }

  boolean areZonesEven() {
    return evenZones;
  }

  /** Whether the taker is of this cluster, and leaves the members spread as well as the giver. */
  boolean mayReplace(List<Integer> members, int giver, int taker) {
    NodeInfo leaving = directory.info(giver);
    NodeInfo joining = directory.info(taker);
    if (leaving == null
        || joining == null
        || !joining.getCluster().equals(cluster)
        || members.contains(taker)) {
      return false;
    }
    List<NodeInfo> staying = known(members.stream().filter(node -> node != giver).toList());
    return sharing(staying, joining, NodeInfo::getZone)
            <= sharing(staying, leaving, NodeInfo::getZone)
        && sharing(staying, joining, NodeInfo::getHost)
            <= sharing(staying, leaving, NodeInfo::getHost);
  }

  /** Whether a zone has more of the members than it need have, or some share a host needlessly. */
  boolean isCrowded(List<Integer> members) {
    return crowded.computeIfAbsent(
        members,
        _ -> {
          List<NodeInfo> known = known(members);
          return crowdAZone(known) || hostsOf(known) < Math.min(known.size(), hosts);
        });
  }

  /** Zones come first, so the best choice may still share a host, and be no better than before. */
  boolean isBetterSpread(List<Integer> chosen, List<Integer> members) {
    return crowdAZone(known(members)) || hostsOf(known(chosen)) > hostsOf(known(members));
  }

  /** The evenest spread that the zones allow. It is kept even while a whole zone is down. */
  int membersPerZone(int count) {
    int perZone = 1;
    while (perZone < count && capacity(perZone) < count) {
      perZone++;
    }
    return perZone;
  }

  static int sharing(List<NodeInfo> chosen, NodeInfo node, Function<NodeInfo, String> place) {
    int sharing = 0;
    for (NodeInfo other : chosen) {
      sharing += place.apply(other).equals(place.apply(node)) ? 1 : 0;
    }
    return sharing;
  }

  private boolean crowdAZone(List<NodeInfo> members) {
    int perZone = membersPerZone(members.size());
    return members.stream().anyMatch(node -> sharing(members, node, NodeInfo::getZone) > perZone);
  }

  private List<NodeInfo> known(List<Integer> ids) {
    return ids.stream().flatMap(node -> Stream.ofNullable(directory.info(node))).toList();
  }

  private static long hostsOf(List<NodeInfo> some) {
    return some.stream().map(NodeInfo::getHost).distinct().count();
  }

  private int capacity(int perZone) {
    return zoneSizes.values().stream().mapToInt(size -> Math.min(size, perZone)).sum();
  }
}
