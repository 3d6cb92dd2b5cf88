package dev.baton.kafka.routing;

import static java.util.Objects.requireNonNull;

import dev.baton.core.model.Listeners;
import dev.baton.core.proto.ListenerInfo;
import dev.baton.core.proto.NodeInfo;
import dev.baton.kafka.mirror.Mirror;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The realm's nodes at the addresses that the clients of one listener must dial.
 *
 * <p>A node that lacks the listener is given the address of one that has it, which forwards the
 * requests. So a listener can be added or dropped one node at a time while clients use it.
 */
public final class Endpoints {
  private final Mirror mirror;
  private final ListenerInfo used;
  private final List<NodeInfo> offering;
  private final Set<Integer> lacking;
  private final Map<Integer, Endpoint> serving;

  Endpoints(Mirror mirror, ListenerInfo used, List<NodeInfo> servingNodes) {
    this.mirror = mirror;
    this.used = used;
    offering = servingNodes.stream().filter(node -> Listeners.offers(node, used)).toList();
    lacking =
        servingNodes.stream()
            .filter(node -> !Listeners.offers(node, used))
            .map(NodeInfo::getId)
            .collect(Collectors.toUnmodifiableSet());
    var endpoints = new LinkedHashMap<Integer, Endpoint>();
    serving = Collections.unmodifiableMap(endpoints);
    servingNodes.forEach(node -> endpoints.put(node.getId(), of(node)));
  }

  public Endpoint of(NodeInfo node) {
    String address = Listeners.addressFor(node, used);
    if (address == null) {
      address = requireNonNull(Listeners.addressFor(standInFor(node.getId()), used));
    }
    return Endpoint.at(address, node);
  }

  public boolean standsIn(int node) {
    return lacking.stream().anyMatch(id -> standInFor(id).getId() == node);
  }

  private NodeInfo standInFor(int node) {
    return offering.isEmpty() ? mirror.self() : offering.get(node % offering.size());
  }

  /** A node that may be down. */
  public @Nullable Endpoint known(int id) {
    NodeInfo node = mirror.node(id);
    return node == null ? null : of(node);
  }

  /** The serving node whose own address this is. It differs for a stand-in's. */
  public Endpoint ownerOf(Endpoint shown) {
    return offering.stream()
        .map(node -> requireNonNull(serving.get(node.getId())))
        .filter(own -> own.port() == shown.port() && own.host().equals(shown.host()))
        .findFirst()
        .orElse(shown);
  }

  /** The nodes that serve clients, by id. */
  public Map<Integer, Endpoint> serving() {
    return serving;
  }

  /** Those of them that lack the listener. */
  public Set<Integer> lacking() {
    return lacking;
  }

  /**
   * The nodes that have gone for good, each at a serving node's address. That node refuses a call
   * that was meant for a former leader, which makes the client look the leader up.
   */
  public List<Endpoint> departed() {
    List<Endpoint> live = List.copyOf(serving.values());
    return mirror.departedNodes().stream()
        .filter(id -> !live.isEmpty())
        .map(id -> live.get(id % live.size()).withId(id))
        .toList();
  }
}
