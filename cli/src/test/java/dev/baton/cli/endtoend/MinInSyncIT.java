package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A topic that asks for all three replicas, where a majority would do for any other. */
class MinInSyncIT {
  private static final String TOPIC = "ledger";

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void acksAllIsRefusedWhileAReplicaIsDownAndAcksOneIsNot() throws Exception {
    realm.up("main", 3);
    String servers = realm.bootstrap("main");
    var topic = new NewTopic(TOPIC, 1, (short) 3).configs(Map.of("min.insync.replicas", "3"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      admin.createTopics(List.of(topic)).all().get();
    }
    assertThat(send("all", Integer.MAX_VALUE)).isZero();

    realm.local("stop", 1003);

    assertThat(send("1", Integer.MAX_VALUE)).isEqualTo(1);
    assertThatThrownBy(() -> send("all", 0))
        .cause()
        .isInstanceOf(NotEnoughReplicasException.class)
        .hasMessageContaining("min.insync.replicas is 3, and 2 of");

    realm.local("start", 1003);
    realm.awaitHealthy();

    assertThat(send("all", Integer.MAX_VALUE)).as("the refused batch took no offset").isEqualTo(2);
  }

  /** Gives the record's offset. */
  private long send(String acks, int retries) throws Exception {
    Map<String, Object> config =
        Map.of("bootstrap.servers", realm.bootstrap("main"), "acks", acks, "retries", retries);
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      return producer.send(new ProducerRecord<>(TOPIC, "entry")).get().offset();
    }
  }
}
