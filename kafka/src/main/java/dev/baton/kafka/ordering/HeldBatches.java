package dev.baton.kafka.ordering;

import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.kafka.wire.Client;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The plain batches that wait at this loop, in a line for each connection and partition.
 *
 * <p>A producer follows leaders in the order of their epochs. So each batch is held under the epoch
 * that brought it here, and only batches of later epochs wait for it. Two nodes thus never wait for
 * each other, however often they take turns to lead.
 */
final class HeldBatches {
  /** A batch, and all that has come behind it. */
  static final class Hold {
    final int epoch;
    final List<Runnable> actions = new ArrayList<>();
    private boolean released;

    private Hold(int epoch) {
      this.epoch = epoch;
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
  Runnable hold(Client client, PartitionId partition, int epoch, Runnable write) {
    var ofPartition = lines.computeIfAbsent(partition, _ -> new HashMap<>());
    Deque<Hold> line = ofPartition.computeIfAbsent(client, _ -> new ArrayDeque<>(2));
    var hold = new Hold(epoch);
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

  /** Runs {@code done} once the writer's batches of earlier epochs have been passed on. */
  void afterEarlier(PartitionId partition, int writer, int epoch, Runnable done) {
    var gather = new Gather();
    for (var line : lines.getOrDefault(partition, Map.of()).entrySet()) {
      for (Hold hold : line.getValue()) {
        if (hold.epoch < epoch && UnreadWrites.writerOf(line.getKey()) == writer) {
          gather.partStarted();
          hold.actions.add(gather::partDone);
        }
      }
    }
    gather.then(done);
  }
}
