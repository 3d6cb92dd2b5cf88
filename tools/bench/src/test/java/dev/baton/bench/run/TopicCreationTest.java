package dev.baton.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.bench.client.Recorder;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.internals.KafkaFutureImpl;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class TopicCreationTest {
  private final Recorder recorder = new Recorder(Map.of("t", 1));

  @Test
  void aTakenNameIsFalseUnlessAnAttemptWasLost() throws InterruptedException {
    create(Errors.REQUEST_TIMED_OUT, Errors.TOPIC_ALREADY_EXISTS);
    assertThat(recorder.counts()).containsOnlyKeys("topicsRetried");

    create(Errors.TOPIC_ALREADY_EXISTS);
    assertThat(recorder.counts()).containsEntry("topicsExisted", 1L);
  }

  @Test
  void aRefusalIsNotRetried() {
    assertThatThrownBy(() -> create(Errors.INVALID_REPLICATION_FACTOR))
        .hasRootCause(Errors.INVALID_REPLICATION_FACTOR.exception());
  }

  private void create(Errors... answers) throws InterruptedException {
    Iterator<Errors> next = List.of(answers).iterator();
    new TopicCreation(_ -> Map.of("t", failed(next.next())), recorder, Duration.ofMinutes(1))
        .create(List.of(new NewTopic("t", 1, (short) 1)));
  }

  private static KafkaFuture<Void> failed(Errors error) {
    var answer = new KafkaFutureImpl<Void>();
    answer.completeExceptionally(error.exception());
    return answer;
  }
}
