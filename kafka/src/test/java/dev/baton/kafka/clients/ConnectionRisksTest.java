package dev.baton.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.model.PartitionId;
import dev.baton.core.proto.ClientRecord;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionRisksTest {
  private final ClientProfile profile = new ClientProfile();

  @ParameterizedTest
  @CsvSource({
    "apache-kafka-java, 4.4.0, 13, true, true, ''",
    "apache-kafka-java, 2.8.2, 9, false, false, NO_IDEMPOTENCE NO_ACKS",
    "sarama, v1.50.0, 6, true, true, ''",
    "sarama, v1.50.0, 6, false, false, NO_IDEMPOTENCE LOSES_AT_STOP",
    "sarama, v1.45.0, 7, false, true, NO_IDEMPOTENCE REORDERS_AT_STOP",
    "sarama, v1.45.0, 7, true, true, FAILS_AT_STOP",
    "kgo, 1.18, 11, false, false, NO_IDEMPOTENCE NO_ACKS SLOW_TO_FOLLOW"
  })
  void ofAProducer(
      String software,
      String version,
      short produce,
      boolean idempotent,
      boolean acks,
      String risks) {
    profile.introduced(software, version, "app", (short) 3, 0);
    profile.produced(new PartitionId(7, 0), produce, idempotent);
    profile.recognize(ByteString.copyFrom(new byte[100]), acks);

    assertThat(risksAt(0)).isEqualTo(risks);
  }

  @Test
  void saramaIsAtRiskOnlyWhileNoCommitWouldSendItOn() {
    profile.introduced("sarama", "v1.50.0", "app", (short) 3, 0);
    profile.sentGroupRequest(ApiKeys.HEARTBEAT, 0);
    profile.usage().isMember("group", "member", 0);
    profile.sentGroupRequest(ApiKeys.OFFSET_COMMIT, 0);

    assertThat(risksAt(1_000)).isEmpty();
    assertThat(risksAt(20_000)).isEqualTo("SKIPS_AT_REJOIN");
    profile.usage().left();
    assertThat(risksAt(20_000)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "3.9.0, CONSUMER_GROUP_HEARTBEAT, SKIPS_AT_NEW_LEADER",
    "3.9.0, HEARTBEAT, ''",
    "4.0.0, CONSUMER_GROUP_HEARTBEAT, ''"
  })
  void ofAJavaMember(String version, ApiKeys heartbeat, String risks) {
    profile.introduced("apache-kafka-java", version, "app", (short) 3, 0);
    profile.sentGroupRequest(heartbeat, 0);
    profile.usage().isMember("group", "member", 0);

    assertThat(risksAt(0)).isEqualTo(risks);
  }

  /** A shaded jar gives no version, and a coordinator's connection may carry nothing else. */
  @Test
  void itsHeartbeatProvesThatAMemberIsOfJava4() {
    profile.introduced("apache-kafka-java", "unknown", "app", (short) 4, 0);
    profile.sent(ApiKeys.CONSUMER_GROUP_HEARTBEAT, (short) 1, "app");
    profile.usage().isMember("group", "member", 0);

    assertThat(risksAt(0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"kafkajs, 1, REPEATS_AT_REJOIN", "app, 1, REPEATS_AT_REJOIN", "sarama, 2, ''"})
  void ofAProducerThatCommitsOffsets(String clientId, short version, String risks) {
    profile.sent(ApiKeys.TXN_OFFSET_COMMIT, version, clientId);
    profile.sentTransactionRequest(ApiKeys.TXN_OFFSET_COMMIT, version, 0);

    assertThat(risksAt(0)).isEqualTo(risks);
  }

  @Test
  void transactionalKafkaPythonIsAtRisk() {
    profile.sent(ApiKeys.TXN_OFFSET_COMMIT, (short) 2, "kafka-python-producer-1");
    profile.sentTransactionRequest(ApiKeys.TXN_OFFSET_COMMIT, (short) 2, 0);

    assertThat(risksAt(0)).isNotEmpty();
  }

  private String risksAt(long nowMs) {
    ClientRecord.Builder record = ClientRecord.newBuilder().setOpen(true);
    ConnectionRisks.describe(profile, record, nowMs);
    return String.join(" ", record.getRisksList().stream().map(Enum::name).toList());
  }
}
