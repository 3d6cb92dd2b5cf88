package dev.baton.kafka.metadata;

import dev.baton.core.api.Broker;
import dev.baton.kafka.routing.Directory;
import dev.baton.kafka.shedding.GroupWatchers;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.ClientKinds;
import dev.baton.kafka.wire.Exchange;
import dev.baton.kafka.wire.Usage;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;

/** ApiVersions. */
public final class ApiVersionsApi {
  private final Broker broker;
  private final Directory directory;
  private final Map<ApiKeys, Api> apis;
  private final GroupWatchers watchers;

  public ApiVersionsApi(
      Broker broker, Directory directory, Map<ApiKeys, Api> apis, GroupWatchers watchers) {
    this.broker = broker;
    this.directory = directory;
    this.apis = apis;
    this.watchers = watchers;
  }

  public void serve(Exchange exchange, ApiVersionsRequestData request) {
    var response = new ApiVersionsResponseData();
    if (!new ApiVersionsRequest(request, exchange.version()).isValid()) {
      exchange.answer(response.setErrorCode(Errors.INVALID_REQUEST.code()));
      return;
    }
    if (meantAnotherBroker(request)) {
      exchange.answer(response.setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code()));
      return;
    }
    Usage usage = exchange.client().usage();
    usage.survivesAClose = !request.clientSoftwareName().isEmpty();
    usage.software = ClientKinds.printable(request.clientSoftwareName());
    usage.softwareVersion = ClientKinds.printable(request.clientSoftwareVersion());
    usage.isJava = request.clientSoftwareName().equals("apache-kafka-java");
    usage.clientId = ClientKinds.printable(exchange.header().clientId());
    if (watchers.turnsAway(exchange.client())) {
      exchange.client().bar();
      exchange.finish();
      return;
    }
    apis.forEach((key, api) -> response.apiKeys().add(advertise(key, api)));
    exchange.answer(response);
  }

  /** From v5, a client says whom it expects, in case the address has since been given away. */
  private boolean meantAnotherBroker(ApiVersionsRequestData request) {
    return request.clusterId() != null
        && (!request.clusterId().equals(directory.clusterId())
            || request.nodeId() != broker.self().getId());
  }

  /**
   * librdkafka silently stops compressing unless Produce is offered from v0, as Kafka offers it.
   */
  private static ApiVersion advertise(ApiKeys key, Api api) {
    return new ApiVersion()
        .setApiKey(key.id)
        .setMinVersion(key == ApiKeys.PRODUCE ? 0 : api.minVersion())
        .setMaxVersion(api.maxVersion());
  }
}
