package dev.baton.kafka.wire;

import static dev.baton.core.proto.Acl.Operation.ALTER;
import static dev.baton.core.proto.Acl.Operation.ALTER_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.CLUSTER_ACTION;
import static dev.baton.core.proto.Acl.Operation.CREATE;
import static dev.baton.core.proto.Acl.Operation.DELETE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE_CONFIGS;
import static dev.baton.core.proto.Acl.Operation.IDEMPOTENT_WRITE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Operation.WRITE;

import dev.baton.core.model.Rights;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** All that can be done to each kind of resource, as the bits of "authorized operations". */
public final class Operations {
  private static final int ON_ANYTHING = Rights.bits(DESCRIBE, DESCRIBE_CONFIGS, ALTER_CONFIGS);
  public static final int ON_TOPIC = ON_ANYTHING | Rights.bits(READ, WRITE, CREATE, DELETE, ALTER);
  public static final int ON_GROUP = ON_ANYTHING | Rights.bits(READ, DELETE);
  public static final int ON_CLUSTER =
      ON_ANYTHING | Rights.bits(CREATE, ALTER, CLUSTER_ACTION, IDEMPOTENT_WRITE);

  private Operations() {}

  /**
   * Tells a client that asks that it may do everything. ACLs narrow that later, where they apply.
   * kafka-python always asks, and throws if it is told nothing.
   */
  public static ApiMessage allowAll(ApiMessage request, ApiMessage response) {
    switch (request) {
      case MetadataRequestData asked -> allowInMetadata(asked, (MetadataResponseData) response);
      case DescribeClusterRequestData asked when asked.includeClusterAuthorizedOperations() ->
          ((DescribeClusterResponseData) response).setClusterAuthorizedOperations(ON_CLUSTER);
      case DescribeGroupsRequestData asked when asked.includeAuthorizedOperations() ->
          ((DescribeGroupsResponseData) response)
              .groups().stream()
                  .filter(group -> group.errorCode() == Errors.NONE.code())
                  .forEach(group -> group.setAuthorizedOperations(ON_GROUP));
      case ConsumerGroupDescribeRequestData asked when asked.includeAuthorizedOperations() ->
          ((ConsumerGroupDescribeResponseData) response)
              .groups().stream()
                  .filter(group -> group.errorCode() == Errors.NONE.code())
                  .forEach(group -> group.setAuthorizedOperations(ON_GROUP));
      default -> {}
    }
    return response;
  }

  private static void allowInMetadata(MetadataRequestData request, MetadataResponseData response) {
    if (request.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(ON_CLUSTER);
    }
    if (request.includeTopicAuthorizedOperations()) {
      response.topics().stream()
          .filter(topic -> topic.name() != null)
          .forEach(topic -> topic.setTopicAuthorizedOperations(ON_TOPIC));
    }
  }
}
