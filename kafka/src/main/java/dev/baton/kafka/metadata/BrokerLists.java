package dev.baton.kafka.metadata;

import dev.baton.kafka.routing.Endpoint;
import java.util.Collection;
import java.util.Map;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;

/** The brokers of a Metadata answer. Most answers have the same, and share one list. */
final class BrokerLists {
  private Map<Integer, Endpoint> sharedServing = Map.of();

  /** Read on all client loops, and never changed. */
  private MetadataResponseBrokerCollection shared = new MetadataResponseBrokerCollection();

  @SuppressWarnings("ReferenceEquality") // The directory makes a new map at each change.
  MetadataResponseBrokerCollection of(Map<Integer, Endpoint> serving, Collection<Endpoint> others) {
    if (serving != sharedServing) {
      sharedServing = serving;
      shared = new MetadataResponseBrokerCollection(serving.size());
      serving.values().forEach(node -> shared.add(node.toBroker()));
    }
    if (others.isEmpty()) {
      return shared;
    }
    MetadataResponseBrokerCollection all = shared.duplicate();
    for (Endpoint node : others) {
      if (all.find(node.id()) == null) {
        all.add(node.toBroker());
      }
    }
    return all;
  }
}
