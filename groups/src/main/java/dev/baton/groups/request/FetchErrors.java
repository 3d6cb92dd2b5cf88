package dev.baton.groups.request;

import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/**
 * Versions 2 to 7 of OffsetFetch give a group's error with no partitions. aiokafka reads only the
 * partitions' codes, so it would take that for "no offsets" and reset its positions.
 */
public final class FetchErrors {
  private FetchErrors() {}

  /** Gives such an error to each partition that was asked for too. Other answers pass unchanged. */
  public static ApiMessage spread(ApiMessage request, ApiMessage response) {
    if (request instanceof OffsetFetchRequestData fetch
        && response instanceof OffsetFetchResponseData answer
        && answer.errorCode() != Errors.NONE.code()
        && answer.topics().isEmpty()
        && fetch.topics() != null) {
      for (var asked : fetch.topics()) {
        var topic = new OffsetFetchResponseTopic().setName(asked.name());
        for (int index : asked.partitionIndexes()) {
          topic
              .partitions()
              .add(
                  new OffsetFetchResponsePartition()
                      .setPartitionIndex(index)
                      .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                      .setErrorCode(answer.errorCode()));
        }
        answer.topics().add(topic);
      }
    }
    return response;
  }
}
