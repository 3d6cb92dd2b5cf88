package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.Assignments;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Evens out a cluster's seats and bytes, and its leaders by weight. So a node that was away gets
 * its share back, first of all the partitions whose history it still holds.
 *
 * <p>Seats leave a disk that is filling up for one that is clearly emptier, whatever else is being
 * copied. Such a disk may also hold other programs' files, or records that compress less.
 *
 * <p>Each step narrows the gap between two nodes, so balancing always comes to an end. Steps that
 * also spread a topic come first, or a node would get its share as the whole of a few topics.
 */
public final class Balancer {
  /** How much a round does, besides what is urgent. */
  public enum Scope {
    NOTHING_MORE,
    /** While a move changes the counts, only a node that leads more than its share gives any up. */
    EXCESS_LEADS,
    EVERYTHING
  }

  /**
   * In one round a node only gives or only takes. The queue may send any part of the round's steps,
   * and each must narrow a gap even without those before it.
   */
  private static final class Roles {
    private final IntHashSet givers = new IntHashSet();
    private final IntHashSet takers = new IntHashSet();

    boolean allow(int giver, int taker) {
      return !takers.contains(giver) && !givers.contains(taker);
    }

    void note(int giver, int taker) {
      givers.add(giver);
      takers.add(taker);
    }

    void clear() {
      givers.clear();
      takers.clear();
    }
  }

  /** A node that has just come up may be about to fail again. */
  private static final long SETTLED_AFTER_MS = 5_000;

  /** A node that has come back has yet to compile its code and fill its caches. */
  private static final long WARM_AFTER_MS = 10_000;

  /** Gaps within this share of the larger load are left alone. */
  private static final int TOLERANCE_PERCENT = 10;

  /** Leads move with no copy, and the hottest loop sets the worst wait. */
  private static final int LEAD_TOLERANCE_PERCENT = 4;

  /**
   * For each pass of a round, how many more of the topic's partitions the giver must have than the
   * taker: the step spreads the topic, leaves it as it was, or is needed all the same.
   */
  private static final int[] TOPIC_GAPS = {2, 2, 1, Integer.MIN_VALUE};

  /**
   * In this pass a lead that is one too many may go to any lighter member that spreads its topic.
   */
  private static final int PASS_WITH_ANY_TAKER = 1;

  private final Host host;
  private final HandoffQueue queue;

  /** The nodes that seats should go to. It is worked out anew after each. */
  private @Nullable List<Integer> takers;

  private final Roles ofLeads = new Roles();
  private final Roles ofSeats = new Roles();
  private @Nullable TopicShares shares;
  private int pass;
  private boolean putOff;
  private boolean hasStepped;
  private Scope scope = Scope.EVERYTHING;
  private double shareOfLeads;

  /** Seats come after leaders, which are thus evened out as they are while copies take hours. */
  private boolean isAtSeats;

  public Balancer(Host host, HandoffQueue queue) {
    this.host = host;
    this.queue = queue;
  }

  public static boolean isSettled(Host host, int node) {
    return host.directory().upForMs(node) >= SETTLED_AFTER_MS;
  }

  /** Whether the node has lately come up, or back into service. */
  public static boolean isWarmingUp(Host host, int node) {
    return host.directory().isUp(node)
        && !host.directory().isSlow(node)
        && (backForMs(host, node) < WARM_AFTER_MS || Placer.isJoining(host.directory(), node));
  }

  /** Has the placer seat other leaders than those that are cold or full, where it can. */
  public static void spareColdAndFull(Host host, Placer placer) {
    for (NodeInfo node : host.directory().nodesOf(placer.cluster())) {
      if (isColdOrFull(host, node.getId())) {
        placer.spare(node.getId());
      }
    }
  }

  public static boolean isColdOrFull(Host host, int node) {
    return isWarmingUp(host, node) || Windows.isFull(host.directory(), node);
  }

