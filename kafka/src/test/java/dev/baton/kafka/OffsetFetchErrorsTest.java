package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.hello;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.core.proto.Status;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** While offsets are in doubt, no client is led to reset its position, or to stop asking. */
class OffsetFetchErrorsTest extends OnFakeRealm {
  private static final String GROUP = "billing";
  private static final short UNSURE = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "3,true", "7,true", "1,false", "2,false", "7,false"})
  void everyPartitionCarriesTheGroupsError(short version, boolean fromCoordinator)
      throws IOException {
    var answer = fetchInDoubt(version, fromCoordinator);

    assertThat(answer.errorCode()).isEqualTo(version == 1 ? 0 : UNSURE);
    assertThat(answer.topics())
        .flatMap(topic -> topic.partitions())
        .map(OffsetFetchResponsePartition::partitionIndex, OffsetFetchResponsePartition::errorCode)
        .containsExactly(tuple(0, UNSURE), tuple(1, UNSURE));
  }

  @ParameterizedTest
  @CsvSource({"7,true", "9,true", "7,false", "9,false"})
  void librdkafkaIsToldToAskAgainForEachPartition(short version, boolean fromCoordinator)
      throws IOException {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);

    var group =
        new OffsetFetchResponse(fetchInDoubt(version, fromCoordinator), version).group(GROUP);

    short unstable = Errors.UNSTABLE_OFFSET_COMMIT.code();
    assertThat(group.errorCode()).isZero();
    assertThat(group.topics())
        .flatMap(topic -> topic.partitions())
        .map(it -> tuple(it.partitionIndex(), it.errorCode(), it.committedOffset()))
        .containsExactly(tuple(0, unstable, -1000L), tuple(1, unstable, -1000L));
  }

  /** The groups' PartitionOutOfReachTest shows that a real coordinator answers just so. */
  private OffsetFetchResponseData fetchInDoubt(short version, boolean fromCoordinator)
      throws IOException {
    var topic = new OffsetFetchRequestTopics().setName(TOPIC).setPartitionIndexes(List.of(0, 1));
    var group = new OffsetFetchRequestGroup().setGroupId(GROUP).setTopics(List.of(topic));
    var request = new OffsetFetchRequestData().setGroups(List.of(group));
    var fetch = OffsetFetchRequest.Builder.forTopicNames(request, false).build(version);
    if (fromCoordinator) {
      var refusal = fetch.getErrorResponse(Errors.forCode(UNSURE).exception());
      realm.answerGroupsWith(refusal.data(), version);
    } else {
      realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
    }
    return client.call(fetch.data(), version, OffsetFetchResponseData.class);
  }
}
