package dev.baton.groups.shard;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.types.SchemaException;

/** Reads what a classic group's leader has given a member. */
public final class ClassicAssignments {

  private ClassicAssignments() {}

  /** Empty too if the member is in a rebalance, or is no consumer. */
  public static List<TopicPartition> partitionsIn(byte[] assignment) {
    try {
      return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(assignment)).partitions();
    } catch (SchemaException _) {
      return List.of();
    }
  }
}
