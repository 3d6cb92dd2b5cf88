package dev.baton.kafka;

import static dev.baton.kafka.Samples.BY_NAME;
import static dev.baton.kafka.Samples.batch;
import static dev.baton.kafka.Samples.produce;

import dev.baton.core.proto.ClientFinding;
import dev.baton.core.proto.ClientInquiry;
import dev.baton.kafka.clients.KnownClient;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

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
}
