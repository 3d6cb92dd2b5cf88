package dev.baton.kafka.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.kafka.routing.Endpoint;
import dev.baton.kafka.wire.Layouts;
import java.util.HashMap;
import java.util.Set;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerListTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 300})
  void laysOutEveryVersionAsKafkaDoes(int nodes) {
    var serving = new HashMap<Integer, Endpoint>();
    for (int id = 0; id < nodes; id++) {
      serving.put(id, new Endpoint(id, "host" + id, 9092, id % 2 == 0 ? null : "zone"));
    }
    BrokerList list = new BrokerLists().of(serving, Set.of());

    for (short version : ApiKeys.METADATA.allVersions()) {
      var answer =
          new MetadataResponseData()
              .setBrokers(list.brokers())
              .setClusterId("c")
              .setControllerId(7);
      answer.topics().add(new MetadataResponseTopic().setName("t"));
      byte[] expected = Layouts.writtenByKafka(version, answer);

      assertThat(Layouts.written(ApiKeys.METADATA, version, list.layOut(answer, version)))
          .as("version %d", version)
          .isEqualTo(expected);
    }
  }
}
