package dev.baton.control.placement;

import dev.baton.core.catalog.CatalogCopy;
import dev.baton.core.leg.Host;
import dev.baton.core.model.Assignments;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.CatalogChange;
import dev.baton.core.proto.Duty;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Carries out the assignments that operators have asked for, as handoffs, and then forgets them.
 *
 * <pre>
 * PENDING, REVERTING -> DONE     its nodes have the seats and all the history, but for lost ones
 * DONE               -> (none)   a day has passed, in which the balancer has left it alone
 * any                -> (none)   the partition has left the cluster, or one of the nodes is leaving
 * </pre>
 *
 * Repairs, drains, full disks and overload all come first.
 */
public final class AssignmentKeeper {
  /** Not for ever, as one run of a tool over all topics would keep later nodes empty. */
  private static final long HOLD_MS = 24 * 3_600_000;

  /** Each note is a change of the catalog, which every node must take in. */
  private static final int TOPICS_PER_ROUND = 8;

  private record Notes(Topic basis, Map<Integer, Assignment> byPartition) {}

  private final Host host;
  private final CatalogCopy catalog;
  private final HandoffQueue queue;
  private final Balancer balancer;
  private final Runnable lookAgain;
  private final Map<Integer, Notes> notes = new TreeMap<>();
  private int notesInFlight;
  private boolean awaitsHolders;

  public AssignmentKeeper(
      Host host, CatalogCopy catalog, HandoffQueue queue, Balancer balancer, Runnable lookAgain) {
    this.host = host;
    this.catalog = catalog;
    this.queue = queue;
    this.balancer = balancer;
    this.lookAgain = lookAgain;
    host.routes().holders().onReport(_ -> onHoldersChanged());
  }

  /** Begins a round. */
  public void begin() {
    awaitsHolders = false;
  }

  /** Returns whether the partition's next seats are settled, so that no repair should pick any. */
  public boolean consider(Survey.Item item, Placer placer) {
    Assignment asked = Assignments.of(item.topic(), item.id().index());
    Route route = item.route();
    if (asked == null) {
      return false;
    }
    if (hasLapsed(asked)) {
      note(item, Assignment.getDefaultInstance());
      return false;
    }
    if (Routes.isPlannedOn(route, host.cluster()) || Routes.isLent(route)) {
      return false;
    }
    boolean done = asked.getState() == Assignment.State.DONE;
    List<Integer> lost = done ? List.of() : lostNodes(item, asked, placer);
    List<Integer> nodes = withSubstitutes(asked, lost, Routes.nodes(route.getLeg()));
    if (!Assignments.areSame(nodes, Routes.nodes(route.getLeg()))) {
      return !done && !route.hasPlanned() && reseat(item, nodes, lost, placer);
    }
    if (!done
        && (lost.isEmpty()
            ? Assignments.isMet(asked, item.topic(), route)
            : isCopied(route, lost))) {
      long nowMs = host.scheduler().wallClockMs();
      note(item, asked.toBuilder().setState(Assignment.State.DONE).setSinceMs(nowMs).build());
    }
    if (route.getLeader() == asked.getNodes(0)
        || route.hasPlanned()
        || !lost.isEmpty()
        || !queue.takes(Priority.REASSIGNMENT, item)
        || !balancer.mayLead(asked.getNodes(0), asked.getNodesList())) {
      return false;
    }
    plan(Priority.REASSIGNMENT, item, asked.getNodesList(), placer);
    return true;
  }

  /** Writes the round's notes, unless an operator has asked for something else since. */
  public void end() {
    List<Notes> ofRound = List.copyOf(notes.values());
    notes.clear();
    for (Notes each : ofRound) {
      var assign =
          CatalogChange.Assign.newBuilder()
              .setTopic(each.basis.getNumber())
              .putAllAssignments(each.byPartition);
      notesInFlight++;
      catalog.changeWhile(
          () -> stillApply(each),
          CatalogChange.newBuilder().setAssign(assign),
          _ -> {
            notesInFlight--;
            lookAgain.run();
          });
    }
  }

  private boolean stillApply(Notes some) {
    Topic now = catalog.topic(some.basis.getNumber());
    return now != null
        && some.byPartition.keySet().stream()
            .allMatch(
                it -> Objects.equals(Assignments.of(now, it), Assignments.of(some.basis, it)));
  }

