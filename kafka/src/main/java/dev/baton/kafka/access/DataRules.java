package dev.baton.kafka.access;

import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.IDEMPOTENT_WRITE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static dev.baton.core.proto.Acl.Resource.TOPIC;
import static dev.baton.core.proto.Acl.Resource.TRANSACTIONAL_ID;

import dev.baton.kafka.metadata.MetadataApi;
import dev.baton.kafka.wire.Api;
import java.util.ArrayList;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchResponse;

/** The rules for writing, reading and finding topics. */
final class DataRules {

  private DataRules() {}

  static void produce(Screening s, ProduceRequestData request) {
    Api.TopicCheck verdict = (name, id) -> s.topic(WRITE, name, id, Errors.NOT_LEADER_OR_FOLLOWER);
    for (var topic : request.topicData()) {
      if (verdict.of(topic.name(), topic.topicId()) != Errors.NONE) {
        s.refuseTopics(verdict);
        return;
      }
    }
  }

  static void initProducerId(Screening s, InitProducerIdRequestData request) {
    if (request.transactionalId() != null) {
      s.require(s.check(WRITE, TRANSACTIONAL_ID, request.transactionalId()));
    } else if (!s.session().mayWriteSomeTopic()) {
      s.require(s.cluster(IDEMPOTENT_WRITE));
    }
  }

  /**
   * A session holds only partitions that have passed here. A consumer that asks for others gets no
   * session, because it would not ask for them again once it has the right.
   */
  static void fetch(Screening s, FetchRequestData request) {
    int epoch = request.sessionEpoch();
    boolean incremental =
        epoch != FetchMetadata.INITIAL_EPOCH && epoch != FetchMetadata.FINAL_EPOCH;
    var refusals = new ArrayList<FetchableTopicResponse>(0);
    int refused =
        s.strip(
            request.topics(),
            topic -> s.topic(READ, topic.topic(), topic.topicId(), Errors.NOT_LEADER_OR_FOLLOWER),
            FetchResponseData.class,
            (_, topic, code) -> refusals.add(refusal(topic, code)));
    if (refused > 0 && incremental) {
      s.answer(new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
    } else if (refused > 0) {
      s.cut(() -> request.setSessionEpoch(FetchMetadata.FINAL_EPOCH));
      s.amend(
          FetchResponseData.class,
          response -> {
            refusals.addAll(response.responses());
            response.setResponses(refusals);
          });
    }
  }

  private static FetchableTopicResponse refusal(FetchRequestData.FetchTopic topic, short code) {
    var refusal = new FetchableTopicResponse().setTopic(topic.topic()).setTopicId(topic.topicId());
    for (var asked : topic.partitions()) {
      refusal
          .partitions()
          .add(FetchResponse.partitionResponse(asked.partition(), Errors.forCode(code)));
    }
    return refusal;
  }

  static void listOffsets(Screening s, ListOffsetsRequestData request) {
    s.strip(
        request.topics(),
        topic -> s.topic(DESCRIBE, topic.name()),
        ListOffsetsResponseData.class,
        (response, topic, code) -> {
          var refusal = new ListOffsetsTopicResponse().setName(topic.name());
          for (var asked : topic.partitions()) {
            refusal
                .partitions()
                .add(
                    new ListOffsetsPartitionResponse()
                        .setPartitionIndex(asked.partitionIndex())
                        .setErrorCode(code));
          }
          response.topics().add(refusal);
        });
  }

  static void epochEnds(Screening s, OffsetForLeaderEpochRequestData request) {
    s.strip(
        request.topics(),
        topic -> s.topic(DESCRIBE, topic.topic()),
        OffsetForLeaderEpochResponseData.class,
        (response, topic, code) -> {
          var refusal = new OffsetForLeaderTopicResult().setTopic(topic.topic());
          for (var asked : topic.partitions()) {
            refusal
                .partitions()
                .add(new EpochEndOffset().setPartition(asked.partition()).setErrorCode(code));
          }
          response.topics().add(refusal);
        });
  }

  static void metadata(Screening s, MetadataRequestData request) {
    if (MetadataApi.usesIdsTooEarly(request, s.version())) {
      return;
    }
    boolean namesTopics = request.topics() != null && !request.topics().isEmpty();
    s.amend(
        MetadataResponseData.class,
        response -> {
          // In v0, a request from which every topic was taken reads as one for all topics.
          if (namesTopics && request.topics().isEmpty()) {
            response.topics().clear();
          } else if (!namesTopics) {
            response.topics().removeIf(topic -> !s.may(DESCRIBE, TOPIC, topic.name()));
          }
          addOperations(s, request, response);
        });
    if (namesTopics) {

      s.strip(
          request.topics(),
          topic -> s.topic(DESCRIBE, topic.name(), topic.topicId(), Errors.LEADER_NOT_AVAILABLE),
          MetadataResponseData.class,
          (response, topic, code) -> response.topics().add(MetadataApi.refusal(topic, code)));
    }
  }

  private static void addOperations(
      Screening s, MetadataRequestData request, MetadataResponseData response) {
    if (request.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(AdminRules.clusterOperations(s));
    }
    if (request.includeTopicAuthorizedOperations()) {
      for (MetadataResponseTopic topic : response.topics()) {
        if (topic.name() != null) {
          topic.setTopicAuthorizedOperations(s.operations(TOPIC, topic.name()));
        }
      }
    }
  }
}
