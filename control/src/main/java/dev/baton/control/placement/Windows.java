package dev.baton.control.placement;

import dev.baton.core.leg.Host;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Room;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Plan;
import dev.baton.core.proto.Route;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The handoffs that each node has under way, and whether it may begin another. A place is freed by
 * a completion, so a node that is short of anything takes longer over each, and is given fewer.
 *
 * <pre>
 * SENDING, TAKING  from the plan until the next leg opens: at the leader, and at each new member
 * ALL              the same for the whole cluster, as every node must take in each route
 * LEADING          at the next leader, until the clients have followed too ({@link LeadWindows})
 * COPYING          from the plan until the release, at each node that stores the partition
 * ROOM             closed to a handoff that can wait, if its next leader or most members are full
 * </pre>
 *
 * <p>A priority that has nothing under way at a node may always begin one, so none starves. What is
 * under way is read from the routes, so a new controller knows it too.
 */
final class Windows {
  enum Kind {
    SENDING,
    TAKING,
    ALL,
    LEADING,
    COPYING,
    ROOM
  }

  /** One window. That of the whole cluster has node zero. */
  record Window(Kind kind, int node) {}

  private static final Window OF_ALL = new Window(Kind.ALL, 0);

  private static final int SENT_AT_ONCE = 8;

  /** More, so that one leader whose shadows cannot catch up does not hold up the others. */
  private static final int TAKEN_AT_ONCE = 16;

  /** These also bound the partitions that a cut can catch at their seal. */
  private static final int ALL_AT_ONCE = 128;

  private static final int ALL_FOR_EACH_NODE = 4;

  private static final int COPIED_AT_ONCE = 16;

  /**
   * One read copies such a history, and its release waits far longer for the store's next flush.
   */
  private static final long SMALL_BYTES = 1 << 20;

  private static final int SMALL_AT_ONCE = 1_024;

  /** A move may have more: this many, or this part of the partitions that a target is to lead. */
  private static final int HALF_MOVED = 32;

  private static final double PART_HALF_MOVED = 0.5;

  /** The percentage of its disk and link that a node needs spare to go beyond that. */
  private static final int ROOM_TO_RUN_AHEAD = 50;

  private static final int NEARLY_FULL = 2 * Room.RESERVE;

  private record Flight(Priority priority, List<Window> windows) {}

  private final Host host;
  private final NodeDirectory directory;
  private final LeadWindows leadWindows;
  private final Map<PartitionId, Flight> flights = new HashMap<>();
  private final Map<Window, Integer> used = new HashMap<>();
  private final Map<Priority, Map<Window, Integer>> usedBy = new EnumMap<>(Priority.class);

  Windows(Host host, LeadWindows leadWindows) {
    this.host = host;
    this.directory = host.directory();
    this.leadWindows = leadWindows;
  }

  Proposal prepare(long number, Priority priority, Survey.Item item, long bytes, Plan plan) {
    Route next = Proposal.expected(item, plan);
    return new Proposal(number, priority, item, bytes, plan, takersOf(next), windowsOf(next, true));
  }

  /**
   * A window that has no place for the handoff now, or null if it may begin.
   *
   * @param percentToCome of the takers' present load. A full node takes what fits in its reserve,
   *     as the last few partitions would otherwise keep a whole cluster from retiring
   */
  @Nullable Window closedTo(Proposal proposal, boolean waitsForRoom, int percentToCome) {
    Route route = proposal.item().route();
    if (isExempt(route)) {
      return null;
    }
    if (waitsForRoom) {
      // No write waits for a minority of followers, so those may be full.
      List<Integer> tooFull =
          proposal.takers().stream()
              .filter(it -> isFullerThan(it, route.getLeader()) && !fits(percentToCome, it))
              .toList();
      if (tooFull.contains(proposal.nextLeader())
          || 2 * tooFull.size() >= proposal.plan().getTarget().getNodesCount()) {
        return new Window(Kind.ROOM, tooFull.getFirst());
      }
    }
    boolean mayCopy = !proposal.priority().waitsForCopies() || isCopying(route);
    Map<Window, Integer> own = usedBy.getOrDefault(proposal.priority(), Map.of());
    Flight replaced = flights.get(proposal.item().id());
    for (Window window : proposal.windows()) {
      if (!(replaced != null && route.hasPlanned() && replaced.windows().contains(window))
          && !(mayCopy && window.kind() == Kind.COPYING)
          && own.containsKey(window)
          && used.getOrDefault(window, 0) >= size(window, proposal)) {
        return window;
      }
    }
    return changesLeader(proposal)
            && !leadWindows.allows(proposal.nextLeader(), proposal.priority())
        ? new Window(Kind.LEADING, proposal.nextLeader())
        : null;
  }

