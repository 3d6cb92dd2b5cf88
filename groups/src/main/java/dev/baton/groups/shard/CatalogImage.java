package dev.baton.groups.shard;

import dev.baton.core.api.Catalog;
import dev.baton.core.proto.Topic;
import dev.baton.groups.request.TopicIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.jspecify.annotations.Nullable;

/**
 * The catalog, as Kafka's coordinator reads it. It copies nothing but the topics that the shard has
 * asked for, so neither a new term nor a change costs more for the realm's other topics.
 */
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

  private static final int MIN_UNKNOWN_NAMES = 1_000;

  private final Supplier<Catalog> catalog;
  private final Predicate<String> hasSubscribers;

  /** What Kafka's coordinator has been told, by topic name. */
  private final Map<String, Optional<TopicMetadata>> told = new HashMap<>();

  /** Kafka looks their names up while it takes a change in. */
  private final Map<Uuid, TopicMetadata> justDeleted = new HashMap<>();

  private long version;
  private int pruneAtSize = MIN_UNKNOWN_NAMES;

  CatalogImage(Supplier<Catalog> catalog, Predicate<String> hasSubscribers) {
    this.catalog = catalog;
    this.hasSubscribers = hasSubscribers;
    version = catalog.get().version();
  }

  /** Tells the coordinator what has changed, if anything. Call it before each of its operations. */
  void update(GroupCoordinatorShard groups) {
    if (told.size() >= pruneAtSize) {
      told.entrySet().removeIf(it -> it.getValue().isEmpty() && !hasSubscribers.test(it.getKey()));
      pruneAtSize = 2 * told.size() + MIN_UNKNOWN_NAMES;
    }
    if (catalog.get().version() == version) {
      return;
    }
    version = catalog.get().version();
    var changed = new HashSet<Uuid>();
    told.replaceAll(
        (name, before) -> {
          Optional<TopicMetadata> now = shapeOf(catalog.get().topic(name));
          if (!now.equals(before)) {
            now.ifPresent(topic -> changed.add(topic.id()));
            before
                .filter(topic -> TopicIds.find(catalog.get(), topic.id()) == null)
                .ifPresent(topic -> justDeleted.put(topic.id(), topic));
          }
          return now;
        });
    // Kafka asks only whether any topic is new, to resolve regular expressions again. One may be.
    Set<Uuid> created = Set.of(Uuid.ZERO_UUID);
    groups.onMetadataUpdate(new Delta(created, changed, justDeleted.keySet(), this), this);
    justDeleted.clear();
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(String name) {
    return told.computeIfAbsent(name, _ -> shapeOf(catalog.get().topic(name)));
  }

  @Override
  public Optional<TopicMetadata> topicMetadata(Uuid id) {
    Topic topic = TopicIds.find(catalog.get(), id);
    return topic == null ? Optional.ofNullable(justDeleted.get(id)) : shapeOf(topic);
  }

  @Override
  public Set<Uuid> topicIds() {
    return catalog.get().topics().stream()
        .map(topic -> TopicIds.of(catalog.get(), topic))
        .collect(Collectors.toSet());
  }

  @Override
  public Set<String> topicNames() {
    return catalog.get().topics().stream().map(Topic::getName).collect(Collectors.toSet());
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
    return catalog.get().topics().isEmpty();
  }

  private Optional<TopicMetadata> shapeOf(@Nullable Topic topic) {
    return topic == null
        ? Optional.empty()
        : Optional.of(
            new Shape(
                topic.getName(), TopicIds.of(catalog.get(), topic), topic.getFirstLegsCount()));
  }
}
