package dev.baton.adopt.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class LookUpsTest {
  private static final List<Node> BROKERS =
      IntStream.range(0, 3).mapToObj(id -> new Node(id, "kafka", 9092 + id)).toList();
  private static final AbstractResponse ANSWER =
      new MetadataResponse(new MetadataResponseData(), (short) 12);

  private final BlockingQueue<CompletableFuture<AbstractResponse>> sent =
      new LinkedBlockingQueue<>();
  private final LookUps lookUps =
      new LookUps(
          (_, _) -> {
            var answer = new CompletableFuture<AbstractResponse>();
            sent.add(answer);
            return answer;
          });

  @Test
  void aFrozenAndADeadBrokerLeaveTheAnswerToTheThird() throws Exception {
    var answer = ask();
    var frozen = sent.take();
    sent.take().completeExceptionally(new DisconnectException());
    sent.take().complete(ANSWER);
    assertThat(answer.get()).isSameAs(ANSWER);
    assertThat(frozen).isNotDone();
  }

  @Test
  void aChangeIsGivenOnlyToABrokerThatHasJustAnswered() throws Exception {
    var running = lookUps.findRunning(BROKERS);
    var _ = sent.take();
    var second = sent.take();
    assertThat(running).isNotDone();

    second.complete(ANSWER);
    assertThat(running.get()).isIn(BROKERS);
  }

  @Test
  void aSlowBrokersAnswerStillCounts() throws Exception {
    var answer = ask();
    var slow = sent.take();
    assertThat(sent.take()).isNotDone();
    slow.complete(ANSWER);
    assertThat(answer.get()).isSameAs(ANSWER);
  }

  @Test
  void kafkaIsSilentFromWhenAllHaveFailedUntilOneAnswersItsProbe() throws Exception {
    var answer = ask();
    for (var _ : BROKERS) {
      sent.take().completeExceptionally(new DisconnectException());
    }
    assertThat(answer.handle((_, failure) -> failure).get()).isNotNull();
    assertThat(lookUps.anyAnswers(BROKERS)).isFalse();
    assertThat(lookUps.anyAnswers(BROKERS)).isFalse();
    assertThat(sent).hasSameSizeAs(BROKERS);
    sent.take().complete(ANSWER);
    assertThat(lookUps.anyAnswers(BROKERS)).isTrue();
  }

  @Test
  void askingAloneFindsSilentBrokersAgain() throws Exception {
    var lost = ask();
    for (var _ : BROKERS) {
      sent.take().completeExceptionally(new DisconnectException());
    }
    assertThat(lost.handle((_, failure) -> failure).get()).isNotNull();

    assertThat(ask()).isCompletedExceptionally();
    assertThat(sent).hasSameSizeAs(BROKERS);
    for (var _ : BROKERS) {
      sent.take().complete(ANSWER);
    }

    var answer = ask();
    sent.take().complete(ANSWER);
    assertThat(answer.get()).isSameAs(ANSWER);
  }

  @Test
  void aRequestThatKafkaCannotTakeSilencesNoBroker() throws Exception {
    var _ = ask();
    for (var _ : BROKERS) {
      sent.take().completeExceptionally(new UnsupportedVersionException("too old"));
    }
    assertThat(lookUps.anyAnswers(BROKERS)).isTrue();
  }

  private CompletableFuture<AbstractResponse> ask() {
    return lookUps.ask(BROKERS, MetadataRequest.Builder.allTopics());
  }
}
