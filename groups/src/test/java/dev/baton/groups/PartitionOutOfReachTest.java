package dev.baton.groups;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.groups.Connection.Member;
import java.util.List;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator cannot reach a partition whose offset it is asked for. */
final class PartitionOutOfReachTest extends RealmFixture {
  /** The Kafka port's OffsetFetchErrorsTest takes this answer on to each client. */
  @ParameterizedTest
  @ValueSource(shorts = {1, 2, 3, 7, 9})
  void theFetchFailsInTheFormThatKafkaGivesAGroupsError(short version) {
    client.commit(Member.NONE, 10);
    realm.partitionsDown = true;
    var topic =
        new OffsetFetchRequestTopics().setName(Connection.TOPIC).setPartitionIndexes(List.of(0, 1));
    var group =
        new OffsetFetchRequestGroup().setGroupId(Connection.GROUP).setTopics(List.of(topic));
    var request = new OffsetFetchRequestData().setGroups(List.of(group));
    var fetch = OffsetFetchRequest.Builder.forTopicNames(request, false).build(version);

    var answer = client.await(client.send(fetch.data(), version, OffsetFetchResponseData.class));

    assertThat(answer)
        .isEqualTo(fetch.getErrorResponse(Errors.COORDINATOR_LOAD_IN_PROGRESS.exception()).data());
  }
}
