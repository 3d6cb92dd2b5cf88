package dev.baton.core.route;

import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.HistoryHolders;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.Routes;
import dev.baton.core.peer.NodeDirectory;
import dev.baton.core.peer.Peers;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Member;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Seats;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest known route of every partition in the realm.
 *
 * <p>A leader announces each change to all nodes, and all of its routes to a node whose link was
 * reset. So the table is whole again soon after any loss, and needs no controller. Only a change
 * that clients must hear of wakes a resting link. The steps of a move go at once only to the nodes
 * that take part in them, and to the rest in batches, as the old leader forwards meanwhile.
 */
public final class RouteTable {
  private static final long ANNOUNCE_DELAY_MS = 10;

  private static final int MOVE_DELAY_MS_PER_NODE = 2;
  private static final long MAX_MOVE_DELAY_MS = 250;

  /** The pace at which a node whose links are all reset at once sends routes, and is sent them. */
  private static final int RETOLD_ROUTES_PER_MS = 100;

  private final NodeDirectory directory;
  private final Peers peers;
  private final Scheduler scheduler;
  private final PartitionMap<Route> routes = new PartitionMap<>();

  /** Those that this node leads, and deleted ones, which have no leader to speak for them. */
  private final PartitionMap<Route> spokenFor = new PartitionMap<>();

  /** When this node heard of each seal whose next leg has yet to open. */
  private final PartitionMap<Long> sealHeardAtMs = new PartitionMap<>();

  private final List<Consumer<Route>> listeners = new ArrayList<>();
  private final Announcements promptAnnouncements = new Announcements();
  private final Announcements moveAnnouncements = new Announcements();
  private final EmptiedHolders emptied = new EmptiedHolders();
  private final Set<Integer> uninformed = new HashSet<>();
  private final HistoryHolders holders = new HistoryHolders();
  private IntConsumer informedListener = _ -> {};
  private IntPredicate purgedTopics = _ -> false;
  private BiConsumer<Route, Route> replacementListener = (_, _) -> {};

