package dev.baton.kafka.access;

import static dev.baton.core.proto.Acl.Operation.CLUSTER_ACTION;
import static dev.baton.core.proto.Acl.Operation.DELETE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Resource.CLUSTER;
import static dev.baton.core.proto.Acl.Resource.GROUP;
import static dev.baton.core.proto.Acl.Resource.TOPIC;
import static dev.baton.core.proto.Acl.Resource.TRANSACTIONAL_ID;

import java.util.ArrayList;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;

/** The rules for finding, joining, describing and deleting groups. */
final class GroupRules {
  private GroupRules() {}

  static void findCoordinator(Authorization auth, FindCoordinatorRequestData request) {
    if (auth.version() < FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      auth.require(mayFind(auth, request.keyType(), request.key()));
      return;
    }
    auth.amend(
        FindCoordinatorResponseData.class,
        response -> response.setCoordinators(new ArrayList<>(response.coordinators())));
    auth.strip(
        request.coordinatorKeys(),
        key -> mayFind(auth, request.keyType(), key),
        FindCoordinatorResponseData.class,
        (response, key, code) ->
            response
                .coordinators()
                .add(new Coordinator().setKey(key).setErrorCode(code).setNodeId(-1).setPort(-1)));
  }

  private static Errors mayFind(Authorization auth, byte keyType, String key) {
    if (keyType == CoordinatorType.GROUP.id()) {
      return auth.group(DESCRIBE, key);
    }
    return keyType == CoordinatorType.TRANSACTION.id()
        ? auth.check(DESCRIBE, TRANSACTIONAL_ID, key)
        : auth.cluster(CLUSTER_ACTION);
  }

  /** The topics that a regular expression finds are screened by the coordinator that runs it. */
  static void heartbeat(Authorization auth, ConsumerGroupHeartbeatRequestData request) {
    if (auth.require(auth.group(READ, request.groupId()))
        && request.subscribedTopicNames() != null) {
      request.subscribedTopicNames().stream()
          .map(topic -> auth.topic(DESCRIBE, topic))
          .filter(verdict -> verdict != Errors.NONE)
          .findFirst()
          .ifPresent(auth::require);
    }
  }

  static void describeGroups(Authorization auth, DescribeGroupsRequestData request) {
    auth.strip(
        request.groups(),
        group -> auth.group(DESCRIBE, group),
        DescribeGroupsResponseData.class,
        (response, group, code) ->
            response
                .groups()
                .add(
                    new DescribeGroupsResponseData.DescribedGroup()
                        .setGroupId(group)
                        .setErrorCode(code)));
    if (request.includeAuthorizedOperations()) {
      auth.amend(
          DescribeGroupsResponseData.class,
          response ->
              response.groups().stream()
                  .filter(group -> group.errorCode() == Errors.NONE.code())
                  .forEach(g -> g.setAuthorizedOperations(auth.operations(GROUP, g.groupId()))));
    }
  }

  static void describeConsumerGroups(Authorization auth, ConsumerGroupDescribeRequestData request) {
    auth.strip(
        request.groupIds(),
        group -> auth.group(DESCRIBE, group),
        ConsumerGroupDescribeResponseData.class,
        (response, group, code) -> response.groups().add(refusal(group, code)));
    auth.amend(
        ConsumerGroupDescribeResponseData.class,
        response ->
            response
                .groups()
                .replaceAll(group -> shown(auth, group, request.includeAuthorizedOperations())));
  }

  private static ConsumerGroupDescribeResponseData.DescribedGroup shown(
      Authorization auth,
      ConsumerGroupDescribeResponseData.DescribedGroup group,
      boolean operations) {
    boolean namesHiddenTopic =
        group.members().stream()
            .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
            .flatMap(assignment -> assignment.topicPartitions().stream())
            .anyMatch(topic -> !auth.may(DESCRIBE, TOPIC, topic.topicName()));
    if (namesHiddenTopic) {
      return refusal(group.groupId(), Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
    return operations && group.errorCode() == Errors.NONE.code()
        ? group.setAuthorizedOperations(auth.operations(GROUP, group.groupId()))
        : group;
  }

  private static ConsumerGroupDescribeResponseData.DescribedGroup refusal(String id, short code) {
    return new ConsumerGroupDescribeResponseData.DescribedGroup().setGroupId(id).setErrorCode(code);
  }

  static void listGroups(Authorization auth, ListGroupsRequestData request) {
    auth.amend(
        ListGroupsResponseData.class,
        response -> {
          if (!auth.may(DESCRIBE, CLUSTER, Authorization.CLUSTER_NAME)) {
            response.groups().removeIf(group -> !auth.may(DESCRIBE, GROUP, group.groupId()));
          }
        });
  }

  static void deleteGroups(Authorization auth, DeleteGroupsRequestData request) {
    auth.strip(
        request.groupsNames(),
        group -> auth.group(DELETE, group),
        DeleteGroupsResponseData.class,
        (response, group, code) ->
            response
                .results()
                .add(new DeletableGroupResult().setGroupId(group).setErrorCode(code)));
  }
}
