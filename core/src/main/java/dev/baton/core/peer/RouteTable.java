package dev.baton.core.peer;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.PartitionMap;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The latest known route of every partition in the realm.
 *
 * <p>A leader announces each change to all nodes, and all of its routes to a node whose link was
 * reset. So the table is whole again soon after any loss, and needs no controller. Only a change
 * that clients must hear of wakes a resting link.
 */
public final class RouteTable {
  private static final long ANNOUNCE_DELAY_MS = 10;

  /** The pace at which a node whose links are all reset at once sends routes, and is sent them. */
  private static final int RETOLD_ROUTES_PER_MS = 100;

  private final Directory directory;
  private final Peers peers;
  private final Scheduler scheduler;
  private final PartitionMap<Route> routes = new PartitionMap<>();

  /** Those that this node leads, and deleted ones, which have no leader to speak for them. */
  private final PartitionMap<Route> spokenFor = new PartitionMap<>();

  /** When this node heard of each seal whose next leg has yet to open. */
  private final PartitionMap<Long> sealHeardAtMs = new PartitionMap<>();

  private final List<Consumer<Route>> listeners = new ArrayList<>();
  private final Map<PartitionId, Route> unannounced = new LinkedHashMap<>();
  private final Set<Integer> uninformed = new HashSet<>();
  private IntPredicate purgedTopics = _ -> false;
  private BiConsumer<Route, Route> replacementListener = (_, _) -> {};
  private boolean announceDue;
  private boolean urgent;

  public RouteTable(Directory directory, Peers peers, Scheduler scheduler) {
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

  /** Whether the partition's next leg has yet to open, and was named less than that long ago. */
  public boolean wasSealedWithin(PartitionId partition, long ms) {
    Long heardAtMs = sealHeardAtMs.get(partition);
    return heardAtMs != null && scheduler.nowMs() - heardAtMs < ms;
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

  /** Keeps the route if it is the latest. */
  public void offer(Route route) {
    PartitionId partition = Routes.partition(route);
    Route known = routes.get(partition);
    if (known == null ? !isPurged(partition) : route.getVersion() > known.getVersion()) {
      routes.put(partition, route);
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

  public boolean isPurged(PartitionId partition) {
    return purgedTopics.test(partition.topic());
  }

  public void announce(Route before, Route route) {
    boolean opened =
        route.getOpen() && (!before.getOpen() || route.getLeaderEpoch() != before.getLeaderEpoch());
    urgent |= opened || route.getDeleted() || !Routes.partition(route).isData();
    unannounced.put(Routes.partition(route), route);
    announceSoon();
  }

  public void onReset(int node) {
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

  private void announceSoon() {
    if (!announceDue) {
      announceDue = true;
      scheduler.after(ANNOUNCE_DELAY_MS, this::flush);
    }
  }

  private void flush() {
    announceDue = false;
    if (!unannounced.isEmpty()) {
      List<PeerMessage> news = messages(unannounced.values());
      directory.nodes().forEach(node -> peers.tell(node.getId(), news, urgent));
      unannounced.clear();
    }
    urgent = false;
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
  }

  private static List<PeerMessage> messages(Collection<Route> batch) {
    return batch.stream().map(RouteTable::message).toList();
  }
}
