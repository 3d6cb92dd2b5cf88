package dev.baton.core.catalog;

import static java.util.Objects.requireNonNull;

import dev.baton.core.api.KafkaOracle;
import dev.baton.core.api.Sender;
import dev.baton.core.api.SourceGroups;
import dev.baton.core.api.SourceKafka;
import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Replica;
import dev.baton.core.leg.Replicas;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.port.Scheduler;
import dev.baton.core.proto.NodeState;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Status;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls control or the catalog, which every node shadows, and answers once this node's own copy has
 * caught up with the call. The caller can then read its write, or trust what is absent.
 */
public final class SharedState {
  private record Waiter(long ticket, PartitionId partition, Reply reply, Consumer<Reply> done) {}

  private final Host host;
  private final Replicas replicas;
  private final Calls calls;
  private final Map<Waiter, Scheduler.Timer> waiters = new LinkedHashMap<>();
  private long lastTicket;
  KafkaOracle kafka = KafkaOracle.NONE;
  @Nullable SourceKafka source;
  @Nullable SourceGroups sourceGroups;

  public SharedState(Host host, Replicas replicas, Calls calls) {
    this.host = host;
    this.replicas = replicas;
    this.calls = calls;
  }

  public void call(PartitionId partition, Request request, Consumer<Reply> done) {
    call(partition, request, Sender.SELF, done);
  }

  MinInSyncRaise newRaise(Consumer<Reply> done) {
    return new MinInSyncRaise(host, calls, done);
  }

  String cluster() {
    return host.cluster();
  }

  long newChangeId() {
    return host.random().nextLong();
  }

  void call(PartitionId partition, Request request, Sender sender, Consumer<Reply> done) {
    // A retired node's copy has stopped following, so it could never vouch for the outcome.
    if (host.directory().nodeState().getStage() == NodeState.Stage.RETIRED) {
      String reason = "node " + host.node() + " is retired; ask a node that serves";
      host.scheduler().soon(() -> done.accept(Replies.of(Status.NOT_YET, reason)));
      return;
    }
    calls.call(
        partition,
        request,
        sender,
        reply -> {
          var waiter = new Waiter(++lastTicket, partition, reply, done);
          Scheduler.Timer timeout = host.scheduler().after(Calls.MAX_HOLD_MS, () -> giveUp(waiter));
          waiters.put(waiter, timeout);
          // The reply may come from inside the fold, before anything has reacted to the entry.
          host.scheduler().soon(this::answerThoseCaughtUp);
        });
  }

  public void onAdvanced() {
    if (!waiters.isEmpty()) {
      host.scheduler().soon(this::answerThoseCaughtUp);
    }
  }

  private void answerThoseCaughtUp() {
    for (Waiter waiter : waiters.keySet().stream().filter(this::isCaughtUp).toList()) {
      requireNonNull(waiters.remove(waiter)).cancel();
      waiter.done().accept(waiter.reply());
    }
  }

  /** A reply that no entry gave has index zero. */
  private boolean isCaughtUp(Waiter waiter) {
    Replica copy = replicas.get(waiter.partition());
    return (copy == null ? 0 : copy.state().index()) >= waiter.reply().getIndex();
  }

  private void giveUp(Waiter waiter) {
    waiters.remove(waiter);
    waiter
        .done()
        .accept(
            Replies.of(
                Status.OUTCOME_UNKNOWN, "this node's copy of " + waiter.partition() + " lags"));
  }
}
