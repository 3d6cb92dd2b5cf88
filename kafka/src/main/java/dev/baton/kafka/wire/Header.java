package dev.baton.kafka.wire;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;

/** What precedes a request's body. The client id is empty if it gave none. */
public record Header(ApiKeys apiKey, short version, int correlationId, String clientId) {
  public RequestHeader toKafka() {
    return new RequestHeader(apiKey, version, clientId, correlationId);
  }
}
