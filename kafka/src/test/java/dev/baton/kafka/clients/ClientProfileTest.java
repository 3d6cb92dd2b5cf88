package dev.baton.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.clients.ClientLibrary.Trait;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClientProfileTest {
  @ParameterizedTest
  @CsvSource({
    "3.9.1,               4, 12, false, false",
    "7.6.0-ccs,           3, 12, false, false",
    "7.9.2-ce,            4, 12, false, false",
    "3.7.0.redhat-00007,  3, 12, false, false",
    "unknown,             3, 12, false, false",
    "4.0.0,               4, 13, true,  true",
    "8.0.0-ccs,           4, 13, true,  true",
    "unknown,             4, 13, true,  true",
    "4.4.0,               5, 13, true,  false",
    "8.4.0-ccs,           5, 13, true,  false",
    "unknown,             5, 13, true,  false"
  })
  void aJavaClientIsKnownUnderAnyVendorsVersion(
      String version, short apiVersions, short metadata, boolean rebootstraps, boolean awaits) {
    var profile = new ClientProfile();
    profile.introduced("apache-kafka-java", version, "app", apiVersions, 0);
    profile.sent(ApiKeys.METADATA, metadata, "app");

    assertThat(profile.has(Trait.OBEYS_REBOOTSTRAP)).isEqualTo(rebootstraps);
    assertThat(profile.has(Trait.NEVER_BOOTSTRAPS_AGAIN)).isNotEqualTo(rebootstraps);
    assertThat(profile.has(Trait.AWAITS_REMEMBERED_LEADERS)).isEqualTo(awaits);
  }
}
