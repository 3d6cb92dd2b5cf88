package dev.baton.core.testing;

import com.google.protobuf.ByteString;
import dev.baton.core.model.BatchHeaders;
import dev.baton.core.model.Digests;
import dev.baton.core.model.SplitBatches;
import dev.baton.core.proto.Marker;
import dev.baton.core.proto.Records;
import dev.baton.core.proto.Transaction;
import java.nio.ByteBuffer;

/** What a port and a coordinator send to a partition. Serial zero stands for a new client. */
public final class SampleTransactions {
  private SampleTransactions() {}

  public static Transaction name(long producer, int epoch, long serial) {
    return Transaction.newBuilder()
        .setId("job-" + producer)
        .setProducerId(producer)
        .setProducerEpoch(epoch)
        .setSerial(serial)
        .build();
  }

  public static Marker marker(Transaction name, boolean commit) {
    return Marker.newBuilder().setTransaction(name).setCommit(commit).build();
  }

  /** As Kafka's cleaner leaves a marker: its timestamp is a delta from a delete horizon. */
  public static ByteString cleanedMarker(Transaction name, boolean commit, int deltaBytes) {
    byte[] fresh = BatchHeaders.controlBatch(marker(name, commit));
    int deltaAt = SplitBatches.HEADER_BYTES + 2;
    ByteBuffer batch = ByteBuffer.allocate(fresh.length + deltaBytes - 1).put(fresh, 0, deltaAt);
    for (int i = 1; i < deltaBytes; i++) {
      batch.put((byte) -1);
    }
    batch.put((byte) 1).put(fresh, deltaAt + 1, batch.remaining());
    batch.putInt(8, batch.limit() - 12).put(22, (byte) (fresh[22] | 0x40));
    batch.put(SplitBatches.HEADER_BYTES, (byte) (2 * (batch.limit() - deltaAt + 1)));
    return ByteString.copyFrom(batch.flip());
  }

  public static Records.Builder batch(Transaction name, int sequence) {
    return batch(name, sequence, "");
  }

  /** Its payload has as much of a Kafka header as the core reads, and then the text. */
  public static Records.Builder batch(Transaction name, int sequence, String text) {
    ByteBuffer header =
        ByteBuffer.allocate(SplitBatches.HEADER_BYTES)
            .putInt(8, SplitBatches.HEADER_BYTES + text.length() - 12)
            .put(16, (byte) 2)
            .putShort(21, (short) 0x10)
            .putLong(SplitBatches.PRODUCER_AT, name.getProducerId());
    ByteString payload = ByteString.copyFrom(header).concat(ByteString.copyFromUtf8(text));
    return Records.newBuilder()
        .setProducerId(name.getProducerId())
        .setProducerEpoch(name.getProducerEpoch())
        .setFirstSequence(sequence)
        .setCount(1)
        .setPayload(payload)
        .setChecksum(Digests.checksum(payload))
        .setTransactional(
            Records.Transactional.newBuilder().setId(name.getId()).setOpens(name.getSerial() == 0));
  }
}
