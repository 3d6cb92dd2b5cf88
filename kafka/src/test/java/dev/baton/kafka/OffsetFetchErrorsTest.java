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
import org.junit.jupiter.params.provider.ValueSource;

/** While offsets are in doubt, no client is led to reset its position, or to stop asking. */
class OffsetFetchErrorsTest extends OnFakeRealm {
  private static final String GROUP = "billing";
  private static final short UNSURE = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();

  @ParameterizedTest
  @ValueSource(shorts = {1, 2, 3, 7})
  void everyPartitionCarriesTheGroupsError(short version) throws IOException {
    var answer = fetchInDoubt(version);

    assertThat(answer.errorCode()).isEqualTo(version == 1 ? 0 : UNSURE);
    assertThat(answer.topics())
        .flatMap(topic -> topic.partitions())
        .map(OffsetFetchResponsePartition::partitionIndex, OffsetFetchResponsePartition::errorCode)
        .containsExactly(tuple(0, UNSURE), tuple(1, UNSURE));
  }

  @ParameterizedTest
  @ValueSource(shorts = {7, 9})
  void librdkafkaIsToldToAskAgainForEachPartition(short version) throws IOException {
    client.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);

    var group = new OffsetFetchResponse(fetchInDoubt(version), version).group(GROUP);

    short unstable = Errors.UNSTABLE_OFFSET_COMMIT.code();
    assertThat(group.errorCode()).isZero();
    assertThat(group.topics())
        .flatMap(topic -> topic.partitions())
        .map(it -> tuple(it.partitionIndex(), it.errorCode(), it.committedOffset()))
        .containsExactly(tuple(0, unstable, -1000L), tuple(1, unstable, -1000L));
  }

  private OffsetFetchResponseData fetchInDoubt(short version) throws IOException {
    realm.run(() -> realm.old.callStatus = Status.OVERLOADED);
    var topic = new OffsetFetchRequestTopics().setName(TOPIC).setPartitionIndexes(List.of(0, 1));
    var group = new OffsetFetchRequestGroup().setGroupId(GROUP).setTopics(List.of(topic));
    var request = new OffsetFetchRequestData().setGroups(List.of(group));
    return client.call(
        OffsetFetchRequest.Builder.forTopicNames(request, false).build(version).data(),
        version,
        OffsetFetchResponseData.class);
  }
}
