package dev.baton.kafka.admin;

import dev.baton.core.api.Sender;
import dev.baton.core.model.RealmSettings;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.ReplicationFactor;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidReplicaAssignmentException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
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
  static final int MAX_PARTITIONS = 10_000;

  /** Placing is done on the protocol loop, before the catalog can refuse anything. */
  private static final int MAX_REQUEST_PARTITIONS = 100_000;

  /** An adopted Kafka, which must hear of new topics. */
  public interface FormerCluster {
    CompletableFuture<Boolean> awaitTopics(List<String> names);
  }

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Optional<FormerCluster> adopted;

  public TopicsApi(Mirror mirror, MetadataCache metadataCache, Optional<FormerCluster> adopted) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.adopted = adopted;
  }

  public void create(Exchange exchange, CreateTopicsRequestData request) {
    if (!exchange.awaitCatalogToChange()) {
      withNodeCount(mirror, exchange, nodes -> create(exchange, request, nodes));
    }
  }

  /** Goes on with the number of nodes that a new topic can be placed on. */
  static void withNodeCount(Mirror mirror, Exchange exchange, IntConsumer next) {
    mirror.<Integer>ask(
        (core, answer) -> answer.accept(core.topics().nodesForNewTopics()),
        nodes -> exchange.guard(() -> next.accept(nodes)));
  }

  private void create(Exchange exchange, CreateTopicsRequestData request, int nodes) {
    var response = new CreateTopicsResponseData();
    var names = request.topics().stream().map(CreatableTopic::name).toList();
    var outcomes = new Outcomes(exchange, metadataCache, response, names);
    long total = total(request.topics().stream().mapToInt(this::partitionsOf));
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
    outcomes.answerWhenDone(answer -> onceKafkaDescribes(names, answer));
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
            checkPartitions(asked.count(), topic.getFirstLegsCount() + 1);
            if (asked.assignments() != null) {
              growOnNamedNodes(exchange, topic, asked, request.validateOnly(), done);
            } else if (request.validateOnly()) {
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
    outcomes.answerWhenDone(answer -> onceKafkaDescribes(names, answer));
  }

  /** A client that starts at a retired Kafka would else get another count of partitions there. */
  private void onceKafkaDescribes(List<String> names, Runnable answer) {
    adopted.ifPresentOrElse(
        kafka -> {
          var _ = kafka.awaitTopics(names).thenRunAsync(answer, mirror::fromAnyThread);
        },
        answer);
  }

  private void growOnNamedNodes(
      Sender sender, Topic topic, CreatePartitionsTopic asked, boolean dry, Consumer<Reply> done) {
    int more = asked.count() - topic.getFirstLegsCount();
    if (asked.assignments().size() != more) {
      throw new InvalidReplicaAssignmentException(
          "Name the replicas of all " + more + " new partitions");
    }
    new NamedReplicas(mirror, sender)
        .create(
            asked.assignments().stream().map(CreatePartitionsAssignment::brokerIds).toList(),
            ReplicationFactor.of(topic, mirror),
            dry,
            (topics, nodes, answer) -> topics.growOn(nodes, topic, answer),
            done);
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
    int partitions = partitionsOf(asked);
    List<List<Integer>> named = namedReplicas(asked);
    checkPartitions(partitions, 1);
    int factor = named.isEmpty() ? checkedFactor(asked, nodes) : named.getFirst().size();
    Topic.Builder topic = Topic.newBuilder().setReplicas(factor);
    Map<String, String> own =
        new TopicConfigs(mirror.catalog(), topic.build(), nodes).check(configsOf(asked), List.of());
    // Kafka answers a creation with the values as they were spelt.
    var configs =
        new TopicConfigs(mirror.catalog(), topic.putAllConfigs(configsOf(asked)).build(), nodes);

    result.setNumPartitions(partitions);
    result.setReplicationFactor((short) ReplicationFactor.shown(factor, nodes));
    for (Config config : configs.describe()) {
      result
          .configs()
          .add(
              new CreatableTopicConfigs()
                  .setName(config.name())
                  .setValue(config.value())
                  .setConfigSource(config.source().id()));
    }
    if (!named.isEmpty()) {
      NamedReplicas.Creation creation =
          (topics, all, answer) -> topics.createOn(all, asked.name(), factor, own, answer);
      new NamedReplicas(mirror, sender).create(named, factor, dry, creation, done);
    } else if (dry) {
      done.accept(Replies.OK);
    } else {
      mirror.ask(
          (core, answer) ->
              core.topics()
                  .onBehalfOf(sender)
                  .create(asked.name(), partitions, factor, own, answer),
          done);
    }
  }

  /** In the order of their partitions. It is empty if the request leaves them to Baton. */
  private static List<List<Integer>> namedReplicas(CreatableTopic asked) {
    if (!asked.assignments().isEmpty()
        && (asked.numPartitions() != UNSPECIFIED || asked.replicationFactor() != UNSPECIFIED)) {
      throw new InvalidRequestException(
          "With named replicas, the number of partitions and the replication factor must be -1");
    }
    var named = new ArrayList<List<Integer>>();
    for (int index = 0; index < asked.assignments().size(); index++) {
      var assignment = asked.assignments().find(index);
      if (assignment == null) {
        throw new InvalidReplicaAssignmentException("No replicas are named for partition " + index);
      }
      named.add(assignment.brokerIds());
    }
    return named;
  }

  private int partitionsOf(CreatableTopic asked) {
    if (!asked.assignments().isEmpty()) {
      return asked.assignments().size();
    }
    return asked.numPartitions() == UNSPECIFIED
        ? RealmSettings.partitions(mirror.catalog().realmConfigs())
        : asked.numPartitions();
  }

  private static Map<String, String> configsOf(CreatableTopic asked) {
    Map<String, String> configs = new HashMap<>();
    for (var config : asked.configs()) {
      if (config.value() == null) {
        throw new InvalidConfigurationException(config.name() + " needs a value");
      }
      configs.put(config.name(), config.value());
    }
    return configs;
  }

  private int checkedFactor(CreatableTopic topic, int nodes) {
    int asked =
        topic.replicationFactor() == UNSPECIFIED
            ? RealmSettings.replicationFactor(mirror.catalog().realmConfigs())
            : topic.replicationFactor();
    if (asked != UNSPECIFIED && (asked < 1 || asked > nodes)) {
      throw new InvalidReplicationFactorException(
          "The cluster has %d nodes, so the replication factor must be from 1 to %d, or -1, not %d"
              .formatted(nodes, nodes, asked));
    }
    return asked;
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

  private static void checkPartitions(int partitions, int min) {
    if (partitions < min || partitions > MAX_PARTITIONS) {
      throw new InvalidPartitionsException(
          "The number of partitions must be from %d to %d, not %d"
              .formatted(min, MAX_PARTITIONS, partitions));
    }
  }
}
