package dev.baton.core.port;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Batch;

/** Takes the batches that a fold gives their offsets. */
public interface BatchSink {
  BatchSink NONE = (_, _) -> {};

  /** Adds one partition's batches with no look-up and no allocation. It never goes out of date. */
  interface Appender {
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

    /** Reads what the next batch will use, for the cache's sake. The result means nothing. */
    default int load() {
      return 0;
    }
  }

  void add(PartitionId partition, Batch batch);

  default Appender appender(PartitionId partition) {
    return (offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length) ->
        add(
            partition,
            batch(offset, count, leaderEpoch, maxTimestamp, checksum, bytes, from, length));
  }

  /**
   * An appender that may be used while other threads use those of other partitions, and while
   * nothing else uses the sink. It passes on each batch that it cannot add in that way.
   */
  default Appender concurrentAppender(PartitionId partition, Appender otherwise) {
    return otherwise;
  }

  /** To be called once those threads have stopped, before any other use of the sink. */
  default void endConcurrentAdds() {}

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
