package dev.baton.core.service;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.call.Service;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Replies;
import dev.baton.core.model.TransactionRows;
import dev.baton.core.port.Observer;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import dev.baton.core.state.KeyedContent;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Serves a group shard, by running a coordinator for the length of the term. */
public final class ShardService implements Service, GroupShard {
  private static final long RETRY_MS = 20;

  /** Requests wait about as long for any leader. */
  private static final long PATIENCE_MS = 2_000;

  private static final Reply NO_ROOM =
      Replies.of(Status.OVERLOADED, "the node's heap has no room yet to load these groups");

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final Broker broker;
  private final GroupBudget budget;
  private final TransactionRowBudget.Account rows;
  private final LogService log;
  private final LoadMeter loadMeter;
  private @Nullable Coordinator coordinator;
  private Scheduler.@Nullable Timer retry;
  private int epoch;

  ShardService(Host host, Replica replica, Leadership term, Broker broker, GroupBudget budget) {
    this.budget = budget;
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.broker = broker;
    this.rows = budget.rows().open();
    term.whenEnded(rows::close);
    this.log = new LogService(term);
    this.loadMeter = new LoadMeter(host, replica, term);
  }

  /**
   * Call this once the term's first entry has committed, as only then are state and epoch final.
   *
   * @param serve run once, when the groups begin to load. If that takes long it is run sooner, so
   *     that the shard can still be moved or repaired
   */
  void open(CoordinatorFactory coordinators, Runnable serve) {
    epoch = replica.route().getLeaderEpoch();
    term.whenEnded(
        () -> {
          if (retry != null) {
            retry.cancel();
          }
        });
    load(coordinators, serve, 0);
  }

  private void load(CoordinatorFactory coordinators, Runnable serve, long waitedMs) {
    if ((waitedMs == 0 || term.takesWrites()) && budget.hasRoomToLoad(this)) {
      coordinator = coordinators.open(this);
      budget.count(coordinator, this, term);
      term.whenEnded(coordinator::close);
      if (waitedMs <= PATIENCE_MS) {
        serve.run();
      }
      return;
    }
    if (waitedMs == PATIENCE_MS) {
      host.observer()
          .warn(
              "group shard %d waits, as other groups fill this node's heap: stop consumers that name very many topics, or give the node a larger heap"
                  .formatted(index()));
      serve.run();
    }
    retry = host.scheduler().after(RETRY_MS, () -> load(coordinators, serve, waitedMs + RETRY_MS));
  }

  /** Null while there is no room to load the groups. */
  public @Nullable Coordinator coordinator() {
    return coordinator;
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (!request.hasGroup() && !request.hasResolve() && !request.hasLoss()) {
      log.handle(request, done);
    } else if (coordinator == null) {
      done.accept(NO_ROOM);
    } else if (request.hasLoss()) {
      coordinator.abortUndecided(request.getLoss(), done);
    } else if (request.hasResolve()) {
      coordinator.resolve(request.getResolve(), done);
    } else {
      coordinator.handle(request.getGroup(), done);
    }
  }

  @Override
  public int index() {
    return replica.id().index();
  }

  @Override
  public int epoch() {
    return epoch;
  }

  @Override
  public SequencedMap<ByteString, ByteString> state() {
    return ((KeyedContent) replica.state().content()).values();
  }

  @Override
  public long heapBytes() {
    return ((KeyedContent) replica.state().content()).groupBytes();
  }

  @Override
  public long heapLimitBytes() {
    return budget.shareOf(replica);
  }

  @Override
  public long usualHeapLimitBytes() {
    return budget.usualShareOf(replica);
  }

  @Override
  public void addRowBytes(TransactionRows kind, long bytes) {
    rows.add(kind, bytes);
  }

  @Override
  public long rowBytes() {
    return rows.bytes();
  }

  @Override
  public boolean hasRoomFor(TransactionRows kind) {
    return rows.hasRoomFor(kind)
        && (kind != TransactionRows.IDS || budget.haveMembersRoomForId(replica));
  }

  @Override
  public void append(KeyedWrite write, Consumer<Reply> done) {
    term.propose(Entry.newBuilder().setKeyedWrite(write), done);
  }

  @Override
  public void barrier(Consumer<Reply> done) {
    term.barrier(done);
  }

  @Override
  public void countRequest() {
    loadMeter.onRequest(0);
  }

  @Override
  public void count(Observer.Event event) {
    host.observer().on(event, replica.id());
  }

  @Override
  public Broker broker() {
    return broker;
  }

  @Override
  public RandomGenerator random() {
    return host.random();
  }
}
