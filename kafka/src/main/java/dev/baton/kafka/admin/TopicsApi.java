package dev.baton.kafka.admin;

import dev.baton.core.api.Sender;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.ReplicationFactor;
import dev.baton.kafka.wire.Exchange;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicConfigs;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResultCollection;

/** CreateTopics, CreatePartitions and DeleteTopics. Each first brings the catalog up to date. */
public final class TopicsApi {
  private static final int UNSPECIFIED = -1;
  private static final int DEFAULT_PARTITIONS = 1;
  private static final int MAX_PARTITIONS = 10_000;

  /** Placing is done on the protocol loop, before the catalog can refuse anything. */
  private static final int MAX_REQUEST_PARTITIONS = 100_000;

  private final Mirror mirror;
  private final MetadataCache metadataCache;

  public TopicsApi(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void create(Exchange exchange, CreateTopicsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    mirror.<Integer>ask(
        (core, answer) -> answer.accept(core.topics().nodesForNewTopics()),
        nodes -> exchange.guard(() -> create(exchange, request, nodes)));
  }

  private void create(Exchange exchange, CreateTopicsRequestData request, int nodes) {
    var response = new CreateTopicsResponseData();
    var names = request.topics().stream().map(CreatableTopic::name).toList();
    var outcomes = new Outcomes(exchange, metadataCache, response, names);
    long total = total(request.topics().stream().mapToInt(CreatableTopic::numPartitions));
    for (CreatableTopic asked : request.topics()) {
      var result = new CreatableTopicResult().setName(asked.name());
      response.topics().add(result);
      outcomes.attempt(
          asked.name(),
          done -> {
            checkTotal(total);
            create(exchange, asked, nodes, request.validateOnly(), result, done);
          },
          error -> {
            result.setErrorCode(error.error().code()).setErrorMessage(error.message());
            Topic topic = metadataCache.topic(asked.name());
            if (error.isSuccess() && topic != null) {
              result.setTopicId(metadataCache.idOf(topic));
            }
          });
    }
    outcomes.answerWhenDone();
  }

  public void grow(Exchange exchange, CreatePartitionsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var response = new CreatePartitionsResponseData();
    var names = request.topics().stream().map(CreatePartitionsTopic::name).toList();
    var outcomes = new Outcomes(exchange, metadataCache, response, names);
    long total = total(request.topics().stream().mapToInt(CreatePartitionsTopic::count));
    for (CreatePartitionsTopic asked : request.topics()) {
      var result = new CreatePartitionsTopicResult().setName(asked.name());
      response.results().add(result);
      outcomes.attempt(
          asked.name(),
          done -> {
            Topic topic = outcomes.existing(asked.name(), Uuid.ZERO_UUID);
            checkTotal(total);
            checkPartitions(
                asked.count(), topic.getFirstLegsCount() + 1, asked.assignments() != null);
            if (request.validateOnly()) {
              done.accept(Replies.OK);
            } else {
              mirror.ask(
                  (core, answer) ->
                      core.topics().onBehalfOf(exchange).grow(topic, asked.count(), answer),
                  done);
            }
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  public void delete(Exchange exchange, DeleteTopicsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var response = new DeleteTopicsResponseData();
    List<DeleteTopicState> topics =
        request.topics().isEmpty()
            ? request.topicNames().stream().map(n -> new DeleteTopicState().setName(n)).toList()
            : request.topics();
    response.setResponses(new DeletableTopicResultCollection(topics.size() + 1));
    var outcomes =
        new Outcomes(
            exchange, metadataCache, response, topics.stream().map(this::subject).toList());
    for (DeleteTopicState asked : topics) {
      var result = new DeletableTopicResult().setName(asked.name()).setTopicId(asked.topicId());
      response.responses().add(result);
      outcomes.attempt(
          subject(asked),
          done -> {
            if ((asked.name() == null) == asked.topicId().equals(Uuid.ZERO_UUID)) {
              throw new InvalidRequestException("Give either the topic's name or its id");
            }
            Topic topic = outcomes.existing(asked.name(), asked.topicId());
            result.setName(topic.getName()).setTopicId(metadataCache.idOf(topic));
            RecordedChange.make(
                mirror,
                exchange,
                Map.of("topic", topic.getName()),
                (core, answer) -> core.topics().onBehalfOf(exchange).delete(topic, answer),
                done);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  /** The same for a topic's name and its id. */
  private Object subject(DeleteTopicState asked) {
    Topic topic = metadataCache.topic(asked.name(), asked.topicId());
    return topic == null ? Arrays.asList(asked.name(), asked.topicId()) : topic.getNumber();
  }

  private void create(
      Sender sender,
      CreatableTopic asked,
      int nodes,
      boolean dry,
      CreatableTopicResult result,
      Consumer<Reply> done) {
    org.apache.kafka.common.internals.Topic.validate(asked.name());
    if (metadataCache.topic(asked.name()) != null) {
      throw new TopicExistsException("Topic '" + asked.name() + "' already exists.");
    }
    int partitions =
        asked.numPartitions() == UNSPECIFIED ? DEFAULT_PARTITIONS : asked.numPartitions();
    checkPartitions(partitions, 1, !asked.assignments().isEmpty());
    checkReplicas(asked.replicationFactor(), nodes);
    int replicas = ReplicationFactor.shown(asked.replicationFactor(), nodes);
    var configs = new TopicConfigs(asked.replicationFactor(), nodes);
    Map<String, String> own = new HashMap<>();
    asked.configs().forEach(c -> own.put(c.name(), configs.check(c.name(), c.value())));

    result.setNumPartitions(partitions).setReplicationFactor((short) replicas);
    for (TopicConfigs.Config config : configs.describe(own)) {
      result
          .configs()
          .add(
              new CreatableTopicConfigs()
                  .setName(config.name())
                  .setValue(config.value())
                  .setConfigSource(config.source().id()));
    }
    if (dry) {
      done.accept(Replies.OK);
    } else {
      mirror.ask(
          (core, answer) ->
              core.topics()
                  .onBehalfOf(sender)
                  .create(asked.name(), partitions, asked.replicationFactor(), own, answer),
          done);
    }
  }

  private static void checkReplicas(int asked, int nodes) {
    if (asked != UNSPECIFIED && (asked < 1 || asked > nodes)) {
      throw new InvalidReplicationFactorException(
          "The cluster has %d nodes, so the replication factor must be from 1 to %d, or -1, not %d"
              .formatted(nodes, nodes, asked));
    }
  }

  private static long total(IntStream partitions) {
    return partitions.mapToLong(count -> Math.clamp(count, 1, MAX_PARTITIONS)).sum();
  }

  private static void checkTotal(long partitions) {
    if (partitions > MAX_REQUEST_PARTITIONS) {
      throw new PolicyViolationException(
          "One request may ask for %d partitions, not %d"
              .formatted(MAX_REQUEST_PARTITIONS, partitions));
    }
  }

  private static void checkPartitions(int partitions, int min, boolean assigned) {
    if (partitions < min || partitions > MAX_PARTITIONS) {
      throw new InvalidPartitionsException(
          "The number of partitions must be from %d to %d, not %d"
              .formatted(min, MAX_PARTITIONS, partitions));
    }
    if (assigned) {
      throw new InvalidReplicaAssignmentException("Baton places replicas itself");
    }
  }
}
