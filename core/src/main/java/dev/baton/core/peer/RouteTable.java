package dev.baton.core.peer;

import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Routes;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.PeerMessage;
import dev.baton.core.proto.Route;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest known route of every partition in the realm.
 *
 * <p>A leader announces each change to all nodes, and all of its routes to a node whose link was
 * reset. So the table is whole again soon after any loss, and needs no controller.
 */
public final class RouteTable {
  private static final long ANNOUNCE_DELAY_MS = 10;

  private final Directory directory;
  private final Peers peers;
  private final Scheduler scheduler;
  private final Map<PartitionId, Route> routes = new HashMap<>();
  private final List<Consumer<Route>> listeners = new ArrayList<>();
  private final Map<PartitionId, Route> unannounced = new LinkedHashMap<>();
  private final Set<Integer> uninformed = new LinkedHashSet<>();
  private IntPredicate purgedTopics = _ -> false;
  private BiConsumer<Route, Route> replacementListener = (_, _) -> {};
  private boolean announceDue;

  public RouteTable(Directory directory, Peers peers, Scheduler scheduler) {
    this.directory = directory;
    this.peers = peers;
    this.scheduler = scheduler;
  }

  public @Nullable Route get(PartitionId partition) {
    return routes.get(partition);
  }

  public Collection<Route> all() {
    return Collections.unmodifiableCollection(routes.values());
  }

  public void onChange(Consumer<Route> listener) {
    listeners.add(listener);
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
      if (known != null) {
        replacementListener.accept(known, route);
      }
      listeners.forEach(listener -> listener.accept(route));
    }
  }

  /** The catalog remembers which topics are gone for good, so nothing else needs to. */
  public void forget(IntPredicate purged) {
    purgedTopics = purged;
    routes.keySet().removeIf(this::isPurged);
  }

  public boolean isPurged(PartitionId partition) {
    return purgedTopics.test(partition.topic());
  }

  public void announce(Route route) {
    unannounced.put(Routes.partition(route), route);
    announceSoon();
  }

  public void onReset(int node) {
    uninformed.add(node);
    announceSoon();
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
    send(unannounced.values().stream(), directory.nodes().stream().map(NodeInfo::getId).toList());
    unannounced.clear();
    if (!uninformed.isEmpty()) {
      // A deleted partition has no leader to speak for it.
      int self = directory.self().getNode();
      send(
          routes.values().stream().filter(r -> r.getLeader() == self || r.getDeleted()),
          uninformed);
      uninformed.clear();
    }
  }

  private void send(Stream<Route> batch, Collection<Integer> nodes) {
    List<PeerMessage> messages = batch.map(RouteTable::message).toList();
    for (int node : nodes) {
      if (directory.isUp(node)) {
        messages.forEach(message -> peers.send(node, message));
      }
    }
  }
}
