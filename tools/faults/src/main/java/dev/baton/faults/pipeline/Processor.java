package dev.baton.faults.pipeline;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;

/**
 * One instance of a processor, which turns transfers into postings. It aborts some transactions. In
 * another it stands still while its successor starts, and then tries to commit as a zombie.
 */
final class Processor {
  /**
   * @param member its {@code group.instance.id}, which its successor takes over
   * @param transactionalId a successor with another must be protected by the group alone (KIP-447)
   */
  record Identity(String member, String transactionalId) {}

  static final String INPUT = "transfers";
  static final String OUTPUT = "postings";
  static final int PARTITIONS = 6;
  static final Duration POLL = Duration.ofMillis(100);

  private static final double ABORT_SHARE = 0.1;
  private static final int MAX_LIFE_MS = 15_000;
  private static final int MAX_STANDSTILL_MS = 2_000;
  private static final int MAX_RECEIPT_DELAY_MS = 2_000;

  private final StockClients clients;
  private final Identity identity;
  private final Outcomes outcomes;
  private final Consumer<Identity> startSuccessor;
  private boolean replaced;

  Processor(
      StockClients clients,
      Identity identity,
      Outcomes outcomes,
      Consumer<Identity> startSuccessor) {
    this.clients = clients;
    this.identity = identity;
    this.outcomes = outcomes;
    this.startSuccessor = startSuccessor;
  }

  void run(BooleanSupplier wanted) {
    try (var producer = clients.producer(Map.of("transactional.id", identity.transactionalId()));
        var consumer =
            clients.consumer(
                Map.of("group.id", "pipeline", "group.instance.id", identity.member()))) {
      producer.initTransactions();
      consumer.subscribe(List.of(INPUT));
      long endMs = nowMs() + ThreadLocalRandom.current().nextInt(MAX_LIFE_MS);
      while (wanted.getAsBoolean() && !replaced) {
        ConsumerRecords<String, String> transfers = consumer.poll(POLL);
        if (!transfers.isEmpty()) {
          process(transfers, consumer, producer, nowMs() > endMs);
        }
      }
    } catch (RuntimeException | InterruptedException e) {
      if (replaced) {
        outcomes.fenced();
      } else {
        outcomes.failed(e);
        startSuccessor.accept(identity);
      }
    }
  }

  private void process(
      ConsumerRecords<String, String> transfers,
      KafkaConsumer<String, String> consumer,
      KafkaProducer<String, String> producer,
      boolean becomesZombie)
      throws InterruptedException {
    var random = ThreadLocalRandom.current();
    long startMs = nowMs();
    long transaction = outcomes.begin();
    producer.beginTransaction();
    for (var transfer : transfers) {
      for (Posting.Kind kind : Posting.Kind.values()) {
        var _ =
            producer.send(
                recordOf(new Posting(Long.parseLong(transfer.value()), kind, transaction)));
      }
    }
    // Or an abort would drop the records before they were sent.
    producer.flush();
    if (becomesZombie && random.nextBoolean()) {
      standStill(transaction);
    }
    try {
      producer.sendOffsetsToTransaction(transfers.nextOffsets(), consumer.groupMetadata());
    } catch (KafkaException e) {
      producer.abortTransaction();
      throw e;
    }
    if (becomesZombie && !replaced) {
      standStill(transaction);
    }
    if (random.nextDouble() < ABORT_SHARE) {
      producer.abortTransaction();
      outcomes.aborted();
      transfers
          .partitions()
          .forEach(it -> consumer.seek(it, transfers.records(it).getFirst().offset()));
    } else {
      outcomes.askToCommit(transaction);
      producer.commitTransaction();
      outcomes.committed(transaction, replaced ? 0 : nowMs() - startMs);
    }
  }

  private void standStill(long transaction) throws InterruptedException {
    var random = ThreadLocalRandom.current();
    replaced = true;
    startSuccessor.accept(
        random.nextBoolean()
            ? identity
            : new Identity(identity.member(), "pipeline-" + transaction));
    Thread.sleep(random.nextInt(MAX_STANDSTILL_MS));
  }

  private static ProducerRecord<String, String> recordOf(Posting posting) {
    int partition =
        (int)
            ((posting.transfer() + List.of(Posting.Kind.values()).indexOf(posting.kind()))
                % PARTITIONS);
    var record = new ProducerRecord<String, String>(OUTPUT, partition, null, posting.text());
    if (posting.kind() == Posting.Kind.RECEIPT) {
      long dueMs =
          System.currentTimeMillis() + ThreadLocalRandom.current().nextInt(MAX_RECEIPT_DELAY_MS);
      record.headers().add("baton-deliver-at", Long.toString(dueMs).getBytes(UTF_8));
    }
    return record;
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}
