package dev.baton.kafka.admin;

import dev.baton.core.api.Sender;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.NodeInfo;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.routing.ReplicationFactor;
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

/**
 * DescribeConfigs, IncrementalAlterConfigs and AlterConfigs. Topics, groups, nodes and the realm
 * have configs.
 */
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
    // The answer must be built in this turn. Defaults differ only below three nodes, and then the
    // catalog is on all of them.
    Route ofCatalog = mirror.route(PartitionId.CATALOG);
    int nodes = ofCatalog == null ? mirror.brokers().size() : ofCatalog.getLeg().getMembersCount();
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
            Configs configs =
                configsOf(outcomes, asked.resourceType(), asked.resourceName(), nodes);
            result.setConfigs(entries(configs, asked, request.includeSynonyms()));
            done.accept(Replies.OK);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  public void alter(Exchange exchange, IncrementalAlterConfigsRequestData request) {
    if (!exchange.awaitCatalogToChange()) {
      TopicsApi.withNodeCount(mirror, exchange, nodes -> alter(exchange, request, nodes));
    }
  }

  private void alter(Exchange exchange, IncrementalAlterConfigsRequestData request, int nodes) {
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
            Configs configs = toAlter(outcomes, asked.resourceType(), asked.resourceName(), nodes);
            var changes = asked.configs().stream().map(ConfigsApi::change).toList();
            apply(exchange, configs, changes, request.validateOnly(), done);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  /** The older request, which kafkajs and kafka-python use. What it leaves out is reset. */
  public void replace(Exchange exchange, AlterConfigsRequestData request) {
    if (!exchange.awaitCatalogToChange()) {
      TopicsApi.withNodeCount(mirror, exchange, nodes -> replace(exchange, request, nodes));
    }
  }

  private void replace(Exchange exchange, AlterConfigsRequestData request, int nodes) {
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
            Configs configs = toAlter(outcomes, asked.resourceType(), asked.resourceName(), nodes);
            var changes = new ArrayList<Change>();
            asked.configs().forEach(c -> changes.add(new Change(c.name(), OpType.SET, c.value())));
            configs.names().stream()
                .filter(name -> asked.configs().find(name) == null)
                .forEach(name -> changes.add(new Change(name, OpType.DELETE, null)));
            apply(exchange, configs, changes, request.validateOnly(), done);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  private static List<DescribeConfigsResourceResult> entries(
      Configs configs, DescribeConfigsResource asked, boolean withSynonyms) {
    List<String> keys = asked.configurationKeys();
    return configs.describe().stream()
        .filter(config -> keys == null || keys.isEmpty() || keys.contains(config.name()))
        .map(
            config ->
                new DescribeConfigsResourceResult()
                    .setName(config.name())
                    .setValue(config.value())
                    .setConfigSource(config.source().id())
                    .setConfigType(config.type().id())
                    .setReadOnly(config.readOnly())
                    .setDocumentation(null)
                    .setSynonyms(withSynonyms ? synonyms(config) : List.of()))
        .toList();
  }

  private static List<DescribeConfigsSynonym> synonyms(Config described) {
    return described.synonyms().stream()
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

  private void apply(
      Sender sender, Configs configs, List<Change> changes, boolean dry, Consumer<Reply> done) {
    Map<String, String> asked = new HashMap<>();
    List<String> unset = new ArrayList<>();
    if (changes.stream().map(Change::name).distinct().count() < changes.size()) {
      throw new InvalidRequestException("The request changes a config more than once");
    }
    for (Change change : changes) {
      String name = change.name();
      if (change.operation() == OpType.DELETE) {
        // As in Kafka, resetting a config that does not exist does nothing.
        if (configs.names().contains(name)) {
          unset.add(name);
        }
      } else if (change.value() == null) {
        throw new InvalidRequestException(name + " needs a value");
      } else if (change.operation() == OpType.SET) {
        asked.put(name, change.value());
      } else {
        asked.put(name, changedList(configs, name, change.operation(), change.value()));
      }
    }
    Map<String, String> set = configs.check(asked, unset);
    if (dry) {
      done.accept(Replies.OK);
    } else {
      mirror.ask(
          (core, answer) -> configs.store(core.topics().onBehalfOf(sender), set, unset, answer),
          done);
    }
  }

  private static String changedList(Configs configs, String name, OpType operation, String items) {
    if (configs.key(name).wireType() != ConfigType.LIST) {
      throw new InvalidConfigurationException(
          "Cannot " + operation + " " + name + ", which is no list");
    }
    var list = new LinkedHashSet<String>();
    configs.describe().stream()
        .filter(config -> config.name().equals(name))
        .forEach(config -> list.addAll(itemsOf(config.value())));
    if (operation == OpType.APPEND) {
      list.addAll(itemsOf(items));
    } else {
      itemsOf(items).forEach(list::remove);
    }
    return String.join(",", list);
  }

  private static List<String> itemsOf(String list) {
    return Stream.of(list.split(",", -1)).map(String::strip).filter(it -> !it.isEmpty()).toList();
  }

  private Configs toAlter(Outcomes outcomes, byte type, String name, int nodes) {
    require(
        !name.isEmpty() || type == ConfigResource.Type.BROKER.id(),
        "Only brokers have default configs");
    return configsOf(outcomes, type, name, nodes);
  }

  private Configs configsOf(Outcomes outcomes, byte type, String name, int nodes) {
    if (type == ConfigResource.Type.BROKER.id()) {
      var realm = new RealmConfigs(mirror.catalog(), nodes);
      return name.isEmpty() ? realm : new NodeConfigs(mirror.catalog(), realm, node(name));
    }
    if (type == ConfigResource.Type.GROUP.id()) {
      require(!name.isEmpty(), "A group's name must not be empty");
      return new GroupConfigs(mirror.catalog(), new RealmConfigs(mirror.catalog(), nodes), name);
    }
    require(
        type == ConfigResource.Type.TOPIC.id(),
        "In Baton only topics, brokers and groups have configs");
    org.apache.kafka.common.internals.Topic.validate(name);
    Topic topic = outcomes.existing(name, Uuid.ZERO_UUID);
    return new TopicConfigs(mirror.catalog(), topic, ReplicationFactor.members(topic, mirror));
  }

  private NodeInfo node(String id) {
    require(id.matches("[0-9]{1,9}"), "A broker's id must be a number");
    NodeInfo node = mirror.node(Integer.parseInt(id));
    if (node == null) {
      throw new InvalidRequestException("The realm has no node " + id);
    }
    return node;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new InvalidRequestException(otherwise);
    }
  }
}
