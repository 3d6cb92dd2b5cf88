package dev.baton.adopt.link;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * A partition as Kafka's controller has it.
 *
 * @param leader -1 if there is none
 * @param partitionEpoch rises with every change of any of this
 * @param replicas with the preferred leader first
 * @param elr the replicas outside the ISR that Kafka may still elect cleanly
 * @param adding the replicas that an open reassignment adds, and that cancelling it would remove
 * @param removing the replicas that go when it completes
 */
public record KafkaPartition(
    String topic,
    Uuid topicId,
    int index,
    int leader,
    int leaderEpoch,
    int partitionEpoch,
    List<Integer> replicas,
    List<Integer> isr,
    List<Integer> elr,
    List<Integer> adding,
    List<Integer> removing) {
  public TopicPartition name() {
    return new TopicPartition(topic, index);
  }

  public boolean isReassigning() {
    return !adding.isEmpty() || !removing.isEmpty();
  }
}
