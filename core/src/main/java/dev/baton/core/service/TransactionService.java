package dev.baton.core.service;

import dev.baton.core.leg.Host;
import dev.baton.core.leg.Leadership;
import dev.baton.core.leg.Replica;
import dev.baton.core.model.FeatureLevel;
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
      MemberClocks clocks,
      Retention retention,
      ScheduledDelivery delivery) {
    this.term = term;
    this.clocks = clocks;
    this.retention = retention;
    this.delivery = delivery;
    this.open = open;
    this.waits = new MarkerWaits(host, replica, term, open);
  }

  void begin(Begin begin, Consumer<Reply> done) {
    if (waits.holds(begin.getTransaction(), () -> begin(begin, done), done)) {
      return;
    }
    term.propose(
        entry().setBegin(begin),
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
    Marker.Builder marker = sent.toBuilder().setAppendTimeMs(clocks.appendMs());
    long chunk = retention.chunkToClose(marker.getAppendTimeMs());
    if (chunk >= 0) {
      marker.setClosesChunk(chunk);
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

  /** See {@link MarkerWaits#holds}. An old client's batch never waits, as its Begin has. */
  boolean holds(Records batch, Runnable retry, Consumer<Reply> done) {
    Transaction name =
        TransactionTable.nameOf(
            batch.getTransactional().getId(), batch.getProducerId(), batch.getProducerEpoch());
    return batch.getTransactional().getOpens() && waits.holds(name, retry, done);
  }

  void onOpened() {
    open.watch();
  }

  private static Entry.Builder entry() {
    return Entry.newBuilder().setFeatureLevel(FeatureLevel.TRANSACTIONS);
  }
}
