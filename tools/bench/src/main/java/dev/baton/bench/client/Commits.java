package dev.baton.bench.client;

import dev.baton.bench.check.Event;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** One member's commits. A position is sent again and again until it is acknowledged. */
final class Commits {
  private final Consumer<?, ?> consumer;
  private final String group;
  private final Recorder recorder;
  private final Map<TopicPartition, OffsetAndMetadata> uncommitted = new HashMap<>();
  private int inFlight;

  Commits(Consumer<?, ?> consumer, String group, Recorder recorder) {
    this.consumer = consumer;
    this.group = group;
    this.recorder = recorder;
  }

  void advance(Map<TopicPartition, OffsetAndMetadata> positions) {
    uncommitted.putAll(positions);
  }

  void forget(Collection<TopicPartition> partitions) {
    partitions.forEach(uncommitted::remove);
  }

  boolean awaitsAnswer() {
    return inFlight > 0;
  }

  void commit(boolean async) {
    if (uncommitted.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = Map.copyOf(uncommitted);
    offsets.forEach(
        (name, next) ->
            recorder.partition(name).record(new Event.CommitSent(group, next.offset())));
    inFlight++;
    long sentNanos = recorder.clock.nowNanos();
    try {
      if (async) {
        consumer.commitAsync(offsets, (_, error) -> answered(offsets, sentNanos, error));
      } else {
        consumer.commitSync(offsets);
        answered(offsets, sentNanos, null);
      }
    } catch (KafkaException e) {
      answered(offsets, sentNanos, e);
    }
  }

  private void answered(
      Map<TopicPartition, OffsetAndMetadata> offsets, long sentNanos, @Nullable Exception error) {
    inFlight--;
    recorder.committed(group, sentNanos, error);
    if (error != null) {
      return;
    }
    offsets.forEach(
        (name, next) -> {
          recorder.partition(name).record(new Event.CommitAcknowledged(group, next.offset()));
          uncommitted.remove(name, next);
        });
  }
}
