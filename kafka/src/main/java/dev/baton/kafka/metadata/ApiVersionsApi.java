package dev.baton.kafka.metadata;

import dev.baton.kafka.clients.ClientLibrary;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.routing.MetadataCache;
import dev.baton.kafka.shedding.ForcedRefresh;
import dev.baton.kafka.shedding.LagMonitors;
import dev.baton.kafka.wire.Api;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.Map;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ApiVersionsResponseData.FinalizedFeatureKey;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.jspecify.annotations.Nullable;

/**
 * ApiVersions. From v5, a client says which cluster and node it expects. One that expects another
 * node of this realm is served, as it is behind a signpost: any node answers for the whole realm,
 * and Kafka's {@code REBOOTSTRAP_REQUIRED} can make Java 4.4 throw.
 */
public final class ApiVersionsApi {
  /**
   * A client that has a live node's address wrong may refresh its metadata here. It keeps
   * connections by node id, so only a close makes it use the right address.
   */
  private static final long MISADDRESSED_STAY_MS = 1_000;

  /** Kafka's 4.4-IV2. Tools take it for the broker's version, which decides what they offer. */
  private static final short METADATA_VERSION = 33;

  /** The consumer protocol of KIP-848. */
  private static final short GROUP_VERSION = 1;

  /** KIP-890's second version, in which each transaction has an epoch of its own. */
  private static final short TRANSACTION_VERSION = 2;

  /**
   * Java takes its features from the node with the highest. Zero was for those without
   * transactions.
   */
  private static final int FEATURES_EPOCH = 1;

  private final Mirror mirror;
  private final MetadataCache metadataCache;
  private final Map<ApiKeys, Api> apis;
  private final LagMonitors monitors;
  private final ForcedRefresh refresh;

  /** Made once the table of APIs is complete. */
  private @Nullable ApiVersionsResponseData offer;

  public ApiVersionsApi(
      Mirror mirror,
      MetadataCache metadataCache,
      Map<ApiKeys, Api> apis,
      LagMonitors monitors,
      ForcedRefresh refresh) {
    this.refresh = refresh;
    this.mirror = mirror;
    this.metadataCache = metadataCache;
    this.apis = apis;
    this.monitors = monitors;
  }

  public void serve(Exchange exchange, ApiVersionsRequestData request) {
    if (!new ApiVersionsRequest(request, exchange.version()).isValid()) {
      exchange.answer(refusal(Errors.INVALID_REQUEST));
      return;
    }
    Client client = exchange.client();
    if (request.clusterId() != null && !request.clusterId().equals(metadataCache.clusterId())) {
      exchange.answer(refusal(Errors.REBOOTSTRAP_REQUIRED));
      // Java closes only its connections to listed nodes, and would keep one to a coordinator.
      client.closeAfterAnswers();
      return;
    }
    ClientProfile profile = client.profile();
    profile.introduced(
        request.clientSoftwareName(),
        request.clientSoftwareVersion(),
        exchange.header().clientId(),
        exchange.version(),
        exchange.header().correlationId());
    if (monitors.turnsAway(client)) {
      client.bar();
      exchange.finish();
      return;
    }
    monitors.admitted(client);
    if (request.nodeId() != mirror.self().getId()
        && metadataCache.serving().containsKey(request.nodeId())) {
      mirror.scheduler().after(MISADDRESSED_STAY_MS, () -> closeUnlessKept(client));
    }
    if (request.nodeId() < 0) {
      refresh.mayBeBootstrap(exchange);
    }
    exchange.answer(profile.has(Trait.SHOWS_AGE_BY_PRODUCE) ? offerToSarama() : offer());
  }

  /** A stranded client has been given this address for another node on purpose. */
  private static void closeUnlessKept(Client client) {
    if (client.profile().keptAtMs() == ClientProfile.NEVER) {
      client.closeAfterAnswers();
    }
  }

  private static ApiVersionsResponseData refusal(Errors error) {
    return new ApiVersionsResponseData().setErrorCode(error.code());
  }

  private ApiVersionsResponseData offer() {
    if (offer == null) {
      var all = new ApiVersionsResponseData();
      apis.forEach((key, api) -> all.apiKeys().add(advertise(key, api)));
      addFeature(all, "metadata.version", METADATA_VERSION);
      addFeature(all, "group.version", GROUP_VERSION);
      addFeature(all, "transaction.version", TRANSACTION_VERSION);
      offer = all.setFinalizedFeaturesEpoch(FEATURES_EPOCH);
    }
    return offer;
  }

  private static void addFeature(ApiVersionsResponseData offer, String name, short level) {
    offer
        .supportedFeatures()
        .add(new SupportedFeatureKey().setName(name).setMinVersion(level).setMaxVersion(level));
    offer
        .finalizedFeatures()
        .add(
            new FinalizedFeatureKey()
                .setName(name)
                .setMinVersionLevel(level)
                .setMaxVersionLevel(level));
  }

  private ApiVersionsResponseData offerToSarama() {
    ApiVersionsResponseData all = offer().duplicate();
    all.apiKeys().find(ApiKeys.PRODUCE.id).setMaxVersion(ClientLibrary.PRODUCE_OFFERED_TO_SARAMA);
    return all;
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
