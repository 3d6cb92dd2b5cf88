package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Groups in which one stock consumer commits 1, 2, 3 and so on, while another reads that offset. A
 * read must give at least what was acknowledged before it began, and at most what has been sent.
 */
final class RisingCommits implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(30);

  private final String bootstrap;
  private final TopicPartition partition;
  private final Map<String, AtomicLong> acknowledged = new HashMap<>();
  private final List<Thread> threads = new ArrayList<>();
  private final Queue<String> wrongs = new ConcurrentLinkedQueue<>();
  private final AtomicLong reads = new AtomicLong();
  private final AtomicLong worstWaitNanos = new AtomicLong();
  private final AtomicInteger revocations = new AtomicInteger();
  private volatile boolean stopped;

  RisingCommits(String bootstrap, TopicPartition partition) {
    this.bootstrap = bootstrap;
    this.partition = partition;
  }

  /** Its consumer assigns itself the partition. */
  void addGroup(String group) {
    add(group, Map.of(), consumer -> consumer.assign(Set.of(partition)));
  }

  void addGroupWithMember(String group, Map<String, String> settings) {
    var listener =
        new ConsumerRebalanceListener() {
          @Override
          public void onPartitionsAssigned(Collection<TopicPartition> given) {}

          @Override
          public void onPartitionsRevoked(Collection<TopicPartition> taken) {
            revocations.addAndGet(stopped ? 0 : 1);
          }
        };
    add(group, settings, consumer -> consumer.subscribe(Set.of(partition.topic()), listener));
  }

  /**
   * One member stays, with another topic. Others join in turn, read the offset, commit and leave,
   * so the group is nearly always rebalancing.
   */
  void addRebalancingGroup(String group, String otherTopic, Map<String, String> settings) {
    var last = new AtomicLong();
    acknowledged.put(group, last);
    var resident = consumer(group, settings);
    resident.subscribe(Set.of(otherTopic));
    repeat(group, resident, () -> resident.poll(Duration.ZERO));
    var visitor = consumer(group, settings);
    repeat(
        group,
        visitor,
        () -> {
          if (visitor.subscription().isEmpty()) {
            visitor.subscribe(Set.of(partition.topic()));
          }
          visitor.poll(Duration.ZERO);
          if (visitor.assignment().contains(partition)) {
            check(group, visitor, last);
            commitNext(visitor, last);
            // Java's own lookup must end first, or a later poll throws the error that it would
            // have retried as a member.
            visitor.position(partition);
            visitor.unsubscribe();
          }
        });
  }

  /** Returns once every group has had more commits acknowledged, and reports on them. */
  void awaitProgress(String step) throws Exception {
    for (var group : acknowledged.entrySet()) {
      long before = group.getValue().get();
      Program.await(
          "group " + group.getKey() + " commits",
          () -> group.getValue().get() > before + 1 || !wrongs.isEmpty());
    }
    System.out.printf(
        "%s: %d commits and %d reads so far, and a commit's worst wait was %d ms%n",
        step,
        acknowledged.values().stream().mapToLong(AtomicLong::get).sum(),
        reads.get(),
        TimeUnit.NANOSECONDS.toMillis(worstWaitNanos.getAndSet(0)));
    assertThat(wrongs).isEmpty();
  }

  int revocations() {
    return revocations.get();
  }

  /** Returns each group's last offset. */
  Map<String, Long> stop() throws InterruptedException {
    stopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(wrongs).isEmpty();
    var last = new HashMap<String, Long>();
    acknowledged.forEach((group, offset) -> last.put(group, offset.get()));
    return last;
  }

  @Override
  public void close() {
    stopped = true;
  }

  private void add(
      String group, Map<String, String> settings, Consumer<KafkaConsumer<String, String>> begin) {
    var last = new AtomicLong();
    acknowledged.put(group, last);
    var committer = consumer(group, settings);
    begin.accept(committer);
    repeat(group, committer, () -> commitNext(committer, last));
    var reader = consumer(group, Map.of());
    repeat(group, reader, () -> check(group, reader, last));
  }

  private void commitNext(KafkaConsumer<String, String> consumer, AtomicLong last) {
    consumer.poll(Duration.ZERO);
    if (consumer.assignment().contains(partition)) {
      long sentNanos = System.nanoTime();
      consumer.commitSync(Map.of(partition, new OffsetAndMetadata(last.get() + 1)));
      worstWaitNanos.accumulateAndGet(System.nanoTime() - sentNanos, Math::max);
      last.incrementAndGet();
    }
  }

  private void check(String group, KafkaConsumer<String, String> consumer, AtomicLong last) {
    long least = last.get();
    OffsetAndMetadata found = consumer.committed(Set.of(partition)).get(partition);
    long offset = found == null ? 0 : found.offset();
    reads.incrementAndGet();
    if (offset < least || offset > last.get() + 1) {
      wrongs.add("group %s: read %d after %d was acknowledged".formatted(group, offset, least));
    }
  }

  private void repeat(String group, KafkaConsumer<String, String> consumer, Runnable step) {
    Runnable loop =
        () -> {
          try {
            while (!stopped && wrongs.isEmpty()) {
              step.run();
              LockSupport.parkNanos(PAUSE.toNanos());
            }
          } catch (RuntimeException e) {
            wrongs.add("group " + group + ": " + e);
          }
          consumer.close(CloseOptions.timeout(Duration.ZERO));
        };
    threads.add(Thread.ofPlatform().daemon().start(loop));
  }

  private KafkaConsumer<String, String> consumer(String group, Map<String, String> settings) {
    var all = new HashMap<String, Object>(settings);
    all.putAll(
        Map.of("bootstrap.servers", bootstrap, "group.id", group, "enable.auto.commit", false));
    return new KafkaConsumer<>(all, new StringDeserializer(), new StringDeserializer());
  }
}
