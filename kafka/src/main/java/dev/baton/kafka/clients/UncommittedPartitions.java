package dev.baton.kafka.clients;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.groups.request.RefusedCommits;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.jspecify.annotations.Nullable;

/**
 * The partitions on which a connection's member has been told that it has no commit, and has made
 * none since. It would lose its position there if it rejoined its group.
 */
public final class UncommittedPartitions {
  /** A member with more counts as having some until its next join. */
  private static final int MAX_PARTITIONS = 1_024;

  /** No other library has one of this name. */
  private static final String KAFKAJS_ASSIGNOR = "RoundRobinAssigner";

  /** Hashes of their names. Null if they are unknown, as on a connection that has just reopened. */
  private @Nullable LongHashSet partitions;

  private boolean tooMany;
  private boolean wasTold;
  private boolean isKafkajs;

  /** False unless that is known. */
  public boolean isEmpty() {
    return partitions != null && partitions.isEmpty() && !tooMany;
  }

  /**
   * The same, but false too for a member that has yet to ask for its commits on this connection.
   */
  boolean isSurelyEmpty() {
    return wasTold && isEmpty();
  }

  /** The member asks for all its commits again after this. */
  public void onJoin(JoinGroupRequestData join) {
    isKafkajs = join.protocols().find(KAFKAJS_ASSIGNOR) != null;
    partitions = new LongHashSet();
    tooMany = false;
    wasTold = false;
  }

  /**
   * The topics at whose ends this request shows the member to start. A kafkajs consumer shares its
   * connections with nobody, and asks only for the offset that its topic is set to start at. Sarama
   * and kafka-go ask for both ends.
   */
  public List<String> topicsStartedAtEnd(ListOffsetsRequestData request) {
    if (!isKafkajs) {
      return List.of();
    }
    return request.topics().stream()
        .filter(
            topic ->
                topic.partitions().stream()
                    .anyMatch(it -> it.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP))
        .map(ListOffsetsTopic::name)
        .toList();
  }

  public void onTold(OffsetFetchResponseData commits) {
    wasTold = true;
    for (var topic : commits.topics()) {
      topic
          .partitions()
          .forEach(it -> note(topic.name(), it.partitionIndex(), it.committedOffset()));
    }
    for (var topic : commits.groups().stream().flatMap(it -> it.topics().stream()).toList()) {
      topic
          .partitions()
          .forEach(it -> note(topic.name(), it.partitionIndex(), it.committedOffset()));
    }
  }

  /** A negative offset is a seek to the partition's start or end, and leaves no commit. */
  public void onCommitted(OffsetCommitRequestData request, OffsetCommitResponseData response) {
    if (partitions == null || RefusedCommits.anyHas(response, code -> code != Errors.NONE.code())) {
      return;
    }
    for (var topic : request.topics()) {
      topic
          .partitions()
          .forEach(it -> note(topic.name(), it.partitionIndex(), it.committedOffset()));
    }
  }

  private void note(String topic, int index, long commit) {
    if (partitions == null) {
      partitions = new LongHashSet();
    }
    if (commit >= 0 && partitions.isEmpty()) {
      return;
    }
    long name = Hashing.xxh3_64().hashStream().putString(topic).putInt(index).getAsLong();
    if (commit >= 0) {
      partitions.remove(name);
    } else if (partitions.size() < MAX_PARTITIONS) {
      partitions.add(name);
    } else {
      tooMany = true;
    }
  }
}
