package dev.baton.kafka.access;

import static dev.baton.core.proto.Acl.Operation.ALTER;
import static dev.baton.core.proto.Acl.Operation.ALTER_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.CREATE;
import static dev.baton.core.proto.Acl.Operation.DELETE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Resource.CLUSTER;
import static dev.baton.core.proto.Acl.Resource.TOPIC;

import dev.baton.core.proto.Acl;
import dev.baton.kafka.wire.KeyedTables;
import java.util.List;
import org.apache.kafka.clients.admin.EndpointType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeProducersRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.protocol.Errors;

/** The rules for administering topics and the cluster. */
final class AdminRules {
  private AdminRules() {}

  static int clusterOperations(Authorization auth) {
    return mayOnCluster(auth, DESCRIBE) ? auth.operations(CLUSTER, Authorization.CLUSTER_NAME) : 0;
  }

  static void describeCluster(Authorization auth, DescribeClusterRequestData request) {
    if (request.includeClusterAuthorizedOperations()
        && request.endpointType() == EndpointType.BROKER.id()) {
      auth.amend(
          DescribeClusterResponseData.class,
          response -> response.setClusterAuthorizedOperations(clusterOperations(auth)));
    }
  }

  static void createTopics(Authorization auth, CreateTopicsRequestData request) {
    auth.amend(
        CreateTopicsResponseData.class,
        response -> response.topics().forEach(result -> hideConfigs(auth, result)));
    auth.strip(
        request.topics(),
        topic -> onCreation(auth, topic.name()),
        CreateTopicsResponseData.class,
        (response, topic, code) ->
            response
                .topics()
                .add(
                    new CreatableTopicResult()
                        .setName(topic.name())
                        .setErrorCode(code)
                        .setErrorMessage(messageOf(code))));
  }

  static Errors onCreation(Authorization auth, String topic) {
    return mayOnCluster(auth, CREATE) ? auth.cluster(CREATE) : auth.topic(CREATE, topic);
  }

