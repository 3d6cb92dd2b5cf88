package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.TOPIC;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.fetch;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.only;
import static dev.baton.kafka.Samples.partitions;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.records;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A client may use the old leader and the new one at once, and must come to no harm by it. */
class ChangingNodesTest extends OnFakeRealm {
  @Test
  void aNewcomersUnsequencedBatchesGiveWayAndKeepTheirOwnOrder() throws IOException {
    realm.move(TOPIC, 0);
    try (var newcomer = new RawClient(realm.fresh)) {
      newcomer.send(produce(0, batch(1)), BY_NAME);
      newcomer.send(produce(0, batch(1)), BY_NAME);
      newcomer.send(produce(0, idempotentBatch(0)), BY_NAME);

      assertThat(only(newcomer.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(1);
      assertThat(only(newcomer.receive(ProduceResponseData.class)).baseOffset()).isEqualTo(2);
      assertThat(only(newcomer.receive(ProduceResponseData.class)).baseOffset()).isZero();

      newcomer.send(produce(0, batch(1)), BY_NAME);
      newcomer.send(produce(0, idempotentBatch(1)), BY_NAME);
      assertThat(only(newcomer.receive(ProduceResponseData.class)).baseOffset())
          .as("it gives way only once")
          .isEqualTo(3);
    }
  }

  @Test
  void aProducerThatCannotBeKafkajsIsToldToPauseAndIsPromptedInThePause() throws Exception {
    realm.move(TOPIC, 0);

    // There is always a request in flight, as with a busy client, until it is told to pause.
    client.send(produce(0, batch(1)), BY_NAME);
    int sent = 1;
    do {
      sent++;
    } while (client.call(produce(0, batch(1)), BY_NAME, ProduceResponseData.class).throttleTimeMs()
        == 0);
    client.receive(ProduceResponseData.class);

    assertThat(client.isPrompted()).isTrue();
    assertThat(endOffset(0)).isEqualTo(sent);
  }

  @Test
  void aConsumerThatCouldTakeARecordTwiceIsNotServedFromAShadow() throws IOException {
    write(client, 0, batch(1));
    realm.move(TOPIC, 0);

    var response = client.call(fetch(0), 10, FetchResponseData.class);

    assertThat(records(response)).isEmpty();
    assertThat(partitions(response).getFirst().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }
}
