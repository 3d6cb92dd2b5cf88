package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Two stock members that read what a {@link CountingWriter} writes, and commit after each poll. No
 * partition may have two readers, no record may be skipped, and none may come again once its commit
 * has been acknowledged.
 */
final class CountingGroup implements AutoCloseable {
  private final String name;
  private final List<TopicPartition> partitions;
  private final Map<String, String> settings;
  private final List<Member> members = new ArrayList<>();
  private final Map<TopicPartition, Long> read = new ConcurrentHashMap<>();
  private final Map<TopicPartition, Long> committed = new ConcurrentHashMap<>();
  private final Map<TopicPartition, Member> owners = new ConcurrentHashMap<>();
  private final Queue<String> wrongs = new ConcurrentLinkedQueue<>();

  /** The partitions are all of one topic. */
  CountingGroup(
      String name,
      String bootstrap,
      Map<String, String> settings,
      List<TopicPartition> partitions) {
    this.name = name;
    this.settings = settings;
    this.partitions = partitions;
    start(bootstrap);
  }

  void start(String bootstrap) {
    members.add(new Member(bootstrap));
    members.add(new Member(bootstrap));
  }

  /** Restarts the oldest member with that address. */
  void repointOne(String bootstrap) throws InterruptedException {
    members.removeFirst().stop();
    members.add(new Member(bootstrap));
  }

  /** Returns once every partition has had a later commit acknowledged. */
  void awaitProgress() throws Exception {
    var before = Map.copyOf(committed);
    Program.await(
        "group " + name + " commits",
        () ->
            !wrongs.isEmpty()
                || partitions.stream()
                    .allMatch(it -> committed.getOrDefault(it, 0L) > before.getOrDefault(it, 0L)));
    assertThat(wrongs).isEmpty();
  }

  /** Returns the last commits that were acknowledged. */
  Map<TopicPartition, Long> stop() throws InterruptedException {
    close();
    while (!members.isEmpty()) {
      members.removeFirst().stop();
    }
    assertThat(wrongs).isEmpty();
    return Map.copyOf(committed);
  }

  @Override
  public void close() {
    members.forEach(it -> it.isStopped = true);
  }

  private final class Member implements ConsumerRebalanceListener {
    private final KafkaConsumer<String, String> consumer;
    private final Thread thread;
    private volatile boolean isStopped;

    Member(String bootstrap) {
      var all = new HashMap<String, Object>(settings);
      all.putAll(
          Map.of(
              "bootstrap.servers",
              bootstrap,
              "group.id",
              name,
              "enable.auto.commit",
              false,
              "auto.offset.reset",
              "earliest"));
      consumer = new KafkaConsumer<>(all, new StringDeserializer(), new StringDeserializer());
      thread = Thread.ofPlatform().daemon().start(this::run);
    }

    void stop() throws InterruptedException {
      isStopped = true;
      thread.join();
    }

    private void run() {
      try (consumer) {
        consumer.subscribe(List.of(partitions.getFirst().topic()), this);
        while (!isStopped && wrongs.isEmpty()) {
          var next = new HashMap<TopicPartition, OffsetAndMetadata>();
          consumer.poll(Duration.ofMillis(100)).forEach(it -> check(it, next));
          commit(next);
        }
      } catch (RuntimeException e) {
        wrongs.add(name + ": " + e);
      }
    }

    private void check(
        ConsumerRecord<String, String> record, Map<TopicPartition, OffsetAndMetadata> next) {
      var partition = new TopicPartition(record.topic(), record.partition());
      long least = committed.getOrDefault(partition, 0L);
      long most = read.getOrDefault(partition, 0L);
      if (record.offset() < least
          || record.offset() > most
          || !record.value().equals("" + record.offset())) {
        wrongs.add("%s, with %d committed and %d read: %s".formatted(name, least, most, record));
      }
      read.merge(partition, record.offset() + 1, Math::max);
      next.put(partition, new OffsetAndMetadata(record.offset() + 1));
    }

    private void commit(Map<TopicPartition, OffsetAndMetadata> next) {
      try {
        if (!next.isEmpty()) {
          consumer.commitSync(next);
          next.forEach((partition, it) -> committed.put(partition, it.offset()));
        }
      } catch (RebalanceInProgressException | CommitFailedException _) {
        // The partitions' next owner reads these records again.
      }
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> given) {
      given.stream()
          .filter(it -> owners.put(it, this) != null)
          .forEach(it -> wrongs.add("%s has two readers of %s".formatted(name, it)));
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> taken) {
      taken.forEach(it -> owners.remove(it, this));
    }
  }
}
