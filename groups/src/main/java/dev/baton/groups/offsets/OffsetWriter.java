package dev.baton.groups.offsets;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.baton.core.api.Broker;
import dev.baton.core.proto.Topic;
import dev.baton.groups.proto.GroupTopics;
import dev.baton.groups.proto.Origin;
import dev.baton.groups.request.PendingRequest;
import dev.baton.groups.request.TopicIds;
import dev.baton.groups.shard.Evictions;
import dev.baton.groups.shard.KafkaShard;
import dev.baton.groups.shard.Sequencer;
import dev.baton.groups.shard.ShardLog;
import dev.baton.groups.shard.StartingPoints;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** OffsetCommit and OffsetDelete. Kafka's classes validate them, and data partitions store them. */
public final class OffsetWriter {
  static final short TOPIC_IDS_VERSION = 10;

  /** For a commit that is refused for good. No client repeats one after this code, or rejoins. */
  public static final Errors REFUSED = Errors.INVALID_COMMIT_OFFSET_SIZE;

  private final Broker broker;
  private final ShardLog log;
  private final KafkaShard kafka;
  private final GroupTopicIndex topicIndex;
  private final Committers committers;
  private final OffsetBatch.Context context;

  public OffsetWriter(
      Broker broker,
      ShardLog log,
      KafkaShard kafka,
      GroupTopicIndex topicIndex,
      OffsetStore store,
      Sequencer sequencer,
      Committers committers,
      StartingPoints starts,
      Evictions evictions,
      PendingOffsets pendingOffsets) {
    this.broker = broker;
    this.log = log;
    this.kafka = kafka;
    this.topicIndex = topicIndex;
    this.committers = committers;
    this.context =
        new OffsetBatch.Context(
            broker,
            log,
            kafka,
            topicIndex,
            store,
            sequencer,
            committers,
            starts,
            evictions,
            pendingOffsets,
            Hashing.xxh3_64().hashStream());
  }

  public void commit(PendingRequest pending, OffsetCommitRequestData request) {
    commit(pending, request, /* catalogIsCurrent= */ false);
  }

  private void commit(
      PendingRequest pending, OffsetCommitRequestData request, boolean catalogIsCurrent) {
    var response = new OffsetCommitResponseData();
    var batch = new OffsetBatch(context, pending, request.groupId(), request, response);
    boolean allExist = true;
    for (var asked : request.topics()) {
      Topic topic = find(pending, asked);
      var results =
          new OffsetCommitResponseTopic().setName(asked.name()).setTopicId(asked.topicId());
      response.topics().add(results);
      for (var offset : asked.partitions()) {
        var result = new OffsetCommitResponsePartition().setPartitionIndex(offset.partitionIndex());
        results.partitions().add(result);
        String metadata = Objects.requireNonNullElse(offset.committedMetadata(), "");
        if (topic == null || !TopicIds.has(topic, offset.partitionIndex())) {
          allExist = false;
          result.setErrorCode(unknown(pending, topic).code());
        } else if (metadata.length() > KafkaShard.MAX_METADATA_CHARS) {
          batch.refuseMetadata(result);
        } else {
          batch
              .add(topic, offset.partitionIndex(), result::setErrorCode)
              .setOffset(offset.committedOffset())
              .setLeaderEpoch(meantEpoch(pending.origin(), topic, offset.committedLeaderEpoch()))
              .setMetadata(metadata);
        }
      }
    }
    if (!allExist && !catalogIsCurrent) {
      log.stepWithCurrentCatalog(pending, () -> commit(pending, request, true));
    } else if (batch.carriesOn()) {
      batch.send();
    } else {
      committers.learn(
          pending, Map.of(request.groupId(), batch.partitions()), batch::sendAfterLearning);
    }
  }

  public void delete(PendingRequest pending, OffsetDeleteRequestData request) {
    if (request.groupId().isEmpty()) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
    log.stepWithCurrentCatalog(
        pending,
        () ->
            committers.learn(
                pending,
                Map.of(request.groupId(), planDeletion(pending, request).partitions()),
                () -> planDeletion(pending, request).sendAfterLearning()));
  }

  private OffsetBatch planDeletion(PendingRequest pending, OffsetDeleteRequestData request) {
    var response =
        kafka.read(groups -> groups.deleteOffsets(pending.context(), request)).response();
    GroupTopics entry = topicIndex.of(request.groupId());
    var batch = new OffsetBatch(context, pending, request.groupId(), null, response);
    for (var asked : response.topics()) {
      Topic topic = broker.catalog().topic(asked.name());
      for (var result : asked.partitions()) {
        if (topic == null || !TopicIds.has(topic, result.partitionIndex())) {
          result.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
        } else if (result.errorCode() == Errors.NONE.code()
            && GroupTopicIndex.has(entry, topic.getNumber())) {
          batch.add(topic, result.partitionIndex(), result::setErrorCode);
        }
      }
    }
    return batch;
  }

  private @Nullable Topic find(PendingRequest pending, OffsetCommitRequestTopic asked) {
    return pending.version() >= TOPIC_IDS_VERSION
        ? TopicIds.find(broker.catalog(), asked.topicId())
        : broker.catalog().topic(asked.name());
  }

  /** A recreated topic's partitions would take a 0 for a position in the deleted topic. */
  static int meantEpoch(Origin origin, Topic topic, int epoch) {
    return epoch == 0 && topic.getFirstEpoch() > 0 && origin.getEpochDefaultsToZero() ? -1 : epoch;
  }

  static Errors unknown(PendingRequest pending, @Nullable Topic topic) {
    return topic == null && pending.version() >= TOPIC_IDS_VERSION
        ? Errors.UNKNOWN_TOPIC_ID
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }
}
