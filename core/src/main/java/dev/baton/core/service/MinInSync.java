package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.InSyncReplicas;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A topic's {@code min.insync.replicas}, where it asks for more than the majority that every write
 * waits for. As in Kafka, it binds only producers with {@code acks=all}: their batches are refused
 * while too few members are in sync, and acknowledged only once that many have synced them.
 */
final class MinInSync {
  private final Host host;
  private final Calls calls;
  private final PartitionId partition;
  private final int members;
  private final InSyncReplicas copies;

  private int configured;

  MinInSync(Host host, Calls calls, Replica replica, Leadership term) {
    this.host = host;
    this.calls = calls;
    this.partition = replica.id();
    this.members = replica.route().getLeg().getMembersCount();
    this.copies = term.copies();
  }

  void configure(int minInSyncReplicas) {
    configured = minInSyncReplicas;
  }

  boolean exceedsMajority() {
    return wanted() > 0;
  }

  @Nullable Reply refusal() {
    return copies.membersThatStayInSync() >= wanted() ? null : shortfall(Status.OVERLOADED);
  }

  /** Passes on that the batch has just been stored, once enough members have it. */
  void confirm(Records batch, Reply outcome, Consumer<Reply> done) {
    if (!Replies.isOk(outcome)) {
      done.accept(outcome);
    } else if (batch.hasProducerId()) {
      copies.await(wanted(), false, answer(outcome, done));
    } else {
      Consumer<Boolean> counted =
          met -> done.accept(met ? outcome : shortfall(Status.MAY_BE_STORED));
      var plain = new UnconfirmedBatch(host.scheduler(), calls, partition, counted);
      copies.await(wanted(), false, plain::onCounted);
    }
  }

  /** Passes on the outcome once enough members have all that is folded in by now. */
  void confirmEarlier(Reply outcome, Consumer<Reply> done) {
    if (Replies.isOk(outcome)) {
      copies.await(wanted(), true, answer(outcome, done));
    } else {
      done.accept(outcome);
    }
  }

  private Consumer<Boolean> answer(Reply outcome, Consumer<Reply> done) {
    return met -> done.accept(met ? outcome : shortfall(Status.TOO_FEW_COPIES));
  }

  /** Zero if a majority is enough. */
  private int wanted() {
    int least = copies.isMinimumInDoubt() ? Math.max(configured, members) : configured;
    return least > members / 2 + 1 ? least : 0;
  }

  private Reply shortfall(Status status) {
    return Replies.of(
        status,
        "min.insync.replicas is %d, and %d of the partition's %d replicas are in sync"
            .formatted(wanted(), Math.min(copies.membersInSync(), wanted() - 1), members));
  }
}
