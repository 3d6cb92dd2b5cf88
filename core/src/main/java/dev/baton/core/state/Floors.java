package dev.baton.core.state;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.ControlState;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * For each partition, the lowest leg in which a cluster's nodes may take part.
 *
 * <p>A deleted topic's floors cannot just be forgotten: its members could come back with old disks
 * and old catalogs, and take writes. So they shrink to one bit, which bars every leg.
 */
public final class Floors {
  private static final long[] NONE = {};

  /** By topic, and then by index. */
  private final Int2ObjectHashMap<long[]> legs = new Int2ObjectHashMap<>();

  private final BitSet barredTopics;

  Floors(ControlState state) {
    barredTopics = BitSet.valueOf(state.getBarredTopics().asReadOnlyByteBuffer());
    state.getFloorsMap().forEach((partition, leg) -> raise(PartitionId.unpack(partition), leg));
  }

  public long of(PartitionId partition) {
    if (barredTopics.get(partition.topic())) {
      return Long.MAX_VALUE;
    }
    long[] ofTopic = legs.getOrDefault(partition.topic(), NONE);
    return partition.index() < ofTopic.length ? ofTopic[partition.index()] : 0;
  }

  /** Those that have floors for single partitions. */
  public List<Integer> topics() {
    return legs.keySet().stream().sorted().toList();
  }

  void raise(PartitionId partition, long leg) {
    if (leg <= of(partition)) {
      return;
    }
    long[] ofTopic = legs.getOrDefault(partition.topic(), NONE);
    if (partition.index() >= ofTopic.length) {
      ofTopic = Arrays.copyOf(ofTopic, Math.max(partition.index() + 1, 2 * ofTopic.length));
      legs.put(partition.topic(), ofTopic);
    }
    ofTopic[partition.index()] = leg;
  }

  void bar(int topic) {
    barredTopics.set(topic);
    legs.remove(topic);
  }

  void writeTo(ControlState.Builder state) {
    state.setBarredTopics(ByteString.copyFrom(barredTopics.toByteArray()));
    for (int topic : topics()) {
      long[] ofTopic = legs.getOrDefault(topic, NONE);
      for (int index = 0; index < ofTopic.length; index++) {
        if (ofTopic[index] > 0) {
          state.putFloors(new PartitionId(topic, index).packed(), ofTopic[index]);
        }
      }
    }
  }
}