  /** The same for those that are overloaded. Returns whether any is spared, until time passes. */
  public static boolean spareOverloaded(Host host, Placer placer) {
    List<Integer> spared =
        host.directory().nodesOf(placer.cluster()).stream()
            .map(NodeInfo::getId)
            .filter(node -> LeaderOffload.spares(host.directory(), node))
            .toList();
    spared.forEach(placer::spare);
    return !spared.isEmpty();
  }

  private static long backForMs(Host host, int node) {
    return Math.min(
        host.directory().upForMs(node) - SETTLED_AFTER_MS,
        Math.min(
            host.directory().duties().backForMs(node),
            host.directory().slowNodes().wellForMs(node)));
  }

  /** Begins a round. Returns whether its partitions are worth considering. */
  public boolean begin(Scope scope, double shareOfLeads, Placer placer) {
    this.scope = scope;
    this.shareOfLeads = shareOfLeads;
    shares = null;
    pass = 0;
    putOff = false;
    isAtSeats = false;
    hasStepped = false;
    ofLeads.clear();
    ofSeats.clear();
    takers = null;
    return scope == Scope.EVERYTHING
        || hasUrgentSeats(placer)
        || nodes(placer).anyMatch(node -> mayGiveLeads(node, placer));
  }

  private Stream<Integer> nodes(Placer placer) {
    return host.directory().nodesOf(placer.cluster()).stream().map(NodeInfo::getId);
  }

  private boolean mayGiveLeads(int node, Placer placer) {
    return scope == Scope.EVERYTHING
        || (scope == Scope.EXCESS_LEADS
            && isGap(placer.leads(node), (int) Math.ceil(shareOfLeads), TOLERANCE_PERCENT));
  }

  /** Whether seats must leave a low disk, or go back from a stand-in, even during a move. */
  private boolean hasUrgentSeats(Placer placer) {
    return placer.reports().hasStandIns()
        || nodes(placer).anyMatch(node -> isOvercommitted(node, placer));
  }

  /** Returns whether all partitions should be considered once more. */
  public boolean beginNextPass(Placer placer) {
    // The queue may send steps out of order, so lesser ones wait for a round with no better.
    boolean again = putOff && !hasStepped;
    putOff = false;
    hasStepped = false;
    if (again) {
      pass++;
      return true;
    }
    if (isAtSeats || scope != Scope.EVERYTHING) {
      return false;
    }
    isAtSeats = true;
    pass = 0;
    return nodes(placer)
        .anyMatch(
            giver -> takers(placer).stream().anyMatch(it -> isUneven(giver, it, true, placer)));
  }

  /** Takes each of this cluster's partitions that may be steered now. */
  public void consider(Survey.Item item, Placer placer) {
    Route route = item.route();
    if (route.hasPlanned()
        || Routes.isLent(route)
        || queue.awaits(item)
        || item.id().topic() < PartitionId.GROUPS_TOPIC) {
      return;
    }
    List<Integer> members = Routes.nodes(route.getLeg());
    boolean isUrgent = scope == Scope.EVERYTHING || isUrgent(item, members, placer);
    if ((!isUrgent && !mayGiveLeads(route.getLeader(), placer)) || spansACut(members)) {
      return;
    }
    boolean allUp = members.stream().allMatch(this::isUp);
    if (isUrgent
        && !isAtSeats
        && queue.takes(Priority.RELIEF, item)
        && freeADisk(item, members, allUp, placer)) {
      return;
    }
    if (!allUp
        || !queue.takes(isAtSeats ? Priority.BALANCE : Priority.RETURN, item)
        || Assignments.inForce(item.topic(), item.id().index(), route.getLeg()) != null) {
      return;
    }
    if (isAtSeats) {
      if (!route.getUnreleased()) {
        evenOut(item, members, placer);
      }
    } else if (route.getUnreleased() && !isHalfMoved(route)) {
      if (isUrgent) {
        returnSeat(item, members, placer);
      }
    } else if (!(isUrgent && route.getUnreleased() && returnSeat(item, members, placer))
        && mayGiveLeads(route.getLeader(), placer)) {
      swapLeader(item, members, placer);
    }
  }

