package dev.baton.kafka.ordering;

import dev.baton.core.model.PartitionId;
import dev.baton.kafka.shedding.Redirects;
import dev.baton.kafka.shedding.Redirects.Turn;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.WeakHashMap;

/**
 * Tells which change of leader brought a batch here. A partition can move on, or come back, while a
 * backlog is being read. What had arrived by then must still go ahead of the batches that wait at
 * the next leader, so it keeps the turn that it was sent in.
 */
final class Leftovers {
  /** A time in which this node led a partition. It ends when a later leader asks about it. */
  final class Stay {
    private final PartitionId partition;
    private final Turn turn;
    private boolean hasLeft;
    private boolean isBack;

    Stay(PartitionId partition) {
      this.partition = partition;
      this.turn = redirects.turnHere(partition);
    }

    /** All that has arrived belongs to this stay or an earlier one, until the partition is back. */
    void claim(Client client) {
      if (!redirects.isPassedOn(partition)) {
        isBack = hasLeft;
      } else if (!isBack) {
        hasLeft = true;
        ends.computeIfAbsent(client, _ -> new HashMap<>())
            .computeIfAbsent(partition, _ -> new TreeMap<>(Comparator.comparingInt(Turn::epoch)))
            .put(turn, client.arrivedBytes());
      }
    }
  }

  private final Redirects redirects;

  /** Where each stay's bytes end, until the connection has been read that far. */
  private final Map<Client, Map<PartitionId, NavigableMap<Turn, Long>>> ends = new WeakHashMap<>();

  Leftovers(Redirects redirects) {
    this.redirects = redirects;
  }

  Turn turnOf(Exchange exchange, PartitionId partition) {
    var stays = ends.getOrDefault(exchange.client(), Map.of()).get(partition);
    if (stays != null) {
      stays.values().removeIf(end -> end <= exchange.position());
    }
    return stays == null || stays.isEmpty() ? redirects.turnHere(partition) : stays.firstKey();
  }
}
