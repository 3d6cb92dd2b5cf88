package dev.baton.adopt.envoy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.adopt.BothSides;
import dev.baton.adopt.survey.ServerConfigs;
import dev.baton.core.proto.AccessChange;
import dev.baton.core.proto.Acl;
import dev.baton.core.proto.KafkaQuestion.Kind;
import dev.baton.core.testing.ManualScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.metadata.ClientQuotaRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogLagTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final BothSides sides = new BothSides();
  private CompletableFuture<ServerConfigs> survey =
      CompletableFuture.completedFuture(sides.configs());
  private final CatalogLag lag =
      new CatalogLag(
          scheduler,
          sides,
          new PolledConfigs(scheduler, () -> survey, Runnable::run),
          sides::view,
          () -> 3,
          false,
          _ -> true,
          _ -> false);

  @BeforeEach
  void startInAgreement() {
    sides.start(0);
    assertThat(confirms(Kind.ALL_COPIED)).isTrue();
  }

  @Test
  void aChangeOfQuotasAloneIsNoticed() {
    var anyUser = new ClientQuotaRecord.EntityData().setEntityType("user").setEntityName(null);
    sides.log(
        new ClientQuotaRecord()
            .setEntity(List.of(anyUser))
            .setKey("producer_byte_rate")
            .setValue(1_024));

    assertThat(lag.differences(sides.view()).orElseThrow()).hasSize(1);
  }

  @Test
  void configsAreConfirmedOnlyOnceTheCatalogHasThem() {
    sides.configureInKafka(
        new ConfigResource(ConfigResource.Type.BROKER, ""), "log.retention.ms", "-1");
    assertThat(confirms(Kind.CONFIGS_COPIED)).isFalse();
    assertThat(confirms(Kind.REVOCATIONS_COPIED)).isTrue();

    sides.realmConfigs.put("retention.ms", "-1");
    sides.version++;
    assertThat(confirms(Kind.CONFIGS_COPIED)).isTrue();
  }

  @Test
  void aBrokerThatHasRestartedMayHaveAnotherRetentionInItsFile() {
    survey = new CompletableFuture<>();
    sides.start(0);
    assertThat(confirms(Kind.CONFIGS_COPIED)).isFalse();
    assertThat(confirms(Kind.REVOCATIONS_COPIED)).isTrue();

    survey.complete(sides.configs());
    assertThat(confirms(Kind.CONFIGS_COPIED)).isTrue();
  }

  @Test
  void nothingExpiresWhileTheBrokersDifferInTheirRetention() {
    sides.brokerConfigs.put("log.retention.hours", "168");
    sides.brokers.put(1, Map.of("log.retention.hours", "-1"));
    sides.version++;

    assertThat(confirms(Kind.CONFIGS_COPIED)).isFalse();
    assertThat(lag.doubt().orElseThrow()).contains("retention.ms");
  }

  @Test
  void aTopicThatTheCatalogLacksHoldsUpNeitherExpiryNorLogins() {
    sides.createInKafka("orders");

    assertThat(confirms(Kind.ALL_COPIED)).isFalse();
    assertThat(confirms(Kind.CONFIGS_COPIED)).isTrue();
    assertThat(confirms(Kind.REVOCATIONS_COPIED)).isTrue();
  }

  @Test
  void aGrantThatKafkaLacksIsARevocation() {
    sides.access.apply(
        AccessChange.newBuilder()
            .addAddAcls(Acl.newBuilder().setPrincipal("User:ann").setHost("*"))
            .build());
    sides.version++;

    assertThat(confirms(Kind.REVOCATIONS_COPIED)).isFalse();
  }

  private boolean confirms(Kind kind) {
    var answers = new ArrayList<Boolean>();
    lag.await(kind, sides.view(), answers::add);
    scheduler.runFor(2_100);
    return answers.getFirst();
  }
}
