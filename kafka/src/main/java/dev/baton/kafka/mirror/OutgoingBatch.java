package dev.baton.kafka.mirror;

import dev.baton.core.proto.Batch;
import java.nio.ByteBuffer;

/** A committed batch on its way to a consumer, from the store or from a client loop's cache. */
public interface OutgoingBatch {
  /** Its payload lasts as long as the loan for which it was read. */
  record Stored(Batch batch) implements OutgoingBatch {
    @Override
    public long endOffset() {
      return batch.getBaseOffset() + batch.getCount();
    }

    @Override
    public int leaderEpoch() {
      return batch.getLeaderEpoch();
    }

    @Override
    public int size() {
      return batch.getPayload().size();
    }

    @Override
    public long longAt(int position) {
      return batch.getPayload().asReadOnlyByteBuffer().slice().getLong(position);
    }

    @Override
    public void copyTo(ByteBuffer out) {
      batch.getPayload().copyTo(out);
    }
  }

  /** The offset after its last record. */
  long endOffset();

  int leaderEpoch();

  /** Of the payload. */
  int size();

  /** A field of the payload. */
  long longAt(int position);

  void copyTo(ByteBuffer out);

  /** Keeps the payload readable until {@link #release}, though the cache may evict it. */
  default void hold() {}

  default void release() {}
}
