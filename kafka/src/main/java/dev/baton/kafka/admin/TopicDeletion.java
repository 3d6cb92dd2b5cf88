package dev.baton.kafka.admin;

import dev.baton.core.api.Broker;
import dev.baton.core.model.Replies;
import dev.baton.core.proto.OperatorAction;
import dev.baton.core.proto.OperatorAction.Outcome;
import dev.baton.core.proto.Reply;
import dev.baton.core.proto.Topic;
import dev.baton.kafka.mirror.Mirror;
import dev.baton.kafka.wire.Client;
import dev.baton.kafka.wire.Exchange;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a topic only once the realm has durably recorded who asked. So a crash can leave an entry
 * without an outcome, but never a deletion without an entry.
 */
final class TopicDeletion {
  private static final Logger LOG = LoggerFactory.getLogger(TopicDeletion.class);

  /** Kafka's name for a client that has not logged in. */
  private static final String ANONYMOUS = "ANONYMOUS";

  private TopicDeletion() {}

  static void run(Mirror broker, Exchange exchange, Topic topic, Consumer<Reply> done) {
    OperatorAction action = describe(exchange, topic);
    broker.ask((core, answer) -> delete(core, action, topic, answer), done);
  }

  private static void delete(
      Broker broker, OperatorAction action, Topic topic, Consumer<Reply> done) {
    Consumer<Reply> conclude =
        reply ->
            broker.audit(
                action.toBuilder().setOutcome(outcomeOf(reply)).build(), _ -> done.accept(reply));
    broker.audit(
        action,
        Replies.then(
            _ -> {
              LOG.info(
                  "Deleting a topic for {} at {} {}",
                  action.getOperator(),
                  action.getHost(),
                  action.getBody());
              broker.topics().delete(topic, conclude);
            },
            done));
  }

  private static OperatorAction describe(Exchange exchange, Topic topic) {
    Client.Login login = exchange.client().login();
    String clientId = Objects.requireNonNullElse(exchange.header().clientId(), "");
    return OperatorAction.newBuilder()
        .setId(ThreadLocalRandom.current().nextLong())
        .setOperator(login == null ? ANONYMOUS : login.user().replaceAll("\\p{C}", "?"))
        .setHost(exchange.client().address().getHostAddress())
        .setRequest("DeleteTopics")
        .setBody(
            "{\"topic\":\"%s\",\"clientId\":\"%.100s\"}"
                .formatted(topic.getName(), clientId.replaceAll("[^ -~]|[\"\\\\]", "?")))
        .build();
  }

  private static Outcome outcomeOf(Reply reply) {
    return switch (reply.getStatus()) {
      case OK -> Outcome.DONE;
      case NO_LEADER -> Outcome.POSTPONED;
      default -> Outcome.UNKNOWN;
    };
  }
}
