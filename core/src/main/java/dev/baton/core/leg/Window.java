package dev.baton.core.leg;

import dev.baton.core.port.Scheduler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Paces a node's elections, or its renewals. Thousands may be due at once, and each holds its
 * partition's writes for a few round trips, which would queue behind all the others'. So only a few
 * are under way, and each that ends lets the next begin. They go as fast as their members work, the
 * most recently used first.
 */
final class Window {
  /** Enough to fill a loop while round trips and syncs take 20 ms. */
  private static final int SIZE = 128;

  /** One whose members have stalled must not hold up those with other members. */
  private static final long LONGEST_TURN_MS = 500;

  private record Ticket(long usedAtMs, long number) {}

  private final Scheduler scheduler;
  private final Consumer<Replica> onTurn;
  private final int size;

  /** When each began, oldest first. */
  private final SequencedMap<Replica, Long> underWay = new LinkedHashMap<>();

  private final SequencedMap<Ticket, Replica> waiting =
      new TreeMap<>(
          Comparator.comparingLong(Ticket::usedAtMs).reversed().thenComparingLong(Ticket::number));
  private final Map<Replica, Ticket> tickets = new HashMap<>();
  private long ticketsGiven;
  private boolean reviewDue;

  /** {@code onTurn} has a replica that has waited ask again, if it still wants to. */
  Window(Scheduler scheduler, Consumer<Replica> onTurn) {
    this.scheduler = scheduler;
    this.onTurn = onTurn;
    size = scheduler.scale().ofPartitions(SIZE);
  }

  /** If not, the replica waits for its turn. All else depends on internal partitions. */
  boolean admits(Replica replica) {
    if (!replica.id().isData() || underWay.containsKey(replica)) {
      return true;
    }
    if (underWay.size() < size) {
      underWay.put(replica, scheduler.nowMs());
      return true;
    }
    waiting.put(
        tickets.computeIfAbsent(replica, _ -> new Ticket(replica.usedAtMs(), ++ticketsGiven)),
        replica);
    reviewLater();
    return false;
  }

  /** The replica has finished, or no longer wants a turn. */
  void leave(Replica replica) {
    Ticket ticket = tickets.remove(replica);
    if (ticket != null) {
      waiting.remove(ticket);
    }
    if (underWay.remove(replica) != null && !waiting.isEmpty()) {
      Replica next = waiting.pollFirstEntry().getValue();
      tickets.remove(next);
      underWay.put(next, scheduler.nowMs());
      scheduler.soon(() -> onTurn.accept(next));
    }
  }

  private void reviewLater() {
    if (!reviewDue && !waiting.isEmpty()) {
      reviewDue = true;
      long endMs = underWay.firstEntry().getValue() + LONGEST_TURN_MS;
      scheduler.after(Math.max(0, endMs - scheduler.nowMs()), this::review);
    }
  }

  private void review() {
    reviewDue = false;
    while (!waiting.isEmpty()
        && scheduler.nowMs() - underWay.firstEntry().getValue() >= LONGEST_TURN_MS) {
      leave(underWay.firstEntry().getKey());
    }
    reviewLater();
  }
}
