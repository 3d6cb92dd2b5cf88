package dev.baton.kafka.roster;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.baton.core.api.Broker;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Which clients a node had, for when it has fallen silent. Each node keeps its list at the next two
 * by id, where all others can ask for it. It belongs to the protocol loop.
 */
public final class ClientLists implements AutoCloseable {
  private static final int COPIES = 2;

  /** A long list is sent less often, which keeps each copy under 32 KB a second. */
  private static final long SEND_EVERY_MS = 500;

  private static final int CLIENTS_PER_MS = 4;

  /** For a keeper that has restarted, or whose link was reset. */
  private static final long REPEAT_MS = 30_000;

  private static final long KEPT_MS = 3 * REPEAT_MS;

  private record Kept(ClientFinding list, long atMs) {}

  private final Roster roster;

  // Each of these is bounded by the realm's nodes.
  private final Map<Integer, Kept> kept = new HashMap<>();
  private final Map<Integer, CompletableFuture<Set<Long>>> awaited = new HashMap<>();

  private List<Long> sent = List.of();
  private List<Integer> sentTo = List.of();
  private long sentAtMs;
  private Scheduler.Timer timer = () -> {};

  public ClientLists(Roster roster) {
    this.roster = roster;
  }

  public void start(Broker broker) {
    long nowMs = broker.scheduler().nowMs();
    kept.values().removeIf(it -> nowMs - it.atMs() > KEPT_MS);
    List<Long> clients = roster.distinctClients();
    timer =
        broker
            .scheduler()
            .after(SEND_EVERY_MS + clients.size() / CLIENTS_PER_MS, () -> start(broker));
    int self = broker.self().getId();
    List<Integer> keepers = keepersOf(broker, self);
    boolean mayBeLost = !keepers.equals(sentTo) || nowMs - sentAtMs >= REPEAT_MS;
    if (!clients.equals(sent) || (mayBeLost && !clients.isEmpty())) {
      var list = ClientInquiry.Connected.newBuilder().setNode(self).addAllClients(clients);
      var inquiry = ClientInquiry.newBuilder().setConnected(list).build();
      keepers.forEach(keeper -> broker.askClientPort(keeper, inquiry, _ -> {}));
      sent = clients;
      sentTo = keepers;
      sentAtMs = nowMs;
    }
  }

  @Override
  public void close() {
    timer.cancel();
  }

  public void keep(ClientInquiry.Connected list, long nowMs) {
    var found = ClientFinding.newBuilder().addAllClients(list.getClientsList()).build();
    kept.put(list.getNode(), new Kept(found, nowMs));
  }

  public ClientFinding keptFor(int node) {
    Kept known = kept.get(node);
    return known == null ? ClientFinding.getDefaultInstance() : known.list();
  }

  /** Gives the keys of the node's clients, or none if no keeper has them. */
  public void find(Broker broker, int node, Consumer<Set<Long>> done) {
    var fresh = new CompletableFuture<Set<Long>>();
    CompletableFuture<Set<Long>> underWay = awaited.putIfAbsent(node, fresh);
    var _ = (underWay == null ? fresh : underWay).thenAccept(done);
    if (underWay == null) {
      ask(broker, node, keepersOf(broker, node), fresh);
    }
  }

  private void ask(
      Broker broker, int node, List<Integer> keepers, CompletableFuture<Set<Long>> found) {
    if (keepers.isEmpty()) {
      awaited.remove(node, found);
      found.complete(Set.of());
      return;
    }
    broker.askClientPort(
        keepers.getFirst(),
        ClientInquiry.newBuilder().setConnectedTo(node).build(),
        list -> {
          if (list.getClientsCount() == 0) {
            ask(broker, node, keepers.subList(1, keepers.size()), found);
          } else {
            awaited.remove(node, found);
            found.complete(list.getClientsList().stream().collect(toUnmodifiableSet()));
          }
        });
  }

  private static List<Integer> keepersOf(Broker broker, int node) {
    return broker.brokers().stream()
        .filter(it -> it.getId() != node && it.getMaxFeatureLevel() >= FeatureLevel.CLIENT_LISTS)
        .map(NodeInfo::getId)
        .sorted(comparing((Integer id) -> id < node).thenComparing(id -> id))
        .limit(COPIES)
        .toList();
  }
}
