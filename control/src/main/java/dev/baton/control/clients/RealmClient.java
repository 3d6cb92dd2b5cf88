package dev.baton.control.clients;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toCollection;

import dev.baton.core.api.ClientStatus;
import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ClientRecord;
import dev.baton.core.proto.ClientRisk;
import dev.baton.core.proto.NodeInfo;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One client, as the connections that nodes have reported of it. There is at least one. */
record RealmClient(List<Connection> connections) {
  private static final int MAX_GROUPS = 20;
  private static final int MAX_LIBRARIES = 8;

  record Connection(int node, ClientRecord record) {}

  ClientRecord first() {
    return connections.getFirst().record();
  }

  Stream<ClientRecord> records() {
    return connections.stream().map(Connection::record);
  }

  /** Some libraries name themselves on only one connection, and are guessed on the others. */
  String library() {
    List<String> names =
        records().map(ClientRecord::getLibrary).distinct().limit(MAX_LIBRARIES).sorted().toList();
    String fullest =
        names.stream()
            .filter(name -> names.stream().noneMatch(it -> !it.equals(name) && it.startsWith(name)))
            .collect(joining(", "));
    return fullest.isEmpty() ? "unknown" : fullest;
  }

  List<String> groups() {
    return records()
        .map(ClientRecord::getGroup)
        .filter(group -> !group.isEmpty())
        .distinct()
        .sorted()
        .limit(MAX_GROUPS)
        .toList();
  }

  String name() {
    return ClientStatus.nameOf(first().getClientId(), first().getUser(), first().getHost());
  }

  Set<ClientRisk> risks() {
    return risksOf(_ -> true);
  }

  Set<ClientRisk> risksOf(Predicate<Connection> concerned) {
    return connections.stream()
        .filter(concerned)
        .flatMap(it -> it.record().getRisksList().stream())
        .collect(toCollection(() -> EnumSet.noneOf(ClientRisk.class)));
  }

  /** What it would suffer if those nodes sent their clients away and stopped. */
  Set<ClientRisk> harmsOfStopping(Set<Integer> nodes, Set<ClientRisk> ofStep) {
    Predicate<Connection> stopped = it -> nodes.contains(it.node());
    Set<ClientRisk> harms = risksOf(stopped);
    harms.retainAll(ofStep);
    harms.addAll(harmsToFetches(stopped, Risks.OF_LEADERS_STOP));
    return harms;
  }

  /** Whether one of the concerned connections could not be made to any of the nodes. */
  boolean isShutOutOf(Collection<NodeInfo> nodes, Predicate<Connection> concerned) {
    return connections.stream()
        .filter(concerned)
        .map(Connection::record)
        .filter(it -> it.getRisksList().contains(ClientRisk.LISTENER_MISSING))
        .anyMatch(it -> nodes.stream().noneMatch(node -> Listeners.offers(node, it.getListener())));
  }

  /** Those of the given risks that it has, if one of the concerned connections sets them off. */
  Set<ClientRisk> harmsToFetches(Predicate<Connection> concerned, Set<ClientRisk> setOff) {
    boolean fetches =
        connections.stream().filter(concerned).anyMatch(it -> it.record().getFragileFetch());
    Set<ClientRisk> harms = risks();
    harms.retainAll(fetches ? setOff : Set.of());
    return harms;
  }
}
