package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

class SmallHeapIT {
  private static final String TOPIC = "scans";
  private static final int PARTITIONS = 6;

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void theLargestBatchesAreStoredOrRefusedAndEndNoNode() throws Exception {
    sendLargestBatches("64m");

    realm.assertUnharmed();
  }

  @Test
  void aBatchThatIsTooLargeForTheHeapIsRefusedWithItsCause() throws Exception {
    List<Future<RecordMetadata>> sent = sendLargestBatches("256m");

    assertThat(sent)
        .allSatisfy(
            it ->
                assertThatThrownBy(it::get)
                    .hasCauseInstanceOf(RecordTooLargeException.class)
                    .hasMessageContaining("heap is too small"));
    realm.assertUnharmed();
  }

  /**
   * Here the heap shrinks. An earlier release, with its wider limits, can leave such a disk too.
   */
  @Test
  @ExpectedToFail(
      value = "all of a node's state is in its heap, and nothing may be dropped",
      withExceptions = AssertionError.class)
  void aNodeStartsWithMoreStateThanItsLimitsWouldLetIn() throws Exception {
    realm.up("main", 1, "--heap", "512m");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", realm.bootstrap("main")))) {
      var topics = IntStream.range(0, 3).mapToObj(i -> new NewTopic(TOPIC + i, 10_000, (short) 1));
      admin.createTopics(topics.toList()).all().get();
    }
    realm.kill(1001);
    Files.writeString(Path.of(realm.node(1001).data()).resolveSibling("jvm.options"), "-Xmx64m");

    realm.local("start", 1001);

    realm.awaitHealthy();
  }

  private List<Future<RecordMetadata>> sendLargestBatches(String heap) throws Exception {
    realm.up("main", 1, "--heap", heap);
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
      return IntStream.range(0, PARTITIONS)
          .mapToObj(i -> producer.send(new ProducerRecord<>(TOPIC, i, null, new byte[16_000_000])))
          .toList();
    }
  }
}
