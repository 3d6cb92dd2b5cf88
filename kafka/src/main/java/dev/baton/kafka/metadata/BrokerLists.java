package dev.baton.kafka.metadata;

import dev.baton.kafka.routing.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBrokerCollection;

/** The brokers of Metadata answers. Most answers have the same, and share one list. */
final class BrokerLists {
  private static final int MAX_LISTS = 64;

  /** By the nodes that they have beside the serving ones. */
  private final Map<Set<Endpoint>, BrokerList> lists = new HashMap<>();

  private Map<Integer, Endpoint> serving = Map.of();

  /** It may keep {@code others}, which must no longer change. */
  @SuppressWarnings("ReferenceEquality") // The directory makes a new map at each change.
  BrokerList of(Map<Integer, Endpoint> nowServing, Set<Endpoint> others) {
    if (nowServing != serving || lists.size() >= MAX_LISTS) {
      serving = nowServing;
      lists.clear();
    }
    return lists.computeIfAbsent(others, this::servingAnd);
  }

  private BrokerList servingAnd(Set<Endpoint> others) {
    var all = new MetadataResponseBrokerCollection(serving.size() + others.size());
    serving.values().forEach(node -> all.add(node.toBroker()));
    for (Endpoint node : others) {
      if (all.find(node.id()) == null) {
        all.add(node.toBroker());
      }
    }
    return new BrokerList(all);
  }
}
