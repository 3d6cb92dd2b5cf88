package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Batches on their way through Baton to a real Kafka that has no ACLs, and back. */
@EnabledIfSystemProperty(named = "baton.adoption", matches = "true")
class FrontedWritesIT {
  private static final TopicPartition LEDGER = new TopicPartition("ledger", 0);

  @RegisterExtension final TestRealm realm = new TestRealm();
  @RegisterExtension final TestKafka kafka = new TestKafka();
  private final AdoptedKafka both = new AdoptedKafka(kafka, realm);
  private final FrontedKafka fronted = new FrontedKafka(kafka, realm);
  private final long sentAtMs = System.currentTimeMillis();

  @Test
  void theBenchFindsNoViolationAndNoLongWait() throws Exception {
    fronted.upWithoutLogins(3);
    fronted.adopt();
    Path warm = realm.dir().resolve("warm");
    Path stop = realm.dir().resolve("stop");
    try (Program bench =
        Program.start(
            Program.BATON,
            "bench",
            "--bootstrap=" + fronted.baton(),
            "--partitions=12",
            "--rate=200",
            "--planned",
            "--max-wait=3s",
            "--read-back=" + fronted.baton(),
            "--ready-file=" + warm,
            "--stop-file=" + stop)) {
      Program.await("the bench is warm", () -> Files.exists(warm) || !bench.process().isAlive());
      fronted.cut();
      both.move("back");
      fronted.cut();
      fronted.releaseAndRetire();
      kafka.killAll();
      Files.createFile(stop);

      System.out.println(bench.awaitSuccess());
    }
    realm.assertUnharmed();
  }

  /** Each sends far more batches than Kafka answers one by one, so they must be merged. */
  @Test
  void producersWithoutIdempotenceKeepTheirOffsetsOnBothSides() throws Exception {
    fronted.upWithoutLogins(2);
    fronted.createTopic(LEDGER.topic(), 1);
    fronted.adopt();
    var acknowledged = new ConcurrentSkipListMap<Long, String>();
    var isOver = new AtomicBoolean();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var writers = new ArrayList<Future<?>>();
      try {
        for (String codec : List.of("none", "lz4", "zstd")) {
          writers.add(threads.submit(() -> writePlainly(codec, isOver, acknowledged)));
        }
        Program.await("writes are forwarded", () -> acknowledged.size() > 2_000);
        fronted.cut();
        int atCut = acknowledged.size();
        Program.await("writes are held", () -> acknowledged.size() > atCut + 2_000);
        both.move("back");
      } finally {
        isOver.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }

    assertThat(valuesAt(fronted.direct())).isEqualTo(List.copyOf(acknowledged.values()));
    assertThat(valuesAt(fronted.baton())).isEqualTo(List.copyOf(acknowledged.values()));
  }

