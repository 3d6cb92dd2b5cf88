package dev.baton.kafka.routing;

import dev.baton.core.api.RealmView;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Whether partitions can spare any one node or disk. Operators take that from "no partition is
 * under-replicated", so it counts the members and the partitions that Metadata does not list.
 */
public final class Redundancy {
  private static final List<PartitionId> CATALOG_AND_SHARDS =
      Stream.concat(
              Stream.of(PartitionId.CATALOG),
              IntStream.range(0, PartitionId.GROUP_SHARDS)
                  .mapToObj(shard -> new PartitionId(PartitionId.GROUPS_TOPIC, shard)))
          .toList();

  private Redundancy() {}

  /**
   * True if a member is down or lacks history, and the others are a bare majority at most. A member
   * that votes and still copies counts as whole where a former holder has the history in its place.
   */
  public static boolean isShort(HistoryHolders holders, Route route) {
    List<Integer> members = Routes.nodes(route.getLeg());
    List<Integer> lacking = members.stream().filter(node -> !holders.has(route, node)).toList();
    if (lacking.isEmpty()) {
      return false;
    }
    long copying = lacking.stream().filter(node -> holders.isSeated(route, node)).count();
    long former = Routes.formerNodes(route).stream().filter(it -> holders.has(route, it)).count();
    long whole = members.size() - lacking.size() + Math.min(copying, former);
    return whole < members.size() && whole <= members.size() / 2 + 1;
  }

  /** Of the catalog, the group shards, and the control partition of each cluster that serves. */
  public static boolean isAnyInternalShort(RealmView realm) {
    Stream<PartitionId> controls =
        realm.brokers().stream().map(NodeInfo::getCluster).distinct().map(PartitionId::control);
    return Stream.concat(CATALOG_AND_SHARDS.stream(), controls)
        .flatMap(partition -> Stream.ofNullable(realm.route(partition)))
        .anyMatch(route -> isShort(realm.holders(), route));
  }
}
