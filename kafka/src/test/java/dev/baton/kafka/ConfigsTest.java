package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.write;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.APPEND;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.DELETE;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.SET;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.SUBTRACT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigsTest extends OnFakeRealm {
  private static final ConfigResource ORDERS = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
  private static final ConfigResource REALM = new ConfigResource(ConfigResource.Type.BROKER, "");
  private static final ConfigResource NODE = new ConfigResource(ConfigResource.Type.BROKER, "1");

  @AutoClose
  private final Admin admin = Admin.create(Map.of("bootstrap.servers", realm.old.bootstrap()));

  @ParameterizedTest
  @CsvSource({
    "max.message.bytes, 134217728",
    "local.retention.ms, 86400000",
    "compression.zstd.level, -7",
    "leader.replication.throttled.replicas, *",
    "message.format.version, 2.8-IV1",
    "message.downconversion.enable, false",
    "message.timestamp.difference.max.ms, 9223372036854775807"
  })
  void aConfigReadsBackAsItWasSet(String name, String value) throws Exception {
    alter(ORDERS, SET, name, value);

    assertThat(config(ORDERS, name).value()).isEqualTo(value);
    assertThat(config(ORDERS, name).isDefault()).isFalse();
  }

  @Test
  void aRealmsDefaultBindsTheTopicsThatSetNoneOfTheirOwn() throws Exception {
    alter(REALM, SET, "message.max.bytes", "500");
    assertThat(write(client, 0, batch(600)).errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());

    alter(ORDERS, SET, "max.message.bytes", "900");
    assertThat(write(client, 0, batch(600)).errorCode()).isZero();
    assertThat(config(ORDERS, "max.message.bytes").synonyms())
        .map(it -> it.source() + ":" + it.name() + "=" + it.value())
        .containsExactly(
            "DYNAMIC_TOPIC_CONFIG:max.message.bytes=900",
            "DYNAMIC_DEFAULT_BROKER_CONFIG:message.max.bytes=500",
            "DEFAULT_CONFIG:message.max.bytes=1048588");
    assertThat(config(NODE, "message.max.bytes").value()).isEqualTo("500");

    alter(ORDERS, DELETE, "max.message.bytes", "");
    alter(REALM, DELETE, "message.max.bytes", "");
    assertThat(write(client, 0, batch(1_000)).errorCode()).isZero();
    assertThat(config(REALM, "message.max.bytes")).isNull();
  }

  @Test
  void aNewTopicTakesTheRealmsPartitionsAndFactor() throws Exception {
    alter(REALM, SET, "num.partitions", "4");
    alter(REALM, SET, "default.replication.factor", "1");

    var made = admin.createTopics(List.of(new NewTopic("a", Optional.empty(), Optional.empty())));

    assertThat(made.numPartitions("a").get()).isEqualTo(4);
    assertThat(made.replicationFactor("a").get()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "log.retention.ms, soon",
    "log.retention.hours, 1",
    "retention.ms, 5",
    "num.partitions, 0",
    "min.insync.replicas, 3",
    "unclean.leader.election.enable, true"
  })
  void theRealmRefusesWhatItWouldNotHonour(String name, String value) {
    assertThatThrownBy(() -> alter(REALM, SET, name, value))
        .hasCauseInstanceOf(InvalidRequestException.class)
        .hasMessageContaining(name);
    assertThat(realm.get(realm::realmConfigs)).isEmpty();
  }

  @Test
  void aNodeKeepsOnlyItsThrottles() throws Exception {
    String throttle = "leader.replication.throttled.rate";
    alter(NODE, SET, throttle, "1000");

    assertThat(config(NODE, throttle).value()).isEqualTo("1000");
    assertThat(config(new ConfigResource(ConfigResource.Type.BROKER, "2"), throttle)).isNull();
    assertThatThrownBy(() -> alter(NODE, SET, "log.retention.ms", "5"))
        .hasMessageContaining("--entity-default");
  }

  @Test
  void aGroupHasASessionTimeoutOfItsOwn() throws Exception {
    String timeout = "consumer.session.timeout.ms";
    var group = new ConfigResource(ConfigResource.Type.GROUP, "a/b");
    alter(group, SET, timeout, "50000");

    assertThat(config(group, timeout).value()).isEqualTo("50000");
    assertThat(config(new ConfigResource(ConfigResource.Type.GROUP, "a"), timeout).isDefault())
        .isTrue();
    assertThat(admin.listConfigResources().all().get()).contains(group, ORDERS, NODE);
    assertThatThrownBy(() -> alter(group, SET, timeout, "1"))
        .hasCauseInstanceOf(InvalidConfigurationException.class);
  }

  @Test
  void aListIsAppendedToAndSubtractedFrom() throws Exception {
    String list = "follower.replication.throttled.replicas";
    alter(ORDERS, APPEND, list, "0:1, 0:2");
    alter(ORDERS, APPEND, list, "0:2,1:2");
    alter(ORDERS, SUBTRACT, list, "0:1");

    assertThat(config(ORDERS, list).value()).isEqualTo("0:2,1:2");
    assertThatThrownBy(() -> alter(ORDERS, APPEND, list, "*"))
        .hasCauseInstanceOf(InvalidConfigurationException.class);
  }

  @Test
  void aTopicsLagIsCheckedAgainstTheRealms() throws Exception {
    alter(REALM, SET, "log.cleaner.max.compaction.lag.ms", "10");

    assertThatThrownBy(() -> alter(ORDERS, SET, "min.compaction.lag.ms", "11"))
        .hasCauseInstanceOf(InvalidConfigurationException.class);
  }

  private void alter(
      ConfigResource resource, AlterConfigOp.OpType operation, String name, String value)
      throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), operation);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  private ConfigEntry config(ConfigResource resource, String name) throws Exception {
    return admin
        .describeConfigs(List.of(resource), new DescribeConfigsOptions().includeSynonyms(true))
        .all()
        .get()
        .get(resource)
        .get(name);
  }
}
