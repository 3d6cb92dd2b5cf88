package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.cli.comparison.Target;
import dev.baton.cli.comparison.Wire;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A local realm creates a topic at its first write, and that topic obeys the realm's defaults. */
class TopicConfigsIT {
  private static final String TOPIC = "parcels";

  @RegisterExtension final TestRealm realm = new TestRealm();

  @Test
  void producersAreToldTheTimesThatConsumersSee() throws Exception {
    realm.local("up", "--cluster", "main", "--nodes", 1, "--base-port", TestPorts.nextBlock());
    String server = realm.bootstrap("main");
    Map<String, Object> config = Map.of("bootstrap.servers", server);
    try (Admin admin = Admin.create(config)) {
      var defaults =
          List.of(
              set("log.message.timestamp.type", "LogAppendTime"), set("compression.type", "zstd"));
      admin
          .incrementalAlterConfigs(
              Map.of(new ConfigResource(ConfigResource.Type.BROKER, ""), defaults))
          .all()
          .get();
    }
    long startMs = System.currentTimeMillis();
    long firstMs;
    long retriedMs;
    long dueMs;
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      firstMs = producer.send(new ProducerRecord<>(TOPIC, 0, 1L, null, "first")).get().timestamp();
      retriedMs = sendRetried(server);
      dueMs = System.currentTimeMillis() + 2_000;
      var later = new ProducerRecord<String, String>(TOPIC, 0, 1L, null, "later");
      later.headers().add("baton-deliver-at", Long.toString(dueMs).getBytes(UTF_8));
      producer.send(later).get();
    }
    realm.kill(1001);
    realm.local("start", 1001);
    realm.awaitHealthy();

    assertThat(firstMs).isBetween(startMs, retriedMs);
    assertThat(sendRetried(server)).isEqualTo(retriedMs);
    Program.await("the scheduled one appears", () -> read(server).size() >= 3);
    List<String> stored = read(server);
    assertThat(stored).hasSize(3).startsWith("first " + firstMs, "retried " + retriedMs);
    assertThat(Long.parseLong(stored.getLast().replace("later ", "")))
        .isGreaterThanOrEqualTo(dueMs);
  }

  /** Gives the time that the answer names. */
  private static long sendRetried(String server) throws IOException {
    var record = new SimpleRecord(2, "retried".getBytes(UTF_8));
    var batch =
        MemoryRecords.withIdempotentRecords(Compression.gzip().build(), 77, (short) 0, 0, record);
    var request = new ProduceRequestData().setAcks((short) -1);
    var data = List.of(new PartitionProduceData().setRecords(batch));
    request.topicData().add(new TopicProduceData().setName(TOPIC).setPartitionData(data));
    try (var wire = new Wire(new Target(server))) {
      var answer = (ProduceResponseData) wire.call(request, (short) 9).orElseThrow();
      return answer.responses().iterator().next().partitionResponses().getFirst().logAppendTimeMs();
    }
  }

  private static List<String> read(String server) throws Exception {
    return Program.run(
            "kcat", "-C", "-e", "-b", server, "-t", TOPIC, "-X", "check.crcs=true", "-f", "%s %T\n")
        .lines()
        .toList();
  }

  private static AlterConfigOp set(String name, String value) {
    return new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
  }
}