  /** What follows "waits for", when that window is closed. */
  String describe(Window window) {
    int node = window.node();
    Room room = directory.usualRoom(node);
    String spare = "%d%% of its %s is spare".formatted(room.least(), room.scarcest());
    int count = used.getOrDefault(window, 0);
    return switch (window.kind()) {
      case SENDING -> "node %d to hand over %d partitions (%s)".formatted(node, count, spare);
      case TAKING -> "node %d to catch up with %d partitions (%s)".formatted(node, count, spare);
      case ALL -> "the %d handoffs that are under way".formatted(count);
      case LEADING -> "clients to follow the last leaders to node %d (%s)".formatted(node, spare);
      case COPYING ->
          "the history of %d partitions on node %d to be copied (%s)".formatted(count, node, spare);
      case ROOM -> "room on node %d (%s)".formatted(node, spare);
    };
  }

  void begin(Proposal proposal) {
    PartitionId id = proposal.item().id();
    if (!isExempt(proposal.item().route())) {
      enter(id, proposal.priority(), proposal.windows());
      if (changesLeader(proposal)) {
        leadWindows.begin(proposal);
      }
    }
  }

  /** Takes a route as it is, or is about to be. Returns whether a place has been freed. */
  boolean update(Route route) {
    PartitionId id = Routes.partition(route);
    Flight known = flights.get(id);
    if (!route.hasPlanned()) {
      if (known != null && !route.getOpen() && !route.getDeleted() && directory.isLed(route)) {
        // It is sealed, and its writes wait for the next leg.
        return false;
      }
      leadWindows.onOpened(id);
      if (known == null && route.getFormerCount() == 0) {
        return false;
      }
    }
    List<Window> windows = isExempt(route) ? List.of() : windowsOf(route, false);
    enter(id, known != null ? known.priority() : guessPriority(route), windows);
    return known != null && !windows.containsAll(known.windows());
  }

  /** A purged partition has no last route to say so. */
  void forgetPurged() {
    List.copyOf(flights.keySet()).stream()
        .filter(id -> host.routes().get(id) == null)
        .forEach(id -> enter(id, Priority.MOVE, List.of()));
  }

  void clear() {
    flights.clear();
    used.clear();
    usedBy.clear();
  }

  /** Control and the catalog are few, and all else depends on them. */
  private static boolean isExempt(Route route) {
    return route.getDeleted() || Routes.partition(route).topic() < PartitionId.GROUPS_TOPIC;
  }

  static boolean isFull(NodeDirectory directory, int node) {
    return directory.usualRoom(node).isFull();
  }

  /** Whether the node's writes wait, and it has no room to catch up. */
  static boolean needsRelief(NodeDirectory directory, int node) {
    NodeState state = directory.nodeState(node);
    return state != null && (state.getOverloaded() || Room.usualOf(state).isShort());
  }

  /** Where both are full, as on shared machines, the other windows let the work go on slowly. */
  private boolean isFullerThan(int taker, int giver) {
    return (isFull(directory, taker) || directory.room(taker).isFull())
        && directory.usualRoom(giver).least() >= NEARLY_FULL;
  }

  private boolean fits(int percentToCome, int node) {
    return percentToCome < Room.RESERVE && percentToCome < directory.usualRoom(node).least();
  }

  private static boolean changesLeader(Proposal proposal) {
    return proposal.nextLeader() != proposal.item().route().getLeader();
  }

  private Priority guessPriority(Route route) {
    boolean crosses =
        !route.getLeg().getCluster().equals(host.cluster())
            || route.getFormerList().stream()
                .anyMatch(it -> !it.getCluster().equals(host.cluster()));
    return crosses ? Priority.MOVE : Priority.REASSIGNMENT;
  }

