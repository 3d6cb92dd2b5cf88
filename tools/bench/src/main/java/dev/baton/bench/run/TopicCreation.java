package dev.baton.bench.run;

import static java.util.Objects.requireNonNull;

import dev.baton.bench.client.Count;
import dev.baton.bench.client.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;

/**
 * Creates a run's topics. Their names are fresh, so only a retry may rightly find one taken. The
 * retries are made here and not by the client, to tell those answers from false ones.
 *
 * @param askOnce sends one request, and never repeats it
 */
record TopicCreation(
    Function<List<NewTopic>, Map<String, KafkaFuture<Void>>> askOnce,
    Recorder recorder,
    Duration patience) {
  private static final int TOPICS_A_REQUEST = 100;
  private static final Duration BACK_OFF = Duration.ofMillis(100);

  void create(List<NewTopic> topics) throws InterruptedException {
    for (var some : topics.stream().gather(Gatherers.windowFixed(TOPICS_A_REQUEST)).toList()) {
      long deadlineNanos = recorder.clock.nowNanos() + patience.toNanos();
      List<NewTopic> left = attempt(some, Count.TOPICS_EXISTED, deadlineNanos);
      while (!left.isEmpty()) {
        Thread.sleep(BACK_OFF);
        left = attempt(left, Count.TOPICS_RETRIED, deadlineNanos);
      }
    }
  }

  /** Returns the topics to ask for again. */
  private List<NewTopic> attempt(List<NewTopic> topics, Count ifTaken, long deadlineNanos)
      throws InterruptedException {
    Map<String, KafkaFuture<Void>> answers = askOnce.apply(topics);
    List<NewTopic> left = new ArrayList<>();
    for (NewTopic topic : topics) {
      try {
        requireNonNull(answers.get(topic.name())).get();
      } catch (ExecutionException e) {
        if (e.getCause() instanceof TopicExistsException) {
          recorder.add(ifTaken, 1);
        } else if (e.getCause() instanceof RetriableException
            && recorder.clock.nowNanos() < deadlineNanos) {
          left.add(topic);
        } else {
          throw new KafkaException(e);
        }
      }
    }
    return left;
  }
}
