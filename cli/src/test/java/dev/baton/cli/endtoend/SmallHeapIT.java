package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

class SmallHeapIT {
  private static final String TOPIC = "scans";
  private static final int PARTITIONS = 6;

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  @ExpectedToFail(
      value = "each budget admits one batch of any size, and each stage holds a copy of it",
      withExceptions = AssertionError.class)
  void theLargestBatchesAreStoredOrRefusedAndEndNoNode() throws Exception {
    realm.up("main", 1, "--heap", "64m");
    String servers = realm.bootstrap("main");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      var topic = new NewTopic(TOPIC, PARTITIONS, (short) 1);
      admin
          .createTopics(List.of(topic.configs(Map.of("max.message.bytes", "16777216"))))
          .all()
          .get();
    }
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers", servers,
            "max.request.size", 17_000_000,
            "buffer.memory", 128_000_000,
            "request.timeout.ms", 9_000,
            "delivery.timeout.ms", 10_000);
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(config, bytes, bytes)) {
      for (int partition = 0; partition < PARTITIONS; partition++) {
        var _ = producer.send(new ProducerRecord<>(TOPIC, partition, null, new byte[16_000_000]));
      }
    }

    Path log = Path.of(realm.nodes().getFirst().data()).resolveSibling("node.log");
    assertThat(Files.readString(log)).doesNotContain("OutOfMemoryError");
  }
}
