package dev.baton.adopt.survey;

import java.util.List;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/** What Baton's Kafka port asks of a client. With no SASL mechanism it has no ACLs either. */
public record OwnPort(boolean encrypted, List<String> mechanisms) {
  public SecurityProtocol protocol() {
    if (mechanisms.isEmpty()) {
      return encrypted ? SecurityProtocol.SSL : SecurityProtocol.PLAINTEXT;
    }
    return encrypted ? SecurityProtocol.SASL_SSL : SecurityProtocol.SASL_PLAINTEXT;
  }
}
