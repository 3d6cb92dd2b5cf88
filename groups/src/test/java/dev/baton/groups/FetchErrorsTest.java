package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.baton.groups.Connection.Member;
import java.util.List;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No answer to a fetch of offsets can be read as "there are none" while that is in doubt. */
final class FetchErrorsTest extends RealmFixture {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void everyPartitionCarriesTheErrorIfOneIsOutOfReach(int version) {
    client.commit(Member.NONE, 10);
    realm.partitionsDown = true;
    var topic =
        new OffsetFetchRequestTopic().setName(Connection.TOPIC).setPartitionIndexes(List.of(0, 1));
    var request =
        new OffsetFetchRequestData().setGroupId(Connection.GROUP).setTopics(List.of(topic));

    var answer = client.await(client.send(request, version, OffsetFetchResponseData.class));

    short unsure = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();
    assertThat(answer.topics())
        .flatMap(it -> it.partitions())
        .map(OffsetFetchResponsePartition::partitionIndex, OffsetFetchResponsePartition::errorCode)
        .containsExactly(tuple(0, unsure), tuple(1, unsure));
  }
}
