package dev.baton.kafka.admin;

import dev.baton.core.proto.Topic;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Exchange;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * AlterPartitionReassignments and ListPartitionReassignments. Baton places replicas itself, so it
 * refuses every reassignment. It still offers both APIs: on a broker without them, Terraform's
 * provider changes a replication factor by deleting the topic and creating it again.
 */
public final class ReassignmentsApi {
  private final MetadataCache metadataCache;

  public ReassignmentsApi(MetadataCache metadataCache) {
    this.metadataCache = metadataCache;
  }

  public void alter(Exchange exchange, AlterPartitionReassignmentsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response =
        new AlterPartitionReassignmentsResponseData()
            .setErrorMessage(null)
            .setAllowReplicationFactorChange(request.allowReplicationFactorChange());
    for (var asked : request.topics()) {
      Topic topic = metadataCache.topic(asked.name());
      var refusals = new ReassignableTopicResponse().setName(asked.name());
      asked.partitions().forEach(it -> refusals.partitions().add(refusal(topic, it)));
      response.responses().add(refusals);
    }
    exchange.answer(response);
  }

  /** No client has ever started one. Baton's own handoffs show in {@code baton status}. */
  public void list(Exchange exchange, ListPartitionReassignmentsRequestData unused) {
    exchange.answer(new ListPartitionReassignmentsResponseData().setErrorMessage(null));
  }

  private static ReassignablePartitionResponse refusal(
      @Nullable Topic topic, ReassignablePartition asked) {
    var refusal =
        new ReassignablePartitionResponse()
            .setPartitionIndex(asked.partitionIndex())
            .setErrorMessage(null);
    if (MetadataCache.partition(topic, asked.partitionIndex()) == null) {
      return refusal.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    }
    if (asked.replicas() == null) {
      return refusal.setErrorCode(Errors.NO_REASSIGNMENT_IN_PROGRESS.code());
    }
    return refusal
        .setErrorCode(Errors.INVALID_REPLICA_ASSIGNMENT.code())
        .setErrorMessage("Baton places replicas itself, and a replication factor never changes");
  }
}
