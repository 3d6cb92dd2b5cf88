package dev.baton.control.inquiry;

import dev.baton.control.placement.Survey;
import dev.baton.core.api.GroupShard;
import dev.baton.core.leg.Host;
import dev.baton.core.model.BatchLimit;
import dev.baton.core.model.HeapShare;
import dev.baton.core.model.TopicSetting;
import dev.baton.core.proto.HeapCount;
import dev.baton.core.state.Content;
import dev.baton.core.state.DataContent;
import dev.baton.core.state.KeyedContent;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a node's partitions take, and what a move would take of that along. */
final class HeapTally {
  private static final int PRODUCER_BYTES = 100;

  private final HeapCount.Builder count = HeapCount.newBuilder();

  HeapTally(Host host) {
    count
        .setHeapBytes(host.memory().heapBytes())
        .setStateBytes((long) host.routes().all().size() * HeapShare.Bytes.ROUTE);
  }

  void addStaying(Content content, GroupShard.@Nullable Coordinator coordinator) {
    count.setStateBytes(count.getStateBytes() + bytesOf(content) + bytesOf(coordinator));
  }

  /** For a partition that this node leads, and that will have so many members on the target. */
  void addUnsent(Content content, GroupShard.@Nullable Coordinator coordinator, int members) {
    count.setUnsentReplicaBytes(
        count.getUnsentReplicaBytes() + bytesOf(content) * members + bytesOf(coordinator));
  }

  /** Every member does this, as the leader may not answer. */
  void weighLeaving(
      Survey.Item item, Content content, GroupShard.@Nullable Coordinator coordinator) {
    long bytes = bytesOf(content) + bytesOf(coordinator);
    if (bytes > count.getLargestStateBytes()) {
      count.setLargestStateBytes(bytes).setPartitionOfLargestState(item.name());
    }
    if (content instanceof DataContent data) {
      long scheduled = data.schedule().leastOfLargestBytes();
      if (scheduled > count.getLargestScheduled()) {
        count.setLargestScheduled(scheduled).setPartitionOfLargestScheduled(item.name());
      }
    }
    long batchBytes =
        Math.min(
            TopicSetting.MAX_MESSAGE_BYTES.of(item.topic()), BatchLimit.of(count.getHeapBytes()));
    if (batchBytes > count.getLargestBatch()) {
      count.setLargestBatch(batchBytes).setTopicOfLargestBatch(item.topic().getName());
    }
  }

  HeapCount count() {
    return count.build();
  }

  private static long bytesOf(Content content) {
    return HeapShare.Bytes.REPLICA
        + switch (content) {
          case DataContent data ->
              data.commits().heapBytes()
                  + (long) data.producers().size() * PRODUCER_BYTES
                  + data.producers().idleBytes()
                  + data.transactionBytes()
                  + data.schedule().indexBytes();
          case KeyedContent shard -> shard.heapBytes();
          default -> 0;
        };
  }

  private static long bytesOf(GroupShard.@Nullable Coordinator coordinator) {
    return coordinator == null ? 0 : coordinator.heapBytes() + coordinator.rowBytes();
  }
}
