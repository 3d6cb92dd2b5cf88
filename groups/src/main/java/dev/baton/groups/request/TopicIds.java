package dev.baton.groups.request;

import com.google.protobuf.ByteString;
import dev.baton.core.api.Catalog;
import dev.baton.core.proto.Topic;
import java.nio.ByteBuffer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Kafka's topic ids. They are the same in every cluster of a realm, and never used again. */
public final class TopicIds {
  private TopicIds() {}

  public static Uuid of(Catalog catalog, Topic topic) {
    return of(catalog.realmId(), topic);
  }

  public static Uuid of(long realmId, Topic topic) {
    if (topic.getKafkaId().isEmpty()) {
      return new Uuid(realmId, topic.getNumber());
    }
    ByteBuffer id = topic.getKafkaId().asReadOnlyByteBuffer();
    return new Uuid(id.getLong(), id.getLong());
  }

  /** The form in which the catalog keeps the id that an adopted Kafka gave a topic. */
  public static ByteString bytesOf(Uuid id) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(id.getMostSignificantBits())
            .putLong(id.getLeastSignificantBits())
            .flip());
  }

  /** The topic with this id, if the catalog shows it. */
  public static @Nullable Topic find(Catalog catalog, Uuid id) {
    long number = id.getLeastSignificantBits();
    boolean ours = id.getMostSignificantBits() == catalog.realmId() && number == (int) number;
    return ours ? catalog.topic((int) number) : catalog.topicWithKafkaId(bytesOf(id));
  }

  public static boolean has(Topic topic, int partition) {
    return partition >= 0 && partition < topic.getFirstLegsCount();
  }
}
