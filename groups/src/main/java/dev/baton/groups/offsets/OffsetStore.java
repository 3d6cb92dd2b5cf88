package dev.baton.groups.offsets;

import dev.baton.core.api.GroupShard;
import dev.baton.core.model.Gather;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Token;
import dev.baton.groups.request.Exchange;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** A term's dealings with the data partitions, which store the committed offsets. */
public final class OffsetStore {
  /** A commit that has yet to get its token, and who wants to know its outcome. */
  record Write(PartitionId partition, Commit.Builder commit, Consumer<Status> done) {}

  private record Reader(long afterCounter, Runnable action) {}

  /** A group's unanswered writes, by their counters in rising order. */
  private record InFlight(SequencedSet<Long> counters, Queue<Reader> readers) {}

  private final GroupShard shard;
  private final ShardLog log;
  private final Map<String, InFlight> inFlight = new HashMap<>();
  private long counter;

  public OffsetStore(GroupShard shard, ShardLog log) {
    this.shard = shard;
    this.log = log;
  }

  /**
   * Stamps the writes now, in the order of their validation, and sends them once the state that
   * validated them is durable. If the term ends first, the request is handed back instead.
   */
  void write(Exchange exchange, String group, List<Write> writes, Runnable done) {
    for (Write write : writes) {
      write
          .commit()
          .setToken(
              Token.newBuilder()
                  .setShard(shard.index())
                  .setShardEpoch(shard.epoch())
                  .setCounter(++counter));
    }
    long last = ++counter;
    log.afterWrites(
        exchange,
        () -> {
          InFlight own =
              inFlight.computeIfAbsent(
                  group, _ -> new InFlight(new LinkedHashSet<>(), new ArrayDeque<>(0)));
          own.counters().add(last);
          var gather = new Gather();
          for (Write write : writes) {
            Request request = Requests.write(Entry.newBuilder().setCommit(write.commit()));
            Consumer<Reply> outcome = reply -> write.done().accept(reply.getStatus());
            shard.broker().call(write.partition(), request, gather.part(outcome));
          }
          gather.then(
              () -> {
                landed(group, own, last);
                done.run();
              });
        });
  }

  /**
   * Runs the action once the group's writes so far have been answered. Call it after the log's
   * writes so far, since commits wait for those before they are sent.
   */
  void afterCommits(String group, Runnable action) {
    InFlight own = inFlight.get(group);
    if (own == null) {
      action.run();
    } else {
      own.readers().add(new Reader(own.counters().getLast(), action));
    }
  }

  /** Shuts earlier terms out of the partition, and then reads the group's last commit there. */
  public void read(PartitionId partition, String group, Consumer<Reply> done) {
    var fence = Fence.newBuilder().setShard(shard.index()).setShardEpoch(shard.epoch());
    var read = Request.ReadCommit.newBuilder().setGroup(group).setFence(fence);
    shard.broker().call(partition, Request.newBuilder().setReadCommit(read).build(), done);
  }

  /** Frees a deleted group's room. Its commit is void already. */
  void drop(PartitionId partition, String group, long creation, Consumer<Reply> done) {
    var drop = Commit.newBuilder().setGroup(group).setGroupCreation(creation).setDrop(true);
    shard.broker().call(partition, Requests.write(Entry.newBuilder().setCommit(drop)), done);
  }

  private void landed(String group, InFlight own, long landed) {
    own.counters().remove(landed);
    if (own.counters().isEmpty()) {
      inFlight.remove(group);
    }
    long oldest = own.counters().isEmpty() ? Long.MAX_VALUE : own.counters().getFirst();
    while (!own.readers().isEmpty() && own.readers().element().afterCounter() < oldest) {
      own.readers().remove().action().run();
    }
  }
}
