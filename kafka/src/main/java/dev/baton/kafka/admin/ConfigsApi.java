package dev.baton.kafka.admin;

import dev.baton.core.api.Sender;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;
import org.jspecify.annotations.Nullable;

/** DescribeConfigs, IncrementalAlterConfigs and AlterConfigs. Only topics have configs. */
public final class ConfigsApi {
  /** A group may have a topic's name, and is another resource all the same. */
  private record Resource(byte type, String name) {}

  private record Change(String name, OpType operation, @Nullable String value) {}

  private final Mirror mirror;
  private final MetadataCache metadataCache;

  public ConfigsApi(Mirror mirror, MetadataCache metadataCache) {
    this.mirror = mirror;
    this.metadataCache = metadataCache;
  }

  public void describe(Exchange exchange, DescribeConfigsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response = new DescribeConfigsResponseData();
    var outcomes = new Outcomes(exchange, metadataCache, response, List.of());
    // An answer is a hundred times the size of its question, so a repeat gets none of its own.
    for (DescribeConfigsResource asked : new LinkedHashSet<>(request.resources())) {
      var result =
          new DescribeConfigsResult()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName());
      response.results().add(result);
      outcomes.attempt(
          asked,
          done -> {
            String name = asked.resourceName();
            // Tools ask for the first two in passing, and cope better with none than with an error.
            switch (ConfigResource.Type.forId(asked.resourceType())) {
              case BROKER -> require(name.matches("[0-9]*"), "A broker's id must be a number");
              case GROUP -> require(!name.isEmpty(), "A group's name must not be empty");
              default -> {
                Topic topic = topic(outcomes, asked.resourceType(), name);
                result.setConfigs(describe(topic, asked, request.includeSynonyms()));
              }
            }
            done.accept(Replies.OK);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  public void alter(Exchange exchange, IncrementalAlterConfigsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var response = new IncrementalAlterConfigsResponseData();
    var subjects =
        request.resources().stream()
            .map(asked -> new Resource(asked.resourceType(), asked.resourceName()))
            .toList();
    var outcomes = new Outcomes(exchange, metadataCache, response, subjects);
    for (AlterConfigsResource asked : request.resources()) {
      var result =
          new AlterConfigsResourceResponse()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName());
      response.responses().add(result);
      outcomes.attempt(
          new Resource(asked.resourceType(), asked.resourceName()),
          done -> {
            Topic topic = topicToAlter(outcomes, asked.resourceType(), asked.resourceName());
            var changes = asked.configs().stream().map(ConfigsApi::change).toList();
            alter(exchange, topic, changes, request.validateOnly(), done);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  /** The older request, which kafkajs and kafka-python use. What it leaves out is reset. */
  public void replace(Exchange exchange, AlterConfigsRequestData request) {
    if (exchange.awaitCatalogToChange()) {
      return;
    }
    var response = new AlterConfigsResponseData();
    var subjects =
        request.resources().stream()
            .map(asked -> new Resource(asked.resourceType(), asked.resourceName()))
            .toList();
    var outcomes = new Outcomes(exchange, metadataCache, response, subjects);
    for (var asked : request.resources()) {
      var result =
          new AlterConfigsResponseData.AlterConfigsResourceResponse()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName());
      response.responses().add(result);
      outcomes.attempt(
          new Resource(asked.resourceType(), asked.resourceName()),
          done -> {
            Topic topic = topicToAlter(outcomes, asked.resourceType(), asked.resourceName());
            var changes = new ArrayList<Change>();
            asked.configs().forEach(c -> changes.add(new Change(c.name(), OpType.SET, c.value())));
            configsOf(topic).names().stream()
                .filter(name -> asked.configs().find(name) == null)
                .forEach(name -> changes.add(new Change(name, OpType.DELETE, null)));
            alter(exchange, topic, changes, request.validateOnly(), done);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  private List<DescribeConfigsResourceResult> describe(
      Topic topic, DescribeConfigsResource asked, boolean withSynonyms) {
    List<String> keys = asked.configurationKeys();
    TopicConfigs configs = configsOf(topic);
    return configs.describe(topic.getConfigsMap()).stream()
        .filter(config -> keys == null || keys.isEmpty() || keys.contains(config.name()))
        .map(
            config ->
                new DescribeConfigsResourceResult()
                    .setName(config.name())
                    .setValue(config.value())
                    .setConfigSource(config.source().id())
                    .setConfigType(config.type().id())
                    .setDocumentation(null)
                    .setSynonyms(
                        withSynonyms ? synonyms(config, configs.known(config.name())) : List.of()))
        .toList();
  }

  /** The value in force, and then the one that it overrides. */
  private static List<DescribeConfigsSynonym> synonyms(
      TopicConfigs.Config inForce, TopicConfigs.Config byDefault) {
    return Stream.of(inForce, byDefault)
        .distinct()
        .map(
            config ->
                new DescribeConfigsSynonym()
                    .setName(config.name())
                    .setValue(config.value())
                    .setSource(config.source().id()))
        .toList();
  }

  private static Change change(IncrementalAlterConfigsRequestData.AlterableConfig asked) {
    OpType operation = OpType.forId(asked.configOperation());
    if (operation == null) {
      throw new InvalidRequestException("Unknown operation " + asked.configOperation());
    }
    return new Change(asked.name(), operation, asked.value());
  }

  private void alter(
      Sender sender, Topic topic, List<Change> changes, boolean dry, Consumer<Reply> done) {
    TopicConfigs configs = configsOf(topic);
    Map<String, String> set = new HashMap<>();
    List<String> unset = new ArrayList<>();
    if (changes.stream().map(Change::name).distinct().count() < changes.size()) {
      throw new InvalidRequestException("The request changes a config more than once");
    }
    List<String> names = configs.names();
    for (Change change : changes) {
      String name = change.name();
      OpType operation = change.operation();
      if (operation == OpType.DELETE) {
        // As in Kafka, resetting a config that does not exist does nothing.
        if (names.contains(name)) {
          unset.add(name);
        }
      } else if (change.value() == null) {
        throw new InvalidRequestException(name + " needs a value");
      } else if (operation == OpType.SET
          || (operation == OpType.APPEND && configs.known(name).type() == ConfigType.LIST)) {
        // The only list has only one allowed element, so appending is the same as setting.
        set.put(name, configs.check(name, change.value()));
      } else {
        throw new InvalidConfigurationException("Baton cannot " + operation + " " + name);
      }
    }
    if (dry) {
      done.accept(Replies.OK);
    } else {
      mirror.ask(
          (core, answer) -> core.topics().onBehalfOf(sender).configure(topic, set, unset, answer),
          done);
    }
  }

  private TopicConfigs configsOf(Topic topic) {
    Route route = mirror.route(new PartitionId(topic.getNumber(), 0));
    return new TopicConfigs(
        topic.getReplicas(),
        (route == null ? topic.getFirstLegs(0) : route.getLeg()).getMembersCount());
  }

  private static Topic topicToAlter(Outcomes outcomes, byte resourceType, String name) {
    require(!name.isEmpty(), "In Baton default configs cannot be changed");
    return topic(outcomes, resourceType, name);
  }

  private static Topic topic(Outcomes outcomes, byte resourceType, String name) {
    require(resourceType == ConfigResource.Type.TOPIC.id(), "In Baton only topics have configs");
    org.apache.kafka.common.internals.Topic.validate(name);
    return outcomes.existing(name, Uuid.ZERO_UUID);
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new InvalidRequestException(otherwise);
    }
  }
}
