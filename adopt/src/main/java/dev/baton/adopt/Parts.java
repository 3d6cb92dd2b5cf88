package dev.baton.adopt;

import dev.baton.adopt.link.KafkaCluster;
import dev.baton.adopt.link.KafkaRelay;
import dev.baton.core.api.Sender;
import dev.baton.core.proto.KafkaNotes;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiMessage;

/** All that one node runs for a connection to Kafka, in either way of adopting it. */
interface Parts {
  KafkaCluster kafka();

  KafkaRelay relay();

  /** Adds what only this way knows. */
  void addNotes(KafkaNotes.Builder notes);

  /** See {@link dev.baton.kafka.adopted.KafkaSide#relay}. */
  CompletableFuture<ApiMessage> relay(ApiMessage request, short version, Sender sender);

  void close();
}
