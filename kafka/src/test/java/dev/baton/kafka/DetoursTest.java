package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.hello;
import static dev.baton.kafka.Samples.idempotentBatch;
import static dev.baton.kafka.Samples.produce;
import static dev.baton.kafka.Samples.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.core.proto.Detour;
import dev.baton.kafka.clients.KnownClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients that do not reach the fresh node, or seem not to. */
class DetoursTest extends OnFakeRealm {
  private static final long CLIENT = KnownClient.of("test", "", "127.0.0.1", "default").key();

  /** Else it would be given another address for this node, and would repeat its batches there. */
  @Test
  void aProducerThatAwaitsItsAnswersHasArrived() throws Exception {
    realm.stopClock();
    realm.run(() -> realm.old.heldReplies = new ArrayList<>());
    client.send(produce(0, batch(1)), BY_NAME);
    realm.await(() -> !realm.old.heldReplies.isEmpty());

    realm.skipMs(5_000);

    var question = ClientInquiry.newBuilder();
    question.getSightingsBuilder().addClients(CLIENT);
    realm.await(
        () -> {
          var finding = new CompletableFuture<ClientFinding>();
          realm.old.clientPort.answer(question.build(), finding::complete);
          return finding.get().getQuietMs(0) == 0;
        });
  }

  /** It takes a coordinator's new address only with a new id. */
  @ParameterizedTest
  @CsvSource({"librdkafka, 1", "apache-kafka-java, 2"})
  void librdkafkaIsGivenACoordinatorsStandInUnderItsOwnId(String library, int id)
      throws IOException {
    client.call(hello(library), 3, ApiVersionsResponseData.class);
    realm.leadGroupsAt(2);
    announce(Detour.State.ON);

    var found =
        client.call(
            new FindCoordinatorRequestData().setKey("g"), 2, FindCoordinatorResponseData.class);

    assertThat(found.host() + ":" + found.port()).isEqualTo(realm.old.bootstrap());
    assertThat(found.nodeId()).isEqualTo(id);
  }

  /** A node that has yet to hear of the probe would take the true address away in mid-handshake. */
  @Test
  void itsProducerIsRefusedOnlyOnceTheOtherNodesKnowOfTheProbe() throws IOException {
    realm.stopClock();
    announce(Detour.State.ON);
    try (var producer = new RawClient(realm.old)) {
      producer.call(hello("librdkafka"), 3, ApiVersionsResponseData.class);
      producer.call(Samples.metadata(Samples.TOPIC), 13, MetadataResponseData.class);
      realm.move(Samples.TOPIC, 0);
      realm.connections(realm.old);
      realm.skipMs(5_000);
      announce(Detour.State.PROBING);

      assertThat(write(producer, 0, idempotentBatch(0)).errorCode()).isZero();
      realm.skipMs(1_000);
      assertThat(write(producer, 0, idempotentBatch(1)).errorCode())
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    }
  }

  private void announce(Detour.State state) {
    var news = ClientInquiry.newBuilder();
    news.getDetoursBuilder()
        .addDetoursBuilder()
        .setClient(CLIENT)
        .setNode(2)
        .setVia("old")
        .setState(state);
    realm.run(() -> realm.old.clientPort.answer(news.build(), _ -> {}));
  }
}
