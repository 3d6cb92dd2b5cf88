package dev.baton.sim.kafka;

import dev.baton.sim.check.transaction.SentRecord;
import dev.baton.sim.world.Dice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * A random crowd of transactional applications, with plain writers among them, and readers of their
 * records and offsets.
 */
public final class TransactionalWorkload {
  /** No transaction has a longer timeout. */
  public static final int MAX_TIMEOUT_MS = 12_000;

  private final KafkaClients clients;
  private final Dice dice;
  private final List<Application> applications = new ArrayList<>();
  private final List<Runnable> closers = new ArrayList<>();
  private boolean running = true;

  public TransactionalWorkload(KafkaClients clients) {
    this.clients = clients;
    dice = clients.dice;
  }

  public void start() {
    for (int i = dice.between(2, 5); i > 0; i--) {
      var application = new Application(clients, () -> running);
      applications.add(application);
      closers.add(application::killAll);
      application.replaceInstance();
    }
    forEachInput(this::watchOffset);
    for (TopicPartition partition : clients.partitions()) {
      for (int i = dice.between(0, 2); i > 0; i--) {
        read(partition);
      }
      if (dice.chance(0.3)) {
        writePlainly(partition);
      }
    }
  }

  /** Deletes records now and then, as Kafka Streams does once it has read them. */
  public void purge(TopicPartition partition) {
    var reader = new CommittedReader(clients, Library.JAVA_4, partition);
    var admin = new KafkaClient(clients, Library.JAVA_4);
    closers.add(reader::close);
    closers.add(admin::die);
    repeat(
        dice.spread(500, 8_000),
        next ->
            reader.listEnd(
                end ->
                    deleteRecords(
                        admin, partition, Math.max(end + 1 - dice.spread(1, 30), 0), next)));
  }

  /** No new transaction begins. Those under way carry on. */
  public void stop() {
    running = false;
  }

  /** Leaves whatever is still open to the coordinators. */
  public void killAll() {
    closers.forEach(Runnable::run);
  }

  /** Visits each pipeline's group and input. */
  public void forEachInput(BiConsumer<String, TopicPartition> visit) {
    applications.forEach(app -> app.input().ifPresent(input -> visit.accept(app.group(), input)));
  }

  private void watchOffset(String group, TopicPartition input) {
    var monitor = new GroupMember(clients, group);
    closers.add(monitor::die);
    repeat(
        dice.spread(200, 3_000),
        next -> monitor.fetchOffset(input, dice.chance(0.2), _ -> next.run()));
  }

  private void read(TopicPartition partition) {
    var reader = new CommittedReader(clients, dice.pick(List.of(Library.values())), partition);
    closers.add(reader::close);
    double seekShare = dice.nextBoolean() ? 0 : 0.2;
    repeat(
        dice.spread(50, 3_000),
        next -> {
          if (dice.chance(0.1)) {
            reader.readFrom(dice.pick(clients.realm.machines()).id());
          }
          if (dice.chance(seekShare)) {
            reader.seek(dice.nextLong(reader.position() + 1));
          }
          if (dice.chance(0.1)) {
            reader.listEnd(_ -> next.run());
          } else {
            reader.fetch(next);
          }
        });
  }

  private void deleteRecords(KafkaClient admin, TopicPartition partition, long to, Runnable next) {
    Runnable acknowledged = clients.checks.deletionAsked(partition, to);
    var wanted =
        new DeleteRecordsRequestData.DeleteRecordsPartition()
            .setPartitionIndex(partition.partition())
            .setOffset(to);
    var topic =
        new DeleteRecordsRequestData.DeleteRecordsTopic()
            .setName(partition.topic())
            .setPartitions(List.of(wanted));
    admin.ask(
        new KafkaClient.Leader(partition),
        new DeleteRecordsRequestData().setTimeoutMs(30_000).setTopics(List.of(topic)),
        answer -> {
          if (answer.isOk()) {
            clients.realm.trace().count("client: deletions among transactions");
            acknowledged.run();
          }
          next.run();
        });
  }

  private void writePlainly(TopicPartition partition) {
    var client = new KafkaClient(clients, Library.JAVA_4);
    closers.add(client::die);
    repeat(
        dice.spread(500, 5_000),
        next -> {
          long dueMs = dice.chance(0.3) ? clients.realm.wallClockMs() + dice.spread(1, 5_000) : 0;
          SentRecord record = clients.newRecord(partition, dueMs, null);
          var batch = MemoryRecords.withRecords(Compression.NONE, clients.encode(List.of(record)));
          client.ask(
              new KafkaClient.Leader(partition),
              TransactionalProducer.produceRequest(partition, batch),
              answer -> {
                if (answer.isOk()) {
                  clients.checks.acknowledged(
                      List.of(record), TransactionalProducer.baseOffsetIn(answer));
                }
                next.run();
              });
        });
  }

  private void repeat(int maxGapMs, Consumer<Runnable> step) {
    clients.pause(
        maxGapMs,
        () -> {
          if (running) {
            step.accept(() -> repeat(maxGapMs, step));
          }
        });
  }
}
