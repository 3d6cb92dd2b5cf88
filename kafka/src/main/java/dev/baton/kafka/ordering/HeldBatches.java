package dev.baton.kafka.ordering;

import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.kafka.shedding.Redirects.Turn;
import dev.baton.kafka.wire.Client;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The plain batches that wait at this loop, in a line for each connection and partition.
 *
 * <p>A producer follows leaders in the order of their epochs. So each batch is held under the epoch
 * that brought it here, and only batches of later epochs wait for it. Two nodes thus never wait for
 * each other, however often they take turns to lead. A node that leads again cannot tell which of
 * its epochs that was, so the numbers of the requests decide instead, where both batches have one.
 */
final class HeldBatches {
  /** A batch, and all that has come behind it. */
  static final class Hold {
    final Turn turn;
    final List<Runnable> actions = new ArrayList<>();
    private boolean released;
    private final OptionalInt request;

    private Hold(Turn turn, OptionalInt request) {
      this.turn = turn;
      this.request = request;
    }

    private boolean precedes(AwaitEarlierWrites asker) {
      return (request.isPresent() && asker.request().isPresent())
          ? request.getAsInt() - asker.request().getAsInt() < 0
          : (asker.epoch().isEmpty() || turn.epoch() < asker.epoch().getAsInt());
    }
  }

  /** Bounded by the requests that a connection may have in flight. Epochs rise along a line. */
  private final Map<PartitionId, Map<Client, Deque<Hold>>> lines = new HashMap<>();

  private final Map<Client, Set<Hold>> holdsByClient = new HashMap<>();

  /**
   * Whether each of the connection's held batches came by an earlier change of leader than an
   * asker's. Batches that the asker must follow can then be unread behind them. Such waits form no
   * cycle by themselves, since all nodes compare the same two times. With a wait for an earlier
   * epoch they can, if the times disagree with the epochs, and then end at their limit.
   */
  boolean areAllOlder(Client client, OptionalLong turnedAtMs) {
    long askersMs = turnedAtMs.orElse(Long.MIN_VALUE);
    return holdsByClient.getOrDefault(client, Set.of()).stream()
        .allMatch(hold -> hold.turn.atMs() < askersMs);
  }

  @Nullable Hold last(Client client, PartitionId partition) {
    Deque<Hold> line = lines.getOrDefault(partition, Map.of()).get(client);
    return line == null ? null : line.peekLast();
  }

  /** Gives what releases the write. It then runs as soon as those ahead of it have. */
  Runnable hold(
      Client client, PartitionId partition, Turn turn, OptionalInt request, Runnable write) {
    var ofPartition = lines.computeIfAbsent(partition, _ -> new HashMap<>());
    Deque<Hold> line = ofPartition.computeIfAbsent(client, _ -> new ArrayDeque<>(2));
    var hold = new Hold(turn, request);
    hold.actions.add(write);
    line.add(hold);
    holdsByClient.computeIfAbsent(client, _ -> new HashSet<>()).add(hold);
    return () -> {
      hold.released = true;
      while (!line.isEmpty() && line.getFirst().released) {
        Hold first = line.removeFirst();
        holdsByClient.computeIfPresent(
            client, (_, holds) -> holds.remove(first) && holds.isEmpty() ? null : holds);
        if (line.isEmpty()) {
          ofPartition.remove(client);
          if (ofPartition.isEmpty()) {
            lines.remove(partition);
          }
        }
        first.actions.forEach(Runnable::run);
      }
    };
  }

  /** Runs {@code done} once the writer's earlier batches have been passed on. */
  void afterEarlier(PartitionId partition, AwaitEarlierWrites asker, Runnable done) {
    var gather = new Gather();
    for (var line : lines.getOrDefault(partition, Map.of()).entrySet()) {
      for (Hold hold : line.getValue()) {
        if (hold.precedes(asker) && UnreadWrites.writerOf(line.getKey()) == asker.writer()) {
          gather.partStarted();
          hold.actions.add(gather::partDone);
        }
      }
    }
    gather.then(done);
  }
}
