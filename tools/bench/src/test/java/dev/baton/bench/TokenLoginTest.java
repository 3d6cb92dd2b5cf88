package dev.baton.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.security.oauthbearer.JwtValidator;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class TokenLoginTest {
  /** Kafka's client makes it in this way, and does not declare the library that it needs. */
  @Test
  void theClientsDefaultValidatorOfTokensLoads() throws Exception {
    try (var validator =
        Utils.newInstance(
            SaslConfigs.DEFAULT_SASL_OAUTHBEARER_JWT_VALIDATOR_CLASS, JwtValidator.class)) {
      assertThat(validator).isNotNull();
    }
  }
}
