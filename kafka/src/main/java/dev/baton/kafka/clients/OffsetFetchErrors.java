package dev.baton.kafka.clients;

import java.util.List;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/**
 * Puts a failed OffsetFetch in a form that its client repeats. Kafka gives a group's error with no
 * partitions, but seldom. Here any partition that is out of reach causes one.
 */
public final class OffsetFetchErrors {
  /** librdkafka's "ask the coordinator". It may start from -1 despite an error, by a reset. */
  private static final long STORED_OFFSET = -1000;

  private static final short UNSTABLE = Errors.UNSTABLE_OFFSET_COMMIT.code();

  private OffsetFetchErrors() {}

  /** Any other answer passes unchanged. */
  public static ApiMessage adapt(ClientProfile client, ApiMessage request, ApiMessage response) {
    if (request instanceof OffsetFetchRequestData fetch
        && response instanceof OffsetFetchResponseData answer) {
      boolean librdkafka = client.has(ClientLibrary.Trait.STALLS_AT_GROUP_ERROR);
      if (answer.errorCode() != 0 && answer.topics().isEmpty() && fetch.topics() != null) {
        if (librdkafka && strandsLibrdkafka(fetch, answer.errorCode())) {
          answer.setErrorCode(Errors.NONE.code());
          fail(fetch.topics(), answer, UNSTABLE, STORED_OFFSET);
        } else {
          // aiokafka reads only the partitions' codes, and would see no offsets.
          fail(fetch.topics(), answer, answer.errorCode(), OffsetFetchResponse.INVALID_OFFSET);
        }
      } else if (librdkafka && fetch.groups().size() == 1 && answer.groups().size() == 1) {
        List<OffsetFetchRequestTopics> asked = fetch.groups().getFirst().topics();
        OffsetFetchResponseGroup group = answer.groups().getFirst();
        if (asked != null && strandsLibrdkafka(fetch, group.errorCode())) {
          callUnstable(asked, group);
        }
      }
    }
    return response;
  }

  /**
   * After a group's error, its consumer may never ask again, and so never read. Its admin client
   * wants no stable offsets, and needs to hear that the coordinator is another.
   */
  private static boolean strandsLibrdkafka(OffsetFetchRequestData fetch, short code) {
    return code == Errors.COORDINATOR_LOAD_IN_PROGRESS.code()
        || (code == Errors.NOT_COORDINATOR.code() && fetch.requireStable());
  }

  private static void fail(
      List<OffsetFetchRequestTopic> asked,
      OffsetFetchResponseData answer,
      short code,
      long offset) {
    for (var topic : asked) {
      var results = new OffsetFetchResponseTopic().setName(topic.name());
      for (int index : topic.partitionIndexes()) {
        var result = new OffsetFetchResponsePartition().setPartitionIndex(index);
        results.partitions().add(result.setCommittedOffset(offset).setErrorCode(code));
      }
      answer.topics().add(results);
    }
  }

  private static void callUnstable(
      List<OffsetFetchRequestTopics> asked, OffsetFetchResponseGroup group) {
    group.setErrorCode(Errors.NONE.code());
    for (var topic : asked) {
      var results =
          new OffsetFetchResponseTopics().setName(topic.name()).setTopicId(topic.topicId());
      for (int index : topic.partitionIndexes()) {
        var result = new OffsetFetchResponsePartitions().setPartitionIndex(index);
        results.partitions().add(result.setCommittedOffset(STORED_OFFSET).setErrorCode(UNSTABLE));
      }
      group.topics().add(results);
    }
  }
}
