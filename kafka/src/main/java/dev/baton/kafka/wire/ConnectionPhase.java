package dev.baton.kafka.wire;

import dev.baton.kafka.memory.Limits;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/** What a connection may send. Until it is {@code OPEN}, that is one small request at a time. */
public enum ConnectionPhase {
  /** Only the {@link #LOGIN_APIS}. Nothing else is even parsed. */
  LOGGING_IN,

  /** The same, with room for an OAuth token. */
  BEARER_TOKEN,

  /** After SaslHandshake v0, a frame is a SASL token, with no Kafka header either way. */
  BARE_TOKENS,

  /** It has logged in, or need not. */
  OPEN;

  public static final Set<ApiKeys> LOGIN_APIS =
      Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);

  int requestBytes(short apiKey) {
    if (this != OPEN) {
      return this == BEARER_TOKEN ? Limits.BEARER_REQUEST_BYTES : Limits.LOGIN_REQUEST_BYTES;
    }
    if (apiKey == ApiKeys.LIST_GROUPS.id || apiKey == ApiKeys.LIST_TRANSACTIONS.id) {
      return Limits.LIST_GROUPS_BYTES;
    }
    return apiKey == ApiKeys.PRODUCE.id ? Limits.PRODUCE_BYTES : Limits.REQUEST_BYTES;
  }
}