  public RouteTable(NodeDirectory directory, Peers peers, Scheduler scheduler) {
    this.directory = directory;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  public @Nullable Route get(PartitionId partition) {
    return routes.get(partition);
  }

  public Collection<Route> all() {
    return routes.values();
  }

  public HistoryHolders holders() {
    return holders;
  }

  /** Whether the partition's next leg has yet to open, and was named less than that long ago. */
  public boolean wasSealedWithin(PartitionId partition, long ms) {
    Long heardAtMs = sealHeardAtMs.get(partition);
    return heardAtMs != null && scheduler.nowMs() - heardAtMs < ms;
  }

  /**
   * Until a release, the history is at full strength only while its earlier holders are up, and all
   * have it or others make up for them.
   */
  public boolean formerHoldersAreUp(Route route) {
    List<Integer> former = Routes.formerNodes(route);
    if (former.isEmpty() || !former.stream().allMatch(directory::isUp)) {
      return false;
    }
    long intact = former.stream().filter(node -> keepsWhatItHad(route, node)).count();
    return intact == former.size()
        || intact
                + Routes.nodes(route.getLeg()).stream().filter(it -> holders.has(route, it)).count()
            >= route.getLeg().getMembersCount();
  }

  /**
   * A route names a former member only by id, so it takes the node's own word to show that its disk
   * was not emptied. One that has only just come up has yet to give it.
   */
  private boolean keepsWhatItHad(Route route, int node) {
    NodeInfo info = directory.info(node);
    if (!holders.hears(node)
        || (info != null && info.getMaxFeatureLevel() < FeatureLevel.HISTORY_REPORTS)) {
      return !emptied.include(Routes.partition(route));
    }
    boolean stoodIn = route.hasLoan() && !route.getLoan().getOwnersList().contains(node);
    return stoodIn || holders.hasEarlierLegs(route, node);
  }

  public void onChange(Consumer<Route> listener) {
    listeners.add(listener);
  }

  public void stopTelling(Consumer<Route> listener) {
    listeners.remove(listener);
  }

  /** The one listener gets the route that was known, and the one that replaces it. */
  public void onReplaced(BiConsumer<Route, Route> listener) {
    replacementListener = listener;
  }

  /** The one listener hears of each node that has been sent this node's routes after a reset. */
  public void onInformed(IntConsumer listener) {
    informedListener = listener;
  }

  /** Keeps the route if it is the latest. */
  public void offer(Route route) {
    PartitionId partition = Routes.partition(route);
    Route known = routes.get(partition);
    if (known == null ? !isPurged(partition) : route.getVersion() > known.getVersion()) {
      routes.put(partition, route);
      emptied.onRoute(partition, route);
      if (route.getLeader() == directory.self().getNode() || route.getDeleted()) {
        spokenFor.put(partition, route);
      } else {
        spokenFor.remove(partition);
      }
      if (route.getOpen() || route.getDeleted()) {
        sealHeardAtMs.remove(partition);
      } else if (known != null && known.getOpen()) {
        sealHeardAtMs.put(partition, scheduler.nowMs());
      }
      if (known != null) {
        replacementListener.accept(known, route);
      }
      listeners.forEach(listener -> listener.accept(route));
    }
  }

  /** The catalog remembers which topics are gone for good, so nothing else needs to. */
  public void forget(IntPredicate purged) {
    purgedTopics = purged;
    routes.removeIf(this::isPurged);
    spokenFor.removeIf(this::isPurged);
    sealHeardAtMs.removeIf(this::isPurged);
  }

  /**
   * For a node that has taken routes from another past of its realm, whose versions mean nothing.
   */
  public void keepOnly(List<Route> proven) {
    routes.removeIf(_ -> true);
    spokenFor.removeIf(_ -> true);
    sealHeardAtMs.removeIf(_ -> true);
    proven.forEach(this::offer);
  }

  public boolean isPurged(PartitionId partition) {
    return purgedTopics.test(partition.topic());
  }

  public void announce(Route before, Route route) {
    PartitionId partition = Routes.partition(route);
    boolean elected =
        route.getOpen()
            && (route.getLeaderEpoch() != before.getLeaderEpoch()
                || changesAdoptedWriter(before, route));
    boolean opened = elected || (route.getOpen() && !before.getOpen());
    if (elected
        || route.getDeleted()
        || !partition.isData()
        || !(spansClusters(before) || spansClusters(route))) {
      promptAnnouncements.add(
          route, opened || route.getDeleted() || !partition.isData(), ANNOUNCE_DELAY_MS);
      return;
    }
    List<PeerMessage> news = List.of(message(route));
    concerned(before, route).forEach(node -> peers.tell(node, news, opened));
    long delayMs = (long) MOVE_DELAY_MS_PER_NODE * directory.nodes().size();
    moveAnnouncements.add(route, opened, Math.clamp(delayMs, ANNOUNCE_DELAY_MS, MAX_MOVE_DELAY_MS));
  }

  public void onReset(int node) {
    Member present = directory.incarnation(node);
    if (present != null) {
      emptied.onUp(present, routes.values());
    }
    if (uninformed.add(node)) {
      scheduler.after(ANNOUNCE_DELAY_MS + turnMs(node), () -> inform(node));
    }
  }

  /** How long after a reset a link may have to wait for its turn. */
  public long retellingMs() {
    return ANNOUNCE_DELAY_MS + allTurnsMs();
  }

  public static PeerMessage message(Route route) {
    return PeerMessage.newBuilder().setRoute(route).build();
  }

  /** An adopted partition shows Kafka's leader epoch, which does not rise with these changes. */
  private static boolean changesAdoptedWriter(Route before, Route route) {
    return Routes.hasKafkasEpochs(route)
        && (route.getLeader() != before.getLeader()
            || Routes.isOnKafka(route) != Routes.isOnKafka(before));
  }

  private static boolean spansClusters(Route route) {
    String cluster = route.getLeg().getCluster();
    return (route.hasPlanned() && !Routes.isPlannedOn(route, cluster))
        || route.getFormerList().stream().anyMatch(seats -> !seats.getCluster().equals(cluster));
  }

  /** The nodes that either route names, and their controllers. */
  private Set<Integer> concerned(Route before, Route after) {
    var nodes = new LinkedHashSet<Integer>();
    for (Route route : List.of(before, after)) {
      var named = new ArrayList<>(route.getFormerList());
      named.add(Routes.seats(route.getLeg()));
      if (route.hasPlanned()) {
        named.add(route.getPlanned());
      }
      for (Seats seats : named) {
        nodes.addAll(seats.getNodesList());
        Route control = routes.get(PartitionId.control(seats.getCluster()));
        if (control != null) {
          nodes.add(control.getLeader());
        }
      }
    }
    return nodes;
  }

  /**
   * A node that was taken for down has all its links reset. If all routes then crossed them at
   * once, it would miss its heartbeats and be taken for down again. So its links take turns, which
   * both ends work out alike.
   */
  private long turnMs(int node) {
    int turns = directory.nodes().size();
    long turn = Math.floorMod((long) directory.self().getNode() + node, turns);
    return turn * allTurnsMs() / turns;
  }

  private long allTurnsMs() {
    return all().size() / RETOLD_ROUTES_PER_MS;
  }

  private void inform(int node) {
    uninformed.remove(node);
    peers.tell(node, messages(spokenFor.values()), true);
    informedListener.accept(node);
  }

  private static List<PeerMessage> messages(Collection<Route> batch) {
    return batch.stream().map(RouteTable::message).toList();
  }

  /** Routes that all nodes will be told together. */
  private final class Announcements {
    private final Map<PartitionId, Route> unannounced = new LinkedHashMap<>();
    private boolean urgent;

    void add(Route route, boolean wakesLinks, long delayMs) {
      if (unannounced.isEmpty()) {
        scheduler.after(delayMs, this::flush);
      }
      unannounced.put(Routes.partition(route), route);
      urgent |= wakesLinks;
    }

    private void flush() {
      List<PeerMessage> news = messages(unannounced.values());
      directory.nodes().forEach(node -> peers.tell(node.getId(), news, urgent));
      unannounced.clear();
      urgent = false;
    }
  }
}
