package dev.baton.kafka.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;
import org.junit.jupiter.api.Test;

class ErrorFieldsTest {
  private final List<Errors> found = new ArrayList<>();

  @Test
  void findsErrorsAtEveryDepth() {
    var unstable =
        new OffsetFetchResponsePartitions().setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code());
    var topic = new OffsetFetchResponseTopics().setPartitions(List.of(unstable));
    var answer = new OffsetFetchResponseData();
    answer.groups().add(new OffsetFetchResponseGroup().setErrorCode(Errors.NOT_COORDINATOR.code()));
    answer.groups().add(new OffsetFetchResponseGroup().setTopics(List.of(topic)));

    ErrorFields.forEachError(answer, found::add);

    assertThat(found).containsExactly(Errors.NOT_COORDINATOR, Errors.UNSTABLE_OFFSET_COMMIT);
  }

  @Test
  void findsErrorsAtEveryDepthOfMetadata() {
    var leaderless =
        new MetadataResponsePartition()
            .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code())
            .setReplicaNodes(List.of(1, 2));
    var topic =
        new MetadataResponseTopic()
            .setErrorCode(Errors.INVALID_TOPIC_EXCEPTION.code())
            .setPartitions(List.of(new MetadataResponsePartition(), leaderless));
    var answer = new MetadataResponseData().setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code());
    answer.topics().add(topic);

    ErrorFields.forEachError(answer, found::add);

    assertThat(found)
        .containsExactly(
            Errors.REBOOTSTRAP_REQUIRED,
            Errors.INVALID_TOPIC_EXCEPTION,
            Errors.LEADER_NOT_AVAILABLE);
  }

  /** A class that could not be read would cost clients their connections. */
  @Test
  void readsEveryPartOfEveryResponse() throws Exception {
    for (ApiKeys api : ApiKeys.brokerApis()) {
      for (Class<?> part : api.messageType.newResponse().getClass().getNestMembers()) {
        if (Message.class.isAssignableFrom(part)) {
          ErrorFields.forEachError(part.getConstructor().newInstance(), found::add);
        }
      }
    }
    assertThat(found).isEmpty();
  }
}
