package dev.baton.core.leg;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.agrona.collections.Hashing;

/**
 * Chooses whom a replica feeds, each with the shadows that it should feed in turn. Facts cross to
 * another cluster once, and are relayed there.
 *
 * <p>Control and the catalog have a shadow on every node, and reach them through a tree. Whoever
 * has too many to feed divides them into branches, and leaves each branch to one of its nodes.
 */
final class ReplicationTargets {
  /** So many relays are asked to try each node that the leader cannot reach. */
  private static final int WAYS_ROUND = 2;

  private final Replica replica;
  private final NodeDirectory directory;
  private final Map<Integer, List<Integer>> chosen = new LinkedHashMap<>();

  private ReplicationTargets(Replica replica) {
    this.replica = replica;
    this.directory = replica.host().directory();
  }

  static Map<Integer, List<Integer>> ofLeader(Replica replica) {
    Host host = replica.host();
    var local = new ArrayList<Integer>();
    var remote = new LinkedHashMap<String, List<Integer>>();
    var unreached = new ArrayList<NodeInfo>();
    for (int node : candidates(replica)) {
      NodeInfo info = host.directory().info(node);
      if (info == null || node == host.node()) {
        continue;
      }
      if (replica.participant(node) == null) {
        if (isFedRoundCuts(replica, node) && !host.directory().isUp(node)) {
          unreached.add(info);
        }
      } else if (info.getCluster().equals(host.cluster())) {
        local.add(node);
      } else {
        remote.computeIfAbsent(info.getCluster(), _ -> new ArrayList<>()).add(node);
      }
    }
    var replicationTargets = new ReplicationTargets(replica);
    replicationTargets.divide(local);
    remote
        .values()
        .forEach(nodes -> replicationTargets.leaveTo(replicationTargets.relayAmong(nodes), nodes));
    unreached.forEach(replicationTargets::goRoundTo);
    return replicationTargets.chosen;
  }

  static Map<Integer, List<Integer>> ofRelay(Replica replica, List<Integer> shadows) {
    var replicationTargets = new ReplicationTargets(replica);
    replicationTargets.divide(
        shadows.stream().filter(node -> replica.participant(node) != null).toList());
    return replicationTargets.chosen;
  }

  /** Whether every node has a copy of the partition, whatever its route says. */
  static boolean isEveryone(PartitionId partition) {
    return partition.isControl() || partition.equals(PartitionId.CATALOG);
  }

  /** A plan that copies first waits for every node. Any other leaves the rest to the next leg. */
  private static boolean isFedRoundCuts(Replica replica, int node) {
    Route route = replica.route();
    return isEveryone(replica.id())
        || (route.getCopyFirst() && route.getPlanned().getNodesList().contains(node));
  }

  /** Planned nodes come before other shadows, so the next leg's first leader is the relay. */
  private static Set<Integer> candidates(Replica replica) {
    Route route = replica.route();
    NodeDirectory directory = replica.host().directory();
    var nodes = new LinkedHashSet<>(Routes.nodes(route.getLeg()));
    nodes.addAll(route.getPlanned().getNodesList());
    nodes.addAll(Routes.otherHolders(route));
    if (isEveryone(replica.id())) {
      (replica.id().isControl() ? directory.nodesOf(replica.host().cluster()) : directory.nodes())
          .forEach(node -> nodes.add(node.getId()));
    }
    return nodes;
  }

  /**
   * Nodes that the route names are fed directly, as a leader needs their progress. Any other's
   * branch follows from its id, so a node that comes or goes disturbs no other.
   */
  private void divide(List<Integer> nodes) {
    int fanOut = replica.relaySettings().fanOut();
    var branches = new TreeMap<Integer, List<Integer>>();
    for (int node : nodes) {
      if (!isEveryone(replica.id())
          || nodes.size() <= fanOut
          || Routes.names(replica.route(), node)) {
        chosen.put(node, List.of());
      } else {
        // With this node's id in the hash, the branch's relay divides it afresh.
        int hash = Hashing.hash((long) replica.host().node() << Integer.SIZE | node);
        branches.computeIfAbsent(Math.floorMod(hash, fanOut), _ -> new ArrayList<>()).add(node);
      }
    }
    for (List<Integer> branch : branches.values()) {
      steadiest(branch)
          .ifPresentOrElse(
              relay -> leaveTo(relay, branch),
              () -> branch.forEach(node -> chosen.put(node, List.of())));
    }
  }

  /** It may be only the leader's own link that is down. Relays in its cluster come first. */
  private void goRoundTo(NodeInfo node) {
    chosen.keySet().stream()
        .filter(relay -> replica.participant(relay) != null)
        .sorted(Comparator.comparing(relay -> !isIn(node.getCluster(), relay)))
        .limit(WAYS_ROUND)
        .toList()
        .forEach(
            relay ->
                chosen.merge(
                    relay,
                    List.of(node.getId()),
                    (some, more) -> Stream.concat(some.stream(), more.stream()).toList()));
  }

  private boolean isIn(String cluster, int node) {
    NodeInfo info = directory.info(node);
    return info != null && info.getCluster().equals(cluster);
  }

  private int relayAmong(List<Integer> cluster) {
    int first =
        cluster.stream()
            .filter(node -> !directory.isSlow(node))
            .findFirst()
            .orElse(cluster.getFirst());
    return Routes.names(replica.route(), first) ? first : steadiest(cluster).orElse(first);
  }

  /**
   * A node that is slow, or has just started or flapped, would hold up its branch. Nobody takes
   * facts from one that is removed.
   */
  private Optional<Integer> steadiest(List<Integer> nodes) {
    return nodes.stream()
        .filter(node -> !directory.isSlow(node) && directory.duties().of(node) != Duty.REMOVED)
        .min(Comparator.comparingLong(directory::changedAtMs));
  }

  /** A node that the relay cannot reach stays assigned to it, so that it says when it can again. */
  private void leaveTo(int relay, List<Integer> nodes) {
    nodes.remove(Integer.valueOf(relay));
    chosen.put(relay, nodes);
    Feed feed = replica.feeds().to(relay);
    if (feed != null && !feed.unreached.isEmpty()) {
      var unreached = new HashSet<>(feed.unreached);
      nodes.stream().filter(unreached::contains).forEach(node -> chosen.put(node, List.of()));
    }
  }
}
