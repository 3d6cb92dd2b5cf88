package dev.baton.kafka.access;

import static dev.baton.core.proto.Acl.Operation.DELETE;
import static dev.baton.core.proto.Acl.Operation.DESCRIBE;
import static dev.baton.core.proto.Acl.Operation.READ;
import static dev.baton.core.proto.Acl.Resource.TOPIC;

import java.util.ArrayList;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;

/** The rules for committed offsets, which need a right on the group and one on each topic. */
final class OffsetRules {
  private static final Errors UNSURE = Errors.COORDINATOR_LOAD_IN_PROGRESS;

  private OffsetRules() {}

  static void commit(Authorization auth, OffsetCommitRequestData request) {
    if (!auth.require(auth.group(READ, request.groupId()))) {
      return;
    }
    int refused =
        auth.strip(
            request.topics(),
            topic -> auth.topic(READ, topic.name(), topic.topicId(), UNSURE),
            OffsetCommitResponseData.class,
            (response, topic, code) -> {
              var refusal =
                  new OffsetCommitResponseTopic().setName(topic.name()).setTopicId(topic.topicId());
              for (var asked : topic.partitions()) {
                refusal
                    .partitions()
                    .add(
                        new OffsetCommitResponsePartition()
                            .setPartitionIndex(asked.partitionIndex())
                            .setErrorCode(code));
              }
              response.topics().add(refusal);
            });
    // Even an empty commit would create the group.
    if (refused > 0 && refused == request.topics().size()) {
      auth.answer(new OffsetCommitResponseData());
    }
  }

  static void delete(Authorization auth, OffsetDeleteRequestData request) {
    if (!auth.require(auth.group(DELETE, request.groupId()))) {
      return;
    }
    auth.strip(
        request.topics(),
        topic -> auth.topic(READ, topic.name()),
        OffsetDeleteResponseData.class,
        (response, topic, code) -> {
          var refusal = new OffsetDeleteResponseTopic().setName(topic.name());
          for (var asked : topic.partitions()) {
            refusal
                .partitions()
                .add(
                    new OffsetDeleteResponsePartition()
                        .setPartitionIndex(asked.partitionIndex())
                        .setErrorCode(code));
          }
          response.topics().add(refusal);
        });
  }

  /** A request that lists no topics asks for all, and its answer leaves out the hidden ones. */
  static void fetch(Authorization auth, OffsetFetchRequestData request) {
    if (auth.version() < OffsetFetchRequest.BATCH_MIN_VERSION) {
      fetchOneGroup(auth, request);
      return;
    }
    auth.amend(
        OffsetFetchResponseData.class,
        response -> {
          for (OffsetFetchResponseGroup group : response.groups()) {
            group
                .topics()
                .removeIf(t -> !auth.may(DESCRIBE, TOPIC, auth.nameOf(t.name(), t.topicId())));
          }
        });
    auth.strip(
        request.groups(),
        group -> auth.group(DESCRIBE, group.groupId()),
        OffsetFetchResponseData.class,
        (response, group, code) ->
            response
                .groups()
                .add(
                    new OffsetFetchResponseGroup().setGroupId(group.groupId()).setErrorCode(code)));
    for (OffsetFetchRequestGroup group : request.groups()) {
      if (group.topics() != null) {
        stripTopics(auth, group);
      }
    }
  }

  private static void stripTopics(Authorization auth, OffsetFetchRequestGroup group) {
    var answered = new ArrayList<OffsetFetchResponseTopics>();
    int refused =
        auth.strip(
            group.topics(),
            topic -> auth.topic(DESCRIBE, topic.name(), topic.topicId(), UNSURE),
            OffsetFetchResponseData.class,
            (_, topic, code) -> {
              var refusal =
                  new OffsetFetchResponseTopics().setName(topic.name()).setTopicId(topic.topicId());
              for (int index : topic.partitionIndexes()) {
                refusal
                    .partitions()
                    .add(
                        new OffsetFetchResponsePartitions()
                            .setPartitionIndex(index)
                            .setCommittedOffset(-1)
                            .setErrorCode(code));
              }
              answered.add(refusal);
            });
    if (refused > 0) {
      auth.amend(
          OffsetFetchResponseData.class,
          response ->
              response.groups().stream()
                  .filter(g -> g.groupId().equals(group.groupId()))
                  .filter(g -> g.errorCode() == Errors.NONE.code())
                  .findFirst()
                  .ifPresent(g -> g.topics().addAll(answered)));
    }
  }

  private static void fetchOneGroup(Authorization auth, OffsetFetchRequestData request) {
    if (!auth.require(auth.group(DESCRIBE, request.groupId()))) {
      return;
    }
    if (request.topics() == null) {
      auth.amend(
          OffsetFetchResponseData.class,
          response ->
              response.topics().removeIf(topic -> !auth.may(DESCRIBE, TOPIC, topic.name())));
      return;
    }
    auth.strip(
        request.topics(),
        topic -> auth.topic(DESCRIBE, topic.name()),
        OffsetFetchResponseData.class,
        (response, topic, code) -> {
          var refusal = new OffsetFetchResponseTopic().setName(topic.name());
          for (int index : topic.partitionIndexes()) {
            refusal
                .partitions()
                .add(
                    new OffsetFetchResponsePartition()
                        .setPartitionIndex(index)
                        .setCommittedOffset(-1)
                        .setErrorCode(code));
          }
          response.topics().add(refusal);
        });
  }
}
