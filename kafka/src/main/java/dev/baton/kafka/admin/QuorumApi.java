package dev.baton.kafka.admin;

import static org.apache.kafka.common.internals.Topic.CLUSTER_METADATA_TOPIC_NAME;
import static org.apache.kafka.common.internals.Topic.CLUSTER_METADATA_TOPIC_PARTITION;

import dev.baton.core.model.BarrierRequest.DescribeQuorum;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Request;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.TreeMap;
import org.apache.kafka.common.message.DescribeQuorumRequestData;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.DescribeQuorumResponseData.TopicData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;

/** DescribeQuorum. The catalog is the realm's metadata log, and its members are the voters. */
public final class QuorumApi {
  private static final Request QUESTION = new DescribeQuorum().toRequest();

  private final Mirror mirror;

  public QuorumApi(Mirror mirror) {
    this.mirror = mirror;
  }

  public void serve(Exchange exchange, DescribeQuorumRequestData request) {
    if (!request.equals(DescribeQuorumRequest.singletonRequest(CLUSTER_METADATA_TOPIC_PARTITION))) {
      exchange.answer(refusal(request, Errors.UNKNOWN_TOPIC_OR_PARTITION));
      return;
    }
    mirror.call(
        PartitionId.CATALOG,
        QUESTION,
        reply ->
            exchange.answer(
                reply.hasQuorum()
                    ? describe(reply)
                    : refusal(request, Errors.LEADER_NOT_AVAILABLE)));
  }

  private static DescribeQuorumResponseData refusal(
      DescribeQuorumRequestData request, Errors error) {
    return DescribeQuorumRequest.getPartitionLevelErrorResponse(request, error);
  }

  private static DescribeQuorumResponseData describe(Reply reply) {
    Reply.Quorum quorum = reply.getQuorum();
    var log =
        new PartitionData()
            .setLeaderId(quorum.getLeader())
            .setLeaderEpoch(quorum.getLeaderEpoch())
            .setHighWatermark(reply.getIndex());
    new TreeMap<>(quorum.getSyncedIndexesMap())
        .forEach(
            (node, index) ->
                log.currentVoters()
                    .add(new ReplicaState().setReplicaId(node).setLogEndOffset(index)));
    var topic = new TopicData().setTopicName(CLUSTER_METADATA_TOPIC_NAME);
    return new DescribeQuorumResponseData().setTopics(List.of(topic.setPartitions(List.of(log))));
  }
}
