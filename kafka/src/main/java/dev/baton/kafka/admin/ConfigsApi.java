package dev.baton.kafka.admin;

import dev.baton.core.api.Broker;
import dev.baton.core.model.PartitionId;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Route;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.routing.Directory;
import dev.baton.kafka.wire.Exchange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigType;

/** DescribeConfigs and IncrementalAlterConfigs. Only topics have configs. */
public final class ConfigsApi {
  private final Broker broker;
  private final Directory directory;

  public ConfigsApi(Broker broker, Directory directory) {
    this.broker = broker;
    this.directory = directory;
  }

  public void describe(Exchange exchange, DescribeConfigsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response = new DescribeConfigsResponseData();
    var outcomes = new Outcomes(exchange, directory, response, List.of());
    for (DescribeConfigsResource asked : request.resources()) {
      var result =
          new DescribeConfigsResult()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName());
      response.results().add(result);
      outcomes.attempt(
          asked,
          done -> {
            // Tools ask brokers for their configs in passing, and cope better with none than an
            // error.
            if (asked.resourceType() != ConfigResource.Type.BROKER.id()) {
              Topic topic = topic(outcomes, asked.resourceType(), asked.resourceName());
              result.setConfigs(describe(topic, asked));
            }
            done.accept(Replies.OK);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  public void alter(Exchange exchange, IncrementalAlterConfigsRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    var response = new IncrementalAlterConfigsResponseData();
    var names = request.resources().stream().map(AlterConfigsResource::resourceName).toList();
    var outcomes = new Outcomes(exchange, directory, response, names);
    for (AlterConfigsResource asked : request.resources()) {
      var result =
          new AlterConfigsResourceResponse()
              .setResourceType(asked.resourceType())
              .setResourceName(asked.resourceName());
      response.responses().add(result);
      outcomes.attempt(
          asked.resourceName(),
          done -> {
            Topic topic = topic(outcomes, asked.resourceType(), asked.resourceName());
            alter(topic, asked, request.validateOnly(), done);
          },
          error -> result.setErrorCode(error.error().code()).setErrorMessage(error.message()));
    }
    outcomes.answerWhenDone();
  }

  private List<DescribeConfigsResourceResult> describe(Topic topic, DescribeConfigsResource asked) {
    List<String> keys = asked.configurationKeys();
    return configsOf(topic).describe(topic.getConfigsMap()).stream()
        .filter(config -> keys == null || keys.isEmpty() || keys.contains(config.name()))
        .map(
            config ->
                new DescribeConfigsResourceResult()
                    .setName(config.name())
                    .setValue(config.value())
                    .setConfigSource(config.source().id())
                    .setConfigType(config.type().id()))
        .toList();
  }

  private void alter(Topic topic, AlterConfigsResource asked, boolean dry, Consumer<Reply> done) {
    TopicConfigs configs = configsOf(topic);
    Map<String, String> set = new HashMap<>();
    List<String> unset = new ArrayList<>();
    for (var change : asked.configs()) {
      String name = change.name();
      boolean isList = configs.known(name).type() == ConfigType.LIST;
      if (set.containsKey(name) || unset.contains(name)) {
        throw new InvalidRequestException("The request changes " + name + " more than once");
      }
      OpType operation = OpType.forId(change.configOperation());
      if (operation == OpType.DELETE) {
        unset.add(name);
      } else if (operation == OpType.SET || (operation == OpType.APPEND && isList)) {
        // The only list has only one allowed element, so appending is the same as setting.
        set.put(name, configs.check(name, change.value()));
      } else {
        throw new InvalidConfigurationException("Baton cannot " + operation + " " + name);
      }
    }
    if (dry) {
      done.accept(Replies.OK);
    } else {
      broker.topics().configure(topic, set, unset, done);
    }
  }

  private TopicConfigs configsOf(Topic topic) {
    Route route = broker.route(new PartitionId(topic.getNumber(), 0));
    return new TopicConfigs(
        (route == null ? topic.getFirstLegs(0) : route.getLeg()).getMembersCount());
  }

  private static Topic topic(Outcomes outcomes, byte resourceType, String name) {
    if (resourceType != ConfigResource.Type.TOPIC.id()) {
      throw new InvalidRequestException("In Baton only topics have configs");
    }
    return outcomes.existing(name, Uuid.ZERO_UUID);
  }
}
