package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A stock idempotent producer, the only one of its topic, that writes 0, 1, 2 and so on to each
 * partition. So a record is in its right place only if its value is its offset.
 */
final class CountingWriter implements AutoCloseable {
  private static final long PAUSE_MS = 5;

  private final List<TopicPartition> partitions;
  private volatile KafkaProducer<String, String> producer;
  private final Map<String, String> login;
  private final Thread thread;
  private final Queue<String> wrongs = new ConcurrentLinkedQueue<>();
  private final AtomicLong acknowledged = new AtomicLong();
  private final AtomicLong worstWaitNanos = new AtomicLong();
  private final AtomicLong rounds = new AtomicLong();
  private volatile boolean stopped;

  CountingWriter(String bootstrap, List<TopicPartition> partitions) {
    this(bootstrap, Map.of(), partitions);
  }

  CountingWriter(String bootstrap, Map<String, String> login, List<TopicPartition> partitions) {
    this.partitions = partitions;
    this.login = login;
    producer = producerAt(bootstrap);
    thread = Thread.ofPlatform().start(this::write);
  }

  /** As an application that restarts with another address, and goes on counting. */
  synchronized void repoint(String bootstrap) {
    producer.close();
    producer = producerAt(bootstrap);
  }

  private KafkaProducer<String, String> producerAt(String bootstrap) {
    var settings = new HashMap<String, Object>(login);
    settings.put("bootstrap.servers", bootstrap);
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** Returns once every partition has taken a write that was sent after the call. */
  void awaitProgress() throws Exception {
    long sent = rounds.get();
    Program.await("more is sent", () -> rounds.get() > sent + 20);
    producer.flush();
    assertThat(wrongs).isEmpty();
  }

  /** From a send to its acknowledgement, since the last call. */
  Duration takeWorstWait() {
    return Duration.ofNanos(worstWaitNanos.getAndSet(0));
  }

  /** Returns how many records each partition has. */
  long stop() throws InterruptedException {
    stopped = true;
    thread.join();
    producer.flush();
    assertThat(wrongs).isEmpty();
    assertThat(acknowledged).hasValue(rounds.get() * partitions.size());
    return rounds.get();
  }

  void assertAllIsRead(String bootstrap) throws Exception {
    long each = stop();
    var next = new HashMap<TopicPartition, Long>();
    var settings = new HashMap<String, Object>(login);
    settings.put("bootstrap.servers", bootstrap);
    settings.put("max.poll.records", 100_000);
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Program.await(
          "all is read",
          () -> {
            for (var record : consumer.poll(Duration.ofMillis(200))) {
              long expected =
                  next.merge(new TopicPartition(record.topic(), record.partition()), 1L, Long::sum)
                      - 1;
              assertThat(record.offset()).isEqualTo(expected).hasToString(record.value());
            }
            return partitions.stream().allMatch(it -> next.getOrDefault(it, 0L) == each);
          });
      assertThat(consumer.endOffsets(partitions).values()).containsOnly(each);
    }
  }

  @Override
  public void close() {
    stopped = true;
    producer.close(Duration.ZERO);
  }

  private void write() {
    while (!stopped) {
      long number = rounds.get();
      partitions.forEach(partition -> send(partition, number));
      rounds.incrementAndGet();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(PAUSE_MS));
    }
  }

  private synchronized void send(TopicPartition partition, long number) {
    long sentNanos = System.nanoTime();
    var _ =
        producer.send(
            new ProducerRecord<>(partition.topic(), partition.partition(), null, "" + number),
            (stored, failure) -> {
              worstWaitNanos.accumulateAndGet(System.nanoTime() - sentNanos, Math::max);
              if (failure == null && stored.offset() == number) {
                acknowledged.incrementAndGet();
              } else if (wrongs.size() < 10) {
                wrongs.add(
                    "record %d of %s: %s"
                        .formatted(number, partition, failure == null ? stored : failure));
              }
            });
  }
}
