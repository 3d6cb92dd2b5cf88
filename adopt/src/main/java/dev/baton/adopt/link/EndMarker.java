package dev.baton.adopt.link;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.Digests;
import dev.baton.core.proto.KafkaBatch;
import dev.baton.core.proto.Marker;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Stands in for an empty batch at the end of Kafka's log, so that the end offset does not fall at
 * the cut. Some consumers never get past an empty batch, but all skip a transaction's marker.
 */
public final class EndMarker {
  /** Neither side ever gives it out. */
  private static final long PRODUCER_ID = Long.MAX_VALUE;

  private EndMarker() {}

  /** The batch, with a marker at its last offset. */
  public static KafkaBatch fill(KafkaBatch.Builder empty) {
    Marker.Builder marker =
        Marker.newBuilder().setCommit(true).setAppendTimeMs(RecordBatch.NO_TIMESTAMP);
    marker.getTransactionBuilder().setProducerId(PRODUCER_ID);
    ByteString payload =
        BatchHeaders.withBaseOffset(
            ByteString.copyFrom(BatchHeaders.controlBatch(marker.build())),
            empty.getBaseOffset() + empty.getCount() - 1);
    return empty
        .setMaxTimestamp(RecordBatch.NO_TIMESTAMP)
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload))
        .build();
  }

  public static boolean is(RecordBatch batch) {
    return batch.isControlBatch() && batch.producerId() == PRODUCER_ID;
  }
}
