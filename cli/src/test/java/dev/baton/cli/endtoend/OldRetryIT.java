package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A retry that is older than the batches which the producer table remembers. */
class OldRetryIT {
  private static final String TOPIC = "ledger";

  @RegisterExtension final TestRealm realm = new TestRealm();

  /** Earlier than the log's first record, so that a search by time finds that one first. */
  private final long sentAtMs = System.currentTimeMillis();

  @Test
  void itGetsItsFirstOffsetAtANodeWithNoReplicaToo() throws Exception {
    realm.up("main", 4);
    String servers = realm.bootstrap("main");
    Node leader = createTopicWithOneRecord(Map.of("bootstrap.servers", servers));
    try (var client = new RawClient(leader.host() + ":" + leader.port())) {
      for (int sequence = 0; sequence < 20; sequence++) {
        assertThat(write(client, sequence)).isEqualTo(1 + sequence);
      }
    }

    assertThat(servers.split(",", -1))
        .hasSize(4)
        .allSatisfy(
            address -> {
              try (var client = new RawClient(address)) {
                assertThat(write(client, 3)).isEqualTo(4);
              }
            });
    realm.assertUnharmed();
  }

  /** Gives its leader. */
  private static Node createTopicWithOneRecord(Map<String, Object> config) throws Exception {
    var text = new StringSerializer();
    try (Admin admin = Admin.create(config);
        var producer = new KafkaProducer<>(config, text, text)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 3))).all().get();
      producer.send(new ProducerRecord<>(TOPIC, "entry")).get();
      return producer.partitionsFor(TOPIC).getFirst().leader();
    }
  }

  private long write(RawClient client, int sequence) throws IOException {
    var record = new SimpleRecord(sentAtMs, new byte[] {(byte) sequence});
    var batch =
        MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, sequence, record);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    var partitions = List.of(new PartitionProduceData().setRecords(batch));
    request.topicData().add(new TopicProduceData().setName(TOPIC).setPartitionData(partitions));
    var answer = (ProduceResponseData) client.call(RawClient.Request.of(request, 7));
    var outcome = answer.responses().iterator().next().partitionResponses().getFirst();
    assertThat(Errors.forCode(outcome.errorCode())).isEqualTo(Errors.NONE);
    return outcome.baseOffset();
  }
}
