package dev.baton.kafka.ordering;

import dev.baton.core.model.BarrierRequest.AwaitEarlierWrites;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.kafka.wire.Client;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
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
    final int epoch;
    final List<Runnable> actions = new ArrayList<>();
    private boolean released;
    private final OptionalInt request;

    private Hold(int epoch, OptionalInt request) {
      this.epoch = epoch;
      this.request = request;
    }

    private boolean precedes(AwaitEarlierWrites asker) {
      return (request.isPresent() && asker.request().isPresent())
          ? request.getAsInt() - asker.request().getAsInt() < 0
          : (asker.epoch().isEmpty() || epoch < asker.epoch().getAsInt());
    }
  }

  /** Bounded by the requests that a connection may have in flight. Epochs rise along a line. */
  private final Map<PartitionId, Map<Client, Deque<Hold>>> lines = new HashMap<>();

  private final Map<Client, Integer> holdsByClient = new HashMap<>();

  boolean hasAnyOf(Client client) {
    return holdsByClient.containsKey(client);
  }

  @Nullable Hold last(Client client, PartitionId partition) {
    Deque<Hold> line = lines.getOrDefault(partition, Map.of()).get(client);
    return line == null ? null : line.peekLast();
  }

  /** Gives what releases the write. It then runs as soon as those ahead of it have. */
  Runnable hold(
      Client client, PartitionId partition, int epoch, OptionalInt request, Runnable write) {
    var ofPartition = lines.computeIfAbsent(partition, _ -> new HashMap<>());
    Deque<Hold> line = ofPartition.computeIfAbsent(client, _ -> new ArrayDeque<>(2));
    var hold = new Hold(epoch, request);
    hold.actions.add(write);
    line.add(hold);
    holdsByClient.merge(client, 1, Integer::sum);
    return () -> {
      hold.released = true;
      while (!line.isEmpty() && line.getFirst().released) {
        Hold first = line.removeFirst();
        holdsByClient.computeIfPresent(client, (_, holds) -> holds == 1 ? null : holds - 1);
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