  /** Its copy may take hours, for which a node that has restarted must not stay idle. */
  private boolean isHalfMoved(Route route) {
    return route.getFormerList().stream().anyMatch(it -> !it.getCluster().equals(host.cluster()));
  }

  /** Whether the lead could go to the node now, and nothing would take it away again. */
  boolean mayLead(int node, List<Integer> members) {
    return isFit(node) && members.stream().allMatch(this::isUp) && !spansACut(members);
  }

  private boolean isUrgent(Survey.Item item, List<Integer> members, Placer placer) {
    return placer.reports().standIn(item.id()) != 0
        || members.stream().anyMatch(node -> isOvercommitted(node, placer));
  }

  private boolean isOvercommitted(int node, Placer placer) {
    return placer.disks().isOvercommitted(node, HealthGate.isDiskLow(host.directory(), node));
  }

  /**
   * A giver frees nothing until the release, which waits for every member. So a partition that is
   * degraded, or still copying, leaves only a disk on which it would soon take no writes.
   */
  private boolean freeADisk(Survey.Item item, List<Integer> members, boolean allUp, Placer placer) {
    DiskLedger disks = placer.disks();
    long bytes = placer.bytes(item);
    boolean isWhole = allUp && !item.route().getUnreleased();
    return item.id().isData()
        && members.stream().anyMatch(node -> disks.isFilling(node, 0))
        && swapSeat(
            Priority.RELIEF,
            item,
            members,
            takers(placer),
            (giver, taker) ->
                isUp(giver)
                    && (isOvercommitted(giver, placer)
                        || (isWhole && disks.relieves(giver, taker, bytes))),
            placer);
  }

  /** A seat that goes back to a former member saves a copy. */
  private boolean returnSeat(Survey.Item item, List<Integer> members, Placer placer) {
    int standIn = placer.reports().standIn(item.id());
    return swapSeat(
        Priority.RETURN,
        item,
        members,
        Routes.formerNodes(item.route()).stream().filter(this::isFit).toList(),
        (giver, taker) ->
            members.contains(standIn)
                ? giver == standIn
                : isGap(placer.seats(giver), placer.seats(taker), 0)
                    && isGain(item, giver, taker, placer),
        placer);
  }

  private void evenOut(Survey.Item item, List<Integer> members, Placer placer) {
    boolean hasBytes = placer.bytes(item) > 0;
    swapSeat(
        Priority.BALANCE,
        item,
        members,
        takers(placer),
        (giver, taker) ->
            isUneven(giver, taker, hasBytes, placer) && isGain(item, giver, taker, placer),
        placer);
  }

  private static boolean isUneven(int giver, int taker, boolean orInBytes, Placer placer) {
    return isGap(placer.seats(giver), placer.seats(taker), TOLERANCE_PERCENT)
        || (orInBytes && placer.disks().isUneven(giver, taker));
  }

  private static boolean isGain(Survey.Item item, int giver, int taker, Placer placer) {
    long bytes = placer.bytes(item);
    return placer.loads().evensOut(giver, taker, bytes)
        && !(item.id().isData() && placer.disks().crowds(giver, taker, bytes));
  }

  private boolean swapSeat(
      Priority priority,
      Survey.Item item,
      List<Integer> members,
      List<Integer> candidates,
      BiPredicate<Integer, Integer> isWanted,
      Placer placer) {
    for (int taker : candidates) {
      for (int giver : members) {
        if (ofSeats.allow(giver, taker)
            && isWanted.test(giver, taker)
            && placer.spread().mayReplace(members, giver, taker)
            && members.stream().noneMatch(node -> host.directory().isCut(node, taker))
            && placer.hasRoom(taker, item)
            && isDue(sharesOf(item).seats(giver) - sharesOf(item).seats(taker))) {
          List<Integer> nodes = members.stream().map(node -> node == giver ? taker : node).toList();
          int leader = item.route().getLeader();
          replan(
              priority,
              item,
              nodes,
              leader == giver ? heir(item, nodes, placer).orElse(taker) : leader,
              placer);
          takers = null;
          ofSeats.note(giver, taker);
          return true;
        }
      }
    }
    return false;
  }

