package dev.baton.groups.shard;

import dev.baton.core.api.Catalog;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;

/** The topics at one version of the catalog, as Kafka's coordinator reads them. */
final class CatalogImage implements CoordinatorMetadataImage {
  private record Shape(String name, Uuid id, int partitionCount) implements TopicMetadata {
    /** Racks are hashed into a group's metadata, so naming them would rebalance on every move. */
    @Override
    public List<String> partitionRacks(int partition) {
      return new ArrayList<>(); // Kafka sorts it in place.
    }
  }

  private record Delta(
      Set<Uuid> createdTopicIds,
      Set<Uuid> changedTopicIds,
      Set<Uuid> deletedTopicIds,
      CoordinatorMetadataImage image)
      implements CoordinatorMetadataDelta {}

  private final long version;
  private final Map<String, TopicMetadata> byName = new HashMap<>();
  private final Map<Uuid, TopicMetadata> byId = new HashMap<>();

  CatalogImage(Catalog catalog) {
    this(catalog.realmId(), catalog.version(), catalog.topics());
  }

  CatalogImage(long realmId, long version, Collection<Topic> topics) {
    this.version = version;
    for (Topic topic : topics) {
      var shape =
          new Shape(topic.getName(), TopicIds.of(realmId, topic), topic.getFirstLegsCount());
      byName.put(shape.name(), shape);
      byId.put(shape.id(), shape);
    }
  }

  /** As in Kafka, a created topic counts as changed too. */
  CoordinatorMetadataDelta changesSince(CatalogImage old) {
    return new Delta(
        idsWhere(id -> !old.byId.containsKey(id)),
        idsWhere(id -> !topicMetadata(id).equals(old.topicMetadata(id))),
        old.idsWhere(id -> !byId.containsKey(id)),
        old);
  }

  private Set<Uuid> idsWhere(Predicate<Uuid> test) {
    return byId.keySet().stream().filter(test).collect(Collectors.toSet());
  }

  @Override
  public Set<Uuid> topicIds() {
    return byId.keySet();
  }

  @Override
  public Set<String> topicNames() {
    return byName.keySet();
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(Uuid id) {
    return Optional.ofNullable(byId.get(id));
  }

  @Override
  public CoordinatorMetadataDelta emptyDelta() {
    return new Delta(Set.of(), Set.of(), Set.of(), this);
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public boolean isEmpty() {
    return byId.isEmpty();
  }
}
