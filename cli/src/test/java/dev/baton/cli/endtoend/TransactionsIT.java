package dev.baton.cli.endtoend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TransactionsIT {
  private static final TopicPartition DEBITS = new TopicPartition("ledger", 0);
  private static final TopicPartition CREDITS = new TopicPartition("ledger", 1);
  private static final String BILLING = "billing";

  @RegisterExtension final TestRealm realm = new TestRealm();

  private String bootstrap;

  @Test
  void anOpenTransactionMovesAndThenCommitsWhole() throws Exception {
    realm.up("old", 1, "--store", "segments", "--heap", "256m");
    realm.up("new", 1, "--store", "packs", "--heap", "256m", "--link", "old");
    bootstrap = realm.bootstrap("old");
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", bootstrap));
        var producer = producer();
        var reader = reader()) {
      admin.createTopics(List.of(new NewTopic(DEBITS.topic(), 2, (short) 1))).all().get();
      transfer(producer, "aborted");
      producer.abortTransaction();
      transfer(producer, "first");
      producer.commitTransaction();
      assertOnlyNext(reader, "first");

      long openFrom = transfer(producer, "moved");
      var offsets = Map.of(DEBITS, new OffsetAndMetadata(openFrom));
      producer.sendOffsetsToTransaction(offsets, reader.groupMetadata());
      realm.baton("move", "start", "--from=old", "--to=new");
      realm.baton("move", "wait");

      assertThat(reader.poll(Duration.ofMillis(200))).isEmpty();
      assertThat(committedOffsets(admin)).isEmpty();
      var end =
          admin.listOffsets(
              Map.of(DEBITS, OffsetSpec.latest()), new ListOffsetsOptions(READ_COMMITTED));
      assertThat(end.partitionResult(DEBITS).get().offset()).isEqualTo(openFrom);
      assertThat(admin.listTransactions().all().get())
          .extracting(TransactionListing::state)
          .containsOnly(TransactionState.ONGOING);
      producer.commitTransaction();
      assertThat(committedOffsets(admin)).isEqualTo(offsets);
      assertOnlyNext(reader, "moved");

      abortAsOperator(admin, transfer(producer, "stuck"));
      assertThatThrownBy(producer::commitTransaction).isInstanceOf(KafkaException.class);
      fenceAZombie();
      assertOnlyNext(reader, "last");
    }
    assertThat(realm.baton("move", "report")).contains("partitions are intact");
    realm.assertUnharmed();
  }

  private void fenceAZombie() throws Exception {
    try (var zombie = producer()) {
      transfer(zombie, "zombie");
      try (var successor = producer()) {
        assertThatThrownBy(zombie::commitTransaction).isInstanceOf(ProducerFencedException.class);
        transfer(successor, "last");
        successor.commitTransaction();
      }
    }
  }

  /** As {@code kafka-transactions abort --start-offset} does. */
  private static void abortAsOperator(Admin admin, long firstOffset) throws Exception {
    ProducerState open =
        admin
            .describeProducers(List.of(DEBITS))
            .partitionResult(DEBITS)
            .get()
            .activeProducers()
            .stream()
            .filter(it -> it.currentTransactionStartOffset().orElse(-1) == firstOffset)
            .findAny()
            .orElseThrow();
    admin
        .abortTransaction(
            new AbortTransactionSpec(DEBITS, open.producerId(), (short) open.producerEpoch(), 0))
        .all()
        .get();
  }

  /** Begins a transaction of three records, one of them scheduled. Gives the debit's offset. */
  private static long transfer(KafkaProducer<String, String> producer, String name)
      throws Exception {
    producer.beginTransaction();
    var reminder = record(CREDITS, name);
    reminder
        .headers()
        .add("baton-deliver-at", Long.toString(System.currentTimeMillis() + 300).getBytes(UTF_8));
    var sends =
        Stream.of(record(DEBITS, name), record(CREDITS, name), reminder)
            .map(producer::send)
            .toList();
    producer.flush();
    return sends.getFirst().get().offset();
  }

  private static ProducerRecord<String, String> record(TopicPartition to, String value) {
    return new ProducerRecord<>(to.topic(), to.partition(), null, value);
  }

  private static void assertOnlyNext(KafkaConsumer<String, String> reader, String transfer)
      throws Exception {
    var values = new ArrayList<String>();
    Program.await(
        "the transfer \"" + transfer + "\" is read",
        () -> {
          reader.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
          return values.size() >= 3;
        });
    assertThat(values).containsExactly(transfer, transfer, transfer);
  }

  private static Map<TopicPartition, OffsetAndMetadata> committedOffsets(Admin admin)
      throws Exception {
    return admin.listConsumerGroupOffsets(BILLING).partitionsToOffsetAndMetadata().get();
  }

  private KafkaProducer<String, String> producer() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "transactional.id",
            BILLING,
            "transaction.timeout.ms",
            600_000);
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    return producer;
  }

  private KafkaConsumer<String, String> reader() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            bootstrap,
            "group.id",
            BILLING,
            "enable.auto.commit",
            false,
            "auto.offset.reset",
            "earliest",
            "isolation.level",
            "read_committed");
    var reader = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    reader.assign(List.of(DEBITS, CREDITS));
    return reader;
  }
}
