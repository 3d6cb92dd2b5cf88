package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a real Apache Kafka has made of its logs over time comes through an adoption. */
@Execution(ExecutionMode.SAME_THREAD)
class AdoptedLogsIT {
  private static final TopicPartition COMPACTED = new TopicPartition("compacted", 0);
  private static final TopicPartition TRIMMED = new TopicPartition("trimmed", 0);
  private static final TopicPartition EMPTIED = new TopicPartition("emptied", 0);
  private static final TopicPartition LEDGER = new TopicPartition("ledger", 0);
  private static final String ROLL = "rolls the segment";
  private static final long PRODUCER = 900_000;

  /** Of 10 KB each. */
  private static final int HISTORY_RECORDS = 30_000;

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);

  /** The one adoption of the default test run. */
  @Test
  void cleanedLogsAndOldTransactionsMeanTheSameOnBothSides() throws Exception {
    kafka.up(
        "log.cleaner.backoff.ms=200",
        "transaction.state.log.num.partitions=1",
        "producer.id.expiration.check.interval.ms=200");
    create(LEDGER, cleanedAtOnce("86400000"));
    create(COMPACTED, cleanedAtOnce("0"));
    create(EMPTIED, Map.of("segment.ms", "100"));
    create(TRIMMED, Map.of());
    writeSpentTransactions(List.of(LEDGER, COMPACTED));
    awaitCleaned(
        LEDGER, log -> log.anyMatch(it -> it.isControlBatch() && it.deleteHorizonMs().isPresent()));
    awaitCleaned(
        LEDGER,
        log -> log.anyMatch(it -> it.countOrNull() == 1 && it.lastOffset() > it.baseOffset()));
    awaitCleaned(COMPACTED, log -> log.allMatch(it -> it.baseOffset() >= 2));
    send(EMPTIED, 0);
    set(
        new ConfigResource(ConfigResource.Type.TOPIC, EMPTIED.topic()),
        "cleanup.policy",
        "compact");
    Program.await(
        "a log ends in an empty batch",
        // A retry rolls the segment, and the cleaner then drops the records without keys.
        () ->
            send(EMPTIED, 0, "deleted") == 0
                && both.fetchFromLeader(EMPTIED, 0, 3).getLast().countOrNull() == 0);
    keepProducersFor("1000");
    kafka.adoptBy(realm, 3);
    Program.await(
        "Kafka forgets the producers",
        () ->
            kafka
                .admin()
                .describeProducers(List.of(LEDGER, COMPACTED))
                .all()
                .get()
                .values()
                .stream()
                .allMatch(it -> it.activeProducers().isEmpty()));
    keepProducersFor("86400000");

    both.move("start", "--from", "kafka", "--to", "new", "--hold");
    assertThat(both.ledByBaton()).isEqualTo(4);
    assertThat(readCommitted(EMPTIED)).isEmpty();
    assertTablesAreWhole();
    assertThat(List.of(send(TRIMMED, 0), send(TRIMMED, 3))).containsExactly(0L, 3L);
    kafka.admin().deleteRecords(Map.of(TRIMMED, RecordsToDelete.beforeOffset(6))).all().get();
    realm.baton("move", "report");

    both.move("back");
    assertTablesAreWhole();
    assertThat(send(TRIMMED, 3)).as("the retry of a deleted batch").isEqualTo(3);
    assertThat(readCommitted(TRIMMED)).isEmpty();

    both.move("start", "--from", "kafka", "--to", "new", "--hold");
    assertThat(send(EMPTIED, 3, "deleted")).isEqualTo(3);
    both.move("release", "--accept", "clients");
    try (var producer = producer(Map.of())) {
      for (String value : List.of("replaced", "last")) {
        producer.send(new ProducerRecord<>(LEDGER.topic(), ROLL, value)).get();
      }
    }
    Program.await(
        "Baton compacts what Kafka has",
        () -> readCommitted(LEDGER).stream().noneMatch(it -> it.endsWith("replaced")));
    assertTablesAreWhole();
    realm.baton("verify");
    realm.assertUnharmed();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
  void compactedTrimmedAndTransactionalLogsReadAsTheyDidOnKafka() throws Exception {
    kafka.up(
        "log.cleaner.backoff.ms=200",
        "transactional.id.expiration.ms=3000",
        "transaction.remove.expired.transaction.cleanup.interval.ms=500",
        "transaction.state.log.num.partitions=1");
    create(
        COMPACTED,
        Map.of("cleanup.policy", "compact", "segment.ms", "200", "min.cleanable.dirty.ratio", "0"));
    create(TRIMMED, Map.of());
    create(LEDGER, Map.of());
    writeTransactions();
    writeUntilCompacted();
    for (int batch = 0; batch < 10; batch++) {
      send(TRIMMED, 3 * batch);
    }
    kafka.admin().deleteRecords(Map.of(TRIMMED, RecordsToDelete.beforeOffset(13))).all().get();
    List<TopicPartition> all = List.of(COMPACTED, TRIMMED, LEDGER);
    var onKafka = new HashMap<TopicPartition, List<String>>();
    for (TopicPartition partition : all) {
      onKafka.put(partition, readCommitted(partition));
    }
    assertThat(onKafka.get(LEDGER)).hasSize(20).noneMatch(it -> it.contains("aborted"));

    kafka.adoptBy(realm, 3);
    both.move("start", "--from", "kafka", "--to", "new", "--hold");

    for (TopicPartition partition : all) {
      assertThat(kafka.partition(0, partition).leaderId()).isNotIn(TestKafka.BROKERS);
      assertThat(readCommitted(partition)).isEqualTo(onKafka.get(partition));
      long start = partition.equals(TRIMMED) ? 13 : 0;
      List<RecordBatch> theirs =
          kafka.log(0, partition).stream()
              .filter(it -> it.countOrNull() > 0 && it.nextOffset() > start)
              .toList();
      assertThat(both.fetchFromLeader(partition, start, theirs.getLast().nextOffset()))
          .isEqualTo(theirs);
    }
    realm.baton("move", "report");
    realm.baton("verify");
    realm.assertUnharmed();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
  void aBatchThatOneSideHasStoredGetsItsFirstOffsetFromTheOther() throws Exception {
    kafka.up();
    create(TRIMMED, Map.of());
    create(EMPTIED, Map.of());
    create(LEDGER, Map.of());
    assertThat(List.of(send(TRIMMED, 0), send(TRIMMED, 3), send(EMPTIED, 0)))
        .containsExactly(0L, 3L, 0L);
    kafka.admin().deleteRecords(Map.of(EMPTIED, RecordsToDelete.beforeOffset(3))).all().get();
    kafka.adoptBy(realm, 3);

    both.move("start", "--from", "kafka", "--to", "new", "--hold");
    assertThat(kafka.partition(0, TRIMMED).leaderId()).isNotIn(TestKafka.BROKERS);
    assertThat(List.of(send(TRIMMED, 3), send(TRIMMED, 0), send(TRIMMED, 6)))
        .containsExactly(3L, 0L, 6L);
    assertThat(send(EMPTIED, 3)).isEqualTo(3);
    assertThat(send(LEDGER, 30)).as("a producer that Kafka no longer lists goes on").isZero();
    try (var producer = producer(Map.of())) {
      var later = new ProducerRecord<String, String>(EMPTIED.topic(), "Kafka would never get it");
      later
          .headers()
          .add("baton-deliver-at", ("" + (System.currentTimeMillis() + 60_000)).getBytes(UTF_8));
      assertThatThrownBy(producer.send(later)::get).hasMessageContaining("baton move release");
    }

    both.move("back");
    assertThat(kafka.partition(0, TRIMMED).leaderId()).isIn(TestKafka.BROKERS);
    assertThat(List.of(send(TRIMMED, 6), send(TRIMMED, 9), send(EMPTIED, 3), send(EMPTIED, 6)))
        .containsExactly(6L, 9L, 3L, 6L);
    realm.assertUnharmed();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
  void aLongHistoryAndManyPartitionsMoveUnderLiveWrites() throws Exception {
    kafka.up();
    create(TRIMMED, Map.of());
    byte[] noise = new byte[7_500];
    var random = new Random(1);
    try (var producer = producer(Map.of("batch.size", "200000"))) {
      for (int i = 0; i < HISTORY_RECORDS; i++) {
        random.nextBytes(noise);
        var _ =
            producer.send(
                new ProducerRecord<>(TRIMMED.topic(), Base64.getEncoder().encodeToString(noise)));
      }
    }
    kafka.admin().createTopics(List.of(new NewTopic("wide", 600, (short) 3))).all().get();
    List<TopicPartition> written =
        IntStream.range(0, 12).mapToObj(i -> new TopicPartition("wide", 50 * i)).toList();
    kafka.adoptBy(realm, 3);
    try (var writer = new CountingWriter(kafka.bootstrap(), written)) {
      for (String words :
          List.of(
              "start --from kafka --to new --hold --topics trimmed",
              "start --from kafka --to new",
              "back",
              "start --from kafka --to new")) {
        writer.awaitProgress();
        writer.takeWorstWait();
        long began = System.nanoTime();
        both.move((Object[]) words.split(" ", -1));
        writer.awaitProgress();
        System.out.printf(
            "Worst wait, move %s: %d ms, in %d s%n",
            words,
            writer.takeWorstWait().toMillis(),
            Duration.ofNanos(System.nanoTime() - began).toSeconds());
      }
      assertThat(both.ledByBaton()).isEqualTo(601);
      both.assertEqualLogs(written, writer.stop());
    }
    realm.baton("move", "report");
    realm.baton("verify");
    realm.assertUnharmed();
  }

  @Test
  @EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
  void theReportPassesOnceCompactionIsOff() throws Exception {
    kafka.up("log.cleaner.backoff.ms=86400000");
    create(COMPACTED, cleanedAtOnce("86400000"));
    kafka.adoptBy(realm, 3);
    both.move("start", "--from", "kafka", "--to", "new", "--hold");
    try (var producer = producer(Map.of())) {
      producer.send(new ProducerRecord<>(COMPACTED.topic(), ROLL, "replaced")).get();
      Program.await(
          "only Baton compacts",
          () -> {
            producer.send(new ProducerRecord<>(COMPACTED.topic(), ROLL, "later")).get();
            return readCommitted(COMPACTED).stream().noneMatch(it -> it.endsWith("replaced"));
          });
    }
    realm.baton("move", "report");

    set(
        new ConfigResource(ConfigResource.Type.TOPIC, COMPACTED.topic()),
        "cleanup.policy",
        "delete");

    realm.baton("move", "report");
  }

  private void create(TopicPartition only, Map<String, String> configs) throws Exception {
    kafka
        .admin()
        .createTopics(
            List.of(new NewTopic(only.topic(), Map.of(0, TestKafka.BROKERS)).configs(configs)))
        .all()
        .get();
  }

  private static Map<String, String> cleanedAtOnce(String tombstoneMs) {
    return Map.of(
        "cleanup.policy", "compact",
        "segment.ms", "100",
        "min.cleanable.dirty.ratio", "0",
        "delete.retention.ms", tombstoneMs);
  }

  private void keepProducersFor(String ms) throws Exception {
    set(new ConfigResource(ConfigResource.Type.BROKER, ""), "producer.id.expiration.ms", ms);
  }

  private void set(ConfigResource resource, String config, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(config, value), AlterConfigOp.OpType.SET);
    kafka.admin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  /** A commit is replaced whole, another loses its last record, and the last transaction aborts. */
  private void writeSpentTransactions(List<TopicPartition> tables) throws Exception {
    try (var producer = producer(Map.of("transactional.id", "job", "linger.ms", "10000"))) {
      producer.initTransactions();
      for (String rows : List.of("a=replaced", "a=kept b=replaced", "b=kept", "a=aborted")) {
        producer.beginTransaction();
        for (TopicPartition table : tables) {
          for (String row : rows.split(" ", -1)) {
            var _ =
                producer.send(
                    new ProducerRecord<>(table.topic(), row.substring(0, 1), row.substring(2)));
          }
        }
        producer.flush();
        if (rows.endsWith("aborted")) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
  }

  private void awaitCleaned(TopicPartition table, Predicate<Stream<RecordBatch>> isCleaned)
      throws Exception {
    try (var producer = producer(Map.of())) {
      Program.await(
          "Kafka has cleaned " + table,
          () -> {
            long last = producer.send(new ProducerRecord<>(table.topic(), ROLL, "")).get().offset();
            return isCleaned.test(both.fetchFromLeader(table, 0, last).stream());
          });
    }
  }

  private void assertTablesAreWhole() throws Exception {
    for (TopicPartition table : List.of(LEDGER, COMPACTED)) {
      assertThat(AdoptedKafka.readCommitted(kafka.bootstrap(), table))
          .filteredOn(it -> !it.key().equals(ROLL))
          .extracting(it -> it.offset() + " " + it.key() + "=" + it.value())
          .containsExactly("2 a=kept", "5 b=kept");
    }
  }

  /** Two producers' transactions overlap, and every second one aborts. */
  private void writeTransactions() throws Exception {
    try (var one = producer(Map.of("transactional.id", "one"));
        var other = producer(Map.of("transactional.id", "other"))) {
      one.initTransactions();
      other.initTransactions();
      for (int i = 0; i < 20; i++) {
        one.beginTransaction();
        other.beginTransaction();
        other.send(new ProducerRecord<>(LEDGER.topic(), "aborted " + i)).get();
        one.send(new ProducerRecord<>(LEDGER.topic(), "committed " + i)).get();
        one.commitTransaction();
        other.abortTransaction();
      }
    }
    Program.await(
        "Kafka forgets them", () -> kafka.admin().listTransactions().all().get().isEmpty());
  }

  /** Leaves gaps, batches with holes and an empty batch, and then stops both sides' cleaners. */
  private void writeUntilCompacted() throws Exception {
    try (var outdated = producer(Map.of())) {
      outdated.send(new ProducerRecord<>(COMPACTED.topic(), "common", "first")).get();
    }
    try (var producer = producer(Map.of("compression.type", "lz4", "linger.ms", "1000"))) {
      for (int i = 0; i < 50; i++) {
        for (String key : List.of("common", i % 5 == 0 ? "only " + i : "common", "common")) {
          var _ = producer.send(new ProducerRecord<>(COMPACTED.topic(), key, "value " + i));
        }
        producer.flush();
      }
      Thread.sleep(300);
      var _ = producer.send(new ProducerRecord<>(COMPACTED.topic(), "last", ROLL));
    }
    Program.await("Kafka has compacted", () -> readCommitted(COMPACTED).size() == 12);
    set(
        new ConfigResource(ConfigResource.Type.TOPIC, COMPACTED.topic()),
        "min.compaction.lag.ms",
        "86400000");
    List<RecordBatch> log = kafka.log(0, COMPACTED);
    assertThat(log)
        .anyMatch(it -> it.countOrNull() == 0)
        .anyMatch(it -> it.countOrNull() == 1 && it.lastOffset() > it.baseOffset());
    assertThat(IntStream.range(1, log.size()))
        .anyMatch(i -> log.get(i).baseOffset() > log.get(i - 1).nextOffset());
  }

  private KafkaProducer<String, String> producer(Map<String, String> more) {
    var config = new HashMap<String, Object>(more);
    config.put("bootstrap.servers", kafka.bootstrap());
    return new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
  }

  private List<String> readCommitted(TopicPartition partition) throws Exception {
    return AdoptedKafka.readCommitted(kafka.bootstrap(), partition).stream()
        .map(
            it ->
                "%d %d %s %s=%s"
                    .formatted(it.offset(), it.timestamp(), it.leaderEpoch(), it.key(), it.value()))
        .toList();
  }

  /** Sends three records from this sequence on to whoever leads, and gives their offset. */
  private long send(TopicPartition partition, int sequence) throws Exception {
    return send(partition, sequence, null);
  }

  /** With a key, they are its tombstones. */
  private long send(TopicPartition partition, int sequence, String key) throws Exception {
    long nowMs = System.currentTimeMillis();
    SimpleRecord[] three =
        IntStream.range(sequence, sequence + 3)
            .mapToObj(
                it ->
                    key == null
                        ? new SimpleRecord(nowMs, ("" + it).getBytes(UTF_8))
                        : new SimpleRecord(nowMs, key.getBytes(UTF_8), null))
            .toArray(SimpleRecord[]::new);
    var batch =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, PRODUCER, (short) 0, sequence, three));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(List.of(batch)));
    var offset = new AtomicLong();
    // Like a real producer, it retries on its connection, which shows that no earlier batch waits.
    try (var client = new RawClient(both.leaderAddress(partition))) {
      Program.await(
          "the leader takes the batch",
          () -> {
            var answer =
                ((ProduceResponseData) client.call(RawClient.Request.of(request, 9)))
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .getFirst();
            assertThat(Errors.forCode(answer.errorCode()))
                .isIn(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
            offset.set(answer.baseOffset());
            return answer.errorCode() == Errors.NONE.code();
          });
    }
    return offset.get();
  }
}