  /** One that waits for a node, or for room on a disk, must not take the places of the others. */
  private List<Window> windowsOf(Route route, boolean isNew) {
    boolean isPlanned = Routes.isPlannedOn(route, host.cluster());
    if (!isPlanned && !route.getLeg().getCluster().equals(host.cluster())) {
      return List.of();
    }
    var windows = new LinkedHashSet<Window>();
    List<Integer> next = isPlanned ? route.getPlanned().getNodesList() : List.of();
    List<Integer> takers = isPlanned ? takersOf(route) : List.of();
    if (isPlanned && (isNew || (!route.getCopyFirst() && canBeSealed(route, takers)))) {
      windows.add(new Window(Kind.SENDING, route.getLeader()));
      takers.forEach(node -> windows.add(new Window(Kind.TAKING, node)));
      windows.add(new Window(Kind.TAKING, next.getFirst()));
      windows.add(OF_ALL);
    }
    List<Integer> keepers = isPlanned ? next : Routes.nodes(route.getLeg());
    if ((!takers.isEmpty() || isCopying(route))
        && !route.hasLoan()
        && keepers.stream()
            .allMatch(node -> directory.isUp(node) && !HealthGate.isDiskLow(directory, node))) {
      Stream.of(keepers, Routes.nodes(route.getLeg()), Routes.formerNodes(route))
          .flatMap(List::stream)
          .filter(directory::isUp)
          .forEach(node -> windows.add(new Window(Kind.COPYING, node)));
    }
    return List.copyOf(windows);
  }

  private static List<Integer> takersOf(Route route) {
    return route.getPlanned().getNodesList().stream()
        .filter(node -> Routes.member(route.getLeg(), node) == null)
        .toList();
  }

  private boolean canBeSealed(Route route, List<Integer> takers) {
    return directory.isLed(route)
        && !HealthGate.lacksQuorumOn(route.getLeg().getCluster(), route, directory)
        && takers.stream()
            .allMatch(node -> Placer.takesSeats(directory, node, PartitionId.CATALOG));
  }

  private boolean isCopying(Route route) {
    return route.getFormerCount() > 0 && route.getLeg().getCluster().equals(host.cluster());
  }

  private int size(Window window, Proposal proposal) {
    int size =
        switch (window.kind()) {
          // One that is short takes long over each, and each that ends gives it room.
          case SENDING -> needsRelief(directory, window.node()) ? ALL_AT_ONCE : SENT_AT_ONCE;
          case TAKING -> TAKEN_AT_ONCE;
          case ALL ->
              Math.max(ALL_AT_ONCE, ALL_FOR_EACH_NODE * directory.nodesOf(host.cluster()).size());
          case COPYING ->
              proposal.priority() == Priority.MOVE
                  ? halfMoved(proposal, window.node())
                  : proposal.bytes() < SMALL_BYTES ? SMALL_AT_ONCE : COPIED_AT_ONCE;
          case LEADING, ROOM -> throw new IllegalArgumentException(window + " counts no flights");
        };
    return host.scheduler().scale().ofPartitions(size);
  }

  /**
   * A history can take hours to copy, and a source is relieved only as its leaders go. But a
   * partition that is half moved depends on both clusters, so leaders go far ahead of the copy only
   * where the target has room to catch up, or the source needs it. A standby keeps the history
   * whether or not it is handed the partition, so waiting would spare it nothing.
   */
  private int halfMoved(Proposal proposal, int node) {
    Room room = directory.usualRoom(node);
    Room source = directory.usualRoom(proposal.item().route().getLeader());
    // A target's copies take whatever is spare, and yield it to the leaders that it is given.
    boolean runsAhead =
        source.least() < NEARLY_FULL
            || Math.min(room.disk(), room.link()) >= ROOM_TO_RUN_AHEAD
            || Routes.isStandby(proposal.item().route(), node);
    if (!proposal.plan().getTarget().getNodesList().contains(node)
        || (runsAhead && !proposal.plan().getCopyFirst())) {
      return Integer.MAX_VALUE;
    }
    double share = leadWindows.share() * host.scheduler().scale().partitions();
    return Math.max(HALF_MOVED, (int) (PART_HALF_MOVED * share));
  }

  private void enter(PartitionId id, Priority priority, List<Window> windows) {
    Flight next = windows.isEmpty() ? null : new Flight(priority, windows);
    Flight last = next == null ? flights.remove(id) : flights.put(id, next);
    count(last, -1);
    count(next, 1);
  }

  private void count(@Nullable Flight flight, int change) {
    if (flight != null) {
      Map<Window, Integer> own = usedBy.computeIfAbsent(flight.priority(), _ -> new HashMap<>());
      for (Window window : flight.windows()) {
        used.merge(window, change, Windows::sumOrNull);
        own.merge(window, change, Windows::sumOrNull);
      }
    }
  }

  private static @Nullable Integer sumOrNull(int one, int other) {
    return one + other == 0 ? null : one + other;
  }
}
