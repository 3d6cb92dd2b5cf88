package dev.baton.kafka.routing;

import dev.baton.core.api.Catalog;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import org.apache.kafka.common.message.MetadataRequestData;

/**
 * Decides who is told the nodes' racks. A classic group of Java or librdkafka with {@code
 * client.rack} rebalances whenever the racks of a partition's replicas change, which any handoff
 * can do. So their consumers are told none, as the protocol allows. They need none to read within
 * their zones.
 *
 * <p>All answers to one consumer must agree, on any connection to any node. So the rules go by its
 * settings alone, and wait until no earlier release and no adopted Kafka answers it.
 */
public final class ShownRacks {

  private ShownRacks() {}

  /** Nothing in librdkafka's request shows whether it is a consumer's. */
  public static boolean areLeftOut(
      ClientProfile client, MetadataRequestData request, Catalog catalog) {
    if (request.topics() != null && request.topics().isEmpty()) {
      return false;
    }
    return client.has(Trait.REJOINS_AT_REFRESHED_RACKS)
        ? catalog.featureLevel() >= FeatureLevel.STEADY_RACKS_IN_LIBRDKAFKA && isAlone(catalog)
        : mayBeLeftOut(client, catalog) && mayBeJavaConsumer(client, request);
  }

  /** Whether they are for some Java clients, and this is one of that library. */
  public static boolean mayBeLeftOut(ClientProfile client, Catalog catalog) {
    return client.has(Trait.REJOINS_AT_NEW_RACKS) && isAlone(catalog);
  }

  /** An admin client never allows new topics where it asks for partitions. */
  private static boolean mayBeJavaConsumer(ClientProfile client, MetadataRequestData request) {
    return client.produceVersion() < 0
        && (client.clientId().contains("consumer")
            || (request.allowAutoTopicCreation() && !client.clientId().contains("producer")));
  }

  private static boolean isAlone(Catalog catalog) {
    return !Adoptions.isJoined(catalog.adoptedKafka());
  }
}
