package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.junit.jupiter.api.Test;

class DeleteRecordsTest extends OnFakeRealm {
  @Test
  void onlyTheLeaderDeletesUpToTheEnd() throws IOException {
    assertThat(deleteAll()).isEqualTo(Errors.NONE);
    realm.move(TOPIC, 0);
    assertThat(deleteAll()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private Errors deleteAll() throws IOException {
    var all = new DeleteRecordsPartition().setOffset(DeleteRecordsRequest.HIGH_WATERMARK);
    var topic = new DeleteRecordsTopic().setName(TOPIC).setPartitions(List.of(all));
    DeleteRecordsResponseData response =
        client.call(
            new DeleteRecordsRequestData().setTopics(List.of(topic)),
            2,
            DeleteRecordsResponseData.class);
    return Errors.forCode(response.topics().find(TOPIC).partitions().find(0).errorCode());
  }
}
