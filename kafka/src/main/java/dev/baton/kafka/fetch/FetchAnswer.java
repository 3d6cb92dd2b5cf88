package dev.baton.kafka.fetch;

import dev.baton.core.proto.AbortedTransaction;
import dev.baton.kafka.mirror.OutgoingBatch;
import dev.baton.kafka.mirror.ReadRoom.Loan;
import dev.baton.kafka.shedding.Redirects.Redirect;
import dev.baton.kafka.wire.ShortList;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What one fetch has gathered so far. */
final class FetchAnswer {
  /** One partition's part. */
  static final class Share {
    final Cursor cursor;
    final List<OutgoingBatch> batches = new ShortList<>();
    List<AbortedTransaction> aborted = List.of();
    int bytes;
    long nextOffset;
    boolean reading;

    /** Nothing more will be added to it. */
    boolean complete;

    /** This node's replica has not reached the consumer's offset. */
    boolean behind;

    Errors error = Errors.NONE;
    @Nullable Redirect redirect;
    boolean omitsEndpoint;
    int readReplica = ReadReplicas.NONE;

    // Copied from the cursor at the end, which moves on while the response is written.
    long startOffset;
    long endOffset;
    long stableOffset;

    Share(Cursor cursor) {
      this.cursor = cursor;
      this.nextOffset = cursor.offset;
    }

    void releaseBatches() {
      for (int i = 0; i < batches.size(); i++) {
        batches.get(i).release();
      }
      batches.clear();
    }
  }

  private final List<Share> shares = new ShortList<>();
  private List<Loan> loans = List.of();
  private int batches;
  private int bytes;

  /** Keeps the loan until the answer has been written. */
  void hold(Loan loan) {
    loans = loans.isEmpty() ? new ArrayList<>() : loans;
    loans.add(loan);
  }

  boolean holdsRoom() {
    return !loans.isEmpty();
  }

  /** Puts the partition in the response, even if it has no records. */
  Share include(Cursor cursor) {
    Share share = cursor.share;
    if (share == null) {
      share = new Share(cursor);
      cursor.share = share;
      shares.add(share);
    }
    return share;
  }

  void leaveOut(Share share) {
    shares.remove(share);
    share.cursor.share = null;
  }

  List<Share> shares() {
    return shares;
  }

  int batches() {
    return batches;
  }

  int bytes() {
    return bytes;
  }

  void add(Share share, OutgoingBatch batch) {
    int size = batch.size();
    batch.hold();
    share.batches.add(batch);
    share.bytes += size;
    share.nextOffset = batch.endOffset();
    batches++;
    bytes += size;
  }

  /** Takes back all records, as if there had been no room for them. */
  void dropRecords() {
    for (Share share : shares) {
      if (!share.batches.isEmpty()) {
        share.releaseBatches();
        share.aborted = List.of();
        share.bytes = 0;
        share.nextOffset = share.cursor.offset;
        share.complete = true;
      }
    }
    batches = 0;
    bytes = 0;
  }

  /** Ends the gathering. */
  FetchReply close(int sessionId) {
    for (int i = 0; i < shares.size(); i++) {
      Share share = shares.get(i);
      boolean served = share.error == Errors.NONE;
      share.startOffset = served ? share.cursor.startOffset : -1;
      share.endOffset = served ? share.cursor.endOffset : -1;
      share.stableOffset = Math.min(share.cursor.stableOffset, share.endOffset);
      share.cursor.share = null;
    }
    return new FetchReply(sessionId, shares, loans);
  }
}
