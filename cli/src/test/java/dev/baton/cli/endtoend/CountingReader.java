package dev.baton.cli.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A stock consumer that follows a {@link CountingWriter}. It never resets its position, so a false
 * "out of range" or a false truncation ends it with an error.
 */
final class CountingReader implements AutoCloseable {
  private final List<TopicPartition> partitions;
  private final Map<Integer, Long> next = new ConcurrentHashMap<>();
  private final FutureTask<?> reading;
  private volatile boolean stopped;

  CountingReader(String bootstrap, List<TopicPartition> partitions) {
    this.partitions = partitions;
    reading = new FutureTask<>(() -> read(bootstrap), true);
    Thread.ofPlatform().start(reading);
  }

  /** Waits until it has read so many records of each partition, each once and in its place. */
  void await(long each) throws Exception {
    Program.await(
        "the consumer has read all",
        () -> {
          if (reading.isDone()) {
            reading.get();
          }
          return partitions.stream().allMatch(it -> next.getOrDefault(it.partition(), 0L) == each);
        });
  }

  @Override
  public void close() {
    stopped = true;
  }

  private void read(String bootstrap) {
    Map<String, Object> config =
        Map.of("bootstrap.servers", bootstrap, "auto.offset.reset", "none");
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      while (!stopped) {
        for (var record : consumer.poll(Duration.ofMillis(200))) {
          long expected = next.getOrDefault(record.partition(), 0L);
          assertThat(record.offset()).isEqualTo(expected).hasToString(record.value());
          next.put(record.partition(), expected + 1);
        }
      }
    }
  }
}