  private static void hideConfigs(Authorization auth, CreatableTopicResult result) {
    if (result.errorCode() == Errors.NONE.code()
        && !auth.may(DESCRIBE_CONFIGS, TOPIC, result.name())) {
      result
          .setTopicConfigErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code())
          .setNumPartitions(-1)
          .setReplicationFactor((short) -1)
          .setConfigs(List.of());
    }
  }

  static void createPartitions(Authorization auth, CreatePartitionsRequestData request) {
    auth.strip(
        request.topics(),
        topic -> auth.topic(ALTER, topic.name()),
        CreatePartitionsResponseData.class,
        (response, topic, code) ->
            response
                .results()
                .add(new CreatePartitionsTopicResult().setName(topic.name()).setErrorCode(code)));
  }

  static void deleteTopics(Authorization auth, DeleteTopicsRequestData request) {
    if (mayOnCluster(auth, DELETE)) {
      auth.require(auth.cluster(DELETE));
      return;
    }
    int asked = request.topics().size();
    auth.amend(
        DeleteTopicsResponseData.class,
        response ->
            response.setResponses(
                KeyedTables.withRoom(
                    response.responses(), asked, DeletableTopicResultCollection::new)));
    auth.strip(
        request.topicNames(),
        name -> auth.topic(DELETE, name),
        DeleteTopicsResponseData.class,
        (response, name, code) ->
            response.responses().add(new DeletableTopicResult().setName(name).setErrorCode(code)));
    auth.strip(
        request.topics(),
        topic -> auth.topic(DELETE, topic.name(), topic.topicId(), Errors.REQUEST_TIMED_OUT),
        DeleteTopicsResponseData.class,
        (response, topic, code) ->
            response
                .responses()
                .add(
                    new DeletableTopicResult()
                        .setName(topic.name())
                        .setTopicId(topic.topicId())
                        .setErrorCode(code)));
  }

  static void deleteRecords(Authorization auth, DeleteRecordsRequestData request) {
    auth.strip(
        request.topics(),
        topic -> auth.topic(DELETE, topic.name()),
        DeleteRecordsResponseData.class,
        (response, topic, code) -> {
          var refusal = new DeleteRecordsTopicResult().setName(topic.name());
          for (var asked : topic.partitions()) {
            refusal
                .partitions()
                .add(
                    new DeleteRecordsPartitionResult()
                        .setPartitionIndex(asked.partitionIndex())
                        .setLowWatermark(-1)
                        .setErrorCode(code));
          }
          response.topics().add(refusal);
        });
  }

  static void describeProducers(Authorization auth, DescribeProducersRequestData request) {
    auth.strip(
        request.topics(),
        topic -> auth.topic(READ, topic.name()),
        DescribeProducersResponseData.class,
        (response, topic, code) -> {
          var refusal = new DescribeProducersResponseData.TopicResponse().setName(topic.name());
          for (int index : topic.partitionIndexes()) {
            var partition = new DescribeProducersResponseData.PartitionResponse();
            refusal.partitions().add(partition.setPartitionIndex(index).setErrorCode(code));
          }
          response.topics().add(refusal);
        });
  }

  static void describeConfigs(Authorization auth, DescribeConfigsRequestData request) {
    auth.strip(
        request.resources(),
        asked -> onConfigs(auth, DESCRIBE_CONFIGS, asked.resourceType(), asked.resourceName()),
        DescribeConfigsResponseData.class,
        (response, asked, code) ->
            response
                .results()
                .add(
                    new DescribeConfigsResult()
                        .setResourceType(asked.resourceType())
                        .setResourceName(asked.resourceName())
                        .setErrorCode(code)
                        .setErrorMessage(messageOf(code))));
  }

  static void alterConfigs(Authorization auth, IncrementalAlterConfigsRequestData request) {
    auth.strip(
        request.resources(),
        asked -> onConfigs(auth, ALTER_CONFIGS, asked.resourceType(), asked.resourceName()),
        IncrementalAlterConfigsResponseData.class,
        (response, asked, code) ->
            response
                .responses()
                .add(
                    new AlterConfigsResourceResponse()
                        .setResourceType(asked.resourceType())
                        .setResourceName(asked.resourceName())
                        .setErrorCode(code)
                        .setErrorMessage(messageOf(code))));
  }

  static void replaceConfigs(Authorization auth, AlterConfigsRequestData request) {
    auth.strip(
        request.resources(),
        asked -> onConfigs(auth, ALTER_CONFIGS, asked.resourceType(), asked.resourceName()),
        AlterConfigsResponseData.class,
        (response, asked, code) ->
            response
                .responses()
                .add(
                    new AlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setResourceType(asked.resourceType())
                        .setResourceName(asked.resourceName())
                        .setErrorCode(code)
                        .setErrorMessage(messageOf(code))));
  }

  /** Kafka's own refusal cannot be built for a request that asks for all users. */
  static void describeUsers(Authorization auth, DescribeUserScramCredentialsRequestData request) {
    Errors verdict = auth.cluster(DESCRIBE);
    if (verdict != Errors.NONE) {
      auth.answer(
          new DescribeUserScramCredentialsResponseData()
              .setErrorCode(verdict.code())
              .setErrorMessage(verdict.message()));
    }
  }

  private static Errors onConfigs(
      Authorization auth, Acl.Operation operation, byte type, String name) {
    return switch (ConfigResource.Type.forId(type)) {
      case TOPIC -> auth.topic(operation, name);
      case GROUP -> auth.group(operation, name);
      default -> auth.cluster(operation);
    };
  }

  private static boolean mayOnCluster(Authorization auth, Acl.Operation operation) {
    return auth.may(operation, CLUSTER, Authorization.CLUSTER_NAME);
  }

  private static String messageOf(short code) {
    return Errors.forCode(code).message();
  }
}
