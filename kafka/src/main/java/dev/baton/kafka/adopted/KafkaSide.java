package dev.baton.kafka.adopted;

import dev.baton.core.api.Sender;
import dev.baton.kafka.routing.Endpoint;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/** The Kafka cluster that is being adopted. Any thread may call it, and any may answer. */
public interface KafkaSide {
  /** Answers one of its brokers, which follows partitions that Baton leads. */
  CompletableFuture<ApiMessage> serveFollower(FetchRequestData request);

  /**
   * Has one of its brokers answer a client's request, under Baton's own login. A change is sent
   * only while its sender waits.
   */
  CompletableFuture<ApiMessage> relay(ApiMessage request, short version, Sender sender);

  /** Whether none of its brokers answers this node. It answers at once. */
  boolean isSilent();

  /**
   * The name of the topic that a retired Kafka describes under an id of its own. It answers at
   * once.
   */
  default Optional<String> placeholder(Uuid id) {
    return Optional.empty();
  }

  /** Completes once a retired Kafka describes these topics as Baton does, or after some seconds. */
  default CompletableFuture<Boolean> awaitTopics(List<String> names) {
    return CompletableFuture.completedFuture(true);
  }

  /** Whether the groups that are now changing sides have arrived within some seconds. */
  default CompletableFuture<Boolean> awaitGroups() {
    return CompletableFuture.completedFuture(true);
  }

  /**
   * Where a client of that listener of Baton's finds the broker, if it is registered. It answers at
   * once.
   */
  @Nullable Endpoint broker(int id, String listener);
}
