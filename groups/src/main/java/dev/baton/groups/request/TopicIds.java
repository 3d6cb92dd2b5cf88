package dev.baton.groups.request;

import dev.baton.core.api.Catalog;
import dev.baton.core.proto.Topic;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Kafka's topic ids. They are the same in every cluster of a realm, and never used again. */
public final class TopicIds {
  private TopicIds() {}

  public static Uuid of(Catalog catalog, Topic topic) {
    return of(catalog.realmId(), topic);
  }

  public static Uuid of(long realmId, Topic topic) {
    return new Uuid(realmId, topic.getNumber());
  }

  /** The topic with this id, if the catalog shows it. */
  public static @Nullable Topic find(Catalog catalog, Uuid id) {
    long number = id.getLeastSignificantBits();
    boolean ours = id.getMostSignificantBits() == catalog.realmId() && number == (int) number;
    return ours ? catalog.topic((int) number) : null;
  }

  public static boolean has(Topic topic, int partition) {
    return partition >= 0 && partition < topic.getFirstLegsCount();
  }
}
