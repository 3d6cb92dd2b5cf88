package dev.baton.kafka.wire;

import dev.baton.core.proto.Batch;
import java.nio.ByteBuffer;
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

  /** The base offset and the leader epoch lie outside the batch's checksum. */
  public static void write(Batch batch, ByteBuffer out) {
    int start = out.position();
    batch.getPayload().copyTo(out);
    out.putLong(start + Records.OFFSET_OFFSET, batch.getBaseOffset());
    out.putInt(start + Records.LOG_OVERHEAD, batch.getLeaderEpoch());
  }
}
