package dev.baton.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.kafka.memory.Limits;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;

/** Every request of a consumer with as many partitions as docs/limits.md allows is parsed. */
class WideConsumerTest {
  private static final int TOPIC_PARTITIONS = 20;
  private static final int TOPICS = Limits.CONSUMER_PARTITIONS / TOPIC_PARTITIONS;

  @Test
  void itCanCommit() {
    assertParsed(commit(TOPICS), 9);
  }

  @Test
  void itCanFetch() {
    var partitions = list(TOPIC_PARTITIONS, i -> new FetchPartition().setPartition(i));
    var topics = list(TOPICS, i -> new FetchTopic().setTopic("t" + i).setPartitions(partitions));
    assertParsed(new FetchRequestData().setTopics(topics), 12);
  }

  @Test
  void itCanListOffsets() {
    var partitions = list(TOPIC_PARTITIONS, i -> new ListOffsetsPartition().setPartitionIndex(i));
    var topics =
        list(TOPICS, i -> new ListOffsetsTopic().setName("t" + i).setPartitions(partitions));
    assertParsed(new ListOffsetsRequestData().setTopics(topics), 7);
  }

  @Test
  void itCanFetchItsCommits() {
    var partitions = list(TOPIC_PARTITIONS, i -> i);
    var topics =
        list(
            TOPICS,
            i -> new OffsetFetchRequestTopics().setName("t" + i).setPartitionIndexes(partitions));
    var group = new OffsetFetchRequestGroup().setTopics(topics);
    assertParsed(new OffsetFetchRequestData().setGroups(List.of(group)), 9);
  }

  @Test
  void aFarWiderRequestIsRefusedByName() {
    assertThatThrownBy(() -> assertParsed(commit(2 * TOPICS), 9))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("OffsetCommit");
  }

  private static OffsetCommitRequestData commit(int topics) {
    var partitions =
        list(TOPIC_PARTITIONS, i -> new OffsetCommitRequestPartition().setPartitionIndex(i));
    return new OffsetCommitRequestData()
        .setTopics(
            list(
                topics,
                i -> new OffsetCommitRequestTopic().setName("t" + i).setPartitions(partitions)));
  }

  private static void assertParsed(ApiMessage request, int version) {
    ApiKeys key = ApiKeys.forId(request.apiKey());
    var header = new RequestHeader(key, (short) version, "wide", 1);
    var frame =
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    var apis = Map.of(key, Api.of(version, version, ApiMessage.class, (_, _) -> {}));

    assertThat(RequestCodec.parse(frame, apis, ConnectionPhase.OPEN, "").body().equals(request))
        .isTrue();
  }

  private static <T> List<T> list(int size, IntFunction<T> item) {
    return IntStream.range(0, size).mapToObj(item).toList();
  }
}
