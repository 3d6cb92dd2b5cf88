package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.core.codec.RecordsView;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.Digests;
import dev.baton.core.model.Replies;
import dev.baton.core.port.BatchSink;
import dev.baton.core.proto.Chunk;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Scheduled;
import dev.baton.core.proto.Transaction;
import dev.baton.core.proto.TransactionsState.Ongoing;
import org.jspecify.annotations.Nullable;

/** What a transaction's batches and markers do to a partition's records and its schedule. */
public record TransactionFold(DataContent data) {
  private static final Reply ENDED_EMPTY = Reply.newBuilder().setEndedEmpty(true).build();

  /**
   * Folds in a batch that has its offset already, and no entry, by its Kafka header alone. Such
   * batches must come in order: a marker just after it is added to the records, and any other just
   * before. A header has no transactional id, so a transaction that opens in this way has none.
   */
  public void noteStored(ByteString batch, long offset) {
    BatchHeaders.Kind kind = BatchHeaders.kindOf(batch);
    if (kind == BatchHeaders.Kind.PLAIN) {
      return;
    }
    long producerId = BatchHeaders.producerId(batch);
    Transaction open = data.transactions().openOf(producerId);
    if (!kind.isMarker()) {
      data.transactions()
          .join(TransactionTable.nameOf("", producerId, BatchHeaders.producerEpoch(batch)));
      addBatch(producerId, offset);
    } else if (open != null) {
      endStored(open, kind == BatchHeaders.Kind.COMMIT, offset, chunkFrom(offset));
    }
  }

  /** See {@link Aborts#add} for {@code chunkFrom}. */
  void endStored(Transaction open, boolean commit, long markerOffset, long chunkFrom) {
    Ongoing ended = data.transactions().end(Marker.newBuilder().setTransaction(open).build());
    settle(requireNonNull(ended), commit, markerOffset, chunkFrom, /* sketches= */ false);
  }

  /**
   * The answer for a batch that no transaction takes, or null. A stored one's retry is still OK.
   */
  @Nullable Reply answerIfOutside(RecordsView sent, Records.Transactional transactional) {
    Reply refusal =
        data.transactions().refusalOfBatch(nameOf(sent, transactional), transactional.getOpens());
    if (refusal == null) {
      refusal = new LateBatches(data).doubt(sent, transactional);
    }
    if (refusal == null) {
      return null;
    }
    data.producers().advance(sent.elapsedMs, sent.appendTimeMs);
    Reply stored =
        data.producers()
            .acknowledgement(
                sent.producerId,
                sent.owner,
                sent.producerEpoch,
                sent.firstSequence,
                sent.count,
                sent.fingerprint);
    return stored == null ? refusal : data.toRetry(stored);
  }

  /** Comes before the batch is appended, so that no watcher takes it for stable. */
  void add(RecordsView sent, Records.Transactional transactional, BatchSink store) {
    data.transactions().join(nameOf(sent, transactional));
    Ongoing.Builder open = data.transactions().ongoing(sent.producerId);
    if (open.hasBeganMs() && !open.hasFirstSequence()) {
      open.setFirstSequence(sent.firstSequence);
    }
    if (sent.count > sent.scheduled.size()) {
      addBatch(sent.producerId, data.records().nextOffset());
    }
    for (Scheduled message : sent.scheduled) {
      data.schedule().withhold(message, open, sent.appendTimeMs, store);
    }
  }

  private static Transaction nameOf(RecordsView sent, Records.Transactional transactional) {
    return TransactionTable.nameOf(transactional.getId(), sent.producerId, sent.producerEpoch);
  }

  void addBatch(long producerId, long offset) {
    if (data.transactions().addBatch(producerId, offset)) {
      data.updateStability();
    }
  }

  Reply mark(Marker marker, int leaderEpoch, BatchSink store) {
    boolean isEmpty = data.transactions().hasWrittenNothing(marker.getTransaction());
    Ongoing ended = data.transactions().end(marker);
    if (ended != null) {
      long offset =
          ended.hasFirstOffset() ? append(marker, leaderEpoch, store) : DataContent.NO_OFFSET;
      settle(
          ended,
          marker.getCommit(),
          offset,
          marker.getCommit() ? offset : chunkFrom(offset),
          marker.getSketches());
    }
    if (marker.hasTableBytes()) {
      data.transactions().shrinkTo(marker.getTableBytes());
    }
    return isEmpty ? ENDED_EMPTY : Replies.OK;
  }

  private long append(Marker marker, int leaderEpoch, BatchSink store) {
    if (marker.hasClosesChunk()) {
      data.records().closeChunkAt(marker.getClosesChunk());
    }
    byte[] batch = BatchHeaders.controlBatch(marker);
    int checksum = Digests.checksum(batch, batch.length);
    long nowMs = marker.getAppendTimeMs();
    return data.records()
        .append(1, leaderEpoch, nowMs, checksum, batch, 0, batch.length, nowMs, store);
  }

  private void settle(
      Ongoing ended, boolean commit, long markerOffset, long chunkFrom, boolean sketches) {
    if (ended.getWithheldCount() > 0) {
      data.schedule().settle(ended, commit);
    }
    if (!commit && ended.hasFirstOffset()) {
      data.transactions().addAborted(ended, markerOffset, chunkFrom, sketches);
    }
    data.updateStability();
  }

  private long chunkFrom(long markerOffset) {
    Chunk last = data.records().open();
    return last != null
            && last.getFirstOffset() <= markerOffset
            && markerOffset < last.getEndOffset()
        ? last.getFirstOffset()
        : markerOffset;
  }
}
