package dev.baton.kafka.wire;

import dev.baton.core.proto.Batch;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.RecordsSend;

/** Stored batches in Kafka's form. They are copied once, straight into the socket's buffer. */
public record OutgoingRecords(List<Batch> batches, int sizeInBytes) implements BaseRecords {
  public static MemoryRecords copyOf(Batch batch) {
    var buffer = ByteBuffer.allocate(batch.getPayload().size());
    write(batch, buffer);
    return MemoryRecords.readableRecords(buffer.flip());
  }

  @Override
  public RecordsSend<? extends BaseRecords> toSend() {
    var buffer = ByteBuffer.allocate(sizeInBytes);
    writeTo(buffer);
    return MemoryRecords.readableRecords(buffer.flip()).toSend();
  }

  void writeTo(ByteBuffer out) {
    for (Batch batch : batches) {
      write(batch, out);
    }
  }

  /** The base offset and the leader epoch lie outside the batch's checksum. */
  private static void write(Batch batch, ByteBuffer out) {
    int start = out.position();
    batch.getPayload().copyTo(out);
    out.putLong(start + Records.OFFSET_OFFSET, batch.getBaseOffset());
    out.putInt(start + Records.LOG_OVERHEAD, batch.getLeaderEpoch());
  }
}
