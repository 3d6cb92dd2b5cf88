package dev.baton.core.testing;

import com.google.protobuf.ByteString;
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
