package dev.baton.kafka.wire;

import dev.baton.core.proto.Batch;
import dev.baton.kafka.mirror.OutgoingBatch;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;

/** Puts stored batches into Kafka's form. */
public final class OutgoingRecords {
  private OutgoingRecords() {}

  public static MemoryRecords copyOf(Batch batch) {
    var buffer = ByteBuffer.allocate(batch.getPayload().size());
    write(batch, buffer);
    return MemoryRecords.readableRecords(buffer.flip());
  }

  public static void write(Batch batch, ByteBuffer out) {
    write(new OutgoingBatch.Stored(batch), out);
  }

  /**
   * The base offset and the leader epoch lie outside the batch's checksum. A compacted batch also
   * spans the removed records before it, so Kafka's base offset is counted back from its end.
   */
  public static void write(OutgoingBatch batch, ByteBuffer out) {
    int start = out.position();
    batch.copyTo(out);
    long lastOffset = batch.endOffset() - 1;
    int lastOffsetDelta = out.getInt(start + DefaultRecordBatch.LAST_OFFSET_DELTA_OFFSET);
    out.putLong(start + Records.OFFSET_OFFSET, lastOffset - lastOffsetDelta);
    out.putInt(start + Records.LOG_OVERHEAD, batch.leaderEpoch());
  }
}
