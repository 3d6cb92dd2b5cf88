package dev.baton.kafka.stranding;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.model.Listeners;
import dev.baton.core.proto.Route;
import dev.baton.kafka.clients.KnownClient;
import dev.baton.kafka.stranding.ClientSearch.Question;
import dev.baton.kafka.stranding.ClientSearch.Result;
import dev.baton.kafka.wire.Lookup;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client was sent to node 2001, which has not heard from it at the first look. */
class ClientSearchTest {
  private final KnownClient client = KnownClient.of("monitor", "", "10.0.0.1", Listeners.DEFAULT);
  private final SentClients sent = new SentClients("old");

  @BeforeEach
  void goMissing() {
    sent.expect(client, Route.newBuilder().setLeader(2001).build(), true, 1_500, 0);
    sent.due(1_000).forEach(it -> sent.missed(it, 1_000));
  }

  @ParameterizedTest
  @CsvSource({
    "2001, 2001, ARRIVED",
    "2002, 2001, ARRIVED",
    "2002, 2002, MISSING",
    "0, 2001, MISSING",
    "0, 0, MISSING"
  })
  void itMustReachTheClusterAndItsHostThatNode(int clientAt, int hostAt, Result expected) {
    sent.lookedUp(client.key(), Lookup.LEADERS, 1_000);

    assertThat(answer(questionsAt(3_000), clientAt, hostAt)).isEqualTo(expected);
  }

  @Test
  void theNodeThatSentItOnNeedNotHaveAnsweredItsLookup() {
    assertThat(answer(questionsAt(3_000), 2002, 2001)).isEqualTo(Result.ARRIVED);
  }

  @Test
  void onlyThatNodeIsAskedWhileItMayStillBeDialling() {
    assertThat(questionsAt(1_500)).extracting(Question::node).containsExactly(2001);
  }

  @ParameterizedTest
  @CsvSource({"0, MISSING", "2001, OPEN"})
  void anotherNodesSilenceMattersOnlyIfItsHostHasArrived(int hostAt, Result expected) {
    sent.lookedUp(client.key(), Lookup.LEADERS, 1_000);
    List<Question> answered = questionsAt(3_000).stream().filter(it -> it.node() == 2001).toList();

    assertThat(answer(answered, 0, hostAt)).isEqualTo(expected);
  }

  private List<Question> questionsAt(long nowMs) {
    return new ClientSearch(sent.due(nowMs).getFirst(), () -> List.of(2001, 2002), nowMs)
        .questions();
  }

  private Result answer(List<Question> questions, int clientAt, int hostAt) {
    Result result = Result.OPEN;
    for (Question it : questions) {
      result = it.search().answer(it, it.node() == (it.key() == client.key() ? clientAt : hostAt));
    }
    return result;
  }
}
