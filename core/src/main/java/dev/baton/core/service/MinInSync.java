package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.history.BatchCopies;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.InSyncReplicas;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.Gather;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Routes;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A topic's {@code min.insync.replicas}, where it asks for more than the majority that every write
 * waits for. As in Kafka, it binds only producers with {@code acks=all}: their batches are refused
 * while too few members are in sync, and acknowledged only once that many have synced them.
 */
final class MinInSync {
  private static final long NO_PRODUCER = -1;

  private final Host host;
  private final Calls calls;
  private final Replica replica;
  private final Leadership term;
  private final BatchCopies stores;
  private final List<Integer> members;
  private final int memberCount;
  private final InSyncReplicas copies;
  private final UncountedBatches uncounted = new UncountedBatches();

  private int configured;

  MinInSync(Host host, Calls calls, Replica replica, Leadership term, BatchCopies stores) {
    this.host = host;
    this.calls = calls;
    this.replica = replica;
    this.term = term;
    this.stores = stores;
    this.members = Routes.nodes(replica.route().getLeg());
    this.memberCount = members.size();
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

  /**
   * Passes on that the batch is stored, once enough members have it.
   *
   * @param absentAtIndex the state did not have the batch at this entry
   */
  void confirm(Records batch, long absentAtIndex, Reply outcome, Consumer<Reply> done) {
    if (!Replies.isOk(outcome)) {
      done.accept(outcome);
    } else if (batch.hasProducerId()) {
      count(batch, absentAtIndex, outcome.getOffset(), answer(outcome, done));
    } else {
      Consumer<Boolean> counted =
          met -> done.accept(met ? outcome : shortfall(Status.MAY_BE_STORED));
      var plain =
          new UnconfirmedBatch(host.scheduler(), calls, replica.id(), outcome.getOffset(), counted);
      count(batch, absentAtIndex, outcome.getOffset(), plain::onCounted);
    }
  }

  /** The same for a batch that was stored at any earlier time, at the outcome's offset. */
  void confirmEarlier(Records batch, Reply outcome, Consumer<Reply> done) {
    if (Replies.isOk(outcome)) {
      count(batch, -1, outcome.getOffset(), answer(outcome, done));
    } else {
      done.accept(outcome);
    }
  }

  private void count(Records batch, long absentAtIndex, long offset, Consumer<Boolean> done) {
    int wanted = wanted();
    long index = replica.state().index();
    long producer = batch.hasProducerId() ? batch.getProducerId() : NO_PRODUCER;
    copies.await(
        wanted,
        isSynced -> {
          boolean isSure = copies.areStoredAfter(absentAtIndex) && !uncounted.hasAny(producer);
          if (wanted == 0 || (isSynced && isSure)) {
            done.accept(isSynced);
            return;
          }
          List<Long> offsets =
              producer == NO_PRODUCER ? List.of(offset) : uncounted.add(producer, offset);
          if (isSynced) {
            host.stripes().onLoop(() -> askMembers(producer, offsets, index, wanted, done));
          } else {
            done.accept(false);
          }
        });
  }

  /** The barrier tells them that the entry has committed, so they have folded it when asked. */
  private void askMembers(
      long producer, List<Long> offsets, long index, int wanted, Consumer<Boolean> done) {
    List<Integer> synced = members.stream().filter(it -> copies.syncedIndex(it) >= index).toList();
    term.barrier(
        _ -> {
          var answers = new Gather();
          var lacking = new HashSet<>(offsets);
          for (long offset : offsets) {
            Consumer<Boolean> note =
                isStored -> {
                  if (isStored) {
                    lacking.remove(offset);
                    uncounted.remove(producer, offset);
                  }
                };
            stores.count(replica.id(), synced, index, offset, wanted, answers.part(note));
          }
          answers.then(() -> done.accept(lacking.isEmpty()));
        });
  }

  private Consumer<Boolean> answer(Reply outcome, Consumer<Reply> done) {
    return met -> done.accept(met ? outcome : shortfall(Status.TOO_FEW_COPIES));
  }

  /** Zero if a majority is enough. */
  private int wanted() {
    int least = copies.isMinimumInDoubt() ? Math.max(configured, memberCount) : configured;
    return least > memberCount / 2 + 1 ? least : 0;
  }

  private Reply shortfall(Status status) {
    return Replies.of(
        status,
        "min.insync.replicas is %d, and %d of the partition's %d replicas are in sync"
            .formatted(wanted(), Math.min(copies.membersInSync(), wanted() - 1), memberCount));
  }
}
