package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.proto.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own Java clients, at their defaults. */
@Timeout(60)
class StockClientsTest {
  private static final TopicPartition FIRST = new TopicPartition(TOPIC, 0);

  @AutoClose private final FakeRealm realm = new FakeRealm(/* protocolLoopServesClients= */ true);

  private Map<String, Object> settings(Map<String, Object> own) {
    Map<String, Object> settings = new HashMap<>(own);
    settings.put("bootstrap.servers", realm.old.bootstrap());
    return settings;
  }

  private KafkaProducer<String, String> producer(Map<String, Object> own) {
    return new KafkaProducer<>(settings(own), new StringSerializer(), new StringSerializer());
  }

  private KafkaConsumer<String, String> consumer() {
    var own =
        Map.<String, Object>of(
            "auto.offset.reset", "earliest", "isolation.level", "read_committed");
    var consumer =
        new KafkaConsumer<>(settings(own), new StringDeserializer(), new StringDeserializer());
    consumer.assign(List.of(FIRST));
    return consumer;
  }

  private static void poll(KafkaConsumer<String, String> consumer, List<String> values) {
    for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(10))) {
      assertThat(record.offset()).isEqualTo(values.size());
      values.add(record.value());
    }
  }

  private static List<String> numbers(int count) {
    return IntStream.range(0, count).mapToObj(Integer::toString).toList();
  }

  @Test
  void aProducerFailsABatchThatMayBeStoredAndGoesOnInANewEpoch() throws Exception {
    realm.createTopic(TOPIC, 1);
    try (var producer = producer(Map.of())) {
      realm.run(() -> realm.old.callStatus = Status.MAY_BE_STORED);
      assertThatThrownBy(producer.send(new ProducerRecord<>(TOPIC, "in doubt"))::get)
          .hasCauseInstanceOf(UnknownServerException.class);
      realm.run(() -> realm.old.callStatus = Status.OK);

      assertThat(producer.send(new ProducerRecord<>(TOPIC, "next")).get().offset()).isZero();
    }
    var next = realm.get(() -> realm.log(TOPIC, 0).batches.getLast().getPayload());
    var stored = MemoryRecords.readableRecords(next.asReadOnlyByteBuffer()).firstBatch();
    assertThat(stored.producerEpoch()).isEqualTo((short) 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void readWhatTheyWroteWith(String codec) {
    realm.createTopic(TOPIC, 1);
    try (var producer = producer(Map.of("compression.type", codec))) {
      numbers(5_000)
          .forEach(
              value -> {
                var _ = producer.send(new ProducerRecord<>(TOPIC, value));
              });
    }
    List<String> read = new ArrayList<>();
    try (var consumer = consumer()) {
      while (read.size() < 5_000) {
        poll(consumer, read);
      }
    }
    assertThat(read).isEqualTo(numbers(5_000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followAMoveUntilTheOldNodeIsNotNeeded(boolean idempotent) throws Exception {
    realm.createTopic(TOPIC, 1);
    List<Future<RecordMetadata>> sends = new ArrayList<>();
    List<String> read = new ArrayList<>();
    try (var producer = producer(Map.of("enable.idempotence", idempotent));
        var consumer = consumer()) {
      boolean moved = false;
      while (realm.get(() -> realm.old.dependentClients != 0 || realm.fresh.calls == 0)) {
        sends.add(producer.send(new ProducerRecord<>(TOPIC, "" + sends.size())));
        poll(consumer, read);
        if (!moved && read.size() > 10) {
          moved = true;
          realm.run(() -> realm.old.vacating = true);
          realm.move(TOPIC, 0);
        }
      }
      realm.run(() -> realm.old.cutOff = true);
      sends.add(producer.send(new ProducerRecord<>(TOPIC, "" + sends.size())));
      while (read.size() < sends.size()) {
        poll(consumer, read);
      }
      for (int i = 0; i < sends.size(); i++) {
        assertThat(read.get((int) sends.get(i).get().offset())).isEqualTo("" + i);
      }
    }
    assertThat(realm.get(() -> realm.log(TOPIC, 0).endOffset)).isEqualTo(sends.size());
  }

  @Test
  void findOffsetsByTimeAndDeleteRecords() throws Exception {
    realm.createTopic(TOPIC, 1);
    try (var producer = producer(Map.of("linger.ms", 10_000, "compression.type", "lz4"));
        var admin = Admin.create(settings(Map.of()))) {
      for (long[] batch : new long[][] {{100, 300, 200}, {250, 900, 400}}) {
        for (long timestamp : batch) {
          var _ = producer.send(new ProducerRecord<>(TOPIC, 0, timestamp, null, "v"));
        }
        producer.flush();
      }
      assertThat(offset(admin, OffsetSpec.latest())).isEqualTo(6);
      assertThat(offset(admin, OffsetSpec.forTimestamp(240))).isEqualTo(1);
      assertThat(offset(admin, OffsetSpec.forTimestamp(901))).isEqualTo(-1);
      assertThat(offset(admin, OffsetSpec.maxTimestamp())).isEqualTo(4);

      assertThat(deleteBefore(admin, 2)).isEqualTo(2);
      assertThat(offset(admin, OffsetSpec.earliest())).isEqualTo(2);
      assertThat(offset(admin, OffsetSpec.forTimestamp(240))).isEqualTo(3);
      assertThatThrownBy(() -> deleteBefore(admin, 7))
          .hasCauseInstanceOf(OffsetOutOfRangeException.class);
      assertThat(deleteBefore(admin, -1)).isEqualTo(6);
    }
  }

  private static long offset(Admin admin, OffsetSpec spec) throws Exception {
    return admin.listOffsets(Map.of(FIRST, spec)).partitionResult(FIRST).get().offset();
  }

  private static long deleteBefore(Admin admin, long offset) throws Exception {
    var result = admin.deleteRecords(Map.of(FIRST, RecordsToDelete.beforeOffset(offset)));
    return result.lowWatermarks().get(FIRST).get().lowWatermark();
  }
}