  private int writePlainly(String codec, AtomicBoolean isOver, Map<Long, String> acknowledged)
      throws Exception {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            fronted.baton(),
            "enable.idempotence",
            false,
            "linger.ms",
            0,
            "max.in.flight.requests.per.connection",
            100,
            "compression.type",
            codec);
    var sent = new ArrayList<Future<RecordMetadata>>();
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      while (!isOver.get()) {
        String value = codec + sent.size();
        var record = new ProducerRecord<String, String>(LEDGER.topic(), value);
        sent.add(producer.send(record, (stored, _) -> acknowledged.put(stored.offset(), value)));
        Thread.sleep(4);
      }
    }
    long last = -1;
    for (Future<RecordMetadata> each : sent) {
      assertThat(each.get().offset()).isGreaterThan(last);
      last = each.get().offset();
    }
    return sent.size();
  }

  @Test
  void aRetryGetsItsFirstOffsetOnEitherSideOfACut() throws Exception {
    fronted.upWithoutLogins(1);
    fronted.createTopic(LEDGER.topic(), 1);
    var direct = batch(newProducer(fronted.direct()), 0, "direct");
    assertThat(write(fronted.direct(), direct)).isZero();
    fronted.adopt();
    long producer = newProducer(leaderOnBaton());
    var forwarded = batch(producer, 0, "forwarded");
    assertThat(write(leaderOnBaton(), forwarded)).isOne();

    fronted.cut();

    assertThat(write(leaderOnBaton(), direct)).isZero();
    assertThat(write(leaderOnBaton(), forwarded)).isOne();
    var held = batch(producer, 1, "held");
    assertThat(write(leaderOnBaton(), held)).isEqualTo(2);

    both.move("back");

    assertThat(write(leaderOnBaton(), held)).isEqualTo(2);
    assertThat(write(leaderOnBaton(), batch(producer, 2, "returned"))).isEqualTo(3);
    for (String side : List.of(fronted.direct(), fronted.baton())) {
      assertThat(valuesAt(side)).containsExactly("direct", "forwarded", "held", "returned");
    }
  }

  @Test
  void aBatchThatIsDelayedPastTheCutAppearsOnceAndKeepsTheWayBack() throws Exception {
    try (var trap = new ProduceTrap(kafka.address(0), "delayed")) {
      fronted.upWithoutLogins(1, "advertised.listeners=PLAINTEXT://" + trap.address());
      fronted.createTopic(LEDGER.topic(), 1);
      fronted.adopt();
      assertThat(fronted.write("", fronted.baton(), LEDGER, "first")).isZero();
      Node leader = leaderNode();
      var late = batch(newProducer(leaderOnBaton()), 0, "delayed");
      try (var client = new RawClient(leaderOnBaton())) {
        client.send(late, "raw");
        Program.await("the batch is on its way", trap::hasSprung);
        realm.kill(leader.id());
      }
      realm.local("start", leader.id());
      fronted.awaitNoProblem();
      fronted.cut();
      assertThat(fronted.write("", fronted.baton(), LEDGER, "second")).isEqualTo(2);
      Program.await("it is written back", () -> valuesAt(fronted.direct()).size() == 3);

      trap.open();

      assertThat(write(leaderOnBaton(), late)).isOne();
      realm.baton("move", "report");
      both.move("back");
      for (String side : List.of(fronted.direct(), fronted.baton())) {
        assertThat(valuesAt(side)).containsExactly("first", "delayed", "second");
      }
    }
  }

  @Test
  void withoutAclsADirectWriteAfterTheCutFailsTheReport() throws Exception {
    fronted.upWithoutLogins(1);
    fronted.createTopic(LEDGER.topic(), 1);
    fronted.adopt();
    assertThat(fronted.write("", fronted.baton(), LEDGER, "first")).isZero();
    assertThat(realm.refusal("move", "start", "--from", "kafka", "--to", "new"))
        .contains("--accept clients");
    fronted.cut();
    realm.baton("move", "report");

    assertThat(fronted.write("", fronted.direct(), LEDGER, "forgotten")).isOne();

    fronted.awaitStatus("Kafka took a direct write");
    assertThat(realm.refusal("move", "report")).contains(LEDGER.toString());
    assertThat(realm.refusal("move", "release")).contains("Baton lacks those records");
  }

  @Test
  void aDirectWriteAfterTheReleaseFailsTheReportAndTheRetirement() throws Exception {
    fronted.upWithoutLogins(1);
    fronted.createTopic(LEDGER.topic(), 1);
    fronted.adopt();
    fronted.cut();
    both.move("release");
    realm.baton("move", "report");

    assertThat(fronted.write("", fronted.direct(), LEDGER, "forgotten")).isZero();

    assertThat(realm.refusal("retire", "kafka")).contains(LEDGER + ": Kafka took a direct write");
    assertThat(realm.refusal("move", "report")).contains(LEDGER.toString());
    realm.baton("retire", "kafka", "--wait", "--accept", "health");
  }

  /** The follower's fetch waits for 20 s, from the acknowledgement of the first record on. */
  @Test
  void aCutWaitsForARecordAboveTheHighWatermark() throws Exception {
    fronted.upWithoutLogins(2, "replica.fetch.wait.max.ms=20000", "replica.fetch.min.bytes=10000");
    fronted.createTopic(LEDGER.topic(), 1);
    fronted.adopt();
    String first = "x".repeat(20_000);
    assertThat(fronted.write("", fronted.direct(), LEDGER, first)).isZero();
    Map<String, Object> config = Map.of("bootstrap.servers", fronted.direct(), "acks", "1");
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(LEDGER.topic(), "hidden")).get();
    }
    assertThat(valuesAt(fronted.direct())).hasSize(1);

    fronted.cut();

    assertThat(valuesAt(fronted.baton())).containsExactly(first, "hidden");
    realm.baton("move", "report");
  }

  private Node leaderNode() throws Exception {
    return fronted.leader(fronted.baton(), LEDGER);
  }

  private String leaderOnBaton() throws Exception {
    Node leader = leaderNode();
    return leader.host() + ":" + leader.port();
  }

  private static List<String> valuesAt(String bootstrap) throws Exception {
    return AdoptedKafka.readCommitted(bootstrap, LEDGER).stream()
        .map(ConsumerRecord::value)
        .toList();
  }

  private static long newProducer(String address) throws Exception {
    var request = RawClient.Request.of(new InitProducerIdRequestData().setTransactionalId(null), 1);
    var answer = new InitProducerIdResponseData[1];
    try (var client = new RawClient(address)) {
      Program.await(
          "it has an id",
          () -> {
            answer[0] = (InitProducerIdResponseData) client.call(request);
            return succeeded(answer[0].errorCode());
          });
    }
    return answer[0].producerId();
  }

  private RawClient.Request batch(long producer, int sequence, String value) {
    var record = new SimpleRecord(sentAtMs, value.getBytes(UTF_8));
    var batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producer, (short) 0, sequence, record);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    var partitions = List.of(new PartitionProduceData().setRecords(batch));
    request
        .topicData()
        .add(new TopicProduceData().setName(LEDGER.topic()).setPartitionData(partitions));
    return RawClient.Request.of(request, 7);
  }

  /** Sends it again after a retriable error, as a producer does. */
  private static long write(String address, RawClient.Request batch) throws Exception {
    var outcome = new ProduceResponseData.PartitionProduceResponse[1];
    try (var client = new RawClient(address)) {
      Program.await(
          "the batch is acknowledged",
          () -> {
            var answer = (ProduceResponseData) client.call(batch);
            outcome[0] = answer.responses().iterator().next().partitionResponses().getFirst();
            return succeeded(outcome[0].errorCode());
          });
    }
    return outcome[0].baseOffset();
  }

  private static boolean succeeded(short code) {
    Errors error = Errors.forCode(code);
    if (!(error.exception() instanceof RetriableException)) {
      error.maybeThrow();
    }
    return error == Errors.NONE;
  }
}
