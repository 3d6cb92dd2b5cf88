package dev.baton.kafka.clients;

import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;

/**
 * What a kafkajs member's connection shows of its look-ups at other nodes. Where it is told that it
 * has no commit, it asks the leader for the one end that its topic is set to start at. If that
 * fails, it asks for its commits again after one heartbeat at most.
 */
public final class KafkajsLookups {

  private static final int MAX_TOPICS = 64;

  /** No other library has one of this name. */
  private static final String ASSIGNOR = "RoundRobinAssigner";

  private boolean isKafkajs;

  /** One partition of each topic that it is about to look up. */
  private List<TopicPartition> expected = List.of();

  private long expectedSinceMs;
  private int heartbeats;

  public void onJoin(JoinGroupRequestData join) {
    isKafkajs = join.protocols().find(ASSIGNOR) != null;
    expected = List.of();
  }

  public boolean isKafkajsMember() {
    return isKafkajs;
  }

  public void onTold(OffsetFetchResponseData commits, long nowMs) {
    if (!isKafkajs) {
      return;
    }
    if (expected.isEmpty()) {
      expectedSinceMs = nowMs;
    }
    heartbeats = 0;
    expected =
        commits.topics().stream()
            .flatMap(
                topic ->
                    topic.partitions().stream()
                        .filter(
                            it -> it.committedOffset() < 0 && it.errorCode() == Errors.NONE.code())
                        .limit(1)
                        .map(it -> new TopicPartition(topic.name(), it.partitionIndex())))
            .limit(MAX_TOPICS)
            .toList();
  }

  /** Returns, once, partitions that it has looked up since {@link #expectedSinceMs}. */
  public List<TopicPartition> onHeartbeat() {
    if (expected.isEmpty() || ++heartbeats < 2) {
      return List.of();
    }
    List<TopicPartition> made = expected;
    expected = List.of();
    return made;
  }

  public long expectedSinceMs() {
    return expectedSinceMs;
  }
}
