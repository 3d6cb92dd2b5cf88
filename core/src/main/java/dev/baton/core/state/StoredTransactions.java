package dev.baton.core.state;

import dev.baton.core.model.BatchHeaders;
import dev.baton.core.proto.Batch;
import dev.baton.core.proto.Transaction;

/**
 * Works out the transactions among records that a recovery finds in a store, beyond all that a log
 * explains. Records count as committed only if their marker is among them, or if they belong to a
 * transaction that the log has open. Where the store leaves a doubt, they are aborted.
 */
public final class StoredTransactions {
  /** No header has a transactional id. This one's coordinator knows no such producer, so aborts. */
  private static final String UNKNOWN_ID = "(recovered)";

  /** As much as a chunk, which bounds what a reader scans for aborts. */
  private static final long MAX_SPAN_BYTES = 16 << 20;

  private final DataContent data;
  private final TransactionFold fold;
  private long nextOffset;
  private long spanFrom;
  private long spanBytes;

  /** It changes the transactions and the schedule of this state, but not its records. */
  public StoredTransactions(DataContent data) {
    this.data = data;
    fold = new TransactionFold(data);
    nextOffset = data.records().nextOffset();
    spanFrom = nextOffset;
  }

  /** What it needs of a batch. */
  public record Header(
      long offset, int count, int bytes, BatchHeaders.Kind kind, long producerId, int epoch) {
    public static Header of(Batch batch) {
      BatchHeaders.Kind kind = BatchHeaders.kindOf(batch.getPayload());
      boolean isPlain = kind == BatchHeaders.Kind.PLAIN;
      return new Header(
          batch.getBaseOffset(),
          batch.getCount(),
          batch.getPayload().size(),
          kind,
          isPlain ? -1 : BatchHeaders.producerId(batch.getPayload()),
          isPlain ? -1 : BatchHeaders.producerEpoch(batch.getPayload()));
    }
  }

  /** They must come in order. Those that the state has already are ignored. */
  public void add(Header batch) {
    if (batch.offset() < nextOffset) {
      return;
    }
    boolean followsHole = batch.offset() > nextOffset;
    if (followsHole) {
      // The hole may hide an abort, and the producer's next commit must not cover those records.
      data.transactions()
          .open()
          .forEach(it -> fold.endStored(it, /* commit= */ false, nextOffset, Long.MAX_VALUE));
    }
    if (followsHole || spanBytes >= MAX_SPAN_BYTES) {
      spanFrom = batch.offset();
      spanBytes = 0;
    }
    if (batch.kind() != BatchHeaders.Kind.PLAIN) {
      addTransactional(batch);
    }
    nextOffset = batch.offset() + batch.count();
    spanBytes += batch.bytes();
  }

  private void addTransactional(Header batch) {
    TransactionTable table = data.transactions();
    Transaction open = table.openOf(batch.producerId());
    if (open != null && !table.hasRecords(batch.producerId())) {
      // Its marker took no offset, so this batch may well belong to a later transaction.
      fold.endStored(open, /* commit= */ false, batch.offset(), spanFrom);
    } else if (open != null && batch.kind().isMarker()) {
      fold.endStored(open, batch.kind() == BatchHeaders.Kind.COMMIT, batch.offset(), spanFrom);
    }
    if (!batch.kind().isMarker()) {
      table.join(TransactionTable.nameOf(UNKNOWN_ID, batch.producerId(), batch.epoch()));
      fold.addBatch(batch.producerId(), batch.offset());
    }
  }
}
