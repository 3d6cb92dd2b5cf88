package dev.baton.groups;

import dev.baton.core.api.Broker;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;

/** Kafka's group requests, on whichever node a client reached. */
@SuppressWarnings("DoNotCallSuggester")
public final class GroupApi {
  public record Versions(short min, short max) {}

  /** A connection. Its id is random, and its time is the wall clock's. */
  public record Client(String host, long connectionId, long connectedAtMs) {}

  public GroupApi(Broker broker) {}

  public static Map<ApiKeys, Versions> supported() {
    return Map.of();
  }

  /** The request must not refer to a buffer that is released before {@code done} is called. */
  public void handle(
      Client client, RequestHeader header, ApiMessage request, Consumer<ApiMessage> done) {
    throw new UnsupportedOperationException();
  }
}
