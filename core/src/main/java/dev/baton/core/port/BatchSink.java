package dev.baton.core.port;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;

/** Takes the batches that a fold gives their offsets. */
public interface BatchSink {
  BatchSink NONE = (_, _) -> {};

  /** Adds one partition's batches with no look-up and no allocation. It never goes out of date. */
  interface Appender { default long touch(int d){return 0;}
    /** As {@link BatchSink#add}, for a payload in part of an array, which is copied in the call. */
    void add(
        long baseOffset,
        int count,
        int leaderEpoch,
        long maxTimestamp,
        int checksum,
        byte[] bytes,
        int from,
        int length);
  }

  void add(PartitionId partition, Batch batch);

  default Appender appender(PartitionId partition) {
    return (offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length) ->
        add(
            partition,
            batch(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length));
  }

  /** What an {@link Appender} is given, with a copy of the payload. */
  static Batch batch(
      long baseOffset,
      int count,
      int leaderEpoch,
      long maxTimestamp,
      int checksum,
      byte[] bytes,
      int from,
      int length) {
    return Batch.newBuilder()
        .setBaseOffset(baseOffset)
        .setCount(count)
        .setLeaderEpoch(leaderEpoch)
        .setMaxTimestamp(maxTimestamp)
        .setChecksum(checksum)
        .setPayload(ByteString.copyFrom(bytes, from, length))
        .build();
  }
}