  /**
   * Its nodes that it does without. As in Kafka, it waits only for those that it adds. A way back
   * adds none, and must end even if a former node cannot take its seat again.
   */
  private List<Integer> lostNodes(Survey.Item item, Assignment asked, Placer placer) {
    boolean reverts = asked.getState() == Assignment.State.REVERTING;
    List<Integer> awaited = reverts ? List.of() : Assignments.adding(asked, item.topic());
    return asked.getNodesList().stream()
        .filter(node -> !awaited.contains(node))
        .filter(
            node ->
                Repairer.isGivenUp(host, node)
                    || (reverts
                        && Routes.member(item.route().getLeg(), node) == null
                        && (host.directory().duties().of(node) != Duty.IN_SERVICE
                            || placer.lacksRoom(node, item))))
        .toList();
  }

  /** A lost node that has no seat leaves its place to a member, as a rule the one of its zone. */
  private List<Integer> withSubstitutes(
      Assignment asked, List<Integer> lost, List<Integer> members) {
    var spare = new ArrayList<>(members);
    spare.removeAll(asked.getNodesList());
    var nodes = new ArrayList<>(asked.getNodesList());
    for (int node : lost) {
      if (!members.contains(node) && !spare.isEmpty()) {
        spare.sort(
            Comparator.comparing((Integer it) -> !zoneOf(it).equals(zoneOf(node)))
                .thenComparing(asked.getFormerNodesList()::contains));
        nodes.set(nodes.indexOf(node), spare.removeFirst());
      }
    }
    return nodes;
  }

  private String zoneOf(int node) {
    NodeInfo info = host.directory().info(node);
    return info == null ? "" : info.getZone();
  }

  /** No release comes while a dead member keeps its seat. */
  private boolean isCopied(Route route, List<Integer> lost) {
    boolean copied =
        !route.getUnreleased()
            || Routes.nodes(route.getLeg()).stream()
                .allMatch(it -> lost.contains(it) || host.routes().holders().has(route, it));
    awaitsHolders |= !copied;
    return copied;
  }

  private void onHoldersChanged() {
    if (awaitsHolders) {
      awaitsHolders = false;
      lookAgain.run();
    }
  }

  private boolean reseat(
      Survey.Item item, List<Integer> wanted, List<Integer> lost, Placer placer) {
    List<Integer> members = Routes.nodes(item.route().getLeg());
    List<Integer> nodes = wanted.stream().filter(node -> !lost.contains(node)).toList();
    List<Integer> absent = wanted.stream().filter(lost::contains).toList();
    boolean possible =
        members.containsAll(absent)
            && nodes.size() > absent.size()
            && balancer.mayLead(nodes.getFirst(), nodes)
            && members.stream().noneMatch(host.directory()::isStopping)
            && nodes.stream()
                .allMatch(
                    node ->
                        AssignmentTrial.takesSeats(host.directory(), node)
                            && placer.hasRoom(node, item));
    // It takes the place of a repair, so with a member down it must not wait for other copies.
    Priority priority =
        members.stream().allMatch(host.directory()::isUp) ? Priority.REASSIGNMENT : Priority.RESCUE;
    if (possible && queue.takes(priority, item)) {
      plan(priority, item, Stream.concat(nodes.stream(), absent.stream()).toList(), placer);
    }
    return possible;
  }

  private void plan(Priority priority, Survey.Item item, List<Integer> nodes, Placer placer) {
    queue.propose(priority, item, placer.reassign(item.route(), nodes, nodes.getFirst()));
  }

  private boolean hasLapsed(Assignment asked) {
    return (asked.getState() == Assignment.State.DONE
            && Math.abs(host.scheduler().wallClockMs() - asked.getSinceMs()) > HOLD_MS)
        || asked.getNodesList().stream().anyMatch(this::isGone);
  }

  private boolean isGone(int node) {
    NodeInfo info = host.directory().info(node);
    return info == null
        || !info.getCluster().equals(host.cluster())
        || host.directory().duties().isLeaving(node);
  }

  private void note(Survey.Item item, Assignment next) {
    int topic = item.id().topic();
    if (notesInFlight == 0 && (notes.size() < TOPICS_PER_ROUND || notes.containsKey(topic))) {
      notes
          .computeIfAbsent(topic, _ -> new Notes(item.topic(), new TreeMap<>()))
          .byPartition
          .put(item.id().index(), next);
    }
  }
}
