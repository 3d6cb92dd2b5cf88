package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.metadata;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Replies;
import dev.baton.core.proto.Status;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MetadataTest extends OnFakeRealm {
  private MetadataResponseData ask(String... topics) throws IOException {
    return client.call(metadata(topics), 13, MetadataResponseData.class);
  }

  static IntStream versions() {
    return IntStream.rangeClosed(0, 13);
  }

  @ParameterizedTest
  @MethodSource("versions")
  void answersInVersion(int version) throws IOException {
    var response =
        client.call(metadata(TOPIC, "none", "bad name"), version, MetadataResponseData.class);

    assertThat(response.brokers()).extracting(b -> b.nodeId()).containsExactly(1, 2);
    assertThat(response.topics().find(TOPIC).partitions())
        .extracting(p -> p.leaderId())
        .containsExactly(1, 1);
    assertThat(response.topics().find("none").errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
    assertThat(response.topics().find("bad name").errorCode())
        .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION.code());
    assertThat(realm.get(() -> realm.topic("none"))).isNull();
  }

  @Test
  void saysTryAgainWhenItCannotConfirmThatATopicIsUnknown() throws IOException {
    realm.run(() -> realm.old.confirmation = done -> done.accept(Replies.of(Status.NO_LEADER)));

    assertThat(ask("none").topics().find("none").errorCode())
        .isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  @Test
  void followsRoutesAndListsALeaderThatIsNotServing() throws Exception {
    realm.run(() -> realm.fresh.serving = false);
    assertThat(ask(TOPIC).brokers()).extracting(b -> b.nodeId()).containsExactly(1);

    realm.move(TOPIC, 1);

    var response = ask(TOPIC);
    var moved = response.topics().find(TOPIC).partitions().get(1);
    assertThat(moved.leaderId()).isEqualTo(2);
    assertThat(moved.leaderEpoch()).isEqualTo(5);
    assertThat(response.brokers()).extracting(b -> b.nodeId()).containsExactly(1, 2);
  }

  @Test
  void namesAControllerThatWillStay() throws IOException {
    assertThat(ask().controllerId()).isEqualTo(1);

    realm.run(() -> realm.old.vacating = true);

    assertThat(ask().controllerId()).isEqualTo(2);
  }
}
