package dev.baton.core.service;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Broker;
import dev.baton.core.api.GroupShard;
import dev.baton.core.call.Service;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.KeyedWrite;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.state.KeyedContent;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Serves a group shard, by running a coordinator for the length of the term. */
public final class ShardService implements Service, GroupShard {
  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final Broker broker;
  private final GroupBudget budget;
  private final LogService log;
  private final LoadMeter loadMeter;
  private @Nullable Coordinator coordinator;
  private int epoch;

  ShardService(Host host, Replica replica, Leadership term, Broker broker, GroupBudget budget) {
    this.budget = budget;
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.broker = broker;
    this.log = new LogService(term);
    this.loadMeter = new LoadMeter(host, replica, term);
  }

  /**
   * Call this once the term's first entry has committed, as only then are state and epoch final.
   */
  void open(CoordinatorFactory coordinators) {
    epoch = replica.route().getLeaderEpoch();
    coordinator = coordinators.open(this);
    budget.count(coordinator, term);
    term.whenEnded(coordinator::close);
  }

  public Coordinator coordinator() {
    return requireNonNull(coordinator);
  }

  @Override
  public void handle(Request request, Consumer<Reply> done) {
    if (request.hasGroup()) {
      coordinator().handle(request.getGroup(), done);
    } else {
      log.handle(request, done);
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
  public int featureLevel() {
    return host.directory().nodeState().getFeatureLevel();
  }

  @Override
  public SequencedMap<ByteString, ByteString> state() {
    return ((KeyedContent) replica.state().content()).values();
  }

  @Override
  public long heapBytes() {
    return ((KeyedContent) replica.state().content()).heapBytes();
  }

  @Override
  public long heapLimitBytes() {
    return budget.shareOf(replica);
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
  public Broker broker() {
    return broker;
  }

  @Override
  public RandomGenerator random() {
    return host.random();
  }
}
