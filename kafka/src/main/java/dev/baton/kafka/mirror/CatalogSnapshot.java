package dev.baton.kafka.mirror;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Access;
import dev.baton.core.api.Catalog;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Topic;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The catalog at one moment. It never changes, so all client loops share it. */
final class CatalogSnapshot implements Catalog {
  private final long realmId;
  private final long version;
  private final List<Topic> topics;
  private final Map<String, Topic> byName;
  private final Int2ObjectHashMap<Topic> byNumber = new Int2ObjectHashMap<>();
  private final Map<String, String> realmConfigs;
  private final Map<ByteString, Topic> byKafkaId = new HashMap<>();
  private final AdoptedKafka adoptedKafka;
  private final Access access;
  private final int featureLevel;

  private CatalogSnapshot(Catalog catalog, Access access) {
    this.realmId = catalog.realmId();
    this.version = catalog.version();
    this.topics = List.copyOf(catalog.topics());
    this.byName = HashMap.newHashMap(topics.size());
    this.realmConfigs = Map.copyOf(catalog.realmConfigs());
    this.adoptedKafka = catalog.adoptedKafka();
    this.access = access;
    this.featureLevel = catalog.featureLevel();
    for (Topic topic : topics) {
      byName.put(topic.getName(), topic);
      byNumber.put(topic.getNumber(), topic);
      if (!topic.getKafkaId().isEmpty()) {
        byKafkaId.put(topic.getKafkaId(), topic);
      }
    }
  }

  static CatalogSnapshot of(Catalog catalog) {
    return new CatalogSnapshot(catalog, catalog.access().snapshot());
  }

  /** This one, if the catalog has not changed. */
  CatalogSnapshot following(Catalog catalog) {
    if (catalog.access().version() != access.version()) {
      return of(catalog);
    }
    return catalog.version() == version ? this : new CatalogSnapshot(catalog, access);
  }

  @Override
  public long realmId() {
    return realmId;
  }

  @Override
  public long version() {
    return version;
  }

  @Override
  public Collection<Topic> topics() {
    return topics;
  }

  @Override
  public @Nullable Topic topic(String name) {
    return byName.get(name);
  }

  @Override
  public @Nullable Topic topic(int number) {
    return byNumber.get(number);
  }

  @Override
  public Map<String, String> realmConfigs() {
    return realmConfigs;
  }

  @Override
  public AdoptedKafka adoptedKafka() {
    return adoptedKafka;
  }

  @Override
  public @Nullable Topic topicWithKafkaId(ByteString id) {
    return byKafkaId.get(id);
  }

  @Override
  public Access access() {
    return access;
  }

  @Override
  public int featureLevel() {
    return featureLevel;
  }
}
