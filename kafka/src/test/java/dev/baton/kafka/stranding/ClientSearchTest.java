package dev.baton.kafka.stranding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.proto.Route;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.stranding.ClientSearch.Question;
import dev.baton.kafka.stranding.ClientSearch.Result;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client was sent to node 2001, and has looked up its leaders since. */
class ClientSearchTest {
  private final KnownClient client = KnownClient.of("monitor", "", "10.0.0.1");

  @ParameterizedTest
  @CsvSource({
    "2001, 2001, ARRIVED",
    "2002, 2001, ARRIVED",
    "2002, 2002, MISSING",
    "0, 2001, MISSING",
    "0, 0, MISSING"
  })
  void itMustReachTheClusterAndItsHostThatNode(int clientAt, int hostAt, Result expected) {
    var sent = new SentClients("old");
    sent.expect(client, Route.newBuilder().setLeader(2001).build(), true, 1_500, 0);
    sent.due(1_000).forEach(it -> sent.missed(it, 1_000));
    sent.lookedUp(client.key(), 1_000);
    var search = new ClientSearch(sent.due(3_000).getFirst(), () -> List.of(2001, 2002));

    Result result = Result.OPEN;
    for (Question it : search.questions()) {
      result = search.answer(it, it.node() == (it.key() == client.key() ? clientAt : hostAt));
    }

    assertThat(result).isEqualTo(expected);
  }
}
