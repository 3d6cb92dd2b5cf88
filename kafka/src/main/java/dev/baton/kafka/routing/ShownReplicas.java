package dev.baton.kafka.routing;

import static java.util.Comparator.comparing;

import dev.baton.core.api.RealmView;
import dev.baton.core.model.Assignments;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicas as clients are shown them. Operators stop a node that no list names, and
 * replace a disk when all replicas are in sync. So a replica is in sync only while it has all the
 * history, and a former holder stays listed until its successor has that.
 *
 * @param leader the one that clients are told, or -1
 */
public record ShownReplicas(
    RealmView realm, Topic topic, Route route, int leader, IntPredicate serves) {

  public static ShownReplicas of(RealmView realm, Topic topic, Route route) {
    return new ShownReplicas(
        realm, topic, route, route.getLeader(), node -> realm.broker(node) != null);
  }

  /** As in Kafka, a reassignment shows its target, and then the replicas that it removes. */
  public List<Integer> replicas() {
    Assignment asked = reassignment();
    if (asked != null) {
      return Stream.concat(
              Assignments.target(asked, topic).stream(),
              Assignments.removing(asked, topic, route).stream())
          .toList();
    }
    return route.getFormerCount() == 0 ? members() : withFormerHolders(members());
  }

  /**
   * Those of the {@link #replicas} that are in sync, but fewer than the factor while any member,
   * listed or not, leaves the partition {@linkplain Redundancy short}. Listing that member instead
   * would change the list's length or its racks, on which tools and groups act.
   *
   * @param othersAreShort whether partitions for which this one stands are short
   */
  public List<Integer> inSyncSet(List<Integer> replicas, boolean othersAreShort) {
    List<Integer> inSync = replicas.stream().filter(this::isInSync).toList();
    Assignment asked = reassignment();
    int factor = replicas.size() - (asked == null ? 0 : Assignments.adding(asked, topic).size());
    if (inSync.size() < factor || !(othersAreShort || Redundancy.isShort(realm.holders(), route))) {
      return inSync;
    }
    return firstOf(inSync, comparing(node -> node != leader), Math.max(factor - 1, 0));
  }

  /** A leader is not in sync either while it still copies the history. */
  public boolean isInSync(int node) {
    return isOnline(node) && holds(node);
  }

  public boolean isOnline(int node) {
    return node == leader || serves.test(node);
  }

  /**
   * As many as the {@link ReplicationFactor}, in their order. The leader is the last to be left
   * out, after the members that serve.
   */
  public List<Integer> members() {
    List<Integer> members =
        Assignments.ordered(topic, Routes.partition(route).index(), route.getLeg());
    int count = ReplicationFactor.shown(topic.getReplicas(), members.size());
    if (count == members.size()) {
      return members;
    }
    return firstOf(
        members,
        comparing((Integer node) -> node != leader).thenComparing(it -> !serves.test(it)),
        count);
  }

  /** That many of the nodes, chosen by rank, in the order that they had. */
  private static List<Integer> firstOf(List<Integer> nodes, Comparator<Integer> rank, int count) {
    List<Integer> chosen = nodes.stream().sorted(rank).limit(count).toList();
    return nodes.stream().filter(chosen::contains).toList();
  }

  private @Nullable Assignment reassignment() {
    return Assignments.underWay(topic, Routes.partition(route).index());
  }

  /**
   * A former holder takes the place of a follower that is still copying, which keeps the list's
   * length. A member that is down or has just restarted stays in sight, as the next stop would cost
   * the quorum. If no listed node has everything, any node may have some record's last copy.
   */
  private List<Integer> withFormerHolders(List<Integer> members) {
    List<Integer> former = Routes.formerNodes(route).stream().filter(this::isFormerHolder).toList();
    var unlisted = new ArrayList<>(former);
    // A lender that is no broker has no rack, so its stand-in is listed, and is out of sync.
    unlisted.removeIf(node -> route.hasLoan() && !serves.test(node));
    var shown = new ArrayList<Integer>();
    for (int member : members) {
      if (member == leader || unlisted.isEmpty() || !isCopying(member)) {
        shown.add(member);
      } else {
        // A group with client.rack rebalances if the replicas' racks change.
        unlisted.sort(
            comparing((Integer node) -> !zoneOf(node).equals(zoneOf(member)))
                .thenComparing(node -> !holds(node)));
        shown.add(unlisted.removeFirst());
      }
    }
    return former.isEmpty() || shown.stream().anyMatch(this::holds)
        ? shown
        : Stream.concat(Routes.nodes(route.getLeg()).stream(), former.stream()).toList();
  }

  /** A stand-in that has given its seat back never had the history. */
  private boolean isFormerHolder(int node) {
    return realm.node(node) != null
        && (!route.hasLoan() || route.getLoan().getOwnersList().contains(node));
  }

  private boolean isCopying(int member) {
    return serves.test(member) && realm.holders().isSeated(route, member) && !holds(member);
  }

  private boolean holds(int node) {
    return realm.holders().has(route, node);
  }

  private String zoneOf(int node) {
    NodeInfo info = realm.node(node);
    return info == null ? "" : info.getZone();
  }
}
