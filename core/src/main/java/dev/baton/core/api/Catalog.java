package dev.baton.core.api;

import com.google.protobuf.ByteString;
import dev.baton.core.model.FeatureLevel;
import dev.baton.core.proto.AdoptedKafka;
import dev.baton.core.proto.Topic;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This node's copy of the realm's topics. It may lag, so absence proves nothing by itself. */
public interface Catalog {
  /** The same for all clusters of a realm. Kafka's cluster id and topic ids derive from it. */
  long realmId();

  /** Rises whenever a topic changes. */
  long version();

  /** The users' topics, without those being deleted. */
  Collection<Topic> topics();

  @Nullable Topic topic(String name);

  @Nullable Topic topic(int number);

  /** Kafka's cluster-wide broker configs. Topics' defaults have their topic configs' names. */
  default Map<String, String> realmConfigs() {
    return Map.of();
  }

  /** The default instance, unless the realm was founded to take over a Kafka cluster. */
  default AdoptedKafka adoptedKafka() {
    return AdoptedKafka.getDefaultInstance();
  }

  /** The topic that has this id from that cluster. */
  default @Nullable Topic topicWithKafkaId(ByteString id) {
    return null;
  }

  Access access();

  /** The realm's feature level. A stand-in for the catalog has the latest. */
  default int featureLevel() {
    return FeatureLevel.LATEST;
  }
}