  /** Of each zone, the nodes with the fewest seats, the least bytes and the emptiest disk. */
  private List<Integer> takers(Placer placer) {
    if (takers == null) {
      DiskLedger disks = placer.disks();
      takers =
          Stream.<IntToDoubleFunction>of(
                  placer::seats, node -> disks.share(node, 0), node -> disks.fill(node, 0))
              .flatMap(measure -> placer.leastOfEachZone(this::isFit, measure).stream())
              .distinct()
              .toList();
    }
    return takers;
  }

  private void swapLeader(Survey.Item item, List<Integer> members, Placer placer) {
    int leader = item.route().getLeader();
    int lightest = lightestLeader(members, placer).orElse(leader);
    // A busy partition must narrow the gap, and not just turn it round.
    int extraWeight = Routes.weight(item.route()) - 1;
    if (!isGap(
        placer.leads(leader), placer.leads(lightest) + extraWeight, LEAD_TOLERANCE_PERCENT)) {
      return;
    }
    for (int taker : pass == PASS_WITH_ANY_TAKER ? members : List.of(lightest)) {
      if (ofLeads.allow(leader, taker)
          && isFit(taker)
          && isGap(placer.leads(leader), placer.leads(taker) + extraWeight, 0)
          && isDue(item, sharesOf(item).leads(leader) - sharesOf(item).leads(taker))) {
        ofLeads.note(leader, taker);
        replan(Priority.RETURN, item, members, taker, placer);
        return;
      }
    }
  }

  /** A shard's members must all find it again, so it goes only to spread the shards. */
  private boolean isDue(Survey.Item item, int topicGap) {
    return item.id().isData() ? isDue(topicGap) : topicGap >= TOPIC_GAPS[0];
  }

  private boolean isDue(int topicGap) {
    boolean due = topicGap >= TOPIC_GAPS[pass];
    putOff |= !due;
    return due;
  }

  /** A topic's partitions come one after another, so it is counted at most once in a pass. */
  private TopicShares sharesOf(Survey.Item item) {
    if (shares == null || !shares.covers(item.id())) {
      shares = new TopicShares(host, queue, item);
    }
    return shares;
  }

  private Optional<Integer> heir(Survey.Item item, List<Integer> members, Placer placer) {
    return members.stream()
        .filter(this::isFit)
        .min(Comparator.comparingInt(sharesOf(item)::leads).thenComparingInt(placer::leads));
  }

  private Optional<Integer> lightestLeader(List<Integer> members, Placer placer) {
    return members.stream().filter(this::isFit).min(Comparator.comparingInt(placer::leads));
  }

  private void replan(
      Priority priority, Survey.Item item, List<Integer> nodes, int leader, Placer placer) {
    hasStepped = true;
    sharesOf(item).reassign(item.route(), nodes, leader);
    queue.propose(priority, item, placer.reassign(item.route(), nodes, leader));
  }

  /** Its leader has been chosen for its links, and another would only hand the lead back. */
  private boolean spansACut(List<Integer> members) {
    return members.stream()
        .anyMatch(one -> members.stream().anyMatch(other -> host.directory().isCut(one, other)));
  }

  private boolean isUp(int node) {
    return host.directory().participant(node, PartitionId.CATALOG) != null;
  }

  private boolean isFit(int node) {
    return isInGoodStanding(host, node) && !LeaderOffload.spares(host.directory(), node);
  }

  static boolean isInGoodStanding(Host host, int node) {
    NodeDirectory directory = host.directory();
    return directory.participant(node, PartitionId.CATALOG) != null
        && isSettled(host, node)
        && !Placer.isJoining(directory, node)
        && !directory.isDraining(node)
        && !HealthGate.isDiskLow(directory, node)
        && !directory.isSlow(node);
  }

  private static boolean isGap(int heavy, int light, int tolerancePercent) {
    return heavy - light > 1 + heavy * tolerancePercent / 100;
  }
}
