package dev.baton.kafka.admin;

import dev.baton.core.model.Assignments;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.Assignment;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.ReplicationFactor;
import dev.baton.kafka.routing.ShownReplicas;
import dev.baton.kafka.wire.Exchange;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData.ReassignablePartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignablePartitionResponse;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData.ReassignableTopicResponse;
import org.apache.kafka.common.message.ListPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingPartitionReassignment;
import org.apache.kafka.common.message.ListPartitionReassignmentsResponseData.OngoingTopicReassignment;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * AlterPartitionReassignments and ListPartitionReassignments. Only those that a client has asked
 * for are listed, as tools start none while any is. Baton's own show in {@code baton status}.
 */
public final class ReassignmentsApi {
  private final Mirror mirror;
  private final MetadataCache metadataCache;

  public ReassignmentsApi(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void alter(Exchange exchange, AlterPartitionReassignmentsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    ApiError obstacle = Outcomes.obstacleTo(exchange);
    var response =
        new AlterPartitionReassignmentsResponseData()
            .setErrorCode(obstacle.error().code())
            .setErrorMessage(obstacle.message())
            .setAllowReplicationFactorChange(request.allowReplicationFactorChange());
    if (obstacle.isFailure()) {
      exchange.answer(response);
      return;
    }
    var wishes = new NamedReplicas(mirror, exchange);
    for (var asked : request.topics()) {
      Topic topic = metadataCache.topic(asked.name());
      var results = new ReassignableTopicResponse().setName(asked.name());
      response.responses().add(results);
      for (ReassignablePartition partition : asked.partitions()) {
        var result =
            new ReassignablePartitionResponse().setPartitionIndex(partition.partitionIndex());
        results.partitions().add(result);
        try {
          if (topic == null || !MetadataCache.has(topic, partition.partitionIndex())) {
            throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
          }
          wishes.add(
              topic,
              partition.partitionIndex(),
              checked(wishes, topic, partition, request.allowReplicationFactorChange()),
              error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
        } catch (ApiException e) {
          result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
        }
      }
    }
    wishes.reassign(() -> exchange.answer(response));
  }

  public void list(Exchange exchange, ListPartitionReassignmentsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    ApiError obstacle = Outcomes.obstacleTo(exchange);
    var response =
        new ListPartitionReassignmentsResponseData()
            .setErrorCode(obstacle.error().code())
            .setErrorMessage(obstacle.message());
    if (obstacle.isSuccess() && request.topics() == null) {
      mirror.catalog().topics().forEach(it -> add(response, it, it.getAssignmentsMap().keySet()));
    } else if (obstacle.isSuccess()) {
      for (var asked : request.topics()) {
        Topic topic = metadataCache.topic(asked.name());
        if (topic != null) {
          add(response, topic, asked.partitionIndexes());
        }
      }
    }
    exchange.answer(response);
  }

  /** No nodes stand for a cancel. */
  private List<Integer> checked(
      NamedReplicas wishes, Topic topic, ReassignablePartition asked, boolean mayChangeFactor) {
    if (asked.replicas() == null) {
      if (Assignments.underWay(topic, asked.partitionIndex()) == null) {
        throw Errors.NO_REASSIGNMENT_IN_PROGRESS.exception();
      }
      return List.of();
    }
    wishes.check(asked.replicas());
    if (!mayChangeFactor && asked.replicas().size() != ReplicationFactor.of(topic, mirror)) {
      throw new InvalidReplicationFactorException(
          "The request would change the replication factor, and does not allow that");
    }
    return asked.replicas();
  }

  private void add(
      ListPartitionReassignmentsResponseData response, Topic topic, Collection<Integer> indexes) {
    var ofTopic = new OngoingTopicReassignment().setName(topic.getName());
    for (int index : new TreeSet<>(indexes)) {
      Assignment asked = Assignments.underWay(topic, index);
      Route route = asked == null ? null : mirror.route(new PartitionId(topic.getNumber(), index));
      if (asked != null && route != null) {
        ofTopic
            .partitions()
            .add(
                new OngoingPartitionReassignment()
                    .setPartitionIndex(index)
                    .setReplicas(ShownReplicas.of(mirror, topic, route).replicas())
                    .setAddingReplicas(Assignments.adding(asked, topic))
                    .setRemovingReplicas(Assignments.removing(asked, topic, route)));
      }
    }
    if (!ofTopic.partitions().isEmpty()) {
      response.topics().add(ofTopic);
    }
  }
}
