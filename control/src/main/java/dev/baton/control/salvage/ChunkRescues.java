package dev.baton.control.salvage;

import static java.util.Objects.requireNonNull;

import dev.baton.core.compaction.Resources;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Finding;
import dev.baton.core.proto.Inquiry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs one {@link ChunkRescue} at a time for a partition, and few on a node, as each may hold a
 * chunk in memory.
 */
final class ChunkRescues {
  /** Its round has ended by then, and a later one asks again. */
  private static final long MAX_WAIT_MS = 4_000;

  private record Order(
      Inquiry.GiveUp request, Salvager.Asker asker, Consumer<Finding.Builder> done, long untilMs) {}

  private final Host host;
  private final Replicas replicas;
  private final Resources compaction;
  private final SequencedMap<PartitionId, Deque<Order>> waiting = new LinkedHashMap<>();
  private final Set<PartitionId> running = new HashSet<>();

  ChunkRescues(Host host, Replicas replicas, Resources compaction) {
    this.host = host;
    this.replicas = replicas;
    this.compaction = compaction;
  }

  void add(
      PartitionId partition,
      Inquiry.GiveUp request,
      Salvager.Asker asker,
      Consumer<Finding.Builder> done) {
    long nowMs = host.scheduler().nowMs();
    Deque<Order> orders = waiting.computeIfAbsent(partition, _ -> new ArrayDeque<>());
    while (!orders.isEmpty() && orders.getFirst().untilMs() < nowMs) {
      orders.removeFirst().done().accept(Finding.newBuilder().setComplied(false));
    }
    orders.add(new Order(request, asker, done, nowMs + MAX_WAIT_MS));
    host.scheduler().soon(this::startNext);
  }

  private void startNext() {
    PartitionId partition =
        waiting.keySet().stream().filter(it -> !running.contains(it)).findFirst().orElse(null);
    if (partition == null || running.size() > host.memory().limit(HeapShare.CHUNK_RESCUES)) {
      return;
    }
    Deque<Order> orders = requireNonNull(waiting.get(partition));
    Order order = orders.removeFirst();
    if (orders.isEmpty()) {
      waiting.remove(partition);
    }
    running.add(partition);
    Consumer<Finding.Builder> done =
        finding -> {
          running.remove(partition);
          host.scheduler().soon(this::startNext);
          order.done().accept(finding);
        };
    Replica replica = replicas.get(partition);
    if (replica == null
        || replica.leadership() == null
        || order.untilMs() < host.scheduler().nowMs()) {
      done.accept(Finding.newBuilder().setComplied(false));
    } else {
      new ChunkRescue(host, compaction, replica, order.request(), order.asker(), done).run();
    }
  }
}
