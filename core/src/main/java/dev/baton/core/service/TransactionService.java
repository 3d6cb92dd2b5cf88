package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Begin;
import dev.baton.core.proto.Entry;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Status;
import dev.baton.core.proto.Transaction;
import dev.baton.core.state.TransactionTable;
import java.util.function.Consumer;

/** A data partition's leader's part in transactions. */
final class TransactionService {
  private static final Reply NO_ROOM =
      Replies.of(Status.OVERLOADED, "a node of the partition has no room for more transactions");

  private final Replica replica;
  private final TransactionBudget budget;
  private final Leadership term;
  private final MemberClocks clocks;
  private final Retention retention;
  private final ScheduledDelivery delivery;
  private final MarkerWaits waits;
  private final OpenTransactions open;

  TransactionService(
      Host host,
      Replica replica,
      Leadership term,
      OpenTransactions open,
      TransactionBudget budget,
      MemberClocks clocks,
      Retention retention,
      ScheduledDelivery delivery) {
    this.replica = replica;
    this.budget = budget;
    this.term = term;
    this.clocks = clocks;
    this.retention = retention;
    this.delivery = delivery;
    this.open = open;
    this.waits = new MarkerWaits(host, replica, term, open);
  }

  void begin(Begin begin, Consumer<Reply> done) {
    if (keepsOut(begin.getTransaction(), () -> begin(begin, done), done)) {
      return;
    }
    term.propose(
        entryOf(begin),
        reply -> {
          if (reply.getStatus() == Status.AWAITS_MARKER) {
            // The earlier transaction was opened by an entry that had yet to be folded.
            begin(begin, done);
          } else {
            onOpened();
            done.accept(reply);
          }
        });
  }

  /**
   * No limit applies. A marker that is refused leaves its consumers stopped, or a commit partial.
   */
  void mark(Marker sent, Consumer<Reply> done) {
    // Clients see it. As a date it may be early, since a chunk ages from its latest.
    Marker.Builder marker = sent.toBuilder().setAppendTimeMs(clocks.timestampMs());
    long chunk = retention.chunkToClose(marker.getAppendTimeMs());
    if (chunk >= 0) {
      marker.setClosesChunk(chunk);
    }
    long share = budget.shareOf(replica);
    if (share < Long.MAX_VALUE) {
      marker.setTableBytes(share);
    }
    if (!sent.getCommit()) {
      marker.setSketches(true);
    }
    term.propose(
        entry().setMarker(marker),
        reply -> {
          waits.onFolded(sent.getTransaction());
          retention.onAppended();
          delivery.onMarker();
          done.accept(reply);
        });
    waits.onProposed(sent.getTransaction());
  }

  /** See {@link #keepsOut}. An old client's batch never waits, as its Begin has. */
  boolean holds(Records batch, Runnable retry, Consumer<Reply> done) {
    Transaction name =
        TransactionTable.nameOf(
            batch.getTransactional().getId(), batch.getProducerId(), batch.getProducerEpoch());
    return batch.getTransactional().getOpens() && keepsOut(name, retry, done);
  }

  /** Returns false if a request that opens the transaction can be appended now. */
  private boolean keepsOut(Transaction name, Runnable retry, Consumer<Reply> done) {
    // One that takes the place of its producer's last needs no room.
    if (replica.state().data().transactions().openOf(name.getProducerId()) == null
        && !budget.admits(replica, name)) {
      done.accept(NO_ROOM);
      return true;
    }
    return waits.holds(name, retry, done);
  }

  void onOpened() {
    open.watch();
  }

  private Entry.Builder entryOf(Begin begin) {
    return entry().setBegin(begin.toBuilder().setAppendTimeMs(clocks.appendMs()));
  }

  private static Entry.Builder entry() {
    return Entry.newBuilder().setFeatureLevel(FeatureLevel.WHOLE_TRANSACTIONS);
  }
}
