package dev.baton.kafka.access;

import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.IDEMPOTENT_WRITE;
import static dev.baton.core.proto.Acl.Operation.WRITE;
import static dev.baton.core.proto.Acl.Resource.TOPIC;

import dev.baton.kafka.metadata.AutomaticTopics;
import dev.baton.kafka.metadata.MetadataApi;
import dev.baton.kafka.produce.ProduceMessage;
import dev.baton.kafka.wire.KeyedTables;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.Errors;

/** The rules for writing, reading and finding topics. */
final class DataRules {

  private DataRules() {}

  static void produce(Authorization auth, ProduceMessage request) {
    String id = request.transactionalId();
    Errors verdict = id == null ? Errors.NONE : TransactionRules.onWrite(auth, id);
    if (verdict == Errors.NONE) {
      auth.screenTopics(WRITE);
    } else {
      auth.screenTopics((_, _) -> verdict);
    }
  }

  static void initProducerId(Authorization auth, InitProducerIdRequestData request) {
    if (request.transactionalId() != null) {
      auth.require(TransactionRules.onWrite(auth, request.transactionalId()));
    } else if (!auth.session().mayWriteSomeTopic()) {
      auth.require(auth.cluster(IDEMPOTENT_WRITE));
    }
  }

  static void listOffsets(Authorization auth, ListOffsetsRequestData request) {
    auth.strip(
        request.topics(),
        topic -> auth.topic(DESCRIBE, topic.name()),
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

  static void epochEnds(Authorization auth, OffsetForLeaderEpochRequestData request) {
    auth.strip(
        request.topics(),
        topic -> auth.topic(DESCRIBE, topic.topic()),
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

  static void metadata(Authorization auth, MetadataRequestData request) {
    if (MetadataApi.usesIdsTooEarly(request, auth.version())) {
      return;
    }
    boolean namesTopics = request.topics() != null && !request.topics().isEmpty();
    auth.amend(
        MetadataResponseData.class,
        response -> {
          // In v0, a request from which every topic was taken reads as one for all topics.
          if (namesTopics && request.topics().isEmpty()) {
            response.topics().clear();
          } else if (!namesTopics) {
            response.topics().removeIf(topic -> !auth.may(DESCRIBE, TOPIC, topic.name()));
          }
          addOperations(auth, request, response);
        });
    if (namesTopics) {
      int asked = request.topics().size();
      auth.amend(
          MetadataResponseData.class,
          response -> {
            if (auth.refusesAnything()) {
              response.setTopics(
                  KeyedTables.withRoom(
                      response.topics(), asked, MetadataResponseTopicCollection::new));
            }
          });
      auth.strip(
          request.topics(),
          topic -> onNamedTopic(auth, request, topic),
          MetadataResponseData.class,
          (response, topic, code) -> response.topics().add(MetadataApi.refusal(topic, code)));
    }
  }

  private static Errors onNamedTopic(
      Authorization auth, MetadataRequestData request, MetadataRequestTopic topic) {
    Errors verdict =
        auth.topic(DESCRIBE, topic.name(), topic.topicId(), Errors.LEADER_NOT_AVAILABLE);
    if (verdict != Errors.NONE
        || !request.allowAutoTopicCreation()
        || auth.metadataCache().topic(topic.name(), topic.topicId()) != null) {
      return verdict;
    }
    // The handler would await the catalog, and then create whatever is missing by that time.
    auth.requireCurrentCatalog();
    return auth.metadataCache().createsTopics()
            && AutomaticTopics.isMissing(auth.metadataCache(), topic)
        ? AdminRules.onCreation(auth, topic.name())
        : Errors.NONE;
  }

  private static void addOperations(
      Authorization auth, MetadataRequestData request, MetadataResponseData response) {
    if (request.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(AdminRules.clusterOperations(auth));
    }
    if (request.includeTopicAuthorizedOperations()) {
      for (MetadataResponseTopic topic : response.topics()) {
        if (topic.name() != null) {
          topic.setTopicAuthorizedOperations(auth.operations(TOPIC, topic.name()));
        }
      }
    }
  }
}
