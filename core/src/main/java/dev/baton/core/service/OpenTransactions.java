package dev.baton.core.service;

import dev.baton.core.call.Calls;
import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.model.Requests;
import dev.baton.core.port.Observer;
import dev.baton.core.proto.Request;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.DataContent;
import java.util.HashMap;
import java.util.Map;

/**
 * A leader's questions about the transactions that stay open in its partition.
 *
 * <p>A coordinator sends markers only to the partitions that it has enrolled. A deposed one can
 * open a transaction that it fails to log, and a late request can open an ended transaction again.
 * Either would stop the partition's {@code read_committed} consumers for good.
 */
final class OpenTransactions {
  private static final long SWEEP_MS = 2_000;

  /** The coordinator now owes a marker, and only the loss of its shard can make it forget that. */
  private static final long WHILE_ENROLLED_MS = 15_000;

  private static final long AWAITS_ANSWER = Long.MAX_VALUE;

  private final Host host;
  private final Replica replica;
  private final Leadership term;
  private final Calls calls;
  private final StuckTransactions stuck;

  /** For those that were open at the last sweep. */
  private Map<Transaction, Long> askAtMs = new HashMap<>();

  private boolean isSweepDue;

  OpenTransactions(Host host, Replica replica, Leadership term, Calls calls) {
    this.host = host;
    this.replica = replica;
    this.term = term;
    this.calls = calls;
    this.stuck = new StuckTransactions(host, replica.id());
    term.whenOpen(this::watch);
  }

  /** To be called whenever a transaction may have opened. */
  void watch() {
    if (!isSweepDue && term.takesWrites() && replica.state().data().hasOpenTransactions()) {
      isSweepDue = true;
      host.scheduler().after(SWEEP_MS, this::sweep);
    }
  }

  /** Asks at once about a producer's open transaction, as its next one is waiting. */
  void askAbout(long producerId) {
    Transaction open = replica.state().data().transactions().openOf(producerId);
    if (open != null && askAtMs.getOrDefault(open, 0L) != AWAITS_ANSWER) {
      ask(open, false);
    }
  }

  /** Has their coordinators abort the transactions that have records before an offset. */
  void abortBefore(long offset) {
    DataContent data = replica.state().data();
    if (offset > data.stableOffset()) {
      data.transactions().openBefore(offset).stream()
          .filter(open -> askAtMs.getOrDefault(open, 0L) != AWAITS_ANSWER)
          .forEach(open -> ask(open, true));
    }
  }

  private void sweep() {
    isSweepDue = false;
    if (!term.takesWrites()) {
      stuck.withdraw();
      return;
    }
    stuck.review(replica.state().data());
    long nowMs = host.scheduler().nowMs();
    Map<Transaction, Long> before = askAtMs;
    askAtMs = new HashMap<>();
    for (Transaction open : replica.state().data().transactions().open()) {
      Long dueMs = before.get(open);
      askAtMs.put(open, dueMs == null ? nowMs : dueMs);
      if (dueMs != null && dueMs <= nowMs) {
        ask(open, false);
      }
    }
    watch();
  }

  private void ask(Transaction open, boolean abort) {
    if (open.getId().isEmpty()) {
      // It is known only from its batches' headers, and has no coordinator in this realm.
      return;
    }
    host.observer().on(Observer.Event.COORDINATOR_ASKED, replica.id());
    askAtMs.put(open, AWAITS_ANSWER);
    stuck.onAsked(open);
    var question =
        Request.Resolve.newBuilder()
            .setTransaction(open)
            .setAbort(abort)
            .setEmpty(replica.state().data().transactions().isEmpty(open.getProducerId()))
            .setPartition(replica.id().packed())
            .setBeforeLoss(
                replica.state().data().transactions().isFromBeforeLoss(open.getProducerId()));
    calls.call(
        PartitionId.shardOf(open.getId()),
        Request.newBuilder().setResolve(question).build(),
        reply -> {
          if (Replies.isOk(reply)) {
            stuck.onAnswered(open);
          }
          boolean goesOn = Replies.isOk(reply) && !reply.hasMarker();
          askAtMs.replace(open, host.scheduler().nowMs() + (goesOn ? WHILE_ENROLLED_MS : 0));
          if (Replies.isOk(reply) && reply.hasMarker()) {
            if (abort && !reply.getMarker().getCommit()) {
              host.observer()
                  .warn(
                      replica.id()
                          + ": the transaction of producer "
                          + open.getProducerId()
                          + " is aborted, as it kept old records on a disk that needs the room");
            }
            calls.call(replica.id(), Requests.marker(reply.getMarker()), _ -> {});
          }
        });
  }
}
