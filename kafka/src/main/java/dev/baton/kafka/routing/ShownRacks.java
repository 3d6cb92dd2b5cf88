package dev.baton.kafka.routing;

import dev.baton.core.api.Catalog;
import dev.baton.core.model.Adoptions;
import dev.baton.core.model.FeatureLevel;
import dev.baton.kafka.clients.ClientLibrary.Trait;
import dev.baton.kafka.clients.ClientProfile;
import org.apache.kafka.common.message.MetadataRequestData;

/**
 * Decides who is told the nodes' racks. A classic Java group with {@code client.rack} rebalances
 * whenever the racks of a partition's replicas change, which any handoff can do. So Java consumers
 * are told none, as the protocol allows. They need none to read within their zones.
 *
 * <p>All answers to one consumer must agree, on any connection to any node. So the rules go by its
 * settings alone, and wait until no earlier release and no adopted Kafka answers it.
 */
public final class ShownRacks {

  private ShownRacks() {}

  /** An admin client never allows new topics where it asks for partitions. */
  public static boolean areLeftOut(
      ClientProfile client, MetadataRequestData request, Catalog catalog) {
    boolean asksForTopics = request.topics() == null || !request.topics().isEmpty();
    return mayBeLeftOut(client, catalog)
        && asksForTopics
        && client.produceVersion() < 0
        && (client.clientId().contains("consumer")
            || (request.allowAutoTopicCreation() && !client.clientId().contains("producer")));
  }

  /** Whether they are for some clients of this one's library. */
  public static boolean mayBeLeftOut(ClientProfile client, Catalog catalog) {
    return client.has(Trait.REJOINS_AT_NEW_RACKS)
        && catalog.featureLevel() >= FeatureLevel.STEADY_RACKS
        && !Adoptions.isUnderWay(catalog.adoptedKafka());
  }
}
