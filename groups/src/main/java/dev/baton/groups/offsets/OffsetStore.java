package dev.baton.groups.offsets;

import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.proto.Commit;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Fence;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.shard.ShardLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A term's dealings with the data partitions, which store the committed offsets. */
public final class OffsetStore {
  /** A stamped commit on its way to a partition, which takes the outcome. */
  interface Write extends Consumer<Reply> {
    PartitionId partition();

    Commit.Builder commit();

    /**
     * Whether the partition holds this very commit already, unless a later term has replaced it.
     */
    boolean isRepeat();
  }

  /** One request's writes, while some of them are unanswered. */
  private static final class Flight {
    private final String group;
    private final Runnable done;
    private int unanswered;
    private @Nullable List<Runnable> readers;
    private @Nullable Flight earlier;
    private @Nullable Flight later;

    Flight(String group, Runnable done) {
      this.group = group;
      this.done = done;
    }

    /** Who waits for this flight and all earlier ones. */
    List<Runnable> readers() {
      if (readers == null) {
        readers = new ArrayList<>();
      }
      return readers;
    }
  }

  private static final Reply FENCED = Replies.of(Status.FENCED);

  private final GroupShard shard;
  private final ShardLog log;

  /** Each group's latest flight, which leads back to the others. */
  private final Map<String, Flight> inFlight = new HashMap<>();

  private final Set<String> closed = new HashSet<>();

  public OffsetStore(GroupShard shard, ShardLog log) {
    this.shard = shard;
    this.log = log;
  }

  /**
   * Sends the writes once the state that validated them is durable. If the term ends first, the
   * request is handed back instead.
   */
  void write(PendingRequest pending, String group, List<? extends Write> writes, Runnable done) {
    if (closed.contains(group)) {
      pending.tryLater();
      return;
    }
    Origin origin = pending.origin();
    log.afterWrites(pending, () -> send(new Flight(group, done), writes, origin));
  }

  /** Refuses the group's writes from now on, even those of requests that have begun. */
  public void close(String group) {
    closed.add(group);
  }

  public void reopen(String group) {
    closed.remove(group);
  }

  /**
   * Runs the action once the group's writes so far have been answered. Call it after the log's
   * writes so far, since commits wait for those before they are sent.
   */
  public void afterCommits(String group, Runnable action) {
    Flight latest = inFlight.get(group);
    if (latest == null) {
      action.run();
    } else {
      latest.readers().add(action);
    }
  }

  /** Shuts earlier terms out of the partition, and then reads the group's last commit there. */
  public void read(PartitionId partition, String group, Consumer<Reply> done) {
    var fence = Fence.newBuilder().setShard(shard.index()).setShardEpoch(shard.epoch());
    var read = Request.ReadCommit.newBuilder().setGroup(group).setFence(fence);
    call(partition, Request.newBuilder().setReadCommit(read).build(), done);
  }

  /** Frees a deleted group's room. Its commit is void already. */
  void drop(PartitionId partition, String group, long creation, Consumer<Reply> done) {
    var drop = Commit.newBuilder().setGroup(group).setGroupCreation(creation).setDrop(true);
    shard.broker().call(partition, Requests.write(Entry.newBuilder().setCommit(drop)), done);
  }

  /** Java's commits like a consumer, and shows itself only by the client id that it makes up. */
  private static boolean isAdminClient(Origin origin) {
    return origin.getAdmin()
        || (origin.getJava() && origin.getClientId().startsWith("adminclient-"));
  }

  private void send(Flight flight, List<? extends Write> writes, Origin origin) {
    flight.earlier = inFlight.put(flight.group, flight);
    if (flight.earlier != null) {
      flight.earlier.later = flight;
    }
    flight.unanswered = writes.size() + 1;
    for (Write write : writes) {
      Consumer<Reply> done =
          reply -> {
            write.accept(reply);
            countDown(flight);
          };
      if (write.isRepeat()) {
        log.proveWithOthers(current -> done.accept(current ? Replies.OK : FENCED));
      } else {
        var request = Request.newBuilder().setWrite(Entry.newBuilder().setCommit(write.commit()));
        boolean isReset = write.commit().getGeneration() == 0 && isAdminClient(origin);
        request.setEpochIsUnread(isReset || origin.getEpochIsUnread());
        call(write.partition(), request.build(), done);
      }
    }
    countDown(flight);
  }

  /**
   * A handoff may take 3 s, and a call is held for 2. A third try would keep the member's
   * heartbeats waiting for as long as the shortest session.
   */
  private void call(PartitionId partition, Request request, Consumer<Reply> done) {
    Broker broker = shard.broker();
    broker.call(
        partition,
        request,
        reply -> {
          if (reply.getStatus() == Status.NO_LEADER) {
            broker.call(partition, request, done);
          } else {
            done.accept(reply);
          }
        });
  }

  private void countDown(Flight flight) {
    if (--flight.unanswered > 0) {
      return;
    }
    Flight earlier = flight.earlier;
    if (earlier != null) {
      earlier.later = flight.later;
    }
    if (flight.later != null) {
      flight.later.earlier = earlier;
    } else if (earlier != null) {
      inFlight.put(flight.group, earlier);
    } else {
      inFlight.remove(flight.group);
    }
    if (flight.readers != null && earlier != null) {
      earlier.readers().addAll(flight.readers);
    } else if (flight.readers != null) {
      flight.readers.forEach(Runnable::run);
    }
    flight.done.run();
  }
}
