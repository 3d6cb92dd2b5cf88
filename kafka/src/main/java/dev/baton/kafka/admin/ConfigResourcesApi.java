package dev.baton.kafka.admin;

import dev.baton.core.model.RealmSettings;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Exchange;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ListConfigResourcesRequestData;
import org.apache.kafka.common.message.ListConfigResourcesResponseData;
import org.apache.kafka.common.protocol.Errors;

/** ListConfigResources. Version 0 asks for subscriptions to client metrics, and there are none. */
public final class ConfigResourcesApi {
  private final Mirror mirror;

  public ConfigResourcesApi(Mirror mirror) {
    this.mirror = mirror;
  }

  public void serve(Exchange exchange, ListConfigResourcesRequestData request) {
    if (exchange.awaitCatalog()) {
      return;
    }
    List<ConfigResource.Type> types =
        request.resourceTypes().isEmpty() && exchange.version() > 0
            ? List.of(
                ConfigResource.Type.TOPIC, ConfigResource.Type.BROKER, ConfigResource.Type.GROUP)
            : request.resourceTypes().stream().map(ConfigResource.Type::forId).distinct().toList();
    Errors error =
        types.contains(ConfigResource.Type.UNKNOWN)
            ? Errors.UNSUPPORTED_VERSION
            : Outcomes.obstacleTo(exchange).error();
    var response = new ListConfigResourcesResponseData().setErrorCode(error.code());
    for (ConfigResource.Type type : error == Errors.NONE ? types : List.<ConfigResource.Type>of()) {
      namesOf(type)
          .map(
              name ->
                  new ListConfigResourcesResponseData.ConfigResource()
                      .setResourceType(type.id())
                      .setResourceName(name))
          .forEach(response.configResources()::add);
    }
    exchange.answer(response);
  }

  private Stream<String> namesOf(ConfigResource.Type type) {
    return switch (type) {
      case TOPIC -> mirror.catalog().topics().stream().map(Topic::getName);
      case BROKER -> mirror.brokers().stream().map(node -> Integer.toString(node.getId()));
      case GROUP -> RealmSettings.groups(mirror.catalog().realmConfigs());
      default -> Stream.empty();
    };
  }
}
