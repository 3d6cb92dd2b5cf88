package dev.baton.kafka;

import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.message.FetchResponseData;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Libraries whose fetches name neither a leader epoch nor a topic id. */
class EpochlessConsumerTest extends OnFakeRealm {
  @Test
  @ExpectedToFail(
      value = "it is byte for byte the fetch of a consumer that has read the new topic's start",
      withExceptions = AssertionError.class)
  void aPositionInADeletedTopicGetsNoRecordsOfTheNewOne() throws IOException {
    realm.run(() -> realm.publish(realm.topic(TOPIC).toBuilder().setFirstEpoch(3).build()));
    realm.reroute(TOPIC, 0, route -> route.setLeaderEpoch(3));
    write(client, 0, batch(1));
    write(client, 0, batch(1));

    var answer = partitions(client.call(fetch(1), 11, FetchResponseData.class)).getFirst();

    assertThat(answer.records().sizeInBytes()).isZero();
  }
}
