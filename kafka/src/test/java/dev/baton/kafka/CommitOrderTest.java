package dev.baton.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.proto.GroupCall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whose lower commit the coordinator may take for a seek back, even just after a change. */
class CommitOrderTest extends OnFakeRealm {
  @ParameterizedTest
  @CsvSource({
    "sarama, true",
    "app@host (github.com/segmentio/kafka-go), true",
    "kafkajs, false",
    "app, false"
  })
  void onlyALibraryThatRepeatsNoOldCommitIsSaidToKeepItsOrder(String clientId, boolean keepsOrder)
      throws IOException {
    realm.answerGroupsWith(new OffsetCommitResponseData(), 5);
    try (var member = new RawClient(realm.old, clientId)) {
      var commit = new OffsetCommitRequestData().setGenerationIdOrMemberEpoch(1);

      member.call(commit, 5, OffsetCommitResponseData.class);
    }

    var call = GroupCall.parseFrom(realm.get(() -> realm.old.lastRequest).getGroup());
    assertThat(call.getOrigin().getKeepsOrder()).isEqualTo(keepsOrder);
  }

  /** librdkafka numbers the requests to its coordinator from 1, across connections. */
  @ParameterizedTest
  @CsvSource({
    "librdkafka, 1.9.2, 2, true",
    "confluent-kafka-python, 1.9.2-rdkafka-1.9.2, 19, true",
    "librdkafka, 1.9.2, 1, false",
    "librdkafka, 2.1.0, 19, false",
    "confluent-kafka-python, 1.9.2-rdkafka-2.1.0, 19, false",
    "kgo, 1.9.2, 19, false"
  })
  void onlyALibrdkafkaWithNoAdminResetsIsSaidToResume(
      String software, String version, int firstId, boolean resumes) throws IOException {
    realm.answerGroupsWith(new OffsetCommitResponseData(), 7);
    IntStream.range(0, firstId).forEach(_ -> client.skipCorrelationId());
    var hello = Samples.hello(software).setClientSoftwareVersion(version);
    client.call(hello, 3, ApiVersionsResponseData.class);

    client.call(new OffsetCommitRequestData(), 7, OffsetCommitResponseData.class);

    var call = GroupCall.parseFrom(realm.get(() -> realm.old.lastRequest).getGroup());
    assertThat(call.getOrigin().getResumes()).isEqualTo(resumes);
  }

  @Test
  void aConnectionThatWaitedToBeAcceptedIsAsOldAsItsHandshake() throws IOException {
    realm.answerGroupsWith(new OffsetCommitResponseData(), 5);
    var waiting = new CompletableFuture<RawClient>();
    var connectedByMs = new AtomicLong();
    realm.runWhileClientLoopsStall(
        () -> {
          try {
            waiting.complete(new RawClient(realm.old, "app"));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          connectedByMs.set(realm.old.scheduler().nowMs());
          new CompletableFuture<Void>().completeOnTimeout(null, 2_000, MILLISECONDS).join();
        });

    try (var late = waiting.join()) {
      late.call(new OffsetCommitRequestData(), 5, OffsetCommitResponseData.class);
    }

    var call = GroupCall.parseFrom(realm.get(() -> realm.old.lastRequest).getGroup());
    assertThat(call.getOrigin().getOpenedAtMs()).isLessThan(connectedByMs.get() + 1_000);
  }
}
